package dev.quorate.client.internal.json;

import com.fasterxml.jackson.databind.JavaType;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.type.TypeFactory;
import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.net.URL;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Compares one value with what its JSON decodes to. It compares fields and not JSON properties,
 * because those cannot show what JSON has lost.
 */
final class DecodedValues {
  /** Their iteration order is unspecified, and depends on their capacity. */
  private static final Set<Class<?>> UNORDERED_CLASSES =
      Set.of(HashSet.class, HashMap.class, ConcurrentHashMap.class);

  private final ObjectMapper mapper;

  /** Ends the recursion at a reference cycle. */
  private final IdentityHashMap<Object, Object> decodedByOriginal = new IdentityHashMap<>();

  DecodedValues(ObjectMapper mapper) {
    this.mapper = mapper;
  }

  /**
   * Describes the first difference without its values, or returns null. {@code type} is the
   * declared one.
   */
  @SuppressWarnings("ReferenceEquality")
  @Nullable String findDifference(
      @Nullable Object original, @Nullable Object decoded, JavaType type) {
    if (original == decoded) {
      return null;
    } else if (original == null
        || decoded == null
        || !hasEquivalentClass(original, decoded, type)) {
      return describeType(original) + " would become " + describeType(decoded);
    } else if (decodedByOriginal.put(original, decoded) == decoded) {
      return null;
    } else if (!isContainer(original)) {
      return findFieldDifference(original, decoded, type);
    }
    String difference = findContentDifference(original, decoded, type);
    return difference == null && original.getClass() == decoded.getClass()
        ? findFieldDifference(original, decoded, type)
        : difference;
  }

  /** A declared container type hides the implementation, whereas an untyped member is cast. */
  private static boolean hasEquivalentClass(Object original, Object decoded, JavaType type) {
    if (!(original instanceof Collection || original instanceof Map)) {
      return original.getClass() == decoded.getClass();
    }
    return Stream.of(Collection.class, List.class, Set.class, Map.class)
            .allMatch(kind -> !kind.isInstance(original) || kind.isInstance(decoded))
        && !(original instanceof IdentityHashMap)
        && (!type.isJavaLangObject()
            || !Modifier.isPublic(original.getClass().getModifiers())
            || original.getClass().isInstance(decoded));
  }

  private @Nullable String findContentDifference(Object original, Object decoded, JavaType type) {
    boolean isUnordered = UNORDERED_CLASSES.contains(original.getClass());
    List<?> elements = listElements(original, isUnordered);
    List<?> decodedElements = listElements(decoded, isUnordered);
    String difference =
        findElementDifference(
            elements,
            decodedElements,
            original instanceof Map ? type.getKeyType() : type.getContentType());
    if (difference != null) {
      return difference;
    } else if (!hasSameComparison(getElements(original), getElements(decoded))) {
      return describeType(original) + " would lose its comparator";
    } else if (original instanceof Map<?, ?> map && decoded instanceof Map<?, ?> decodedMap) {
      return findElementDifference(
          elements.stream().map(map::get).toList(),
          decodedElements.stream().map(decodedMap::get).toList(),
          type.getContentType());
    }
    return null;
  }

  private @Nullable String findElementDifference(
      List<?> originals, List<?> decoded, @Nullable JavaType type) {
    String difference =
        originals.size() == decoded.size() ? null : "a collection would lose elements";
    for (int index = 0; difference == null && index < originals.size(); index++) {
      difference =
          findDifference(
              originals.get(index),
              decoded.get(index),
              type == null ? TypeFactory.unknownType() : type);
    }
    return difference;
  }

  private @Nullable String findFieldDifference(Object original, Object decoded, JavaType type) {
    for (JavaType owner =
            type.hasRawClass(original.getClass())
                ? type
                : mapper.constructType(original.getClass());
        owner != null;
        owner = owner.getSuperClass()) {
      for (Field field : owner.getRawClass().getDeclaredFields()) {
        // A class of the JDK may keep its whole value in transient fields.
        boolean isJdkField = owner.getRawClass().getName().startsWith("java.");
        if (Modifier.isStatic(field.getModifiers())
            || (Modifier.isTransient(field.getModifiers()) && !isJdkField)) {
          continue;
        } else if (isJdkField || !field.trySetAccessible()) {
          return isContainer(original) || isEqual(original, decoded)
              ? null
              : describeType(original) + " would change";
        }
        JavaType fieldType =
            mapper.getTypeFactory().resolveMemberType(field.getGenericType(), owner.getBindings());
        String difference =
            findDifference(readField(field, original), readField(field, decoded), fieldType);
        if (difference != null) {
          return "in field " + field.getName() + ", " + difference;
        }
      }
    }
    return null;
  }

  /** {@link URL#equals} would resolve host names. */
  private static boolean isEqual(Object original, Object decoded) {
    return original instanceof URL
        ? original.toString().equals(decoded.toString())
        : original.equals(decoded);
  }

  /** A wrapper can hide a comparator, so this also looks up each text in another case. */
  private static boolean hasSameComparison(Collection<?> original, Collection<?> decoded) {
    return Objects.equals(findComparator(original), findComparator(decoded))
        && (!(original instanceof Set)
            || original.stream()
                .filter(String.class::isInstance)
                .map(String.class::cast)
                .flatMap(
                    text -> Stream.of(text.toLowerCase(Locale.ROOT), text.toUpperCase(Locale.ROOT)))
                .allMatch(text -> original.contains(text) == decoded.contains(text)));
  }

  private static @Nullable Comparator<?> findComparator(Collection<?> elements) {
    if (elements instanceof SortedSet<?> set) {
      return set.comparator();
    }
    return elements instanceof PriorityQueue<?> queue ? queue.comparator() : null;
  }

  private List<?> listElements(Object container, boolean sortsByJson) {
    List<?> elements = new ArrayList<>(getElements(container));
    if (sortsByJson) {
      elements.sort(Comparator.comparing(element -> mapper.valueToTree(element).toString()));
    }
    return elements;
  }

  /** Returns the elements of a collection or an array, or the keys of a map. */
  private static Collection<?> getElements(Object container) {
    if (container instanceof Map<?, ?> map) {
      return map.keySet();
    }
    return container instanceof Collection<?> elements
        ? elements
        : IntStream.range(0, Array.getLength(container))
            .mapToObj(index -> Array.get(container, index))
            .toList();
  }

  private static boolean isContainer(Object value) {
    return value instanceof Map || value instanceof Collection || value.getClass().isArray();
  }

  private static @Nullable Object readField(Field field, Object owner) {
    try {
      return field.get(owner);
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private static String describeType(@Nullable Object value) {
    return value == null ? "null" : "a " + value.getClass().getName();
  }
}
