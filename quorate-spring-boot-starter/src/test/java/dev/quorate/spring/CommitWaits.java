package dev.quorate.spring;

import dev.quorate.client.TransactionContext;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;

/** Orders a test's step after the return of its transactional method, without a delay. */
final class CommitWaits {
  private CommitWaits() {}

  /**
   * Runs {@code action} once the calling thread waits for pending work, or its transaction has
   * failed.
   */
  static void runWhenCommitWaits(Runnable action) {
    Thread initiator = Thread.currentThread();
    TransactionContext context = TransactionContext.getCurrent();
    Runnable observer =
        () -> {
          while (!context.isRollbackOnly()
              && !context.getRemainingTime().isZero()
              && Arrays.stream(initiator.getStackTrace())
                  .noneMatch(frame -> frame.getMethodName().equals("waitForWork"))) {
            LockSupport.parkNanos(1_000_000);
          }
          action.run();
        };
    Thread thread = new Thread(observer);
    thread.setDaemon(true);
    thread.start();
  }
}
