package dev.quorate.testkit.participant.rpc;

import dev.quorate.protocol.Batching;
import dev.quorate.testkit.history.RecordInput;
import dev.quorate.testkit.history.RecordOutput;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * Collects the messages of any threads, and writes them as one frame on the channel's loop.
 *
 * <p>A quiet channel sends at once. A busy one sends on a timer, so that its senders do not wake
 * the loop; a wake-up costs more than the message. One process stands for dozens of machines, so
 * frames are also a fraction of the round trip apart. See
 * journal/decisions/verification/sqlite-stand-in.md.
 */
final class FrameBatcher {
  private static final int MAX_FRAME_BYTES = 256 << 20;
  private static final long MAX_FRAME_INTERVAL_NS = 500_000;
  private static final double LOW_MESSAGES_PER_S = 15_000;
  private static final double HIGH_MESSAGES_PER_S = 40_000;

  private static final int FRAMES_PER_ROUND_TRIP = 4;

  private final Channel channel;
  private final long minFrameIntervalNs;
  private final RecordOutput output = new RecordOutput();
  private final BatchInterval frameInterval =
      new BatchInterval(MAX_FRAME_INTERVAL_NS, LOW_MESSAGES_PER_S, HIGH_MESSAGES_PER_S);
  private int messageCount;
  private boolean isFlushScheduled;

  FrameBatcher(Channel channel) {
    this.channel = channel;
    long roundTripUs = channel instanceof EpollSocketChannel socket ? socket.tcpInfo().rtt() : 0;
    minFrameIntervalNs =
        TimeUnit.MICROSECONDS.toNanos(Math.min(roundTripUs, Batching.MAX_ROUND_TRIP_US))
            / FRAMES_PER_ROUND_TRIP;
  }

  /** Makes {@code channel} pass each frame to {@code frameHandler}, and close on any error. */
  static void receiveFrames(Channel channel, Consumer<RecordInput> frameHandler) {
    channel
        .pipeline()
        .addLast(
            new LengthFieldBasedFrameDecoder(MAX_FRAME_BYTES, 0, Integer.BYTES, 0, Integer.BYTES),
            new SimpleChannelInboundHandler<ByteBuf>() {
              @Override
              protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
                byte[] bytes = new byte[frame.readableBytes()];
                frame.readBytes(bytes);
                frameHandler.accept(new RecordInput(bytes));
              }

              @Override
              @SuppressWarnings("FutureReturnValueIgnored")
              public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                if (!(cause instanceof IOException)) {
                  LoggerFactory.getLogger(FrameBatcher.class).warn("Closing {}", channel, cause);
                }
                context.close();
              }
            });
  }

  /** Appends what {@code message} writes to the next frame. */
  void sendMessage(Consumer<RecordOutput> message) {
    synchronized (this) {
      message.accept(output);
      messageCount++;
      if (isFlushScheduled) {
        return;
      }
      isFlushScheduled = true;
    }
    channel.eventLoop().execute(this::flushFrame);
  }

  /** Sends the next frame even if it is empty. */
  void sendPing() {
    sendMessage(_ -> {});
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed write closes the channel.
  private void flushFrame() {
    ByteBuf frame;
    long intervalNs;
    synchronized (this) {
      if (messageCount == 0) {
        isFlushScheduled = false;
        return;
      }
      intervalNs =
          Math.max(minFrameIntervalNs, frameInterval.recordBatch(messageCount, System.nanoTime()));
      messageCount = 0;
      frame = channel.alloc().ioBuffer(Integer.BYTES + output.getSize()).writeInt(output.getSize());
      frame.writeBytes(output.takeContent());
    }
    channel.writeAndFlush(frame, channel.voidPromise());
    channel.eventLoop().schedule(this::flushFrame, intervalNs, TimeUnit.NANOSECONDS);
  }
}
