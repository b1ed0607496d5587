package dev.quorate.client.internal.netty;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.ServerAddress;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Path;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A client's TLS files. They are read again for a new connection if they have changed. */
final class TlsCredentials {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsCredentials.class);
  private static final Integer URI_NAME_TYPE = 6;
  private static final String NODE_URI_PREFIX = "quorate:node:";

  private final ClientConfig.Tls files;
  private final Executor handshakeExecutor;
  private final Function<ServerAddress, HandshakeGate> gates;

  /** Those that the first certificate did not meet. This cluster may not have them. */
  private final Set<CertificateRequirement> ignoredRequirements;

  private List<Long> modificationTimesMs;
  private List<Long> rejectedTimesMs = List.of();
  private SslContext context;

  /** Throws {@link IllegalArgumentException} if a file is unreadable or invalid. */
  TlsCredentials(
      ClientConfig.Tls files,
      Executor handshakeExecutor,
      Function<ServerAddress, HandshakeGate> gates) {
    this.gates = gates;
    this.files = files;
    this.handshakeExecutor = handshakeExecutor;
    modificationTimesMs = readModificationTimes(files);
    context = createContext(files);
    ignoredRequirements = CertificateRequirement.findUnmetRequirements(files);
  }

  HandshakeGate getGate(ServerAddress address) {
    return gates.apply(address);
  }

  SslHandler createHandler(ByteBufAllocator allocator, ServerAddress address) {
    List<Long> currentTimesMs = readModificationTimes(files);
    if (!currentTimesMs.equals(modificationTimesMs)) {
      try {
        SslContext changed = createContext(files);
        KeyPairCheck.verifyKeyPair(files);
        verifyRequirements();
        context = changed;
        modificationTimesMs = currentTimesMs;
      } catch (IllegalArgumentException e) {
        if (!currentTimesMs.equals(rejectedTimesMs)) {
          rejectedTimesMs = currentTimesMs;
          LOGGER.warn("The previous TLS credentials stay in use: {}", e.getMessage());
        }
      }
    }
    return context.newHandler(allocator, address.host(), address.port(), handshakeExecutor);
  }

  /** Rejects a peer that the same authority certified for another role, such as a service. */
  static void verifyNodeRole(SSLSession session) throws SSLException {
    Collection<List<?>> names;
    try {
      names = ((X509Certificate) session.getPeerCertificates()[0]).getSubjectAlternativeNames();
    } catch (CertificateParsingException e) {
      throw new SSLException("the peer's subject alternative names are malformed", e);
    }
    if (names == null || names.stream().noneMatch(name -> hasUriPrefix(name, NODE_URI_PREFIX))) {
      throw new SSLPeerUnverifiedException(
          "the peer's certificate has no URI name that starts with " + NODE_URI_PREFIX);
    }
  }

  private void verifyRequirements() {
    Set<CertificateRequirement> unmet = CertificateRequirement.findUnmetRequirements(files);
    if (!ignoredRequirements.containsAll(unmet)) {
      throw new IllegalArgumentException(files.certificateFile() + " lacks " + unmet);
    }
  }

  static boolean hasUriPrefix(List<?> name, String prefix) {
    return URI_NAME_TYPE.equals(name.get(0))
        && name.get(1) instanceof String uri
        && uri.startsWith(prefix);
  }

  private static List<Long> readModificationTimes(ClientConfig.Tls files) {
    return Stream.of(files.caCertificateFile(), files.certificateFile(), files.privateKeyFile())
        .map((Path file) -> file.toFile().lastModified())
        .toList();
  }

  private static SslContext createContext(ClientConfig.Tls files) {
    try {
      return SslContextBuilder.forClient()
          .protocols("TLSv1.3")
          .endpointIdentificationAlgorithm("HTTPS")
          .trustManager(files.caCertificateFile().toFile())
          .keyManager(files.certificateFile().toFile(), files.privateKeyFile().toFile())
          .build();
    } catch (SSLException e) {
      throw new IllegalArgumentException("The TLS files are invalid: " + files, e);
    }
  }
}
