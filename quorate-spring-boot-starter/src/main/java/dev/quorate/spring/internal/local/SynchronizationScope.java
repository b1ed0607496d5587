package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.Invocation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionSynchronizationUtils;

/**
 * Separates an initiator from a caller's scope that has synchronizations but no transaction, as
 * with the propagation {@code SUPPORTS}. That scope completes regardless of the global outcome.
 */
public final class SynchronizationScope {
  private SynchronizationScope() {}

  /** If the caller has such a scope, runs {@code method} in one that follows {@code context}. */
  public static @Nullable Object runSeparately(
      TransactionContext context, OutcomeCallbacks callbacks, Invocation method) throws Throwable {
    if (!TransactionSynchronizationManager.isSynchronizationActive()) {
      return method.proceed();
    }
    boolean isReadOnly = TransactionSynchronizationManager.isCurrentTransactionReadOnly();
    Deque<Runnable> resumeActions = new ArrayDeque<>();
    try {
      LocalSuspension.suspendSynchronizations(resumeActions);
      ResourceDeclarations.findHiddenResources()
          .forEach(
              (key, resource) -> {
                if (!PersistenceContexts.isPersistenceContext(resource)) {
                  resumeActions.push(LocalSuspension.suspendBinding(key));
                }
              });
      TransactionSynchronizationManager.initSynchronization();
      TransactionSynchronizationManager.setCurrentTransactionReadOnly(isReadOnly);
      TransactionSynchronizationManager.registerSynchronization(
          new EmptyTransaction(context, callbacks));
      boolean isCommitted = false;
      try {
        Object result = method.proceed();
        TransactionSynchronizationUtils.triggerBeforeCommit(isReadOnly);
        isCommitted = true;
        return result;
      } finally {
        completeScope(isCommitted);
      }
    } finally {
      resumeActions.forEach(Runnable::run);
    }
  }

  private static void completeScope(boolean isCommitted) {
    try {
      TransactionSynchronizationUtils.triggerBeforeCompletion();
      if (isCommitted) {
        TransactionSynchronizationUtils.triggerAfterCommit();
      }
    } finally {
      List<TransactionSynchronization> synchronizations =
          TransactionSynchronizationManager.getSynchronizations();
      TransactionSynchronizationManager.clear();
      TransactionSynchronizationUtils.invokeAfterCompletion(
          synchronizations,
          isCommitted
              ? TransactionSynchronization.STATUS_COMMITTED
              : TransactionSynchronization.STATUS_ROLLED_BACK);
    }
  }
}
