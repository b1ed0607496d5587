package dev.quorate.spring.internal.context;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import org.jspecify.annotations.Nullable;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.stereotype.Component;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.web.context.request.async.DeferredResult;

/**
 * The unset {@code DeferredResult}s and futures among an initiator's arguments. Until its handler
 * has returned it, setting one calls nothing, so only its state at the begin and at the decision
 * shows that the transaction has set it.
 */
public final class EarlyResults {
  /** Bounds the search in the fields of lambdas, anonymous classes and records. */
  private static final int MAX_FIELD_DEPTH = 3;

  private static final boolean IS_WEB_PRESENT =
      ClassUtils.isPresent(
          "org.springframework.web.context.request.async.DeferredResult",
          EarlyResults.class.getClassLoader());
  private static final Map<Object, CompletableFuture<Boolean>> VALIDITY_BY_RESULT =
      Collections.synchronizedMap(new WeakHashMap<>());

  private static final ClassValue<List<Field>> SEARCHED_FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return listSearchedFields(type);
        }
      };

  private final List<Object> results = new ArrayList<>();

  /** The results that an enclosing transaction tracks. This one can only invalidate them. */
  private final IdentityHashMap<Object, CompletableFuture<Boolean>> outerResults =
      new IdentityHashMap<>(0);

  private EarlyResults() {}

  /** Precedes the initiator's method. {@link #recordDecision} must follow. */
  public static EarlyResults trackArguments(@Nullable Object[] arguments) {
    EarlyResults tracked = new EarlyResults();
    if (IS_WEB_PRESENT) {
      for (Object argument : arguments) {
        tracked.trackValue(argument, 0);
        if (argument instanceof Collection<?> batch && isPlainCollection(batch.getClass())) {
          for (Object element : batch.toArray()) {
            tracked.trackValue(element, 0);
          }
        }
      }
    }
    return tracked;
  }

  /**
   * Returns null if no transaction can have set {@code result}. The future gets false if it was set
   * during one that has no confirmed commit.
   */
  public static @Nullable CompletableFuture<Boolean> findValidity(Object result) {
    return VALIDITY_BY_RESULT.get(result);
  }

  public void recordDecision(boolean isCommitted) {
    outerResults.forEach(
        (result, validity) -> {
          if (!isCommitted && !isUnset(result)) {
            validity.complete(false);
          }
        });
    for (Object result : results) {
      boolean isValid =
          (isCommitted || isUnset(result))
              && requireNonNull(VALIDITY_BY_RESULT.get(result)).getNow(true);
      CompletableFuture<Boolean> validity =
          isValid ? VALIDITY_BY_RESULT.remove(result) : VALIDITY_BY_RESULT.get(result);
      requireNonNull(validity).complete(isValid);
    }
  }

  private void trackValue(@Nullable Object value, int depth) {
    if (value instanceof DeferredResult || value instanceof CompletableFuture) {
      if (isUnset(value)) {
        CompletableFuture<Boolean> outerValidity =
            VALIDITY_BY_RESULT.putIfAbsent(value, new CompletableFuture<>());
        if (outerValidity == null) {
          results.add(value);
        } else {
          outerResults.put(value, outerValidity);
        }
      }
    } else if (value != null && depth < MAX_FIELD_DEPTH) {
      for (Field field : SEARCHED_FIELDS.get(value.getClass())) {
        trackValue(ReflectionUtils.getField(field, value), depth + 1);
      }
    }
  }

  private static boolean isUnset(Object result) {
    try {
      return result instanceof DeferredResult<?> deferred
          ? !deferred.hasResult()
          : !((CompletableFuture<?>) result).isDone();
    } catch (UnsupportedOperationException minimalStage) {
      return false; // Its holder cannot complete it.
    }
  }

  /**
   * Of other classes than closures and records, it returns only the fields that are declared as
   * results. Those of a component are shared with unrelated requests.
   */
  private static List<Field> listSearchedFields(Class<?> type) {
    List<Field> fields = new ArrayList<>();
    boolean isClosureOrRecord = isClosureOrRecord(type);
    if (isClosureOrRecord || !AnnotatedElementUtils.hasAnnotation(type, Component.class)) {
      try {
        ReflectionUtils.doWithFields(
            type,
            fields::add,
            field ->
                !Modifier.isStatic(field.getModifiers())
                    && ((isClosureOrRecord && field.getDeclaringClass() == type)
                        || DeferredResult.class.isAssignableFrom(field.getType())
                        || CompletionStage.class.isAssignableFrom(field.getType()))
                    && field.trySetAccessible());
      } catch (IllegalStateException missingFieldType) {
        return List.of(); // The class has a field of an absent optional dependency.
      }
    }
    return List.copyOf(fields);
  }

  /** Another collection may be a view of one that Hibernate loads lazily. */
  private static boolean isPlainCollection(Class<?> type) {
    return type == ArrayList.class
        || type.getName().equals("java.util.Arrays$ArrayList")
        || type.getName().startsWith("java.util.ImmutableCollections$");
  }

  private static boolean isClosureOrRecord(Class<?> type) {
    return type.isSynthetic() || type.isAnonymousClass() || type.isRecord();
  }
}
