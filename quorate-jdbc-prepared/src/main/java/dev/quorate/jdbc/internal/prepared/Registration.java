package dev.quorate.jdbc.internal.prepared;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.LockRequest;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.jdbc.internal.core.CoordinatorErrors;
import dev.quorate.jdbc.internal.product.SqlStates;
import dev.quorate.protocol.FormatVersions;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * A prepared branch as the coordinator sees it. It knows no connection, so the branch's SQL can run
 * in another process. The first of its ends counts, and later ones do nothing. Thread-safe.
 */
final class Registration {
  private static final LockRequest NO_KEYS =
      new LockRequest(List.of(), List.of(), List.of(), List.of());

  /** No probe sees database locks, so a timeout ends a deadlock across databases (P7). */
  private static final long MAX_LOCK_TIMEOUT_MS = 2_000;

  private final PreparedResource resource;
  private final TransactionContext context;
  private final Branch branch;
  private final CompletableFuture<AcquireResult> acceptance;
  private final AtomicBoolean isEnded = new AtomicBoolean();
  private volatile LockWaitMonitor.@Nullable Watch watch;

  /** Starts to register a branch, and does not wait. */
  Registration(PreparedResource resource, TransactionContext context) throws SQLException {
    if (resource.handle().getFormatVersion() < FormatVersions.V4) {
      throw SqlStates.createRefusal(
          "a prepared branch before the cluster has switched to format version 4; see the upgrade steps in CHANGELOG.md");
    }
    this.resource = resource;
    this.context = context;
    try {
      branch = resource.handle().openBranch(context);
    } catch (QuorateException refusal) {
      throw CoordinatorErrors.translateRefusal(refusal);
    }
    acceptance = branch.acquireAsync(NO_KEYS, resource.options().lockWaitTimeout());
  }

  long getBranchId() {
    return branch.getBranchId();
  }

  /** Waits for the transaction's id if the registration carries its begin. */
  BranchStart createStart(@Nullable String isolation) throws SQLException {
    if (!context.hasId()) {
      awaitAcceptance();
    }
    long remainingMs = Math.max(1, context.getRemainingTime().toMillis());
    long maxMs = Math.min(MAX_LOCK_TIMEOUT_MS, resource.options().lockWaitTimeout().toMillis());
    // Unequal timeouts end only one transaction of a deadlock.
    long lockTimeoutMs = ThreadLocalRandom.current().nextLong((maxMs + 1) / 2, maxMs + 1);
    BranchStart start =
        new BranchStart(
            context.getTransactionId(),
            Math.min(lockTimeoutMs, remainingMs),
            remainingMs,
            isolation);
    watch = resource.lockWaits().addBranch(start);
    return start;
  }

  /** Returns whether a statement was cancelled because of its waits for locks. */
  boolean hasLockTimeout() {
    LockWaitMonitor.Watch current = watch;
    return current != null && current.isCancelled();
  }

  /** Precedes the prepare, so that each prepared transaction gets a phase-two command (P2). */
  void awaitAcceptance() throws SQLException {
    try {
      if (!acceptance.get().isGranted()) {
        throw BranchErrors.createRollback("the coordinator has declined the branch", null);
      }
    } catch (ExecutionException failure) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      throw cause instanceof QuorateException refusal
          ? CoordinatorErrors.translateRefusal(refusal)
          : BranchErrors.createRollback(String.valueOf(cause.getMessage()), cause);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw BranchErrors.createRollback("the thread was interrupted", interruption);
    }
  }

  /** Returns false if the branch has ended otherwise. */
  boolean votePrepared() {
    if (!tryEndRegistration()) {
      return false;
    }
    CallReceipts.forContext(context).recordPreparedResource(resource.handle().getName());
    branch.vote(BranchVote.PREPARED_DEFERRED);
    return true;
  }

  /** Returns false if the branch has ended otherwise. */
  boolean voteReadOnly() {
    if (!tryEndRegistration()) {
      return false;
    }
    branch.vote(BranchVote.READ_ONLY);
    return true;
  }

  /** The branch is not prepared, and never will be. */
  void voteFailed() {
    if (tryEndRegistration()) {
      branch.vote(BranchVote.FAILED);
    }
  }

  /** The branch may be prepared, now or later. The rollback ends it or leaves a barrier. */
  void reportUnknownPrepare() {
    if (tryEndRegistration()) {
      branch.reportUnknownCommit();
    }
  }

  /** Returns false if it has ended before. */
  private boolean tryEndRegistration() {
    LockWaitMonitor.Watch current = watch;
    if (current != null) {
      resource.lockWaits().removeBranch(current);
    }
    return !isEnded.getAndSet(true);
  }
}
