package dev.quorate.client.internal.core;

import static dev.quorate.client.internal.core.LockConversions.NO_WAIT;
import static dev.quorate.client.internal.core.LockConversions.convertWaitToMs;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.CheckResult;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.LockRequest;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadSet;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Vote;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link Branch}. Its caller and the event loop share the flags. */
final class BranchHandle implements Branch {
  /** How long a failed acquire waits for the home group to log the rollback. */
  private static final long ROLLBACK_WAIT_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Timeouts.SILENCE_MS);

  private final Dispatcher dispatcher;
  private final ResourceHandle resource;
  private final TransactionContext context;
  private final CallReceipts receipts;
  private final long branchId;

  private volatile boolean isAcquireOutstanding;
  private volatile boolean isAcquireSent;
  private volatile boolean isMember;
  private volatile boolean isCovered;
  private volatile boolean isRollbackRequested;
  private volatile boolean isEnded;

  /** Includes repetitions. Only the event loop uses it. */
  private int acquireSendCount;

  /** When the {@link BranchWindow} admitted the branch, or -1. Only the event loop uses it. */
  private long admissionNanos = -1;

  private @Nullable BranchWindow admittingWindow;

  BranchHandle(Dispatcher dispatcher, ResourceHandle resource, TransactionContext context) {
    this(
        dispatcher,
        resource,
        context,
        CallReceipts.forContext(context)
            .createBranchId(dispatcher.getEnvironment().nextRandomLong()));
  }

  private BranchHandle(
      Dispatcher dispatcher, ResourceHandle resource, TransactionContext context, long branchId) {
    this.dispatcher = dispatcher;
    this.resource = resource;
    this.context = context;
    receipts = CallReceipts.forContext(context);
    this.branchId = branchId;
  }

  ResourceRoute getResource() {
    return resource.getRoute();
  }

  @Override
  public long getTransactionId() {
    return context.getTransactionId();
  }

  /** Returns null if the transaction has an id. */
  @Nullable DeferredBegin findPendingBegin() {
    return DeferredBegin.findPending(context);
  }

  int countKnownBranches() {
    return receipts.countKnownBranches();
  }

  long getTimeNanos() {
    return dispatcher.getEnvironment().getTimeNanos();
  }

  boolean isEnded() {
    return isEnded;
  }

  /** Ends the copy of this branch that an abandoned begin may have registered in {@code other}. */
  void failInTransaction(TransactionContext other) {
    BranchHandle copy = new BranchHandle(dispatcher, resource, other, branchId);
    copy.isAcquireSent = true;
    other.markRollbackOnly("a begin that its client has abandoned");
    copy.vote(BranchVote.FAILED);
  }

  long getSignature() {
    return context.getSignature();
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
    awaitAcquire(createRequest(writeKeys, reservationKeys), waitMs);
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
    return startAcquire(createRequest(writeKeys, reservationKeys), waitMs, result -> null);
  }

  @Override
  public boolean tryAcquire(Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys) {
    return awaitAcquire(createRequest(writeKeys, reservationKeys), NO_WAIT).isGranted();
  }

  @Override
  public CompletableFuture<Boolean> tryAcquireAsync(
      Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys) {
    return startAcquire(
        createRequest(writeKeys, reservationKeys), NO_WAIT, AcquireResult::isGranted);
  }

  @Override
  public AcquireResult acquire(LockRequest request, Duration lockWait) {
    return awaitAcquire(createRequest(request), convertWaitToMs("lockWait", lockWait));
  }

  @Override
  public AcquireResult acquire(LockRequest request, Duration lockWait, Runnable concurrentWork) {
    return awaitAcquire(
        createRequest(request), convertWaitToMs("lockWait", lockWait), concurrentWork);
  }

  @Override
  public CompletableFuture<AcquireResult> acquireAsync(LockRequest request, Duration lockWait) {
    int waitMs = convertWaitToMs("lockWait", lockWait);
    return startAcquire(createRequest(request), waitMs, Function.identity());
  }

  @Override
  public CheckResult check(Collection<LockKey> keys, List<ReadSet> reads) {
    return dispatcher.awaitResult(() -> checkAsync(keys, reads));
  }

  @Override
  public CompletableFuture<CheckResult> checkAsync(Collection<LockKey> keys, List<ReadSet> reads) {
    DeferredBegin begin = findPendingBegin();
    if (begin != null) {
      return begin.startAsync().thenCompose(header -> checkAsync(keys, reads));
    }
    return new CheckLocksCall<>(
            dispatcher, getResource(), keys, reads, NO_WAIT, (result, hasConflict) -> result)
        .submit(this);
  }

  @Override
  public boolean tryCover() {
    if (!isCovered
        && !isEnded
        && !hasSentAcquire()
        && !resource.isClosed()
        && !context.isRollbackOnly()
        && dispatcher.getFormatVersion() >= FormatVersions.V4) {
      isCovered = CoveredBranches.forContext(context).tryStartBranch();
    }
    return isCovered;
  }

  @Override
  public void vote(BranchVote vote) {
    if (!isMember
        && (vote == BranchVote.PREPARED_DEFERRED || (vote == BranchVote.PREPARED && !isCovered))) {
      throw new IllegalStateException("Vote " + vote + " of " + this + " follows no grant");
    }
    markEnded();
    if (isCovered && vote == BranchVote.PREPARED && !hasSentAcquire()) {
      receipts.recordPreparedBranch();
      if (!CoveredBranches.forContext(context).endBranch(this, /* isPrepared= */ true)) {
        sendCoveredVote();
      }
      return;
    }
    Vote wireVote = WireConversions.convertVote(vote);
    if (vote == BranchVote.FAILED) {
      context.markRollbackOnly();
      if (!isMember) {
        requestRollbackOnce();
      }
    } else if (vote == BranchVote.PREPARED && dispatcher.getFormatVersion() >= FormatVersions.V4) {
      wireVote = receipts.recordImpliedBranch(branchId) ? Vote.PREPARED_IMPLIED : Vote.PREPARED;
    } else if (vote != BranchVote.READ_ONLY) {
      receipts.recordPreparedBranch();
    }
    if (hasSentAcquire()) {
      dispatcher.submit(new VoteCall(dispatcher, this, wireVote));
    }
    endCoverage();
  }

  /** Has the barrier deleted that the undo of this prepared, covered branch can leave (R3). */
  void sendCoveredVote() {
    dispatcher.submit(new VoteCall(dispatcher, this, Vote.COVERED));
  }

  @Override
  public void reportUnknownCommit() {
    markEnded();
    requestRollbackOnce();
    endCoverage();
  }

  boolean isAdmitted() {
    return admissionNanos >= 0;
  }

  /**
   * Returns false if the branch ended while it waited, so that no vote would follow its acquire.
   */
  boolean tryAdmit(BranchWindow window, long nowNanos) {
    admittingWindow = window;
    admissionNanos = nowNanos;
    return !isEnded;
  }

  void releaseAdmission(long nowNanos) {
    if (isAdmitted() && admittingWindow != null) {
      admittingWindow.recordBranchEnd(admissionNanos, nowNanos);
      admissionNanos = -1;
    }
  }

  void handleAcquireSent() {
    isAcquireSent = true;
    acquireSendCount++;
  }

  /**
   * If the refused request was the only one sent, the branch never registered and has no barrier.
   * It must not vote: a late vote queues a barrier deletion, which would grow a backlog that is
   * full, or that no instance may apply because it has the wrong database.
   */
  void handleBacklogRefusal() {
    isAcquireSent = acquireSendCount > 1;
    releaseAdmission(dispatcher.getEnvironment().getTimeNanos());
  }

  /** Follows a grant, a conflict or the result of a check. */
  void handleSignedReply() {
    HeaderVerification.recordSignedReply(context);
  }

  void handleAcquireAnswered(boolean isGranted) {
    handleSignedReply();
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
  void handleAcquireFailed(ErrorCode code, Runnable reportFailure) {
    isAcquireOutstanding = false;
    context.markRollbackOnly(code.name());
    if (code == ErrorCode.TRANSACTION_CLOSED) {
      // No later commit request counts. After an outage, these rollbacks would connect every client
      // to every group.
      isRollbackRequested = true;
      reportFailure.run();
      return;
    }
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

  private static AcquireRequest.Builder createRequest(
      Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys) {
    return createKeyRequest(writeKeys, reservationKeys).addMarks(MarkHashes.UNDECLARED);
  }

  private static AcquireRequest.Builder createKeyRequest(
      Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys) {
    AcquireRequest.Builder message = AcquireRequest.newBuilder();
    writeKeys.forEach(key -> message.addWriteKeys(key.encoded()));
    reservationKeys.forEach(key -> message.addReservationKeys(key.encoded()));
    return message;
  }

  private static AcquireRequest.Builder createRequest(LockRequest request) {
    AcquireRequest.Builder message =
        createKeyRequest(request.writeKeys(), request.reservationKeys());
    request.marks().forEach(mark -> message.addMarks(mark.hash()));
    request.declarationsVersion().ifPresent(message::setDeclarationsVersion);
    request.amounts().forEach(amount -> message.addAmounts(LockConversions.convertAmount(amount)));
    message
        .setAwaitsEarlierAmounts(
            request.waitKind() == LockRequest.WaitKind.EARLIER_AMOUNTS
                || request.waitKind() == LockRequest.WaitKind.EARLIER_AMOUNTS_TOWARD_BOUND)
        .setApproachesBound(request.waitKind() == LockRequest.WaitKind.EARLIER_AMOUNTS_TOWARD_BOUND)
        .setIsPreferredVictim(request.waitKind() == LockRequest.WaitKind.PREFERRED_VICTIM)
        .setIsReplayable(request.isReplayable())
        .setAdditionColumn(request.additionColumn());
    message.addAllReads(LockConversions.convertReads(request.reads()));
    return message;
  }

  private AcquireResult awaitAcquire(AcquireRequest.Builder request, int waitMs) {
    return awaitAcquire(request, waitMs, () -> {});
  }

  private AcquireResult awaitAcquire(
      AcquireRequest.Builder request, int waitMs, Runnable concurrentWork) {
    try {
      return dispatcher.awaitResult(
          () -> {
            CompletableFuture<AcquireResult> reply =
                startAcquire(request, waitMs, Function.identity());
            concurrentWork.run();
            return reply;
          });
    } catch (QuorateException e) {
      requestRollbackOnce(); // An interrupt ends the wait, but not the call.
      throw e;
    }
  }

  private <T extends @Nullable Object> CompletableFuture<T> startAcquire(
      AcquireRequest.Builder request, int waitMs, Function<AcquireResult, T> resultConverter) {
    if (isEnded || isAcquireOutstanding) {
      throw new IllegalStateException(
          "Acquire for " + this + (isEnded ? " that has ended" : " with an outstanding acquire"));
    }
    AcquireCall<T> call =
        new AcquireCall<>(
            this, request, waitMs, dispatcher.getRequestTimeoutNanos(), resultConverter);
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
    return call.findLimitViolation();
  }

  private boolean hasSentAcquire() {
    // Read in this order: an acquire is sent before it stops being outstanding.
    return isAcquireOutstanding || isAcquireSent;
  }

  /** Follows the effect of a failure on the context, which a concurrent commit must see. */
  private void endCoverage() {
    if (isCovered) {
      var unused = CoveredBranches.forContext(context).endBranch(this, /* isPrepared= */ false);
    }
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
    if (findPendingBegin() != null) {
      return CompletableFuture.allOf(); // No other context exists, so the initiator sees the flag.
    }
    // The environment's clock keeps a simulation deterministic.
    long remainingMs =
        context.findDeferredId() instanceof DeferredBegin begin
            ? begin.computeRemainingMs(getTimeNanos())
            : context.getRemainingTime().toMillis();
    return DecideCall.createBackgroundRollback(
            dispatcher, context, RollbackCause.BRANCH_FAILED, remainingMs)
        .setFailure(getResource().id(), context.getRollbackReason())
        .submitTo(dispatcher);
  }
}
