package dev.quorate.client.netty;

import dev.quorate.protocol.BatchInterval;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * Event loops that sleep between turns when their sockets are busy. A sleeping loop watches neither
 * its sockets nor its task queue, so senders and other threads do not pay for waking it. See
 * journal/load-process-cpu.md.
 */
final class PacedEventLoopGroup extends MultiThreadIoEventLoopGroup {
  private static final long MAX_TURN_INTERVAL_NANOS = 300_000;
  private static final double QUIET_EVENTS_PER_S = 12_000;
  private static final double BUSY_EVENTS_PER_S = 30_000;

  /** A shorter sleep costs as much as the wake-up that it saves. */
  private static final long MIN_SLEEP_NANOS = 40_000;

  PacedEventLoopGroup(int threadCount, ThreadFactory threadFactory, IoHandlerFactory handlers) {
    super(threadCount, threadFactory, handlers);
  }

  @Override
  protected IoEventLoop newChild(Executor executor, IoHandlerFactory handlers, Object... unused) {
    return new PacedEventLoop(this, executor, handlers);
  }

  private static final class PacedEventLoop extends SingleThreadIoEventLoop {
    private final BatchInterval turnInterval =
        new BatchInterval(MAX_TURN_INTERVAL_NANOS, QUIET_EVENTS_PER_S, BUSY_EVENTS_PER_S);
    private long nextTurnNanos = System.nanoTime();

    PacedEventLoop(IoEventLoopGroup parent, Executor executor, IoHandlerFactory handlers) {
      super(parent, executor, handlers);
    }

    @Override
    protected int runIo() {
      long sleepNanos = nextTurnNanos - System.nanoTime();
      if (sleepNanos >= MIN_SLEEP_NANOS) {
        LockSupport.parkNanos(sleepNanos);
      }
      long startNanos = System.nanoTime();
      int eventCount = super.runIo();
      nextTurnNanos = startNanos + turnInterval.recordBatch(eventCount, startNanos);
      return eventCount;
    }
  }
}
