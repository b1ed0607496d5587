package dev.quorate.jdbc.internal.transaction;

import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * What the concurrent debits of one row share. Only one of the postponed ones at a time waits for
 * the row's database lock with a connection, so an overloaded row does not fill the pool.
 * Thread-safe.
 */
final class HotRow {
  private final RowPreviews previews = new RowPreviews();
  private final Semaphore permit = new Semaphore(1, /* fair= */ true);
  private volatile long lastGrantNanos = System.nanoTime();

  RowPreviews getPreviews() {
    return previews;
  }

  /**
   * Returns false if one holder has kept the permit for {@code stallTimeoutMs}, because it may wait
   * for the caller's transaction, or if the thread is interrupted.
   */
  boolean acquirePermit(long stallTimeoutMs) {
    try {
      while (!permit.tryAcquire(stallTimeoutMs, TimeUnit.MILLISECONDS)) {
        if (System.nanoTime() - lastGrantNanos >= TimeUnit.MILLISECONDS.toNanos(stallTimeoutMs)) {
          return false;
        }
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      return false;
    }
    lastGrantNanos = System.nanoTime();
    return true;
  }

  void releasePermit() {
    permit.release();
  }
}
