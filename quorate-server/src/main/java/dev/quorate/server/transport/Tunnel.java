package dev.quorate.server.transport;

import dev.quorate.protocol.Framing;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.Welcome;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.WriteBufferWaterMark;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * Copies bytes between a client's frames and a TCP connection to another node. The client's TLS
 * session with that node runs inside, so that node authorizes the client itself. Each side is read
 * only while the other is writable.
 */
final class Tunnel extends SimpleChannelInboundHandler<ByteBuf> implements FrameListener {
  private static final WriteBufferWaterMark UNSENT_BYTES_LIMIT =
      new WriteBufferWaterMark(8 << 10, 16 << 10);
  private static final int MIN_READ_BYTES = 2 << 10;

  private final FramedChannel client;
  private final Channel target;

  private Tunnel(FramedChannel client, Channel target) {
    this.client = client;
    this.target = target;
  }

  /** Connects to {@code address} and welcomes the paused {@code client}. It runs on its loop. */
  static void openTunnel(
      FramedChannel client,
      InetSocketAddress address,
      SocketProvider sockets,
      Consumer<String> failureHandler) {
    Channel target;
    try {
      target = SocketProvider.createOutgoingChannel();
    } catch (ChannelException e) {
      failureHandler.accept(e.toString());
      return;
    }
    Tunnel tunnel = new Tunnel(client, target);
    target.attr(ChannelCustomizer.PURPOSE).set(Hello.Purpose.PEER);
    target
        .config()
        .setConnectTimeoutMillis(Timeouts.FAILOVER_MS)
        .setWriteBufferWaterMark(UNSENT_BYTES_LIMIT)
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(
                MIN_READ_BYTES, MIN_READ_BYTES, Framing.MAX_TUNNEL_FRAME_BYTES));
    sockets.preparePlainChannel(target);
    target.pipeline().addLast(tunnel);
    var _ = client.getChannel().eventLoop().register(target);
    client
        .getChannel()
        .closeFuture()
        .addListener(
            _ -> {
              var _ = target.close();
            });
    target
        .connect(address)
        .addListener(
            attempt -> {
              if (attempt.isSuccess()) {
                client.setListener(tunnel);
                client.sendFrame(Welcome.getDefaultInstance());
                client.setReadingPaused(false);
              } else {
                failureHandler.accept(attempt.cause().toString());
              }
            });
  }

  @Override
  public int getMaxFrameBytes() {
    return Framing.MAX_TUNNEL_FRAME_BYTES;
  }

  @Override
  public void handleFrame(ByteBuffer frame) {
    ByteBuf bytes = target.alloc().directBuffer(frame.remaining()).writeBytes(frame);
    var _ = target.writeAndFlush(bytes, target.voidPromise());
  }

  @Override
  public void handleWritabilityChanged() {
    target.config().setAutoRead(client.getChannel().isWritable());
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
    client.sendFrame(bytes.readableBytes(), bytes::readBytes);
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    client.setReadingPaused(!target.isWritable());
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    client.closeAfterFlush();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    var _ = context.close();
  }
}
