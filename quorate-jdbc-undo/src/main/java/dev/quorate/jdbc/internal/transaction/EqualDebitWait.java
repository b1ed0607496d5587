package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.capture.Debit;
import dev.quorate.jdbc.internal.capture.FailedDebit;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.transaction.EqualDebitQueue.Failure;
import java.sql.SQLException;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One step's use of the {@link EqualDebitQueue} of its debit. */
final class EqualDebitWait {
  private record Membership(
      FailedDebit.Condition condition, EqualDebitQueue queue, EqualDebitQueue.Entry entry) {}

  private final FailedDebitQueues queues;
  private final BranchLocks branch;
  private final WriteStep write;
  private final Debit debit;
  private @Nullable Membership membership;

  /** The end of all its waits in the queue, from the first one on. */
  private @Nullable Long deadlineNanos;

  private EqualDebitWait(
      FailedDebitQueues queues, BranchLocks branch, WriteStep write, Debit debit) {
    this.queues = queues;
    this.branch = branch;
    this.write = write;
    this.debit = debit;
  }

  /**
   * Returns null unless {@code step} would fail in the same states as other transactions' debits.
   */
  static @Nullable EqualDebitWait createWait(
      FailedDebitQueues queues, @Nullable BranchLocks branch, Step step) {
    WriteStep write = step.findWrite();
    Debit debit = write == null ? null : write.findSharedDebit();
    return branch == null
            || write == null
            || debit == null
            || branch.getUndoRecord().listTables().contains(debit.getTableName())
        ? null
        : new EqualDebitWait(queues, branch, write, debit);
  }

  /** Returns whether an equal debit has failed, so that an attempt needs a permit. */
  boolean needsPermit() throws SQLException {
    Membership member = findMembership(/* createsQueue= */ false);
    return member != null && !member.entry.hasPermit();
  }

  boolean hasQueue() {
    return membership != null;
  }

  /**
   * Follows {@link #needsPermit}. Returns once the step may run, or its write has the failure of an
   * equal debit. No database transaction may be open.
   */
  void awaitPermit(GlobalWait wait) throws SQLException {
    Membership member = membership;
    if (member == null) {
      return;
    } else if (deadlineNanos == null) {
      deadlineNanos = System.nanoTime() + FailedDebitCheck.computeTimeoutNanos(branch);
    }
    long timeoutNanos = Math.min(deadlineNanos - System.nanoTime(), wait.getRemainingNanos());
    wait.runWait(
        () -> {
          try {
            member.queue.awaitPermit(member.entry, timeoutNanos);
          } catch (InterruptedException interruption) {
            Thread.currentThread().interrupt();
          }
        });
    Failure failure = member.entry.findFailure();
    if (failure != null) {
      member.queue.releasePermit(member.entry);
      write.adoptFailure(failure);
    } else if (!member.entry.hasPermit()) {
      wait.checkDeadline();
      throw Thread.currentThread().isInterrupted()
          ? SqlErrors.createSerializationFailure(
              "its thread was interrupted in a wait for an equal addition", null)
          : FailedDebitCheck.createTimeout(timeoutNanos);
    }
  }

  /** Awaits the blockers of {@code check}, unless an equal debit does so already. */
  void awaitBlockers(FailedDebitCheck check, boolean mayQueue) throws SQLException {
    Membership member = findMembership(/* createsQueue= */ true);
    Set<Long> blockerIds = check.findBlockerIds();
    if (member == null || blockerIds == null || !mayQueue) {
      check.awaitBlockers();
    } else if (member.queue.recordBlockers(member.entry, blockerIds)) {
      try {
        check.awaitBlockers();
      } finally {
        member.queue.clearBlockers(member.entry);
      }
    }
  }

  void recordFailure(Failure failure) throws SQLException {
    Membership member = findMembership(/* createsQueue= */ true);
    if (member != null) {
      member.queue.recordFailure(member.entry, failure);
    }
  }

  void recordSuccess() {
    if (membership != null && membership.queue.recordSuccess()) {
      queues.removeEqualDebits(membership.condition, membership.queue);
    }
  }

  void releasePermit() {
    if (membership != null) {
      membership.queue.releasePermit(membership.entry);
    }
  }

  private @Nullable Membership findMembership(boolean createsQueue) throws SQLException {
    FailedDebit.Condition condition =
        membership == null && (createsQueue || queues.hasEqualDebits())
            ? debit.findCondition()
            : null;
    EqualDebitQueue queue =
        condition == null ? null : queues.findEqualDebits(condition, createsQueue);
    if (condition != null && queue != null) {
      membership =
          new Membership(
              condition,
              queue,
              queue.createEntry(branch.getTransactionId(), write.getRead().getCreationNanos()));
    }
    return membership;
  }
}
