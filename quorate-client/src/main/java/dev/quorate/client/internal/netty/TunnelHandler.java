package dev.quorate.client.internal.netty;

import static dev.quorate.protocol.Framing.LENGTH_PREFIX_BYTES;
import static dev.quorate.protocol.Framing.MAX_TUNNEL_FRAME_BYTES;

import dev.quorate.client.internal.core.TunnelRoute;
import dev.quorate.protocol.wire.Welcome;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import io.netty.handler.codec.LengthFieldPrepender;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Opens a tunnel at a relay node, and then presents its frames to {@code innerHandler} as a TCP
 * connection to the target node.
 */
final class TunnelHandler extends ChannelDuplexHandler {
  private final TunnelRoute route;
  private final @Nullable TlsCredentials credentials;
  private final ChannelHandler innerHandler;
  private boolean isWelcomed;

  TunnelHandler(
      TunnelRoute route, @Nullable TlsCredentials credentials, ChannelHandler innerHandler) {
    this.route = route;
    this.credentials = credentials;
    this.innerHandler = innerHandler;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    var decoder =
        new LengthFieldBasedFrameDecoder(
            LENGTH_PREFIX_BYTES + MAX_TUNNEL_FRAME_BYTES,
            0,
            LENGTH_PREFIX_BYTES,
            0,
            LENGTH_PREFIX_BYTES);
    context.pipeline().addFirst(decoder, new LengthFieldPrepender(LENGTH_PREFIX_BYTES));
    context.pipeline().addLast(innerHandler);
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (credentials == null) {
      writeHello(context);
    } else {
      context.pipeline().addFirst(credentials.createHandler(context.alloc(), route.relayAddress()));
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws IOException {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (!handshake.isSuccess()) {
        throw new IOException("the TLS handshake with the relay failed: " + handshake.cause());
      }
      TlsCredentials.verifyNodeRole(context.pipeline().get(SslHandler.class).engine().getSession());
      writeHello(context);
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) throws IOException {
    if (isWelcomed) {
      context.fireChannelRead(message);
      return;
    }
    ByteBuf frame = (ByteBuf) message;
    byte[] bytes = ByteBufUtil.getBytes(frame);
    frame.release();
    String refusal = Welcome.parseFrom(bytes).getRefusal();
    if (!refusal.isEmpty()) {
      throw new IOException("the relay refused: " + refusal);
    }
    isWelcomed = true;
    context.fireChannelActive();
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    ByteBuf bytes = (ByteBuf) message;
    while (bytes.readableBytes() > MAX_TUNNEL_FRAME_BYTES) {
      var unused =
          context.write(bytes.readRetainedSlice(MAX_TUNNEL_FRAME_BYTES), context.voidPromise());
    }
    var unused = context.write(bytes, promise);
  }

  private void writeHello(ChannelHandlerContext context) {
    var unused =
        context.writeAndFlush(
            Unpooled.wrappedBuffer(route.hello().toByteArray()), context.voidPromise());
  }
}
