package dev.quorate.jdbc.internal.transaction;

import java.sql.SQLException;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * The equal debits of one instance, once one of them has failed. One at a time runs, and its final
 * failure answers all that had started by then (D5). The others hold no connection and request no
 * reservation meanwhile. Each success admits one more at a time. Thread-safe. See
 * journal/decisions/hot-rows/sold-out-rows.md.
 */
final class EqualDebitQueue {
  /** A running debit may wait for a lock of a queued one, so this long a stall admits more. */
  private static final long STALL_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** A failing debit locks its row, so the next one pauses for this multiple of its duration. */
  private static final int PAUSE_FACTOR = 3;

  private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * The result of a statement that ran after {@code timeNanos}, which no undo could change.
   *
   * @param violation null for an update count of 0
   */
  record Failure(long timeNanos, @Nullable SQLException violation) {}

  /** One step's position, which it keeps for all its attempts. */
  final class Entry {
    private final long transactionId;
    private final long startNanos;
    private final Condition wakeup = lock.newCondition();
    private boolean hasPermit;
    private long permitNanos;

    private Entry(long transactionId, long startNanos) {
      this.transactionId = transactionId;
      this.startNanos = startNanos;
    }

    boolean hasPermit() {
      return hasPermit;
    }

    /** Returns a failure that has followed the step's start, if any. */
    @Nullable Failure findFailure() {
      Failure failure = lastFailure;
      return failure != null && failure.timeNanos - startNanos > 0 ? failure : null;
    }
  }

  private final ReentrantLock lock = new ReentrantLock();

  /** In the order of arrival. Only the first one observes timers. */
  private final Set<Entry> waiters = new LinkedHashSet<>();

  private volatile @Nullable Failure lastFailure;

  /** The undecided debits that {@link #blockedEntry} awaits. Their transactions must not queue. */
  private Set<Long> blockerIds = Set.of();

  private @Nullable Entry blockedEntry;
  private int permitCount = 1;
  private int runningCount;
  private long progressNanos = System.nanoTime();
  private long pauseEndNanos = progressNanos;

  Entry createEntry(long transactionId, long startNanos) {
    return new Entry(transactionId, startNanos);
  }

  /** Returns once {@code entry} has a permit or a failure, or after {@code timeoutNanos}. */
  void awaitPermit(Entry entry, long timeoutNanos) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    lock.lock();
    try {
      waiters.add(entry);
      while (entry.findFailure() == null) {
        long nowNanos = System.nanoTime();
        long delayNanos = computeDelayNanos(entry, nowNanos);
        if (delayNanos <= 0) {
          grantPermit(entry, nowNanos);
          return;
        } else if (deadlineNanos - nowNanos <= 0) {
          return;
        }
        entry.wakeup.awaitNanos(Math.min(delayNanos, deadlineNanos - nowNanos));
      }
    } finally {
      waiters.remove(entry);
      signalFirstWaiter();
      lock.unlock();
    }
  }

  /**
   * Notes that undecided debits of {@code transactionIds} have made {@code entry} fail. Returns
   * whether it awaits them for the whole queue; otherwise it has no permit now.
   */
  boolean recordBlockers(Entry entry, Set<Long> transactionIds) {
    lock.lock();
    try {
      permitCount = 1;
      if (blockedEntry != null && !blockedEntry.equals(entry)) {
        if (blockerIds.contains(entry.transactionId)) {
          return true;
        }
        releasePermit(entry);
        return false;
      } else if (!entry.hasPermit) {
        grantPermit(entry, System.nanoTime());
      }
      blockedEntry = entry;
      blockerIds = Set.copyOf(transactionIds);
      waiters.stream()
          .filter(waiter -> blockerIds.contains(waiter.transactionId))
          .forEach(waiter -> waiter.wakeup.signal());
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** Follows the wait of an {@code entry} for which {@link #recordBlockers} has returned true. */
  void clearBlockers(Entry entry) {
    lock.lock();
    try {
      if (entry.equals(blockedEntry)) {
        blockedEntry = null;
        blockerIds = Set.of();
        progressNanos = System.nanoTime();
        entry.permitNanos = progressNanos;
        signalFirstWaiter();
      }
    } finally {
      lock.unlock();
    }
  }

  void recordFailure(Entry entry, Failure failure) {
    lock.lock();
    try {
      Failure known = lastFailure;
      if (known == null || failure.timeNanos - known.timeNanos > 0) {
        lastFailure = failure;
      }
      permitCount = 1;
      progressNanos = System.nanoTime();
      if (entry.hasPermit && !waiters.isEmpty()) {
        pauseEndNanos =
            progressNanos
                + Math.min(PAUSE_FACTOR * (progressNanos - entry.permitNanos), MAX_PAUSE_NANOS);
      }
      waiters.stream()
          .filter(waiter -> waiter.findFailure() != null)
          .forEach(waiter -> waiter.wakeup.signal());
    } finally {
      lock.unlock();
    }
  }

  /** Follows a debit that has changed its row. Returns whether the queue is empty. */
  boolean recordSuccess() {
    lock.lock();
    try {
      permitCount = Math.min(permitCount, runningCount) + 1;
      progressNanos = System.nanoTime();
      pauseEndNanos = progressNanos;
      signalFirstWaiter();
      return waiters.isEmpty() && blockedEntry == null;
    } finally {
      lock.unlock();
    }
  }

  void releasePermit(Entry entry) {
    lock.lock();
    try {
      if (entry.hasPermit) {
        entry.hasPermit = false;
        runningCount--;
        signalFirstWaiter();
      }
    } finally {
      lock.unlock();
    }
  }

  /** Returns after how long {@code entry} may run unless something happens. */
  private long computeDelayNanos(Entry entry, long nowNanos) {
    if (blockerIds.contains(entry.transactionId)) {
      return 0;
    } else if (!entry.equals(waiters.iterator().next())) {
      return Long.MAX_VALUE;
    } else if (runningCount >= permitCount) {
      if (blockedEntry != null) {
        return Long.MAX_VALUE;
      } else if (nowNanos - progressNanos < STALL_NANOS) {
        return progressNanos + STALL_NANOS - nowNanos;
      }
      permitCount = 2 * runningCount;
    }
    return pauseEndNanos - nowNanos;
  }

  private void grantPermit(Entry entry, long nowNanos) {
    entry.hasPermit = true;
    entry.permitNanos = nowNanos;
    runningCount++;
    progressNanos = nowNanos;
  }

  private void signalFirstWaiter() {
    if (!waiters.isEmpty()) {
      waiters.iterator().next().wakeup.signal();
    }
  }
}
