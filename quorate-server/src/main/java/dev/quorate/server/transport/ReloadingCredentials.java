package dev.quorate.server.transport;

import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.Identity;
import dev.quorate.server.security.TlsCredentials;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's TLS credentials, which follow their files so that rotation needs no restart. */
final class ReloadingCredentials {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingCredentials.class);

  private record Contexts(TlsCredentials credentials, SslContext incoming, SslContext outgoing) {
    static Contexts create(TlsCredentials credentials, TlsConfig files) throws IOException {
      try {
        SslContext incoming = credentials.createChannelContext(/* isOutgoing= */ false);
        SslContext outgoing = credentials.createChannelContext(/* isOutgoing= */ true);
        TlsWarmUp.runHandshake(incoming, outgoing);
        return new Contexts(credentials, incoming, outgoing);
      } catch (IOException | RuntimeException e) {
        throw new IOException(
            files.certificateFile()
                + " fails a handshake with itself. It needs an RSA, P-256 or P-384 key, client and server usage, and an authority in "
                + files.caCertificateFile(),
            e);
      }
    }

    boolean isValidForHost(String host) {
      return TlsWarmUp.isValidForHost(incoming, credentials, host);
    }
  }

  private final TlsConfig files;
  private final int nodeId;
  private final String advertisedHost;
  private volatile Contexts current;
  private @Nullable String lastFailure;

  ReloadingCredentials(TlsConfig files, int nodeId, String advertisedHost) throws IOException {
    this.advertisedHost = advertisedHost;
    this.files = files;
    this.nodeId = nodeId;
    current = Contexts.create(loadCredentials(files, nodeId), files);
    if (!OpenSsl.isAvailable()) {
      LOGGER.warn(
          "BoringSSL did not load, so clients reconnect more slowly after a restart: {}",
          String.valueOf(OpenSsl.unavailabilityCause()));
    }
  }

  TlsCredentials getCurrent() {
    return current.credentials();
  }

  SslContext getChannelContext(boolean isOutgoing) {
    return isOutgoing ? current.outgoing() : current.incoming();
  }

  /** Reads the files again, which blocks. While they are unusable, the old credentials stay. */
  synchronized void reloadFiles() {
    try {
      TlsCredentials loaded = loadCredentials(files, nodeId);
      if (!loaded.hasSameCertificates(current.credentials())) {
        Contexts changed = Contexts.create(loaded, files);
        if (!changed.isValidForHost(advertisedHost) && current.isValidForHost(advertisedHost)) {
          throw new IOException(
              files.certificateFile() + " is not valid for the node's host " + advertisedHost);
        }
        current = changed;
        LOGGER.info("New connections use the changed TLS files");
      }
      lastFailure = null;
    } catch (IOException e) {
      if (!Objects.equals(e.getMessage(), lastFailure)) {
        lastFailure = e.getMessage();
        LOGGER.warn("The TLS files were not reloaded: {}", lastFailure);
      }
    }
  }

  private static TlsCredentials loadCredentials(TlsConfig files, int nodeId) throws IOException {
    TlsCredentials credentials = TlsCredentials.load(files);
    if (!credentials.getIdentity().equals(new Identity.Node(nodeId))) {
      throw new IOException(
          "%s is for %s, but this is node %d"
              .formatted(files.certificateFile(), credentials.getIdentity().toUris(), nodeId));
    }
    return credentials;
  }
}
