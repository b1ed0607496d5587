package dev.quorate.server.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.ssl.SslHandler;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import javax.net.ssl.SNIHostName;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLParameters;

/**
 * Orders the TLS handshakes of one acceptor loop, so that an election does not wait for hundreds of
 * reconnecting clients. A peer's handshake starts at once, and the others start one per turn.
 *
 * <p>A peer is recognized by the server name in its ClientHello. That name is not authenticated,
 * and grants nothing but this priority. See journal/decisions/runtime/reconnection.md.
 */
final class HandshakeQueue {
  private static final String PEER_SERVER_NAME = "peer.quorate.invalid";

  /** A connection that has sent more than this starts at once, which bounds its buffer. */
  private static final int MAX_HELD_BYTES = 4 << 10;

  private final Queue<ChannelHandlerContext> waitingConnections = new ArrayDeque<>();

  /** Gives the handshake of an outgoing connection priority at the other node. */
  static void markAsPeer(SSLEngine engine) {
    SSLParameters parameters = engine.getSSLParameters();
    parameters.setServerNames(List.of(new SNIHostName(PEER_SERVER_NAME)));
    engine.setSSLParameters(parameters);
  }

  /** Subjects an accepted, unregistered channel to this queue, if it uses TLS. */
  void addChannel(Channel channel) {
    ChannelHandlerContext tls = channel.pipeline().context(SslHandler.class);
    if (tls != null) {
      channel.pipeline().addBefore(tls.name(), null, new ClientHelloBuffer());
    }
  }

  /** Starts the oldest waiting handshake, and returns whether others remain. */
  boolean startNextHandshake() {
    ChannelHandlerContext connection = waitingConnections.poll();
    if (connection != null && connection.channel().isActive() && !connection.isRemoved()) {
      connection.pipeline().remove(connection.handler());
    }
    return !waitingConnections.isEmpty();
  }

  /** Holds a connection's input until it is removed from the pipeline. */
  private final class ClientHelloBuffer extends ByteToMessageDecoder {
    private boolean isQueued;

    @Override
    protected void decode(ChannelHandlerContext connection, ByteBuf input, List<Object> output) {
      if (input.readableBytes() > MAX_HELD_BYTES
          || input.toString(US_ASCII).contains(PEER_SERVER_NAME)) {
        connection.pipeline().remove(this);
      } else if (!isQueued) {
        isQueued = true;
        waitingConnections.add(connection);
      }
    }
  }
}
