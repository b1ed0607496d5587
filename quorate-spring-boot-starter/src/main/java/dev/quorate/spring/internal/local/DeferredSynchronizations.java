package dev.quorate.spring.internal.local;

import dev.quorate.spring.LocalSynchronization;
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

  /** Their synchronizations release the connection, session or scope of the local transaction. */
  private static final List<String> RESOURCE_PACKAGES =
      List.of(
          "org.springframework.jdbc.",
          "org.springframework.orm.",
          "org.springframework.transaction.support.",
          "org.springframework.batch.",
          "org.mybatis.");

  private final List<TransactionSynchronization> synchronizations;
  private final Map<Object, Object> resources = new HashMap<>();

  private DeferredSynchronizations(List<TransactionSynchronization> synchronizations) {
    this.synchronizations = synchronizations;
  }

  /** Unregisters the synchronizations that must wait, and returns null if there are none. */
  static @Nullable DeferredSynchronizations removeFromThread() {
    List<TransactionSynchronization> registered =
        TransactionSynchronizationManager.getSynchronizations();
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
    return deferred.isEmpty() ? null : new DeferredSynchronizations(deferred);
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

  private static boolean isLocal(TransactionSynchronization synchronization) {
    return synchronization instanceof LocalSynchronization
        || RESOURCE_PACKAGES.stream().anyMatch(synchronization.getClass().getName()::startsWith);
  }
}
