package dev.quorate.spring.internal.hibernate;

import jakarta.persistence.EntityManager;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.hibernate.Hibernate;
import org.hibernate.bytecode.enhance.spi.LazyPropertyInitializer;
import org.hibernate.engine.spi.CascadeStyles;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.persister.entity.EntityPersister;
import org.hibernate.type.CollectionType;
import org.hibernate.type.ComponentType;
import org.hibernate.type.Type;
import org.jspecify.annotations.Nullable;

/** Dirty checks that also work after their session has closed. */
public final class ManagedEntities {
  private ManagedEntities() {}

  public static boolean isHibernate(EntityManager entityManager) {
    return entityManager.getDelegate() instanceof SessionImplementor;
  }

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

  /** Returns a check of whether the detached {@code entity} has changed since this call. */
  static BooleanSupplier createCheckOfLaterChanges(Object entity, SessionImplementor session) {
    EntityPersister persister = session.getEntityPersister(null, entity);
    List<BooleanSupplier> checks = new ArrayList<>();
    AttributeValues values = new AttributeValues(session.getFactory());
    Type[] types = persister.getPropertyTypes();
    for (int index = 0; index < types.length; index++) {
      int propertyIndex = index;
      Type type = types[index];
      if (!Hibernate.isPropertyInitialized(entity, persister.getPropertyNames()[index])) {
        continue;
      }
      if (isSaved(persister, index)) {
        Predicate<@Nullable Object> isUnchanged =
            values.createMatcher(type, persister.getValue(entity, index));
        checks.add(() -> !isUnchanged.test(persister.getValue(entity, propertyIndex)));
      }
    }
    return () -> checks.stream().anyMatch(BooleanSupplier::getAsBoolean);
  }

  /** Returns whether a flush saves a change of the attribute, if only through a cascade. */
  @SuppressWarnings("ReferenceEquality")
  private static boolean isSaved(EntityPersister persister, int index) {
    Type type = persister.getPropertyTypes()[index];
    return type instanceof CollectionType
        || type instanceof ComponentType
        || persister.getPropertyUpdateability()[index]
        || persister.getPropertyCascadeStyles()[index] != CascadeStyles.NONE;
  }

  @SuppressWarnings("ReferenceEquality")
  private static boolean isDirty(Object entity, Object[] savedState, EntityPersister persister) {
    AttributeValues values = new AttributeValues(persister.getFactory());
    for (int index = 0; index < savedState.length; index++) {
      Object saved = savedState[index];
      Type type = persister.getPropertyTypes()[index];
      if (saved == LazyPropertyInitializer.UNFETCHED_PROPERTY || !isSaved(persister, index)) {
        continue;
      }
      Object current = persister.getValue(entity, index);
      if (values.hasDirtyCollection(type, current)
          || (current != saved && !type.isSame(saved, current))) {
        return true;
      }
    }
    return false;
  }
}
