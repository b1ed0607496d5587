package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.LocalSynchronization;
import dev.quorate.spring.internal.events.CallbackPolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** The synchronizations of an ended local transaction, which complete with the global outcome. */
final class DeferredSynchronizations implements IntConsumer {
  private static final Logger LOGGER = LoggerFactory.getLogger(DeferredSynchronizations.class);
  private static final String ROLLBACK_REASON =
      "an after-commit callback is not declared @BestEffort";

  /** Their synchronizations release the connection, session or scope of the local transaction. */
  private static final List<String> RESOURCE_PACKAGES =
      List.of(
          "org.springframework.jdbc.",
          "org.springframework.orm.",
          "org.springframework.transaction.support.",
          "org.springframework.batch.",
          "org.mybatis.");

  /** Whether the synchronizations of each class complete with the local transaction. */
  private static final ClassValue<Boolean> LOCAL_FLAGS =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return LocalSynchronization.class.isAssignableFrom(type)
              || RESOURCE_PACKAGES.stream().anyMatch(type.getName()::startsWith);
        }
      };

  private final List<TransactionSynchronization> synchronizations;
  private final Map<Object, Object> resources = new HashMap<>();

  private DeferredSynchronizations(List<TransactionSynchronization> synchronizations) {
    this.synchronizations = synchronizations;
  }

  /**
   * Fails, and rolls {@code context} back, if the thread has a synchronization that must not wait.
   */
  static void checkThread(TransactionContext context, CallbackPolicy policy) {
    for (var synchronization : TransactionSynchronizationManager.getSynchronizations()) {
      String refusal = isLocal(synchronization) ? null : policy.findRefusal(synchronization);
      if (refusal != null) {
        context.markRollbackOnly(ROLLBACK_REASON);
        throw new IllegalStateException(refusal);
      }
    }
  }

  /** Unregisters the synchronizations that must wait, and returns null if there are none. */
  static @Nullable DeferredSynchronizations removeFromThread() {
    List<TransactionSynchronization> registered =
        TransactionSynchronizationManager.getSynchronizations();
    if (areLocal(registered)) {
      return null;
    }
    List<TransactionSynchronization> deferred = new ArrayList<>();
    TransactionSynchronizationManager.clearSynchronization();
    TransactionSynchronizationManager.initSynchronization();
    for (TransactionSynchronization synchronization : registered) {
      if (isLocal(synchronization)) {
        TransactionSynchronizationManager.registerSynchronization(synchronization);
      } else {
        deferred.add(synchronization);
      }
    }
    return new DeferredSynchronizations(deferred);
  }

  /**
   * Like {@link #checkThread}, for those that were registered after it, as by the last flush. The
   * local transaction has ended, so it logs the refusal.
   */
  void checkLateRegistrations(TransactionContext context, CallbackPolicy policy) {
    for (TransactionSynchronization synchronization : synchronizations) {
      String refusal = context.isRollbackOnly() ? null : policy.findRefusal(synchronization);
      if (refusal != null) {
        context.markRollbackOnly(ROLLBACK_REASON);
        LOGGER.error("Transaction {} rolls back. {}", context, refusal);
      }
    }
  }

  /** Takes over the resources that the synchronizations would have unbound from this thread. */
  void unbindResources(Set<Object> outerResourceKeys) {
    resources.putAll(TransactionSynchronizationManager.getResourceMap());
    resources.keySet().removeAll(outerResourceKeys);
    resources.keySet().forEach(TransactionSynchronizationManager::unbindResourceIfPossible);
  }

  @Override
  public void accept(int status) {
    // The initiator's caller may have its own resources under the same keys.
    List<Runnable> resumeActions =
        resources.keySet().stream().map(LocalSuspension::suspendBinding).toList();
    resources.forEach(TransactionSynchronizationManager::bindResource);
    try {
      if (status == TransactionSynchronization.STATUS_COMMITTED) {
        invokeEach(TransactionSynchronization::afterCommit);
      }
      invokeEach(synchronization -> synchronization.afterCompletion(status));
    } finally {
      resumeActions.forEach(Runnable::run);
    }
  }

  private void invokeEach(Consumer<TransactionSynchronization> callback) {
    for (TransactionSynchronization synchronization : synchronizations) {
      try {
        callback.accept(synchronization);
      } catch (Exception failure) {
        LOGGER.error(
            "{} failed after the global decision. If it needs the thread of its local transaction, implement LocalSynchronization",
            synchronization.getClass().getName(),
            failure);
      }
    }
  }

  private static boolean areLocal(List<TransactionSynchronization> synchronizations) {
    for (TransactionSynchronization synchronization : synchronizations) {
      if (!isLocal(synchronization)) {
        return false;
      }
    }
    return true;
  }

  private static boolean isLocal(TransactionSynchronization synchronization) {
    return LOCAL_FLAGS.get(synchronization.getClass());
  }
}
