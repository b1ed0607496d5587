package dev.quorate.client.core;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.RollbackCause;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link Branch}. Its caller and the event loop share the flags. */
final class BranchHandle implements Branch {
  /** How long a failed acquire waits for the home group to log the rollback. */
  private static final long ROLLBACK_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final Dispatcher dispatcher;
  private final ResourceHandle resource;
  private final TransactionContext context;
  private final long branchId;

  private volatile boolean isAcquireOutstanding;
  private volatile boolean isAcquireSent;
  private volatile boolean isMember;
  private volatile boolean isRollbackRequested;
  private volatile boolean isEnded;

  /** Includes repetitions. Only the event loop uses it. */
  private int acquireSendCount;

  BranchHandle(Dispatcher dispatcher, ResourceHandle resource, TransactionContext context) {
    this.dispatcher = dispatcher;
    this.resource = resource;
    this.context = context;
    branchId = dispatcher.getEnvironment().nextRandomLong();
  }

  ResourceRoute getResource() {
    return resource.getRoute();
  }

  @Override
  public long getTransactionId() {
    return context.getTransactionId();
  }

  @Override
  public long getBranchId() {
    return branchId;
  }

  @Override
  public void acquire(Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys) {
    acquire(writeKeys, reservationKeys, dispatcher.getConfig().lockWait());
  }

  @Override
  public void acquire(
      Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys, Duration lockWait) {
    int waitMs = ClientConfig.convertTimeoutToMs("lockWait", lockWait);
    awaitAcquire(writeKeys, reservationKeys, waitMs);
  }

  @Override
  public CompletableFuture<Void> acquireAsync(
      Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys) {
    return acquireAsync(writeKeys, reservationKeys, dispatcher.getConfig().lockWait());
  }

  @Override
  @SuppressWarnings("NullAway") // Null is the only value of Void.
  public CompletableFuture<Void> acquireAsync(
      Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys, Duration lockWait) {
    int waitMs = ClientConfig.convertTimeoutToMs("lockWait", lockWait);
    return startAcquire(writeKeys, reservationKeys, waitMs, isGranted -> null);
  }

  @Override
  public boolean tryAcquire(Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys) {
    return awaitAcquire(writeKeys, reservationKeys, AcquireCall.NO_WAIT);
  }

  @Override
  public CompletableFuture<Boolean> tryAcquireAsync(
      Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys) {
    return startAcquire(writeKeys, reservationKeys, AcquireCall.NO_WAIT, Function.identity());
  }

  @Override
  public void vote(BranchVote vote) {
    if (!isMember && (vote == BranchVote.PREPARED || vote == BranchVote.PREPARED_DEFERRED)) {
      throw new IllegalStateException("Vote " + vote + " of " + this + " follows no grant");
    }
    markEnded();
    if (vote == BranchVote.FAILED) {
      context.markRollbackOnly();
      if (!isMember) {
        requestRollbackOnce();
      }
    }
    // Read in this order: an acquire is sent before it stops being outstanding.
    if (isAcquireOutstanding || isAcquireSent) {
      dispatcher.submit(new VoteCall(dispatcher, this, WireConversions.convertVote(vote)));
    }
  }

  @Override
  public void reportUnknownCommit() {
    markEnded();
    requestRollbackOnce();
  }

  void handleAcquireSent() {
    isAcquireSent = true;
    acquireSendCount++;
  }

  /**
   * If the refused request was the only one sent, the branch never registered and has no barrier.
   * It must not vote: a late vote queues a barrier deletion, which would grow the full backlog
   * further.
   */
  void handleBacklogRefusal() {
    isAcquireSent = acquireSendCount > 1;
  }

  void handleAcquireAnswered(boolean isGranted) {
    if (isEnded) {
      throw new QuorateException(ErrorCode.CLOSED, "The acquire outlived " + this);
    }
    if (isGranted) {
      isMember = true;
    }
    isAcquireOutstanding = false;
  }

  /**
   * Rolls the transaction back, then runs {@code reportFailure} (R2). The order keeps a service
   * that swallows the failure and drops the rollback-only flag from racing a commit past it.
   */
  void handleAcquireFailed(Runnable reportFailure) {
    isAcquireOutstanding = false;
    CompletableFuture<Void> rollback = requestRollback();
    var unused = rollback.whenComplete((ignored, failure) -> reportFailure.run());
    if (!rollback.isDone()) {
      dispatcher.getEnvironment().schedule(ROLLBACK_WAIT_NANOS, reportFailure);
    }
  }

  @Override
  public String toString() {
    return "a branch of transaction " + context + " in " + getResource().name();
  }

  private boolean awaitAcquire(
      Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys, int waitMs) {
    try {
      return dispatcher.awaitResult(
          () -> startAcquire(writeKeys, reservationKeys, waitMs, Function.identity()));
    } catch (QuorateException e) {
      requestRollbackOnce(); // An interrupt ends the wait, but not the call.
      throw e;
    }
  }

  private <T extends @Nullable Object> CompletableFuture<T> startAcquire(
      Collection<LockKey> writeKeys,
      Collection<LockKey> reservationKeys,
      int waitMs,
      Function<Boolean, T> resultConverter) {
    if (isEnded || isAcquireOutstanding) {
      throw new IllegalStateException(
          "Acquire for " + this + (isEnded ? " that has ended" : " with an outstanding acquire"));
    }
    AcquireCall<T> call =
        new AcquireCall<>(
            this,
            EncodedKeys.copyOf(writeKeys),
            EncodedKeys.copyOf(reservationKeys),
            waitMs,
            dispatcher.getRequestTimeoutNanos(),
            resultConverter);
    QuorateException refusal = findLocalRefusal(call);
    if (refusal != null) {
      call.handleFailure(refusal);
      return call.getResult();
    }
    isAcquireOutstanding = true;
    return call.submitTo(dispatcher);
  }

  private @Nullable QuorateException findLocalRefusal(AcquireCall<?> call) {
    if (resource.isClosed()) {
      return new QuorateException(ErrorCode.CLOSED, getResource().name() + " is closed");
    }
    if (TransactionIds.getGroupId(getTransactionId()) >= dispatcher.getGroupCount()) {
      return new QuorateException(
          ErrorCode.INVALID_REQUEST, "This cluster did not issue the transaction id " + context);
    }
    return call.findLimitViolation();
  }

  private void markEnded() {
    if (isEnded) {
      throw new IllegalStateException("Second end of " + this);
    }
    isEnded = true;
  }

  private void requestRollbackOnce() {
    if (!isRollbackRequested) {
      var unused = requestRollback();
    }
  }

  private CompletableFuture<Void> requestRollback() {
    isRollbackRequested = true;
    context.markRollbackOnly();
    return DecideCall.rollBackInBackground(
        dispatcher, getTransactionId(), RollbackCause.BRANCH_FAILED);
  }
}
