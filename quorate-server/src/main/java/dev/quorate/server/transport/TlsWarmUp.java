package dev.quorate.server.transport;

import dev.quorate.server.security.Identity;
import dev.quorate.server.security.TlsCredentials;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.util.function.BooleanSupplier;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs TLS handshakes in memory while a node reads its log, so that their classes are loaded and
 * partly compiled when it listens. It never delays listening. See
 * journal/decisions/runtime/reconnection.md.
 */
final class TlsWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(TlsWarmUp.class);
  private static final int MAX_HANDSHAKE_COUNT = 500;

  private TlsWarmUp() {}

  static void runHandshakes(ReloadingCredentials credentials, BooleanSupplier isStarting) {
    try {
      for (int count = 0; count < MAX_HANDSHAKE_COUNT && isStarting.getAsBoolean(); count++) {
        runHandshake(
            credentials.getChannelContext(/* isOutgoing= */ false),
            credentials.getChannelContext(/* isOutgoing= */ true));
      }
    } catch (IOException | RuntimeException e) {
      LOGGER.debug("The node's handshake with itself failed", e);
    }
  }

  static void runHandshake(SslContext incoming, SslContext outgoing) throws IOException {
    exchangeHandshake(createChannel(incoming), createChannel(outgoing));
  }

  /** Returns whether a client that connects to {@code host} would accept {@code incoming}. */
  static boolean isValidForHost(SslContext incoming, TlsCredentials credentials, String host) {
    SSLEngine engine = credentials.getContext().createSSLEngine(host, /* peerPort= */ -1);
    engine.setUseClientMode(true);
    SSLParameters parameters = credentials.createParameters();
    parameters.setEndpointIdentificationAlgorithm("HTTPS");
    engine.setSSLParameters(parameters);
    try {
      exchangeHandshake(createChannel(incoming), new EmbeddedChannel(new SslHandler(engine)));
      return true;
    } catch (IOException | RuntimeException _) {
      return false;
    }
  }

  private static void exchangeHandshake(EmbeddedChannel server, EmbeddedChannel client)
      throws IOException {
    try {
      while (!client.outboundMessages().isEmpty()) {
        transferOutput(client, server);
        transferOutput(server, client);
      }
      var _ = Identity.readPeer(server.pipeline().get(SslHandler.class).engine().getSession());
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  private static EmbeddedChannel createChannel(SslContext context) {
    EmbeddedChannel channel = new EmbeddedChannel();
    channel.pipeline().addLast(context.newHandler(channel.alloc()));
    return channel;
  }

  private static void transferOutput(EmbeddedChannel source, EmbeddedChannel target) {
    while (!source.outboundMessages().isEmpty()) {
      target.writeInbound(source.outboundMessages().remove());
    }
  }
}
