package dev.quorate.jdbc.outbox;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * The threads that call one listener. The pool has a further thread for each blocked call, so that
 * such a call delays only its own key. A timeout would instead fail a slow listener forever.
 */
final class Workers extends ThreadPoolExecutor {
  private static final int THREAD_COUNT = 8;
  private static final int MAX_THREAD_COUNT = 200;
  private static final long BLOCKED_CALL_NANOS = SECONDS.toNanos(5);

  private final Map<Thread, Long> callStartNanosByThread = new ConcurrentHashMap<>();
  private final AtomicInteger failureCount = new AtomicInteger();
  private final BlockingDeque<Runnable> tasks;

  Workers(ThreadFactory threadFactory) {
    this(threadFactory, new LinkedBlockingDeque<>());
  }

  private Workers(ThreadFactory threadFactory, BlockingDeque<Runnable> tasks) {
    super(THREAD_COUNT, THREAD_COUNT, 1, MINUTES, tasks, threadFactory);
    this.tasks = tasks;
    allowCoreThreadTimeOut(true);
  }

  /**
   * After every second failure the newest task is next, so that it does not wait for a backlog of
   * failing ones. No two tasks have the same key. Only a worker calls it.
   */
  void recordFailedTask() {
    if (failureCount.incrementAndGet() % 2 == 0) {
      Runnable newest = tasks.pollLast();
      if (newest != null) {
        tasks.addFirst(newest);
      }
    }
  }

  void recordCallStart() {
    callStartNanosByThread.put(Thread.currentThread(), System.nanoTime());
  }

  void recordCallEnd() {
    callStartNanosByThread.remove(Thread.currentThread());
  }

  /** The relay's thread calls it periodically. */
  void resizePool() {
    long nowNanos = System.nanoTime();
    long blockedCount =
        callStartNanosByThread.values().stream()
            .filter(startNanos -> nowNanos - startNanos > BLOCKED_CALL_NANOS)
            .count();
    int threadCount = (int) Math.min(MAX_THREAD_COUNT, THREAD_COUNT + blockedCount);
    if (threadCount > getCorePoolSize()) {
      setMaximumPoolSize(threadCount);
      setCorePoolSize(threadCount);
    } else if (threadCount < getCorePoolSize()) {
      setCorePoolSize(threadCount);
      setMaximumPoolSize(threadCount);
    }
  }
}
