package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.internal.hibernate.ManagedEntities;
import dev.quorate.spring.internal.hibernate.SessionReads;
import dev.quorate.spring.internal.jdbc.WrappedDatabases;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.springframework.orm.jpa.EntityManagerFactoryInfo;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ClassUtils;

/** The entity managers that outlive a transaction, as with {@code spring.jpa.open-in-view}. */
public final class PersistenceContexts {
  private static final boolean IS_JPA_PRESENT =
      ClassUtils.isPresent(
          "org.springframework.orm.jpa.EntityManagerHolder",
          PersistenceContexts.class.getClassLoader());
  private static final boolean IS_HIBERNATE_PRESENT =
      ClassUtils.isPresent("org.hibernate.Session", PersistenceContexts.class.getClassLoader());

  /** Maps the holder of each replacement to the transaction that it is separated from. */
  private static final Map<Object, TransactionContext> SUSPENDED_CONTEXTS =
      Collections.synchronizedMap(new WeakHashMap<>());

  private PersistenceContexts() {}

  /** Detaches the calling thread's entities, as Spring does after a local rollback. */
  public static void clearEntityManagers() {
    for (Object resource : TransactionSynchronizationManager.getResourceMap().values()) {
      if (IS_JPA_PRESENT && resource instanceof EntityManagerHolder holder) {
        holder.getEntityManager().clear();
      }
    }
  }

  /** Follows the begin of {@code context}, which can get earlier entities without a query. */
  public static void addEntityReads(TransactionContext context, List<Runnable> failureActions) {
    TransactionSynchronizationManager.getResourceMap()
        .forEach(
            (key, resource) -> {
              if (IS_JPA_PRESENT
                  && resource instanceof EntityManagerHolder holder
                  && key instanceof EntityManagerFactoryInfo unit
                  && !(IS_HIBERNATE_PRESENT
                      && SessionReads.isEmptySession(holder.getEntityManager()))) {
                WrappedDatabases.findTargets(unit.getDataSource())
                    .addRequestReads(context, failureActions);
                if (IS_HIBERNATE_PRESENT) {
                  SessionReads.addFailureActions(holder.getEntityManager(), failureActions);
                }
              }
            });
  }

  static void validateOmittedWrites(Class<?> entityType) {
    for (Object resource : TransactionSynchronizationManager.getResourceMap().values()) {
      if (IS_HIBERNATE_PRESENT && isPersistenceContext(resource)) {
        SessionReads.validateAtCommit(
            ((EntityManagerHolder) resource).getEntityManager(), entityType);
      }
    }
  }

  static boolean isPersistenceContext(Object resource) {
    return IS_JPA_PRESENT && resource instanceof EntityManagerHolder;
  }

  static boolean isInTransaction(Object resource) {
    return ((EntityManagerHolder) resource).getEntityManager().isJoinedToTransaction();
  }

  static Map<Object, BooleanSupplier> createDirtyChecks(@Nullable Object resource) {
    return IS_HIBERNATE_PRESENT && resource instanceof EntityManagerHolder holder
        ? ManagedEntities.createDirtyChecks(holder.getEntityManager())
        : Map.of();
  }

  /** Refuses to separate a request's persistence context if a lost change would go unnoticed. */
  static void checkProvider(Object resource) {
    EntityManagerHolder holder = (EntityManagerHolder) resource;
    if (!holder.isSynchronizedWithTransaction()
        && !(IS_HIBERNATE_PRESENT && ManagedEntities.isHibernate(holder.getEntityManager()))) {
      throw new IllegalTransactionStateException(
          "Suspending a global transaction (NOT_SUPPORTED, REQUIRES_NEW or a try) beside a request's entity manager needs Hibernate. Set spring.jpa.open-in-view to false");
    }
  }

  /**
   * Precedes a read-write local transaction. {@code TransactionContext.join} and a nested {@code
   * begin} suspend a global transaction without hiding its persistence context.
   */
  static void checkSuspendedChanges() {
    List<TransactionContext> suspended = TransactionContext.listSuspended();
    if (suspended.isEmpty()) {
      return;
    }
    TransactionContext owner = suspended.get(0);
    for (Object resource : TransactionSynchronizationManager.getResourceMap().values()) {
      // A new local transaction does not reuse a synchronized entity manager.
      if (isPersistenceContext(resource)
          && !((EntityManagerHolder) resource).isSynchronizedWithTransaction()
          && !isSeparatedFrom(resource, owner)
          && createDirtyChecks(resource).values().stream()
              .anyMatch(BooleanSupplier::getAsBoolean)) {
        throw new IllegalTransactionStateException(
            "A local transaction would flush a change of the suspended transaction %s. Suspend it with @GlobalTransactional(propagation = NOT_SUPPORTED) instead"
                .formatted(owner));
      }
    }
  }

  private static boolean isSeparatedFrom(Object holder, TransactionContext context) {
    TransactionContext suspended = SUSPENDED_CONTEXTS.get(holder);
    return suspended != null && suspended.hasSameTransaction(context);
  }

  /** Binds a new entity manager instead of {@code resource}. The result unbinds and closes it. */
  static Runnable bindReplacement(Object key, Object resource, TransactionContext suspended) {
    // Hibernate's native transaction manager requires its own subclass of the holder.
    if (!(key instanceof EntityManagerFactory factory)
        || resource.getClass() != EntityManagerHolder.class) {
      return () -> {};
    }
    EntityManager replacement = factory.createEntityManager();
    EntityManagerHolder holder = new EntityManagerHolder(replacement);
    SUSPENDED_CONTEXTS.put(holder, suspended);
    TransactionSynchronizationManager.bindResource(key, holder);
    return () -> {
      TransactionSynchronizationManager.unbindResourceIfPossible(key);
      SUSPENDED_CONTEXTS.remove(holder);
      EntityManagerFactoryUtils.closeEntityManager(replacement);
    };
  }

  /**
   * Makes a transaction manager that has already looked up {@code resource} open another entity
   * manager, as it does for one that is in use. The result reverts that.
   */
  static Runnable preventReuse(Object resource) {
    EntityManagerHolder holder = (EntityManagerHolder) resource;
    boolean wasSynchronized = holder.isSynchronizedWithTransaction();
    holder.setSynchronizedWithTransaction(true);
    return () -> holder.setSynchronizedWithTransaction(wasSynchronized);
  }
}
