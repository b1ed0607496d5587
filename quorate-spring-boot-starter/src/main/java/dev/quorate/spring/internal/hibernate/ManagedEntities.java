package dev.quorate.spring.internal.hibernate;

import jakarta.persistence.EntityManager;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.hibernate.bytecode.enhance.spi.LazyPropertyInitializer;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.persister.entity.EntityPersister;
import org.hibernate.type.CollectionType;
import org.hibernate.type.Type;

/** Dirty checks that also work after their session has closed. */
public final class ManagedEntities {
  private ManagedEntities() {}

  /** Maps each writable entity of {@code entityManager} to whether it has an unsaved change. */
  public static Map<Object, BooleanSupplier> createDirtyChecks(EntityManager entityManager) {
    IdentityHashMap<Object, BooleanSupplier> checks = new IdentityHashMap<>();
    if (entityManager.getDelegate() instanceof SessionImplementor session) {
      for (var entry : session.getPersistenceContextInternal().reentrantSafeEntityEntries()) {
        Object entity = entry.getKey();
        Object[] savedState = entry.getValue().getLoadedState();
        EntityPersister persister = entry.getValue().getPersister();
        if (savedState != null) {
          checks.put(entity, () -> isDirty(entity, savedState, persister));
        }
      }
    }
    return Collections.unmodifiableMap(checks);
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isDirty(Object entity, Object[] savedState, EntityPersister persister) {
    for (int index = 0; index < savedState.length; index++) {
      Object saved = savedState[index];
      Type type = persister.getPropertyTypes()[index];
      boolean isWritable =
          type instanceof CollectionType || persister.getPropertyUpdateability()[index];
      if (saved == LazyPropertyInitializer.UNFETCHED_PROPERTY || !isWritable) {
        continue;
      }
      Object current = persister.getValue(entity, index);
      if ((current instanceof PersistentCollection<?> collection && collection.isDirty())
          || (current != saved && !type.isSame(saved, current))) {
        return true;
      }
    }
    return false;
  }
}
