package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.CheckResult;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.LockRequest;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.core.CoordinatorErrors;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Like {@link QueryValidator}, for a query of a global transaction, which may see that
 * transaction's own writes.
 *
 * @param branch the query's local transaction, if that has locked or written
 */
record ContextQueryValidator(
    Participant participant, TransactionContext context, @Nullable BranchLocks branch) {

  /**
   * Returns VALID, STALE, or UNDECIDED once {@code maxWait} has elapsed.
   *
   * @param isLastWait whether the global transaction rolls back if {@code maxWait} elapses. Only
   *     such a wait takes part in deadlock detection
   */
  ReadStatus validateQuery(
      RecordedRead read, List<ReadKey> keys, Duration maxWait, boolean isLastWait)
      throws SQLException {
    Snapshot snapshot = read.getSnapshot();
    List<ReadKey> unheldKeys = keys.stream().filter(key -> !wasHeld(key, snapshot)).toList();
    if (unheldKeys.isEmpty()) {
      return ReadStatus.VALID;
    }
    List<ReadSet> reads =
        List.of(read.addIdentityKeys(snapshot.createReadSet(unheldKeys, read.getMaxGrantIndex())));
    if (branch != null) {
      branch.recordReads(reads);
    }
    try {
      ReadStatus status =
          isLastWait && !context.isRollbackOnly()
              ? awaitAsMember(reads, maxWait)
              : checkReads(read, reads, maxWait);
      return status == ReadStatus.STALE_AFTER_OTHER_BRANCH ? ReadStatus.STALE : status;
    } catch (QuorateException refusal) {
      if (refusal.getCode() == ErrorCode.LOCK_WAIT_TIMEOUT) {
        return ReadStatus.UNDECIDED;
      } else if (refusal.getCode() == ErrorCode.DEADLOCK_VICTIM && branch != null) {
        branch.recordDeadlock();
      }
      throw CoordinatorErrors.translateRefusal(refusal);
    }
  }

  private ReadStatus checkReads(RecordedRead read, List<ReadSet> reads, Duration maxWait) {
    CheckResult result = participant.resource().checkReads(context, reads, maxWait);
    read.limitGrantIndex(result.logIndex());
    return result.getReadStatus();
  }

  private boolean wasHeld(ReadKey key, Snapshot snapshot) {
    if (branch != null) {
      return branch.wasHeld(key, snapshot);
    }
    Long grantNanos =
        key instanceof ReadKey.WriteLock lock
            ? ContextReads.forContext(participant, context)
                .getEarlierBranches()
                .findGrantNanos(lock.key())
            : null;
    return grantNanos != null && grantNanos - snapshot.timeNanos() < 0;
  }

  private ReadStatus awaitAsMember(List<ReadSet> reads, Duration maxWait) {
    Branch waiter = participant.resource().openBranch(context);
    BranchVote vote = BranchVote.FAILED;
    try {
      LockRequest request = new LockRequest(List.of(), List.of(), List.of(), reads);
      ReadStatus status = waiter.acquire(request, maxWait).getReadStatus();
      vote = BranchVote.READ_ONLY;
      return status;
    } finally {
      waiter.vote(vote);
    }
  }
}
