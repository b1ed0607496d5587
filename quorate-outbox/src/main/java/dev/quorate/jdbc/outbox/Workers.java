package dev.quorate.jdbc.outbox;

import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * The threads that call one listener. The pool has a further thread for each blocked call, so that
 * such a call delays only its own key. A timeout would instead fail a slow listener forever.
 */
final class Workers extends ThreadPoolExecutor {
  private static final int THREAD_COUNT = 8;
  private static final int MAX_THREAD_COUNT = 200;
  private static final long BLOCKED_CALL_NANOS = SECONDS.toNanos(5);

  private final Map<Thread, Long> callStartNanosByThread = new ConcurrentHashMap<>();

  Workers(ThreadFactory threadFactory) {
    super(THREAD_COUNT, THREAD_COUNT, 1, MINUTES, new LinkedBlockingQueue<>(), threadFactory);
    allowCoreThreadTimeOut(true);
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
