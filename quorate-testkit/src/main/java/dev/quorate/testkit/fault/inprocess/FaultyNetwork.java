package dev.quorate.testkit.fault.inprocess;

import dev.quorate.protocol.wire.Hello;
import dev.quorate.server.transport.ChannelCustomizer;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.util.ReferenceCountUtil;
import java.nio.channels.ClosedChannelException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Blocks, delays or resets the connections of one coordinator process.
 *
 * <p>Dropped packets never leave a gap in a TCP stream: the bytes arrive late, or the connection
 * ends first. So blocked bytes are queued, and delivered when the fault ends if the connection is
 * still open. This also exposes the receiver to stale messages.
 */
public final class FaultyNetwork implements ChannelCustomizer {
  private final Set<TrafficFilter> filters = ConcurrentHashMap.newKeySet();
  private volatile NetworkFault fault = NetworkFault.NONE;
  private volatile long uplinkDelayNanos;

  @Override
  public void customizeChannel(Channel channel) {
    channel.pipeline().addFirst(new TrafficFilter(channel));
  }

  /** Replaces the current fault. */
  public void setFault(NetworkFault newFault) {
    fault = newFault;
    filters.forEach(TrafficFilter::scheduleDelivery);
  }

  /** Delays every later write, as the queue of a congested link does. */
  public void setUplinkDelayMs(long delayMs) {
    uplinkDelayNanos = TimeUnit.MILLISECONDS.toNanos(delayMs);
  }

  /**
   * Resets a random {@code share} of the connections of {@code clientNames} or, if that is empty,
   * of all clients. Returns their number.
   */
  public int resetClientConnections(double share, Set<String> clientNames, long seed) {
    List<TrafficFilter> clients = new ArrayList<>(filters);
    clients.removeIf(filter -> !filter.hasPurpose(Hello.Purpose.CLIENT));
    clients.removeIf(
        filter ->
            !clientNames.isEmpty()
                && !clientNames.contains(filter.channel.attr(CLIENT_NAME).get()));
    Collections.shuffle(clients, new Random(seed));
    int resetCount = (int) Math.ceil(share * clients.size());
    clients
        .subList(0, resetCount)
        .forEach(filter -> filter.runOnEventLoop(filter::resetConnection));
    return resetCount;
  }

  private record BlockedWrite(Object message, ChannelPromise promise, long dueNanos) {}

  // Netty reports the result of a write or a close through the promise.
  @SuppressWarnings("FutureReturnValueIgnored")
  private final class TrafficFilter extends ChannelDuplexHandler {
    private final Channel channel;
    private final Queue<Object> blockedReads = new ArrayDeque<>();
    private final Queue<BlockedWrite> blockedWrites = new ArrayDeque<>();

    TrafficFilter(Channel channel) {
      this.channel = channel;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      if (isInboundBlocked() || !blockedReads.isEmpty()) {
        blockedReads.add(message);
      } else {
        context.fireChannelRead(message);
      }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      long delayNanos = uplinkDelayNanos;
      if (isOutboundBlocked() || delayNanos > 0 || !blockedWrites.isEmpty()) {
        blockedWrites.add(new BlockedWrite(message, promise, System.nanoTime() + delayNanos));
        if (delayNanos > 0) {
          CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
              .execute(this::scheduleDelivery);
        }
      } else {
        context.write(message, promise);
      }
    }

    /** Only from now on does the channel have an event loop. */
    @Override
    public void handlerAdded(ChannelHandlerContext context) {
      filters.add(this);
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
      filters.remove(this);
      while (!blockedReads.isEmpty()) {
        ReferenceCountUtil.release(blockedReads.remove());
      }
      while (!blockedWrites.isEmpty()) {
        BlockedWrite write = blockedWrites.remove();
        ReferenceCountUtil.release(write.message());
        write.promise().tryFailure(new ClosedChannelException());
      }
    }

    void scheduleDelivery() {
      runOnEventLoop(this::deliverBlockedTraffic);
    }

    /** The channel may move to another event loop between the submission and the execution. */
    void runOnEventLoop(Runnable task) {
      if (channel.isRegistered() && channel.eventLoop().inEventLoop()) {
        task.run();
      } else if (channel.isRegistered()) {
        channel.eventLoop().execute(() -> runOnEventLoop(task));
      } else if (channel.isOpen()) {
        // The previous loop hands the channel over only when its task queue is empty.
        CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Runnable::run)
            .execute(() -> runOnEventLoop(task));
      }
    }

    void resetConnection() {
      ChannelHandlerContext context = channel.pipeline().context(this);
      if (context != null && channel.isOpen()) {
        channel.config().setOption(ChannelOption.SO_LINGER, 0);
        context.close();
      }
    }

    boolean hasPurpose(Hello.Purpose purpose) {
      return channel.attr(PURPOSE).get() == purpose;
    }

    private void deliverBlockedTraffic() {
      ChannelHandlerContext context = channel.pipeline().context(this);
      if (context == null) {
        return;
      }
      while (!blockedWrites.isEmpty()
          && !isOutboundBlocked()
          && blockedWrites.element().dueNanos() - System.nanoTime() <= 0) {
        BlockedWrite write = blockedWrites.remove();
        context.writeAndFlush(write.message(), write.promise());
      }
      while (!blockedReads.isEmpty() && !isInboundBlocked()) {
        context.fireChannelRead(blockedReads.remove()).fireChannelReadComplete();
      }
    }

    private boolean isInboundBlocked() {
      NetworkFault current = fault;
      return current == NetworkFault.ALL
          || (current != NetworkFault.NONE && hasPurpose(Hello.Purpose.PEER));
    }

    private boolean isOutboundBlocked() {
      NetworkFault current = fault;
      return current == NetworkFault.ALL
          || (current == NetworkFault.PEERS && hasPurpose(Hello.Purpose.PEER));
    }
  }
}
