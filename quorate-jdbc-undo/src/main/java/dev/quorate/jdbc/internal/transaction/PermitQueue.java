package dev.quorate.jdbc.internal.transaction;

import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A semaphore that serves the lowest sequence number first, so a caller that returns for another
 * attempt keeps its position. No two callers may have the same number. Thread-safe.
 */
final class PermitQueue {
  private final ReentrantLock lock = new ReentrantLock();
  private final TreeMap<Long, Condition> waiters = new TreeMap<>();
  private int freeCount;

  PermitQueue(int permitCount) {
    freeCount = permitCount;
  }

  /** Returns false unless a permit is free, and no waiter precedes {@code sequence}. */
  boolean tryAcquire(long sequence) {
    lock.lock();
    try {
      boolean isAcquired = freeCount > 0 && waiters.lowerKey(sequence) == null;
      freeCount -= isAcquired ? 1 : 0;
      return isAcquired;
    } finally {
      lock.unlock();
    }
  }

  /** Returns false after {@code timeoutMs}. */
  boolean tryAcquire(long sequence, long timeoutMs) throws InterruptedException {
    lock.lock();
    try {
      Condition condition = lock.newCondition();
      waiters.put(sequence, condition);
      long remainingNanos = TimeUnit.MILLISECONDS.toNanos(timeoutMs);
      while (!tryAcquire(sequence)) {
        if (remainingNanos <= 0) {
          return false;
        }
        remainingNanos = condition.awaitNanos(remainingNanos);
      }
      return true;
    } finally {
      waiters.remove(sequence);
      signalFirstWaiter();
      lock.unlock();
    }
  }

  void releasePermit() {
    lock.lock();
    try {
      freeCount++;
      signalFirstWaiter();
    } finally {
      lock.unlock();
    }
  }

  private void signalFirstWaiter() {
    Map.Entry<Long, Condition> first = waiters.firstEntry();
    if (first != null && freeCount > 0) {
      first.getValue().signal();
    }
  }
}
