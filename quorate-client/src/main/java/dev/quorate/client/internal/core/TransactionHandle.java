package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.client.CommitNotVisibleException;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.client.internal.participant.IndependentWork;
import dev.quorate.client.internal.participant.OpenBranches;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.RollbackCause;
import dev.quorate.protocol.wire.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** The implementation of {@link GlobalTransaction}. */
final class TransactionHandle implements GlobalTransaction {
  private final Dispatcher dispatcher;
  private final TransactionContext context;
  private final CoveredBranches coveredBranches;
  private final CallReceipts receipts;
  private final AtomicBoolean hasBackgroundRollback = new AtomicBoolean();

  /**
   * The end of the timeout, counted from the caller's begin. The leader's deadline is no earlier.
   */
  private final long deadlineNanos;

  private volatile TransactionContext.@Nullable Scope scope;
  private volatile boolean isDecisionRequested;
  private volatile boolean hasInvisibleWrites;

  /** The token of a {@link KeyedBegin} or of another client, or 0. It precedes the first use. */
  private long commitToken;

  /** Whether a call has ended for its caller without the outcome, which it may query later. */
  private volatile boolean wasOutcomeUnknown;

  TransactionHandle(Dispatcher dispatcher, TransactionContext context, long deadlineNanos) {
    this.dispatcher = dispatcher;
    this.context = context;
    context.setReadValidationDeferred(true);
    coveredBranches = CoveredBranches.attachToInitiator(context);
    receipts = CallReceipts.forContext(context);
    receipts.markInitiator();
    this.deadlineNanos = deadlineNanos;
  }

  long getCommitToken() {
    return commitToken;
  }

  void setCommitToken(long commitToken) {
    this.commitToken = commitToken;
  }

  void bindToThread() {
    scope = context.bind();
  }

  @Override
  public long getId() {
    return context.getTransactionId();
  }

  @Override
  public TransactionContext getContext() {
    return context;
  }

  @Override
  public void commit() {
    recordReturn();
    deliverBlockingResult(this::validateAndAwaitCommit);
    IndependentWork.recordStart();
  }

  private void recordReturn() {
    PendingWork.endCallingWork(context);
    PendingWork.recordReturn(context);
  }

  private void validateAndAwaitCommit() {
    PendingWork.waitUntilFinished(context);
    Exception cause = null;
    try {
      context.validateReads();
    } catch (QuorateException failure) {
      cause = failure;
    }
    Exception prepareFailure = OpenBranches.prepareBranches(context);
    cause = cause == null ? prepareFailure : cause;
    try {
      DecideCall.awaitDecision(dispatcher, getId(), () -> context.trackCommit(requestCommit()));
    } catch (TransactionRolledBackException rollback) {
      context.markRolledBack();
      throw cause == null
          ? rollback
          : new TransactionRolledBackException(
              getId(), rollback.getReason(), context.getRollbackReason(), cause);
    }
  }

  @Override
  public CompletableFuture<Void> commitAsync() {
    recordReturn();
    IndependentWork.recordStart();
    return deliverResult(context.trackCommit(validateAndRequestCommit()));
  }

  /** Like {@link #commitAsync}, for a transaction that gets its id from {@code begin}. */
  CompletableFuture<Void> commitAfterBegin(CompletableFuture<?> begin) {
    recordReturn();
    IndependentWork.recordStart();
    return deliverResult(
        context.trackCommit(
            dispatcher.trackDelayedCommit(
                begin.thenCompose(ignored -> validateAndRequestCommit()))));
  }

  private CompletableFuture<Void> validateAndRequestCommit() {
    if (!context.hasPendingReads()
        && !OpenBranches.hasBranches(context)
        && !PendingWork.hasWork(context)) {
      return requestCommit();
    }
    endPhaseOne();
    return dispatcher.trackDelayedCommit(
        CompletableFuture.runAsync(
            this::validateAndAwaitCommit,
            task -> new Thread(task, "quorate-read-validation").start()));
  }

  @Override
  public void rollback() {
    deliverBlockingResult(
        () -> DecideCall.awaitDecision(dispatcher, getId(), this::requestRollback));
  }

  @Override
  public CompletableFuture<Void> rollbackAsync() {
    return deliverResult(requestRollback());
  }

  private CompletableFuture<Void> requestRollback() {
    context.markRolledBack();
    return decide(RollbackCause.REQUESTED, Status.ROLLED_BACK);
  }

  @Override
  public void close() {
    boolean isUndecided = !isDecisionRequested;
    endPhaseOne();
    if (isUndecided) {
      context.markRolledBack();
      startBackgroundRollback(RollbackCause.REQUESTED);
    }
  }

  @Override
  public String toString() {
    return context.toString();
  }

  private CompletableFuture<Void> requestCommit() {
    if (!coveredBranches.closeForCommit()) {
      context.markRollbackOnly("a local transaction was unfinished at the commit");
    }
    if (receipts.hasOpenCalls()) {
      context.markRollbackOnly("a call to a participant was unfinished at the commit");
    }
    // A request with a cause succeeds too, if an earlier one has committed.
    RollbackCause cause = isExpired() ? RollbackCause.TIMED_OUT : null;
    List<ResourceName> preparedResources = receipts.listPreparedResources();
    if (!preparedResources.isEmpty()) {
      dispatcher
          .getCommitVisibility()
          .addCommit(getId(), context.getSignature(), preparedResources);
    }
    CompletableFuture<Void> decision =
        decide(context.isRollbackOnly() ? RollbackCause.BRANCH_FAILED : cause, Status.COMMITTED);
    // A branch of another thread may have voted before the decision's request.
    preparedResources = receipts.listPreparedResources();
    return preparedResources.isEmpty() ? decision : awaitVisibility(decision, preparedResources);
  }

  /** Passes a failure of {@code decision} on unwrapped. */
  private CompletableFuture<Void> awaitVisibility(
      CompletableFuture<Void> decision, List<ResourceName> resources) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    var unused =
        decision.whenComplete(
            (ignored, failure) -> {
              if (failure != null) {
                if (failure instanceof TransactionRolledBackException) {
                  dispatcher.getCommitVisibility().removeCommit(getId());
                }
                result.completeExceptionally(failure);
                return;
              }
              var unusedWait =
                  AwaitPhaseTwoCall.awaitResources(
                          dispatcher, getId(), context.getSignature(), resources)
                      .thenAccept(
                          isApplied -> {
                            hasInvisibleWrites = !isApplied;
                            if (isApplied) {
                              dispatcher.getCommitVisibility().removeCommit(getId());
                              result.complete(null);
                            } else {
                              result.completeExceptionally(
                                  new CommitNotVisibleException(getId(), resources));
                            }
                          });
            });
    return result;
  }

  @Override
  public boolean hasInvisibleWrites() {
    return hasInvisibleWrites;
  }

  private CompletableFuture<Void> decide(@Nullable RollbackCause cause, Status expectedOutcome) {
    endPhaseOne();
    DecideCall call =
        new DecideCall(
            dispatcher, context, cause, expectedOutcome, dispatcher.getRequestTimeoutNanos());
    call.setReceipts(receipts.getCalleeBranchCount(), receipts.closeImpliedIdSum());
    if (cause != null) {
      var unused =
          call.getResult()
              .whenComplete(
                  (ignored, failure) -> {
                    if (failure instanceof OutcomeUnknownException) {
                      wasOutcomeUnknown = true;
                      startBackgroundRollback(cause);
                    }
                  });
    }
    TransactionContext.Scope boundScope = scope;
    if (boundScope != null) {
      call.setCommitListener(boundScope::removeBinding);
    }
    return submitCall(call);
  }

  private void startBackgroundRollback(RollbackCause cause) {
    if (hasBackgroundRollback.compareAndSet(false, true)) {
      long remainingNanos = Math.max(0, deadlineNanos - dispatcher.getEnvironment().getTimeNanos());
      DecideCall call =
          DecideCall.createBackgroundRollback(
              dispatcher, context, cause, NANOSECONDS.toMillis(remainingNanos));
      call.markAlwaysAdmitted();
      var unused = deliverResult(submitCall(call));
    }
  }

  /** An interrupt ends the wait of {@code decision}, but not its call. */
  private void deliverBlockingResult(Runnable decision) {
    try {
      decision.run();
    } catch (QuorateException failure) {
      recordDelivery(reportsOutcome(failure));
      throw failure;
    }
    recordDelivery(/* hasOutcome= */ true);
  }

  /**
   * The caller may cancel or complete the returned future, which leaves {@code decision} running.
   */
  private CompletableFuture<Void> deliverResult(CompletableFuture<Void> decision) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    var unused =
        decision.whenComplete(
            (ignored, failure) ->
                recordDelivery(
                    failure == null
                        ? result.complete(null)
                        : result.completeExceptionally(failure) && reportsOutcome(failure)));
    return result;
  }

  private static boolean reportsOutcome(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof TransactionRolledBackException
        || (cause instanceof QuorateException refusal
            && refusal.getCode() == ErrorCode.ALREADY_COMMITTED);
  }

  /** Acknowledges the outcome if every result that the caller has received reports it (R9). */
  private void recordDelivery(boolean hasOutcome) {
    if (!hasOutcome) {
      wasOutcomeUnknown = true;
    } else if (dispatcher.getEnvironment().isEventLoopThread()) {
      acknowledgeOutcome();
    } else {
      dispatcher.submit((ignored, nowNanos) -> acknowledgeOutcome());
    }
  }

  private void acknowledgeOutcome() {
    if (!wasOutcomeUnknown) {
      dispatcher.getSession(TransactionIds.getGroupId(getId())).acknowledgeOutcome(getId());
    }
  }

  private boolean isExpired() {
    return dispatcher.getEnvironment().getTimeNanos() >= deadlineNanos;
  }

  private CompletableFuture<Void> submitCall(DecideCall call) {
    if (commitToken != 0) {
      call.setInitiatorToken(commitToken);
    }
    if (isExpired()) {
      call.markLate();
    }
    call.setCoveredBranches(coveredBranches.closeForDecision());
    return call.setFailure(/* resourceId= */ 0, context.getRollbackReason()).submitTo(dispatcher);
  }

  /**
   * Another thread ends the binding only with a logged commit. Otherwise the bound thread may be
   * between two writes, and the second one must fail instead of committing locally.
   */
  private void endPhaseOne() {
    isDecisionRequested = true;
    TransactionContext.Scope boundScope = scope;
    if (boundScope != null && boundScope.isBoundToCallingThread()) {
      scope = null;
      boundScope.removeBinding();
    }
  }
}
