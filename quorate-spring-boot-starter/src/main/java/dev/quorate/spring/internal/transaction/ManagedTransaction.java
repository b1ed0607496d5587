package dev.quorate.spring.internal.transaction;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.spring.internal.admission.RequestAdmission;
import dev.quorate.spring.internal.context.DecisionListeners;
import dev.quorate.spring.internal.context.InnerOutcomes;
import dev.quorate.spring.internal.context.UnmanagedEntities;
import dev.quorate.spring.internal.context.WaitThreads;
import dev.quorate.spring.internal.local.PersistenceContexts;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * A transaction that the application has begun with the client bean. As with {@link Initiator}, the
 * response waits for its decision, and the request keeps no entity that it has undone.
 */
final class ManagedTransaction implements GlobalTransaction {
  private static final Logger LOGGER = LoggerFactory.getLogger(ManagedTransaction.class);

  private final Thread owner = Thread.currentThread();
  private final GlobalTransaction delegate;
  private final RequestAdmission.Permit permit;
  private final DecisionListeners responses;
  private final List<InnerOutcomes> enclosingOutcomes = InnerOutcomes.listEnclosing();

  /** Only {@link #owner} uses it. It is empty once the actions have run. */
  private final List<Runnable> failureActions = new ArrayList<>();

  private volatile boolean isCommitRequested;
  private volatile boolean isCommitted;
  private volatile boolean isOutputLost;

  /**
   * @param ownsEntities whether the thread's entities belong to no enclosing transaction
   */
  ManagedTransaction(
      GlobalTransaction delegate, RequestAdmission.Permit permit, boolean ownsEntities) {
    this.delegate = delegate;
    this.permit = permit;
    responses = DecisionListeners.attachToInitiator(getContext());
    InnerOutcomes.attachToContext(getContext(), enclosingOutcomes);
    if (ownsEntities) {
      failureActions.add(PersistenceContexts::clearEntityManagers);
      try {
        PersistenceContexts.addEntityReads(getContext(), failureActions);
      } catch (RuntimeException failure) {
        delegate.close();
        throw failure;
      }
    }
  }

  static boolean isOutsideTransactions() {
    return TransactionContext.getCurrent() == null
        && !TransactionSynchronizationManager.isActualTransactionActive();
  }

  @Override
  public long getId() {
    return delegate.getId();
  }

  @Override
  public TransactionContext getContext() {
    return delegate.getContext();
  }

  @Override
  public void commit() {
    PendingWork.endCallingWork(getContext());
    PendingWork.recordReturn(getContext());
    PendingWork.waitUntilFinished(getContext());
    prepareCommit();
    try {
      delegate.commit();
    } catch (RuntimeException failure) {
      recordCommitResult(failure);
      runFailureActions();
      throw failure;
    }
    recordCommitResult(null);
    if (isOutputLost) {
      throw createLostOutputFailure();
    }
  }

  /** Sending a deferred response can block, so the result does not complete on the event loop. */
  @Override
  public CompletableFuture<Void> commitAsync() {
    prepareCommit();
    CompletableFuture<Void> result = new CompletableFuture<>();
    var unused =
        delegate
            .commitAsync()
            .whenCompleteAsync(
                (ignored, failure) -> {
                  recordCommitResult(failure);
                  var unusedCompletion =
                      (failure == null && !isOutputLost)
                          ? result.complete(null)
                          : result.completeExceptionally(
                              failure == null ? createLostOutputFailure() : failure);
                },
                WaitThreads.EXECUTOR);
    return result;
  }

  @Override
  public boolean hasInvisibleWrites() {
    return delegate.hasInvisibleWrites();
  }

  @Override
  public void rollback() {
    try {
      delegate.rollback();
    } finally {
      recordEnd();
    }
  }

  @Override
  public CompletableFuture<Void> rollbackAsync() {
    try {
      return delegate.rollbackAsync();
    } finally {
      recordEnd();
    }
  }

  @Override
  public void close() {
    delegate.close();
    recordEnd();
  }

  @Override
  public String toString() {
    return delegate.toString();
  }

  private void prepareCommit() {
    isCommitRequested = true;
    try {
      UnmanagedEntities.forContext(getContext()).verifyInnerEntities();
    } catch (IllegalTransactionStateException lostChange) {
      LOGGER.error("{}", lostChange.getMessage()); // The commit reports the rollback.
    }
  }

  private void recordCommitResult(@Nullable Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (failure == null) {
      boolean wasCommitted = isCommitted;
      isCommitted = true;
      responses.notifyListeners(Outcome.COMMITTED);
      if (!wasCommitted) {
        isOutputLost = !responses.tryRestoreOutput();
      }
    } else {
      responses.notifyListeners(
          cause instanceof TransactionRolledBackException
              ? Outcome.ROLLED_BACK
              : Outcome.UNDECIDED);
    }
    if (getContext().hasId()) {
      enclosingOutcomes.forEach(outcomes -> outcomes.recordCommitResult(getId(), cause));
    }
    permit.releasePermit(failure == null, cause);
  }

  /** Its cause selects the status 504. Its own type ends a loop that repeats the commit. */
  private QuorateException createLostOutputFailure() {
    return new QuorateException(
        ErrorCode.ALREADY_COMMITTED,
        "Transaction " + this + " has committed, but its output to the response was discarded",
        new OutcomeUnknownException("The response cannot report the commit"));
  }

  private void recordEnd() {
    if (!isCommitRequested) {
      responses.notifyListeners(Outcome.ROLLED_BACK);
      permit.releasePermit(/* isSuccess= */ false, null);
    }
    runFailureActions();
  }

  /** They wait for {@link #close} if a local transaction is still open. */
  private void runFailureActions() {
    if (!isCommitted
        && Thread.currentThread().equals(owner)
        && !TransactionSynchronizationManager.isActualTransactionActive()) {
      List<Runnable> actions = List.copyOf(failureActions);
      failureActions.clear();
      actions.forEach(Runnable::run);
    }
  }
}
