package dev.quorate.spring.internal.context;

import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ReflectionUtils;
import org.springframework.web.context.request.async.DeferredResult;

/** Finds the futures and {@code DeferredResult}s that one transaction's code can reach. */
final class ResultSearch {
  private static final int MAX_DEPTH = 6;

  /** For each argument and each field of a bean. It bounds the cost of a large cache. */
  private static final int MAX_OBJECT_COUNT = 2_000;

  /** Iterating over another collection can have an effect, such as a lazy load by Hibernate. */
  private static final Set<Class<?>> PLAIN_COLLECTIONS =
      Set.of(
          ArrayList.class,
          Arrays.asList().getClass(),
          LinkedList.class,
          ArrayDeque.class,
          HashSet.class,
          LinkedHashSet.class,
          HashMap.class,
          LinkedHashMap.class,
          TreeMap.class);

  /** Gets each result, and whether it is part of an argument that no other transaction shares. */
  private final BiConsumer<Object, Boolean> resultConsumer;

  private int remainingObjectCount;

  ResultSearch(BiConsumer<Object, Boolean> resultConsumer) {
    this.resultConsumer = resultConsumer;
  }

  void searchArgument(@Nullable Object argument) {
    if (argument instanceof List<?> batch && isPlainCollection(batch.getClass())) {
      for (Object element : batch.toArray()) {
        searchRoot(element, true);
      }
    } else {
      searchRoot(argument, true);
    }
  }

  void searchBean(Object bean) {
    for (Field field : ResultFields.forClass(bean.getClass()).listBeanFields()) {
      searchRoot(ReflectionUtils.getField(field, bean), false);
    }
  }

  private void searchRoot(@Nullable Object root, boolean isArgument) {
    remainingObjectCount = MAX_OBJECT_COUNT;
    searchValue(root, 0, isArgument);
  }

  private void searchValue(@Nullable Object value, int depth, boolean isArgument) {
    remainingObjectCount--;
    if (value != null && isResult(value)) {
      resultConsumer.accept(value, isArgument);
    } else if (value == null || depth == MAX_DEPTH || remainingObjectCount < 0) {
      return;
    } else if (value instanceof AtomicReference<?> reference) {
      searchValue(reference.get(), depth + 1, false);
    } else if (value instanceof Optional<?> optional) {
      searchValue(optional.orElse(null), depth + 1, false);
    } else if (value instanceof Object[] array) {
      searchElements(Arrays.asList(array), depth + 1, false);
    } else if (value instanceof Map<?, ?> map && isPlainCollection(map.getClass())) {
      searchElements(map.values(), depth + 1, false);
      searchElements(map.keySet(), depth + 1, false);
    } else if (value instanceof Collection<?> collection && isPlainCollection(value.getClass())) {
      searchElements(collection, depth + 1, isArgument && depth == 0 && value instanceof Set);
    } else {
      ResultFields fields = ResultFields.forClass(value.getClass());
      for (Field field : fields.listInstanceFields()) {
        Object child = ReflectionUtils.getField(field, value);
        // Another field, such as a registry's map, may hold the results of unrelated requests.
        searchValue(
            child, depth + 1, isArgument && (fields.isClosureOrRecord() || isResult(child)));
      }
    }
  }

  private void searchElements(Collection<?> elements, int depth, boolean isArgument) {
    while (remainingObjectCount-- > 0) {
      try {
        Iterator<?> iterator = elements.iterator();
        while (remainingObjectCount > 0 && iterator.hasNext()) {
          searchValue(iterator.next(), depth, isArgument);
        }
        return;
      } catch (RuntimeException concurrentModification) {
        // Repeats, because its owner modifies it under a lock that this search does not know.
      }
    }
  }

  private static boolean isResult(@Nullable Object value) {
    return value instanceof DeferredResult || value instanceof CompletableFuture;
  }

  private static boolean isPlainCollection(Class<?> type) {
    return PLAIN_COLLECTIONS.contains(type)
        || type.getPackageName().equals("java.util.concurrent")
        || type.getName().startsWith("java.util.ImmutableCollections$");
  }
}
