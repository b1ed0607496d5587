package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.core.CoordinatorErrors;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSupplier;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Makes a backed-up pool serve global transactions that can still finish. A pool serves in order of
 * arrival and knows no deadlines, so only about as many borrowers wait in it as it has connections.
 * The others wait here, earliest deadline first, which favours transactions that have done work.
 *
 * <p>A borrower waits for a part of its remaining time only. A timeout shows an overload rather
 * than a burst, and the queue is then kept as short as the pool's, until the pool has no waiter.
 * See journal/decisions/jdbc/pool-queue.md. Thread-safe.
 */
public final class PoolQueue {
  /** A wait leaves most of the remaining time to the transaction's other branches. */
  private static final int REMAINING_TIME_DIVISOR = 4;

  private static final long STARVATION_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The pool counts as exhausted for this long after a borrower has waited. */
  private static final long EXHAUSTION_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final class Waiter {
    private final long deadlineNanos;
    private final long arrivalIndex = arrivalCount++;
    private final Condition removal = lock.newCondition();
    private boolean isAdmitted;

    Waiter(long deadlineNanos) {
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final SessionSupplier pool;
  private final long startNanos = System.nanoTime();
  private final Lock lock = new ReentrantLock();
  private final NavigableSet<Waiter> waiters =
      new TreeSet<>(
          Comparator.<Waiter>comparingLong(waiter -> waiter.deadlineNanos)
              .thenComparingLong(waiter -> waiter.arrivalIndex));
  private long arrivalCount;
  private int borrowedCount;
  private volatile int maxBorrowedCount;

  /** The borrowers inside the pool, with and without a global transaction. */
  private int globalCount;

  private int localCount;

  /** Since when {@link #globalCount} has been positive. */
  private long globalWaitStartNanos;

  private volatile boolean isOverloaded;
  private volatile long exhaustionEndNanos = startNanos;

  public PoolQueue(SessionSupplier pool) {
    this.pool = pool;
  }

  /** Refuses a transaction that has expired, before it takes a lock or a connection. */
  static void checkDeadline(TransactionContext context) throws SQLException {
    if (context.getRemainingTime().isZero()) {
      throw createRefusal(ErrorCode.TRANSACTION_CLOSED, context, "has timed out");
    }
  }

  /** Refuses a transaction that {@link #borrowSession} would refuse now, before it takes a lock. */
  void checkAdmission(TransactionContext context) throws SQLException {
    if (isOverloaded) {
      lock.lock();
      try {
        if (waiters.size() > maxBorrowedCount
            && computeDeadlineNanos(context) >= waiters.last().deadlineNanos) {
          throw createOverloadRefusal(context);
        }
      } finally {
        lock.unlock();
      }
    }
  }

  /** Without a {@code context}, only the pool's own timeout applies. */
  Session borrowSession(@Nullable TransactionContext context) throws SQLException {
    int exhaustedCount = enterPool(context);
    Session session = null;
    try {
      session = pool.getSession();
      return session;
    } finally {
      leavePool(context, session != null, exhaustedCount);
    }
  }

  /** Returns the pool's size, once it has been exhausted, and otherwise a lower bound. */
  int getMaxBorrowedCount() {
    return maxBorrowedCount;
  }

  /** Returns whether a recent borrower has had to wait for the return of a connection. */
  public boolean isExhausted() {
    return System.nanoTime() - exhaustionEndNanos < 0;
  }

  /** Returns whether global transactions have been waiting for connections without a break. */
  boolean isStarvingBranches() {
    lock.lock();
    try {
      return globalCount > 0 && System.nanoTime() - globalWaitStartNanos > STARVATION_TIMEOUT_NANOS;
    } finally {
      lock.unlock();
    }
  }

  void recordReturn() {
    lock.lock();
    try {
      borrowedCount--;
    } finally {
      lock.unlock();
    }
  }

  /** Returns the number of known connections if all of them are borrowed, and otherwise 0. */
  private int enterPool(@Nullable TransactionContext context) throws SQLException {
    lock.lock();
    try {
      int exhaustedCount = borrowedCount >= maxBorrowedCount ? maxBorrowedCount : 0;
      if (context == null) {
        localCount++;
        return exhaustedCount;
      }
      checkDeadline(context);
      if (globalCount == 0) {
        isOverloaded = false;
        globalWaitStartNanos = System.nanoTime();
      }
      if (waiters.isEmpty() && hasRoomInPool()) {
        globalCount++;
      } else {
        awaitAdmission(context);
      }
      return exhaustedCount;
    } finally {
      lock.unlock();
    }
  }

  private void awaitAdmission(TransactionContext context) throws SQLException {
    Waiter waiter = new Waiter(computeDeadlineNanos(context));
    waiters.add(waiter);
    updateWaiters();
    long timeoutNanos = context.getRemainingTime().toNanos() / REMAINING_TIME_DIVISOR;
    try {
      while (timeoutNanos > 0 && waiters.contains(waiter)) {
        timeoutNanos = waiter.removal.awaitNanos(timeoutNanos);
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      if (waiters.remove(waiter)) {
        throw createRefusal(ErrorCode.INTERRUPTED, context, "was interrupted");
      }
    }
    if (waiters.remove(waiter)) {
      isOverloaded = true;
      updateWaiters();
    }
    if (!waiter.isAdmitted) {
      throw createOverloadRefusal(context);
    }
  }

  private void leavePool(
      @Nullable TransactionContext context, boolean hasBorrowed, int exhaustedCount) {
    lock.lock();
    try {
      if (context == null) {
        localCount--;
      } else {
        globalCount--;
      }
      borrowedCount += hasBorrowed ? 1 : 0;
      if (borrowedCount > maxBorrowedCount) {
        maxBorrowedCount = borrowedCount;
      }
      if (exhaustedCount > 0 && exhaustedCount == maxBorrowedCount) { // The pool had no other.
        exhaustionEndNanos = System.nanoTime() + EXHAUSTION_NANOS;
      }
      updateWaiters();
    } finally {
      lock.unlock();
    }
  }

  private void updateWaiters() {
    while (!waiters.isEmpty() && hasRoomInPool()) {
      globalCount++;
      waiters.first().isAdmitted = true;
      removeWaiter(waiters.first());
    }
    while (isOverloaded && waiters.size() > maxBorrowedCount + 1) {
      removeWaiter(waiters.last());
    }
  }

  private void removeWaiter(Waiter waiter) {
    waiters.remove(waiter);
    waiter.removal.signal();
  }

  /** Local transactions do not queue here, so each raises the limit to keep the shares equal. */
  private boolean hasRoomInPool() {
    return globalCount <= maxBorrowedCount + localCount;
  }

  private long computeDeadlineNanos(TransactionContext context) {
    return System.nanoTime() - startNanos + context.getRemainingTime().toNanos();
  }

  private static SQLException createOverloadRefusal(TransactionContext context) {
    return createRefusal(
        ErrorCode.OVERLOADED, context, "got no connection, because the pool is overloaded");
  }

  private static SQLException createRefusal(
      ErrorCode code, TransactionContext context, String description) {
    return CoordinatorErrors.translateRefusal(
        new QuorateException(code, "Global transaction " + context + " " + description));
  }
}
