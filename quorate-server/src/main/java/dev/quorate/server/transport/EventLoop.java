package dev.quorate.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.protocol.Timeouts;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ManualIoEventLoop;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * A thread that runs turns: it handles all ready sockets and tasks, lets its owner finish the turn,
 * and then writes to the sockets that have output. While turns are limited, it serves input and
 * writes to clients until the turn may finish.
 *
 * <p>Netty logs an exception from a task and continues. Here it would mean a violated invariant, so
 * the loop instead stops before it sends anything more, and reports the failure.
 */
final class EventLoop implements Executor {
  static final int TIMEOUT_CHECK_INTERVAL_MS = Timeouts.SILENCE_MS;

  /** Waking a thread takes about this long. */
  static final long POLL_NANOS = 100_000;

  /** After a longer wait, input is too sparse for a poll to meet any. So an idle loop sleeps. */
  private static final long MAX_WAIT_BEFORE_POLL_NANOS = 10 * POLL_NANOS;

  /** While its turn waits for the limit, a loop reads its sockets at least this often. */
  private static final long MAX_PARK_NANOS = 300_000;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int SCRATCH_BYTES = 256 << 10;

  private static final long WAIT_FOR_INPUT = 0;
  private static final long DO_NOT_WAIT = -1;

  private final Thread thread;
  private final ManualIoEventLoop nettyLoop;

  private final Consumer<Throwable> failureHandler;
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();
  private final Set<FramedChannel> channels = new LinkedHashSet<>();
  private final FlushQueue flushQueue = new FlushQueue();
  private final TurnLimiter turnLimiter = new TurnLimiter(System.nanoTime());
  private final byte[] scratch = new byte[SCRATCH_BYTES];

  private final AtomicLong busyNanos = new AtomicLong();
  private final AtomicLong turnCount = new AtomicLong();
  private BooleanSupplier inputServer = () -> false;
  private BooleanSupplier turnFinisher = () -> false;
  private BooleanSupplier workAfterOutput = () -> false;
  private long turnIntervalNanos;
  private long earliestFinishNanos = System.nanoTime();
  private boolean isInTurn;
  private long turnStartNanos;
  private long previousWaitNanos;
  private boolean isPolling;
  private volatile boolean isStopping;

  EventLoop(String threadName, Consumer<Throwable> failureHandler) {
    this.failureHandler = failureHandler;
    thread = new FastThreadLocalThread(this::runThread, threadName);
    nettyLoop = new ManualIoEventLoop(thread, SocketProvider.createIoHandlerFactory());
  }

  static long getMonotonicTimeMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }

  void start() {
    execute(() -> scheduleRepeatedly(this::checkTimeouts, TIMEOUT_CHECK_INTERVAL_MS));
    thread.start();
  }

  /** Closes every channel of the loop and waits for the thread. Any other thread may call it. */
  void stop() {
    isStopping = true;
    if (thread.getState() == Thread.State.NEW) {
      // Only the loop's own thread can release its selector.
      thread.start();
    }
    nettyLoop.wakeup();
    termination.join();
  }

  /** Runs {@code task} as input of a later turn, unless the loop stops. Any thread may call it. */
  @Override
  public void execute(Runnable task) {
    try {
      nettyLoop.execute(() -> runGuarded(task));
    } catch (RejectedExecutionException e) {
      if (!isStopping) {
        throw e;
      }
    }
  }

  /** Makes another turn follow, unless the caller is part of a turn. */
  void requestTurn() {
    if (!nettyLoop.inEventLoop()) {
      execute(() -> {});
    }
  }

  /**
   * Runs the queued tasks and those that they queue, and writes their output. No task may call it.
   */
  void runQueuedTasks() {
    do {
      flushQueue.flushChannels();
    } while (nettyLoop.runNonBlockingTasks(0) > 0);
  }

  /** Returns the total duration of all turns. Any thread may call it. */
  long getBusyNanos() {
    return busyNanos.get();
  }

  /** Returns the thread's processor time, or -1 if that is unknown. Any thread may call it. */
  long getProcessorNanos() {
    return THREADS.isThreadCpuTimeSupported() ? THREADS.getThreadCpuTime(thread.threadId()) : -1;
  }

  /** Returns the number of finished turns. Any thread may call it. */
  long getTurnCount() {
    return turnCount.get();
  }

  void scheduleRepeatedly(Runnable task, long intervalMs) {
    var _ = nettyLoop.scheduleWithFixedDelay(() -> runGuarded(task), 0, intervalMs, MILLISECONDS);
  }

  void scheduleOnce(Runnable task, long delayMs) {
    var _ = nettyLoop.schedule(() -> runGuarded(task), delayMs, MILLISECONDS);
  }

  /** Runs {@code task} now, unless the loop is stopping, and stops the loop if it throws. */
  void runGuarded(Runnable task) {
    recordTurnStart();
    if (!isStopping) {
      try {
        task.run();
      } catch (RuntimeException | Error failure) {
        isStopping = true;
        failureHandler.accept(failure);
      }
    }
  }

  /** Sets what runs between input and output. It returns whether work remains for another turn. */
  void setTurnFinisher(BooleanSupplier finisher) {
    turnFinisher = finisher;
  }

  /** Like {@link #setTurnFinisher}, for the work that needs no write to a peer. */
  void setInputServer(BooleanSupplier server) {
    inputServer = server;
  }

  /** Like {@link #setTurnFinisher}, for work that must not delay the turn's output. */
  void setWorkAfterOutput(BooleanSupplier work) {
    workAfterOutput = work;
  }

  EventLoopGroup getNettyLoop() {
    return nettyLoop;
  }

  /** Returns an array of at least {@code sizeBytes} that is valid until the next call. */
  byte[] borrowScratch(int sizeBytes) {
    return sizeBytes <= scratch.length ? scratch : new byte[sizeBytes];
  }

  /** Sets the interval of the {@link TurnLimiter}; 0 disables it. */
  void setTurnIntervalNanos(long intervalNanos) {
    turnIntervalNanos = intervalNanos;
  }

  /** Sets whether the loop polls for {@link #POLL_NANOS} before it sleeps, while input is dense. */
  void setPolling(boolean shouldPoll) {
    isPolling = shouldPoll;
  }

  void addChannel(FramedChannel channel) {
    channels.add(channel);
  }

  void removeChannel(FramedChannel channel) {
    channels.remove(channel);
  }

  void flushAtEndOfTurn(FramedChannel channel) {
    flushQueue.addChannel(channel);
  }

  void flushPeerChannels() {
    flushQueue.flushPeerChannels();
  }

  private void runTurns() {
    boolean hasWork = false;
    while (!isStopping) {
      if (hasWork) {
        nettyLoop.run(DO_NOT_WAIT);
      } else {
        awaitInput();
      }
      if (turnIntervalNanos > 0) {
        serveInputUntilTurnMayFinish();
      }
      if (isStopping) {
        return;
      }
      recordTurnStart();
      hasWork = turnFinisher.getAsBoolean();
      flushQueue.flushChannels();
      hasWork |= workAfterOutput.getAsBoolean();
      var _ = recordBusyTime();
      turnCount.incrementAndGet();
    }
  }

  /**
   * It reads the sockets again even if the turn may finish at once, so that the peers' packets
   * include the latest input. See journal/decisions/runtime/serving-between-turns.md.
   */
  private void serveInputUntilTurnMayFinish() {
    while (!isStopping) {
      recordTurnStart();
      boolean hasWork = inputServer.getAsBoolean();
      // Otherwise the end of the turn writes to the clients, after the peers.
      if (System.nanoTime() - earliestFinishNanos < 0) {
        flushQueue.flushClientChannels();
      }
      long remainingNanos = earliestFinishNanos - recordBusyTime();
      if (!hasWork) {
        // A parked loop watches no socket, so senders do not pay for waking it.
        LockSupport.parkNanos(Math.min(remainingNanos, MAX_PARK_NANOS));
      }
      nettyLoop.run(DO_NOT_WAIT);
      long nowNanos = System.nanoTime();
      if (nowNanos - earliestFinishNanos >= 0) {
        earliestFinishNanos = turnLimiter.computeNextStartNanos(nowNanos, turnIntervalNanos);
        return;
      }
    }
  }

  /** Returns the current time. */
  private long recordBusyTime() {
    isInTurn = false;
    long nowNanos = System.nanoTime();
    busyNanos.addAndGet(nowNanos - turnStartNanos);
    return nowNanos;
  }

  private void recordTurnStart() {
    if (!isInTurn) {
      isInTurn = true;
      turnStartNanos = System.nanoTime();
    }
  }

  private void awaitInput() {
    long startNanos = System.nanoTime();
    boolean hasInput =
        isPolling && previousWaitNanos < MAX_WAIT_BEFORE_POLL_NANOS && pollForInput(startNanos);
    // A poll may have consumed the wake-up that announced the stop.
    if (!hasInput && !isStopping) {
      nettyLoop.run(WAIT_FOR_INPUT);
    }
    recordTurnStart();
    previousWaitNanos = turnStartNanos - startNanos;
  }

  private boolean pollForInput(long startNanos) {
    while (System.nanoTime() - startNanos < POLL_NANOS) {
      if (nettyLoop.run(DO_NOT_WAIT) > 0) {
        return true;
      }
    }
    return false;
  }

  private void runThread() {
    try {
      runGuarded(this::runTurns);
      var _ = nettyLoop.shutdownGracefully(0, 0, MILLISECONDS);
      while (!nettyLoop.isTerminated()) {
        nettyLoop.runNow();
      }
    } finally {
      termination.complete(true);
    }
  }

  private void checkTimeouts() {
    long nowMs = getMonotonicTimeMs();
    List.copyOf(channels).forEach(channel -> channel.checkTimeouts(nowMs));
  }
}
