package dev.quorate.jdbc.internal.session;

/**
 * Decides whether a pool's connections are expected in its default namespace. A pool that selects a
 * tenant's schema on each borrow is soon excluded. Thread-safe; a lost update only changes a count.
 */
public final class NamespacePredictor {
  /** So many consecutive borrows must have the default after one that has not. */
  private static final int RECOVERY_BORROW_COUNT = 1_000;

  private volatile int remainingBorrowCount = 1;

  public boolean isPredictable() {
    return remainingBorrowCount <= 0;
  }

  /** Follows a borrow whose namespace was read or has failed its check. */
  @SuppressWarnings("NonAtomicVolatileUpdate")
  public void recordBorrow(boolean hasDefaultNamespace) {
    if (!hasDefaultNamespace) {
      remainingBorrowCount = RECOVERY_BORROW_COUNT;
    } else if (remainingBorrowCount > 0) {
      remainingBorrowCount--;
    }
  }
}
