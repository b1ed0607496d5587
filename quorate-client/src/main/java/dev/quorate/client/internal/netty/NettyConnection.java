package dev.quorate.client.internal.netty;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.quorate.client.ServerAddress;
import dev.quorate.client.internal.core.Connection;
import dev.quorate.client.internal.core.TunnelRoute;
import dev.quorate.protocol.Framing;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.Welcome;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.Executor;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** A TCP connection that carries length-prefixed frames, with optional TLS. */
final class NettyConnection extends ByteToMessageDecoder implements Connection {
  private final Executor eventLoop;
  private final ServerAddress address;
  private final @Nullable TunnelRoute route;
  private final Hello hello;
  private final @Nullable TlsCredentials credentials;
  private final Listener listener;

  private @Nullable Channel channel;

  private @Nullable SslHandler tlsHandler;
  private HandshakeGate.@Nullable Handshake handshake;
  private boolean isWelcomed;
  private boolean hasFailed;
  private boolean isClosed;

  NettyConnection(
      Executor eventLoop,
      ServerAddress address,
      @Nullable TunnelRoute route,
      Hello hello,
      @Nullable TlsCredentials credentials,
      Listener listener) {
    this.eventLoop = eventLoop;
    this.address = address;
    this.route = route;
    this.hello = hello;
    this.credentials = credentials;
    this.listener = listener;
  }

  void open(Bootstrap bootstrap, InetSocketAddress resolvedAddress) {
    if (resolvedAddress.isUnresolved()) {
      fail("the host name does not resolve");
    }
    if (hasFailed || isClosed) {
      return;
    }
    if (credentials == null) {
      connect(bootstrap, resolvedAddress);
    } else {
      handshake =
          credentials
              .getGate(route == null ? address : route.relayAddress())
              .requestHandshake(() -> eventLoop.execute(() -> connect(bootstrap, resolvedAddress)));
    }
  }

  @Override
  public boolean isDelayedByOtherHandshakes() {
    return handshake != null && handshake.isDelayedByOthers();
  }

  private void endHandshake(boolean hasSucceeded) {
    if (handshake != null) {
      handshake.endHandshake(hasSucceeded);
      handshake = null;
    }
  }

  private void connect(Bootstrap bootstrap, InetSocketAddress resolvedAddress) {
    if (isClosed) {
      return;
    }
    ChannelHandler handler = route == null ? this : new TunnelHandler(route, credentials, this);
    ChannelFuture connecting = bootstrap.clone().handler(handler).connect(resolvedAddress);
    channel = connecting.channel();
    connecting.addListener(
        result -> {
          if (!result.isSuccess()) {
            fail(result.cause());
          }
        });
  }

  @Override
  public void send(ByteBuffer requests) {
    writeFrame(requests);
  }

  @Override
  public void close() {
    isClosed = true;
    endHandshake(/* hasSucceeded= */ false);
    if (channel != null && channel.isRegistered()) {
      // The node would report the alert that cancels a handshake as a TLS failure.
      ChannelHandlerContext tls =
          tlsHandler == null
              ? channel.pipeline().context(SslHandler.class)
              : channel.pipeline().context(tlsHandler);
      var unused = isWelcomed || tls == null ? channel.close() : tls.close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    channel = context.channel();
    if (credentials == null) {
      writeHello();
    } else {
      tlsHandler = credentials.createHandler(context.alloc(), address);
      context.pipeline().addBefore(context.name(), null, tlsHandler);
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLException {
    if (tlsHandler != null && event instanceof SslHandshakeCompletionEvent result) {
      if (result.isSuccess()) {
        TlsCredentials.verifyNodeRole(tlsHandler.engine().getSession());
        writeHello();
      } else {
        fail("the TLS handshake failed: " + result.cause());
      }
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
      throws InvalidProtocolBufferException {
    if (hasFailed || isClosed) {
      input.skipBytes(input.readableBytes());
      return;
    }
    if (input.readableBytes() < Framing.LENGTH_PREFIX_BYTES) {
      return;
    }
    int frameBytes = input.getInt(input.readerIndex());
    if (frameBytes < 0 || frameBytes > Limits.MAX_FRAME_BYTES) {
      throw new CorruptedFrameException(
          "frame length " + frameBytes + " is out of range; check the port and the TLS settings");
    }
    if (input.readableBytes() < Framing.LENGTH_PREFIX_BYTES + frameBytes) {
      return;
    }
    byte[] frame = new byte[frameBytes];
    input.skipBytes(Framing.LENGTH_PREFIX_BYTES).readBytes(frame);
    if (isWelcomed) {
      listener.handleReplies(ReplyBatch.parseFrom(frame));
    } else {
      isWelcomed = true;
      endHandshake(/* hasSucceeded= */ true);
      listener.handleWelcome(Welcome.parseFrom(frame));
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) throws Exception {
    super.channelInactive(context);
    fail(
        isWelcomed
            ? "the node closed the connection"
            : "the node closed the connection before its Welcome; check the TLS settings");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(cause instanceof DecoderException && cause.getCause() != null ? cause.getCause() : cause);
  }

  private void writeHello() {
    writeFrame(ByteBuffer.wrap(hello.toByteArray()));
  }

  private void writeFrame(ByteBuffer frame) {
    if (channel != null && !isClosed) {
      ByteBuf buffer = channel.alloc().ioBuffer(Framing.LENGTH_PREFIX_BYTES + frame.remaining());
      var unused =
          channel.writeAndFlush(
              buffer.writeInt(frame.remaining()).writeBytes(frame), channel.voidPromise());
    }
  }

  private void fail(Throwable cause) {
    fail(cause.getMessage() == null ? cause.toString() : cause.getMessage());
  }

  /** Reports in a later task, because a write can fail while the core is still inside send. */
  private void fail(String reason) {
    if (!hasFailed && !isClosed) {
      hasFailed = true;
      eventLoop.execute(() -> reportClosed(reason));
    }
  }

  private void reportClosed(String reason) {
    if (!isClosed) {
      close();
      listener.handleClosed(reason);
    }
  }
}
