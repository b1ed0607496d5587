package dev.quorate.spring.internal.local;

import dev.quorate.spring.internal.hibernate.ManagedEntities;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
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

  private PersistenceContexts() {}

  /** Detaches the calling thread's entities, as Spring does after a local rollback. */
  public static void clearEntityManagers() {
    for (Object resource : TransactionSynchronizationManager.getResourceMap().values()) {
      if (IS_JPA_PRESENT && resource instanceof EntityManagerHolder holder) {
        holder.getEntityManager().clear();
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

  /** Binds a new entity manager instead of {@code resource}. The result unbinds and closes it. */
  static Runnable bindReplacement(Object key, Object resource) {
    // Hibernate's native transaction manager requires its own subclass of the holder.
    if (!(key instanceof EntityManagerFactory factory)
        || resource.getClass() != EntityManagerHolder.class) {
      return () -> {};
    }
    EntityManager replacement = factory.createEntityManager();
    TransactionSynchronizationManager.bindResource(key, new EntityManagerHolder(replacement));
    return () -> {
      TransactionSynchronizationManager.unbindResourceIfPossible(key);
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
