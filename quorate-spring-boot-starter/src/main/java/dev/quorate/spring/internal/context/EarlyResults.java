package dev.quorate.spring.internal.context;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;
import org.springframework.web.context.request.async.DeferredResult;

/**
 * The unset {@code DeferredResult}s among an initiator's arguments. Until its handler has returned
 * it, setting one calls nothing, so only its state at the begin and at the decision shows that the
 * transaction has set it.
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

  private final List<Object> results = new ArrayList<>();

  /** The results that an enclosing transaction tracks. This one can only invalidate them. */
  private final Map<DeferredResult<?>, CompletableFuture<Boolean>> outerResults = new HashMap<>();

  private EarlyResults() {}

  /** Precedes the initiator's method. {@link #recordDecision} must follow. */
  public static EarlyResults trackArguments(@Nullable Object[] arguments) {
    EarlyResults tracked = new EarlyResults();
    if (IS_WEB_PRESENT) {
      for (Object argument : arguments) {
        tracked.trackValue(argument, 0);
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
          if (!isCommitted && result.hasResult()) {
            validity.complete(false);
          }
        });
    for (Object result : results) {
      boolean isValid =
          (isCommitted || !((DeferredResult<?>) result).hasResult())
              && requireNonNull(VALIDITY_BY_RESULT.get(result)).getNow(true);
      CompletableFuture<Boolean> validity =
          isValid ? VALIDITY_BY_RESULT.remove(result) : VALIDITY_BY_RESULT.get(result);
      requireNonNull(validity).complete(isValid);
    }
  }

  private void trackValue(@Nullable Object value, int depth) {
    if (value instanceof DeferredResult<?> result) {
      if (!result.hasResult()) {
        CompletableFuture<Boolean> outerValidity =
            VALIDITY_BY_RESULT.putIfAbsent(result, new CompletableFuture<>());
        if (outerValidity == null) {
          results.add(result);
        } else {
          outerResults.put(result, outerValidity);
        }
      }
    } else if (value != null && depth < MAX_FIELD_DEPTH && isClosureOrRecord(value.getClass())) {
      ReflectionUtils.doWithLocalFields(
          value.getClass(),
          field -> {
            if (!Modifier.isStatic(field.getModifiers()) && field.trySetAccessible()) {
              trackValue(field.get(value), depth + 1);
            }
          });
    }
  }

  private static boolean isClosureOrRecord(Class<?> type) {
    return type.isSynthetic() || type.isAnonymousClass() || type.isRecord();
  }
}
