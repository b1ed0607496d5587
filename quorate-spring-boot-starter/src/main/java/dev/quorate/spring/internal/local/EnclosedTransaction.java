package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.HeaderVerification;
import dev.quorate.client.internal.participant.PendingWork;
import dev.quorate.spring.internal.context.Invocation;
import dev.quorate.spring.internal.context.TransactionScope;
import dev.quorate.spring.internal.events.CallbackPolicy;
import dev.quorate.spring.internal.events.SeparateEvents;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.support.DefaultTransactionStatus;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** One of Spring's local transactions that began inside a global one. Used by one thread. */
final class EnclosedTransaction {
  private final TransactionContext context;
  private final boolean isReadOnly;
  private final SeparateEvents separateEvents;
  private final Set<Object> outerResourceKeys =
      Set.copyOf(TransactionSynchronizationManager.getResourceMap().keySet());
  private @Nullable TransactionScope suspension;
  private @Nullable LocalSuspension outerResources;
  private @Nullable PendingWork work;
  private boolean hasLostWrites;
  private @Nullable DeferredSynchronizations deferred;

  EnclosedTransaction(TransactionContext context, boolean isReadOnly) {
    this.context = context;
    this.isReadOnly = isReadOnly;
    separateEvents = new SeparateEvents(context);
  }

  SeparateEvents getSeparateEvents() {
    return separateEvents;
  }

  /** With {@code isIndependent}, hides the global transaction until this one has ended. */
  void begin(Invocation original, boolean isIndependent) throws Throwable {
    if (isIndependent) {
      HeaderVerification.verifyHeader(context);
      outerResources = LocalSuspension.suspendForTransaction(context);
      suspension = TransactionScope.suspendContext();
    }
    try {
      original.proceed();
    } catch (Throwable failure) {
      resumeGlobalTransaction();
      throw failure;
    }
    if (!isIndependent) {
      work = PendingWork.beginWork(context);
      work.assignCallingThread();
    }
  }

  void commit(DefaultTransactionStatus status, Invocation original, CallbackPolicy policy)
      throws Throwable {
    // JPA's commit of a rollback-only transaction rolls back and returns normally.
    boolean isRollbackOnly = status.isGlobalRollbackOnly();
    boolean isCommitted = false;
    try {
      checkSynchronizations(status, policy);
      original.proceed();
      isCommitted = !isRollbackOnly;
    } finally {
      if (!isCommitted) {
        recordFailure(status);
      } else if (suspension == null && status.isNewSynchronization()) {
        deferred = DeferredSynchronizations.removeFromThread();
      }
    }
  }

  void rollback(DefaultTransactionStatus status, Invocation original) throws Throwable {
    try {
      original.proceed();
    } finally {
      recordFailure(status);
    }
  }

  void cleanUp(Invocation original, OutcomeCallbacks callbacks) throws Throwable {
    try {
      if (outerResources != null) {
        outerResources.recordInnerEntities();
      }
      original.proceed();
    } finally {
      resumeGlobalTransaction();
      if (deferred != null) {
        deferred.checkLateRegistrations(context, callbacks.getPolicy());
        deferred.unbindResources(outerResourceKeys);
        DeferredSynchronizations synchronizations = deferred;
        callbacks.addCallback(
            context,
            outcome ->
                synchronizations.accept(
                    hasLostWrites ? TransactionSynchronization.STATUS_ROLLED_BACK : outcome));
      }
      try {
        separateEvents.storeEvents();
      } finally {
        if (work != null) {
          work.endWork();
        }
      }
    }
  }

  private void checkSynchronizations(DefaultTransactionStatus status, CallbackPolicy policy) {
    if (suspension == null && status.isNewSynchronization()) {
      DeferredSynchronizations.checkThread(context, policy);
    }
  }

  private void resumeGlobalTransaction() {
    if (suspension != null) {
      suspension.close();
    }
    if (outerResources != null) {
      outerResources.close();
    }
  }

  /**
   * An ORM sends its writes at the flush, so the data source may not know of the lost ones. Only
   * the local synchronizations follow at once, outside the global transaction.
   */
  private void recordFailure(DefaultTransactionStatus status) {
    if (suspension == null) {
      if (!isReadOnly) {
        hasLostWrites = true;
        context.markRollbackOnly();
      }
      if (status.isNewSynchronization()) {
        deferred = DeferredSynchronizations.removeFromThread();
      }
      suspension = TransactionScope.suspendContext();
    }
  }
}
