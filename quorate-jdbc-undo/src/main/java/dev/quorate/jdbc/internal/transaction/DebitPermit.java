package dev.quorate.jdbc.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.capture.Capture;
import dev.quorate.jdbc.internal.capture.Debit.Row;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One step's use of the {@link FailedDebitQueues}. */
final class DebitPermit {
  /** The interval at which a waiter checks its deadline. */
  private static final long WAIT_INTERVAL_MS = 500;

  private final FailedDebitQueues queues;
  private @Nullable Row row;
  private @Nullable PermitQueue queue;
  private @Nullable PermitQueue activeQueue;
  private boolean hasRowFailed;
  private long sequence;
  private boolean isHeld;

  DebitPermit(FailedDebitQueues queues) {
    this.queues = queues;
  }

  /**
   * Returns false if the debit that {@code predicted} names needs {@link #awaitPermit}.
   *
   * @param permitCount how many debits of a row without a failure may run; 0 for no limit
   */
  boolean tryAcquire(Capture predicted, int permitCount) {
    if (row == null) {
      row = predicted.getDebitedRow();
      sequence = row == null ? 0 : queues.createSequence();
    }
    queue = row == null ? null : queues.findQueue(row);
    hasRowFailed = queue != null;
    if (row != null && queue == null && permitCount > 0) {
      activeQueue = activeQueue == null ? queues.enterRow(row, permitCount) : activeQueue;
      queue = activeQueue;
    }
    isHeld = queue != null && queue.tryAcquire(sequence);
    return queue == null || isHeld;
  }

  /** No database transaction may be open. An interrupted thread continues without a permit. */
  void awaitPermit(GlobalWait wait, BranchLocks branch) throws SQLException {
    // The transaction's other branches need time too, or each debit of a long queue is undone.
    long deadlineNanos = System.nanoTime() + branch.getContext().getRemainingTime().toNanos() / 2;
    while (queue != null && !isHeld && !Thread.currentThread().isInterrupted()) {
      wait.checkDeadline();
      PoolQueue.checkDeadline(branch.getContext());
      long remainingMs = TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime());
      if (remainingMs < 0) {
        throw SqlErrors.createSerializationFailure(
            "earlier additions to its row of %s took half of the global transaction's remaining time"
                .formatted(requireNonNull(row).table()),
            null);
      }
      PermitQueue awaited = queue;
      wait.runWait(
          () -> {
            try {
              isHeld = awaited.tryAcquire(sequence, Math.min(WAIT_INTERVAL_MS, remainingMs + 1));
            } catch (InterruptedException interruption) {
              Thread.currentThread().interrupt();
            }
          });
    }
  }

  /** A write that is sent with the commit would fail after the permit is released. */
  void prepareCapture(Capture capture) {
    if (hasRowFailed) {
      capture.requireImmediateWrite();
    }
  }

  /** Follows an execution of the step, and precedes the check of its failure. */
  void recordResult(boolean hasFailed) {
    if (row != null && hasFailed) {
      queues.addQueue(row);
    } else if (row != null && hasRowFailed) {
      queues.removeQueue(row);
    }
  }

  void releasePermit() {
    if (isHeld && queue != null) {
      queue.releasePermit();
    }
    isHeld = false;
  }

  /** Follows the step's last attempt. */
  void leaveRow() {
    if (row != null && activeQueue != null) {
      queues.leaveRow(row);
    }
    activeQueue = null;
  }
}
