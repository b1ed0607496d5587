package dev.quorate.spring.internal.hibernate;

import jakarta.persistence.EntityManager;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.hibernate.Hibernate;
import org.hibernate.bytecode.enhance.spi.LazyPropertyInitializer;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.engine.spi.SessionImplementor;
import org.hibernate.persister.entity.EntityPersister;
import org.hibernate.type.CollectionType;
import org.hibernate.type.Type;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ObjectUtils;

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
    Type[] types = persister.getPropertyTypes();
    for (int index = 0; index < types.length; index++) {
      int propertyIndex = index;
      Type type = types[index];
      if (!Hibernate.isPropertyInitialized(entity, persister.getPropertyNames()[index])) {
        continue;
      }
      if (type instanceof CollectionType) {
        Object saved = copyElements(persister.getValue(entity, index));
        checks.add(() -> !saved.equals(copyElements(persister.getValue(entity, propertyIndex))));
      } else if (persister.getPropertyUpdateability()[index]) {
        Object saved = type.deepCopy(persister.getValue(entity, index), session.getFactory());
        checks.add(() -> !type.isSame(saved, persister.getValue(entity, propertyIndex)));
      }
    }
    return () -> checks.stream().anyMatch(BooleanSupplier::getAsBoolean);
  }

  private static Object copyElements(@Nullable Object collection) {
    if (collection == null || !Hibernate.isInitialized(collection)) {
      return List.of();
    } else if (collection instanceof Map<?, ?> map) {
      return new HashMap<>(map);
    }
    return Arrays.asList(
        collection instanceof Collection<?> elements
            ? elements.toArray()
            : ObjectUtils.toObjectArray(collection).clone());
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
