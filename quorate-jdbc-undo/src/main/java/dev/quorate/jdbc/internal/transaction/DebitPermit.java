package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.Debit.Row;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** One step's use of the {@link FailedDebitQueues}. */
final class DebitPermit {
  /** The interval at which a waiter checks its deadline. */
  private static final long WAIT_INTERVAL_MS = 500;

  private final FailedDebitQueues queues;
  private @Nullable Row row;
  private @Nullable PermitQueue queue;
  private long sequence;
  private boolean isHeld;

  DebitPermit(FailedDebitQueues queues) {
    this.queues = queues;
  }

  /** Returns false if the debit that {@code predicted} names needs {@link #awaitPermit}. */
  boolean tryAcquire(Capture predicted) {
    if (row == null) {
      row = predicted.getDebitedRow();
      sequence = row == null ? 0 : queues.createSequence();
    }
    queue = row == null ? null : queues.findQueue(row);
    isHeld = queue != null && queue.tryAcquire(sequence);
    return queue == null || isHeld;
  }

  /** No database transaction may be open. An interrupted thread continues without a permit. */
  void awaitPermit(GlobalWait wait, BranchLocks branch) throws SQLException {
    while (queue != null && !isHeld && !Thread.currentThread().isInterrupted()) {
      wait.checkDeadline();
      PoolQueue.checkDeadline(branch.getContext());
      PermitQueue awaited = queue;
      wait.runWait(
          () -> {
            try {
              isHeld = awaited.tryAcquire(sequence, WAIT_INTERVAL_MS);
            } catch (InterruptedException interruption) {
              Thread.currentThread().interrupt();
            }
          });
    }
  }

  /** A write that is sent with the commit would fail after the permit is released. */
  void prepareCapture(Capture capture) {
    if (queue != null) {
      capture.requireImmediateWrite();
    }
  }

  /** Follows an execution of the step, and precedes the check of its failure. */
  void recordResult(boolean hasFailed) {
    if (row != null && hasFailed) {
      queues.addQueue(row);
    } else if (row != null && queue != null) {
      queues.removeQueue(row);
    }
  }

  void releasePermit() {
    if (isHeld && queue != null) {
      queue.releasePermit();
    }
    isHeld = false;
  }
}
