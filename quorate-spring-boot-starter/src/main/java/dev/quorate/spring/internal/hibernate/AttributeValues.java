package dev.quorate.spring.internal.hibernate;

import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.hibernate.Hibernate;
import org.hibernate.collection.spi.PersistentCollection;
import org.hibernate.engine.spi.SessionFactoryImplementor;
import org.hibernate.type.CollectionType;
import org.hibernate.type.ComponentType;
import org.hibernate.type.Type;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ObjectUtils;

/** Compares attribute values without a session, down to the elements of nested collections. */
record AttributeValues(SessionFactoryImplementor factory) {
  /** Returns whether {@code value} is or embeds a collection that differs from its loaded state. */
  boolean hasDirtyCollection(Type type, @Nullable Object value) {
    if (type instanceof CollectionType collectionType
        && value instanceof PersistentCollection<?> collection) {
      return collection.isDirty()
          || hasDirtyElement(collectionType.getElementType(factory), collection);
    } else if (type instanceof ComponentType component && value != null) {
      Type[] types = component.getSubtypes();
      Object[] values = component.getPropertyValues(value);
      return IntStream.range(0, types.length)
          .anyMatch(index -> hasDirtyCollection(types[index], values[index]));
    }
    return false;
  }

  /** Returns a test of whether a later value equals the current state of {@code value}. */
  Predicate<@Nullable Object> createMatcher(Type type, @Nullable Object value) {
    if (type instanceof CollectionType collectionType) {
      Type elementType = collectionType.getElementType(factory);
      List<Object> keys = listKeys(value);
      List<Predicate<@Nullable Object>> matchers =
          listElements(value).stream().map(element -> createMatcher(elementType, element)).toList();
      return later -> keys.equals(listKeys(later)) && matchesAll(matchers, listElements(later));
    } else if (type instanceof ComponentType component && value != null) {
      Type[] types = component.getSubtypes();
      Object[] values = component.getPropertyValues(value);
      List<Predicate<@Nullable Object>> matchers =
          IntStream.range(0, types.length)
              .mapToObj(index -> createMatcher(types[index], values[index]))
              .toList();
      return later ->
          later != null && matchesAll(matchers, Arrays.asList(component.getPropertyValues(later)));
    }
    Object saved = type.deepCopy(value, factory);
    return later -> type.isSame(saved, later);
  }

  /** Hibernate sets the collection's flag for a changed element only in its flush. */
  private static boolean hasDirtyElement(Type elementType, PersistentCollection<?> collection) {
    Object snapshot = collection.wasInitialized() ? collection.getStoredSnapshot() : null;
    if (snapshot == null || !elementType.isMutable()) {
      return false;
    } else if (collection instanceof Map<?, ?> map && snapshot instanceof Map<?, ?> savedByKey) {
      return map.entrySet().stream()
          .anyMatch(entry -> !elementType.isSame(savedByKey.get(entry.getKey()), entry.getValue()));
    }
    List<Object> saved = listElements(snapshot);
    List<Object> current = listElements(collection.getValue());
    if (snapshot instanceof Map<?, ?> savedSet) {
      // A set's elements need not implement equals.
      return !current.stream()
          .allMatch(
              element ->
                  elementType.isSame(savedSet.get(element), element)
                      || saved.stream().anyMatch(copy -> elementType.isSame(copy, element)));
    }
    return saved.size() != current.size()
        || IntStream.range(0, saved.size())
            .anyMatch(index -> !elementType.isSame(saved.get(index), current.get(index)));
  }

  private static boolean matchesAll(
      List<Predicate<@Nullable Object>> matchers, List<Object> values) {
    return matchers.size() == values.size()
        && IntStream.range(0, values.size())
            .allMatch(index -> matchers.get(index).test(values.get(index)));
  }

  private static List<Object> listKeys(@Nullable Object collection) {
    return collection instanceof Map<?, ?> map && Hibernate.isInitialized(map)
        ? Arrays.asList(map.keySet().toArray())
        : List.of();
  }

  private static List<Object> listElements(@Nullable Object collection) {
    if (collection == null || !Hibernate.isInitialized(collection)) {
      return List.of();
    } else if (collection instanceof Map<?, ?> map) {
      return Arrays.asList(map.values().toArray());
    }
    return Arrays.asList(
        collection instanceof Collection<?> elements
            ? elements.toArray()
            : ObjectUtils.toObjectArray(collection).clone());
  }
}
