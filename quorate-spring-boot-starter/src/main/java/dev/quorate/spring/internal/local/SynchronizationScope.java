package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.LocalSynchronization;
import dev.quorate.spring.internal.context.Invocation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionSynchronizationUtils;

/**
 * Separates an initiator from a caller's scope that has synchronizations but no transaction, as
 * with the propagation {@code SUPPORTS}. That scope completes regardless of the global outcome.
 */
public final class SynchronizationScope {
  /** The resources that were bound before a scope, and thus belong to none of its callbacks. */
  private record InheritedResources(Set<Object> keys) implements LocalSynchronization {}

  private SynchronizationScope() {}

  /** Follows the begin of a scope without a transaction that has suspended no other scope. */
  static void recordInheritedResources() {
    Set<Object> keys = Set.copyOf(TransactionSynchronizationManager.getResourceMap().keySet());
    if (!keys.isEmpty()) {
      TransactionSynchronizationManager.registerSynchronization(new InheritedResources(keys));
    }
  }

  private static Set<Object> getInheritedKeys() {
    for (var synchronization : TransactionSynchronizationManager.getSynchronizations()) {
      if (synchronization instanceof InheritedResources resources) {
        return resources.keys();
      }
    }
    return Set.of();
  }

  /** If the caller has such a scope, runs {@code method} in one that follows {@code context}. */
  public static @Nullable Object runSeparately(
      TransactionContext context, OutcomeCallbacks callbacks, Invocation method) throws Throwable {
    if (!TransactionSynchronizationManager.isSynchronizationActive()) {
      return method.proceed();
    }
    boolean isReadOnly = TransactionSynchronizationManager.isCurrentTransactionReadOnly();
    Set<Object> inheritedKeys = getInheritedKeys();
    Deque<Runnable> resumeActions = new ArrayDeque<>();
    try {
      LocalSuspension.suspendSynchronizations(resumeActions);
      // A synchronization without a suspend method leaves its resource bound.
      Map.copyOf(TransactionSynchronizationManager.getResourceMap())
          .forEach(
              (key, resource) -> {
                if (!inheritedKeys.contains(key)
                    && !PersistenceContexts.isPersistenceContext(resource)) {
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
