package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.context.Invocation;
import dev.quorate.spring.internal.context.UnmanagedEntities;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * Hides the calling thread's local transactions, sessions and persistence contexts while its global
 * transaction is suspended. They buffer that transaction's writes, which other code must neither
 * flush nor discard. {@link ResourceDeclarations} decides on the other resources.
 *
 * <p>A transaction manager's own suspension covers one resource, and not the entity manager of
 * {@code spring.jpa.open-in-view} between local transactions.
 */
public final class LocalSuspension implements AutoCloseable {
  private final Deque<Runnable> resumeActions = new ArrayDeque<>();
  private final TransactionContext context;
  private final UnmanagedEntities unmanagedEntities;

  /** The keys of the persistence contexts that Spring alone would have shared with the caller. */
  private final List<Object> separatedKeys = new ArrayList<>();

  private LocalSuspension(TransactionContext context, boolean replacesEntityManagers) {
    this.context = context;
    unmanagedEntities = UnmanagedEntities.forContext(context);
    try {
      if (TransactionSynchronizationManager.isSynchronizationActive()) {
        suspendSynchronizations(resumeActions);
      }
      ResourceDeclarations.findHiddenResources()
          .forEach((key, resource) -> suspendResource(key, resource, replacesEntityManagers));
      resumeActions.push(this::recordInnerEntities);
    } catch (RuntimeException | Error failure) {
      close();
      throw failure;
    }
  }

  /** Precedes a method, which gets an empty persistence context for each one of its caller. */
  public static LocalSuspension suspendForMethod(TransactionContext context) {
    return new LocalSuspension(context, true);
  }

  /** Precedes a transaction manager's {@code doBegin}, which opens its own persistence context. */
  static LocalSuspension suspendForTransaction(TransactionContext context) {
    return new LocalSuspension(context, false);
  }

  /** Precedes the closing of the persistence contexts that were opened during the suspension. */
  void recordInnerEntities() {
    for (Object key : separatedKeys) {
      unmanagedEntities.addInnerEntities(
          PersistenceContexts.createDirtyChecks(
              TransactionSynchronizationManager.getResource(key)));
    }
    separatedKeys.clear();
  }

  /** Runs every resume action, in reverse order of suspension, even if one fails. */
  @Override
  public void close() {
    Runnable action = resumeActions.poll();
    if (action != null) {
      try {
        action.run();
      } finally {
        close();
      }
    }
  }

  /**
   * Runs {@code method} without the resources of a local transaction that has ended. They stay
   * bound during its completion callbacks, and nobody would commit a write on them.
   */
  public static @Nullable Object runAfterEndedTransaction(Invocation method) throws Throwable {
    Deque<Runnable> resumeActions = new ArrayDeque<>();
    try {
      suspendSynchronizations(resumeActions);
      ResourceDeclarations.findHiddenResources()
          .keySet()
          .forEach(key -> resumeActions.push(suspendBinding(key)));
      return method.proceed();
    } finally {
      resumeActions.forEach(Runnable::run);
    }
  }

  static void suspendSynchronizations(Deque<Runnable> resumeActions) {
    boolean hasSynchronization = TransactionSynchronizationManager.isSynchronizationActive();
    List<TransactionSynchronization> synchronizations =
        hasSynchronization ? TransactionSynchronizationManager.getSynchronizations() : List.of();
    for (TransactionSynchronization synchronization : synchronizations) {
      synchronization.suspend();
      resumeActions.push(synchronization::resume);
    }
    String name = TransactionSynchronizationManager.getCurrentTransactionName();
    boolean isReadOnly = TransactionSynchronizationManager.isCurrentTransactionReadOnly();
    Integer isolation = TransactionSynchronizationManager.getCurrentTransactionIsolationLevel();
    boolean isActive = TransactionSynchronizationManager.isActualTransactionActive();
    TransactionSynchronizationManager.clear();
    resumeActions.push(
        () -> {
          TransactionSynchronizationManager.setCurrentTransactionName(name);
          TransactionSynchronizationManager.setCurrentTransactionReadOnly(isReadOnly);
          TransactionSynchronizationManager.setCurrentTransactionIsolationLevel(isolation);
          TransactionSynchronizationManager.setActualTransactionActive(isActive);
          if (hasSynchronization) {
            TransactionSynchronizationManager.initSynchronization();
          }
          synchronizations.forEach(TransactionSynchronizationManager::registerSynchronization);
        });
  }

  /** Unbinds the resource of {@code key}, if any. The result restores the current binding. */
  static Runnable suspendBinding(Object key) {
    Object resource = TransactionSynchronizationManager.unbindResourceIfPossible(key);
    return () -> {
      TransactionSynchronizationManager.unbindResourceIfPossible(key);
      if (resource != null) {
        TransactionSynchronizationManager.bindResource(key, resource);
      }
    };
  }

  private void suspendResource(Object key, Object resource, boolean replacesEntityManagers) {
    TransactionSynchronizationManager.unbindResourceIfPossible(key);
    resumeActions.push(() -> TransactionSynchronizationManager.bindResource(key, resource));
    if (!PersistenceContexts.isPersistenceContext(resource)) {
      return;
    }
    boolean isInTransaction = PersistenceContexts.isInTransaction(resource);
    if (!isInTransaction) {
      PersistenceContexts.checkProvider(resource);
      unmanagedEntities.addCallerContext(resource);
      resumeActions.push(
          unmanagedEntities.addCallerEntities(PersistenceContexts.createDirtyChecks(resource)));
    }
    if (replacesEntityManagers || !isInTransaction) {
      separatedKeys.add(key);
    }
    resumeActions.push(
        replacesEntityManagers
            ? PersistenceContexts.bindReplacement(key, resource, context)
            : PersistenceContexts.preventReuse(resource));
  }
}
