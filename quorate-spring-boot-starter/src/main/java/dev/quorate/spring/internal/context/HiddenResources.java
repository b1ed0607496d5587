package dev.quorate.spring.internal.context;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.support.ResourceHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * The application's resources that a suspension has unbound from the calling thread. A router still
 * sees them, because it would select its default target without its lookup key.
 */
public final class HiddenResources {
  private record Binding(Object key, Object resource, @Nullable Binding previous) {}

  private static final ThreadLocal<@Nullable Binding> LATEST_BINDING = new ThreadLocal<>();

  private HiddenResources() {}

  /** Precedes the unbinding of {@code key}. The results must run in reverse order of the calls. */
  public static Runnable recordBinding(Object key) {
    Binding previous = LATEST_BINDING.get();
    Object resource = TransactionSynchronizationManager.getResource(key);
    if (resource != null && !(resource instanceof ResourceHolder)) {
      LATEST_BINDING.set(new Binding(key, resource, previous));
    }
    return () -> LATEST_BINDING.set(previous);
  }

  /** Runs {@code lookup} with the innermost hidden resource of each key that has no binding. */
  public static @Nullable Object callWithResources(Invocation lookup) throws Throwable {
    List<Object> restoredKeys = new ArrayList<>();
    try {
      for (Binding binding = LATEST_BINDING.get(); binding != null; binding = binding.previous()) {
        if (!TransactionSynchronizationManager.hasResource(binding.key())) {
          TransactionSynchronizationManager.bindResource(binding.key(), binding.resource());
          restoredKeys.add(binding.key());
        }
      }
      return lookup.proceed();
    } finally {
      restoredKeys.forEach(TransactionSynchronizationManager::unbindResourceIfPossible);
    }
  }
}
