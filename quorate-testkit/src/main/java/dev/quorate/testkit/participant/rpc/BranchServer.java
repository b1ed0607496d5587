package dev.quorate.testkit.participant.rpc;

import dev.quorate.testkit.history.RecordInput;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.BranchCallback;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import java.net.InetSocketAddress;

/** Accepts branch calls for the instances of one process. It has no authentication. */
public final class BranchServer implements AutoCloseable {
  /** Runs branches. */
  @FunctionalInterface
  public interface Handler {
    /** Starts {@code call} without blocking, and runs {@code callback} once, on any thread. */
    void startBranch(int instanceIndex, BranchCall call, BranchCallback callback);
  }

  private final EventLoopGroup eventLoops;
  private final InetSocketAddress address;

  /** Listens on {@code bindAddress}, whose port may be 0 for a free one. */
  public BranchServer(InetSocketAddress bindAddress, int threadCount, Handler handler) {
    eventLoops = Transport.startEventLoops("branch-server", threadCount);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(eventLoops)
            .channel(Transport.SERVER_CHANNEL_TYPE)
            .childOption(ChannelOption.TCP_NODELAY, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    FrameBatcher responses = new FrameBatcher(channel);
                    FrameBatcher.receiveFrames(
                        channel, frame -> handleFrame(frame, handler, responses));
                  }
                })
            .bind(bindAddress)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      Transport.stopEventLoops(eventLoops);
      throw new IllegalStateException(
          "Cannot listen for branch calls on " + bindAddress, binding.cause());
    }
    address = (InetSocketAddress) binding.channel().localAddress();
  }

  public InetSocketAddress getAddress() {
    return address;
  }

  @Override
  public void close() {
    Transport.stopEventLoops(eventLoops);
  }

  private static void handleFrame(RecordInput frame, Handler handler, FrameBatcher responses) {
    if (!frame.hasRemaining()) {
      responses.sendPing();
    }
    while (frame.hasRemaining()) {
      long callId = frame.readLong();
      handler.startBranch(
          frame.readInt(),
          BranchCall.decode(frame),
          (result, receipt) ->
              responses.sendMessage(
                  output -> output.writeLong(callId).writeEnum(result).writeAscii(receipt)));
    }
  }
}
