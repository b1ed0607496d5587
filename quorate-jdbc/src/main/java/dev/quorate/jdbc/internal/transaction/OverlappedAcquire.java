package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.LockRequest;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.FutureWaits;
import dev.quorate.client.internal.participant.PendingAcquires;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The acquire of a branch whose transaction already holds all of its locks and marks. It only makes
 * the branch a member, so the local commit does not wait for it. That commit locks an earlier
 * branch's undo record instead: the record proves that the locks are still held, and its undo
 * reverts this branch too (R7). See journal/one-acquire-per-branch.md.
 */
final class OverlappedAcquire {
  private final Branch branch;
  private final long earlierBranchId;
  private final CompletableFuture<Boolean> grant = new CompletableFuture<>();

  private OverlappedAcquire(Branch branch, long earlierBranchId) {
    this.branch = branch;
    this.earlierBranchId = earlierBranchId;
  }

  /** Returns null if the transaction's commit request could overtake {@code request}. */
  static @Nullable OverlappedAcquire tryStartAcquire(
      TransactionContext context, Branch branch, LockRequest request, long earlierBranchId) {
    OverlappedAcquire acquire = new OverlappedAcquire(branch, earlierBranchId);
    if (context.isRollbackOnly() || !PendingAcquires.tryAddAcquire(context, acquire.grant)) {
      return null;
    }
    var unused =
        CompletableFuture.completedFuture(request)
            .thenCompose(sent -> branch.acquireAsync(sent, Duration.ZERO))
            .whenComplete(
                (result, failure) -> {
                  boolean isGranted = failure == null && result.isGranted();
                  if (!isGranted) {
                    context.markRollbackOnly();
                  }
                  acquire.grant.complete(isGranted);
                });
    return acquire;
  }

  /** Precedes another request of the branch. */
  void awaitGrant() {
    if (!FutureWaits.joinResult(grant)) {
      throw new QuorateException(
          ErrorCode.TRANSACTION_CLOSED, "An earlier acquire of " + branch + " has failed");
    }
  }

  /** Precedes the undo insert. */
  void guardCommit(Session session, UndoTable undoTable) throws SQLException {
    if (!grant.getNow(false)) {
      undoTable.scheduleRecordLock(session, branch.getTransactionId(), earlierBranchId);
    }
  }

  /** Votes once the acquire has its reply. Does not block. */
  void sendVote(BranchVote vote) {
    var unused =
        grant.thenAccept(
            isGranted -> {
              if (isGranted) {
                branch.vote(vote);
              } else {
                branch.reportUnknownCommit();
              }
            });
  }
}
