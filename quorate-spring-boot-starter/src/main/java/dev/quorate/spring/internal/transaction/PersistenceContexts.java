package dev.quorate.spring.internal.transaction;

import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ClassUtils;

/** The entity managers that outlive a transaction, as with {@code spring.jpa.open-in-view}. */
final class PersistenceContexts {
  private static final boolean IS_JPA_PRESENT =
      ClassUtils.isPresent(
          "org.springframework.orm.jpa.EntityManagerHolder",
          PersistenceContexts.class.getClassLoader());

  private PersistenceContexts() {}

  /** Detaches the calling thread's entities, as Spring does after a local rollback. */
  static void clearEntityManagers() {
    for (Object resource : TransactionSynchronizationManager.getResourceMap().values()) {
      if (IS_JPA_PRESENT && resource instanceof EntityManagerHolder holder) {
        holder.getEntityManager().clear();
      }
    }
  }
}
