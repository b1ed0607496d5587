package dev.quorate.spring.internal.context;

import static java.util.Objects.requireNonNull;

import dev.quorate.spring.LocalSynchronization;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.springframework.transaction.support.ResourceHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * The {@link UnmanagedEntities} of a request's ended global transactions. With open-in-view, the
 * application expects each later local transaction to flush them too.
 */
public final class RequestEntities implements LocalSynchronization {
  /** By the holder of the request's entity manager. */
  private static final Map<Object, RequestEntities> INSTANCES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private static volatile boolean hasInstances;

  private final IdentityHashMap<Object, BooleanSupplier> dirtyChecks = new IdentityHashMap<>();

  private RequestEntities() {}

  /** Returns those of the calling thread. */
  public static List<RequestEntities> listBound() {
    List<RequestEntities> bound = new ArrayList<>(0);
    if (!hasInstances) {
      return bound; // Each lookup would lock the map.
    }
    for (Object holder : TransactionSynchronizationManager.getResourceMap().values()) {
      RequestEntities entities = holder instanceof ResourceHolder ? INSTANCES.get(holder) : null;
      if (entities != null) {
        bound.add(entities);
      }
    }
    return bound;
  }

  static RequestEntities forHolder(Object holder) {
    hasInstances = true;
    return INSTANCES.computeIfAbsent(holder, absent -> new RequestEntities());
  }

  synchronized void addChecks(Map<Object, BooleanSupplier> checks) {
    checks.forEach(dirtyChecks::put);
  }

  synchronized void replaceCheck(Object entity, Supplier<BooleanSupplier> checkFactory) {
    dirtyChecks.computeIfPresent(entity, (key, check) -> checkFactory.get());
  }

  @Override
  public synchronized void beforeCommit(boolean isReadOnly) {
    for (Object entity : List.copyOf(dirtyChecks.keySet())) {
      if (!isReadOnly && requireNonNull(dirtyChecks.get(entity)).getAsBoolean()) {
        dirtyChecks.remove(entity);
        // After a TransactionException, Spring would not roll back.
        throw new IllegalStateException(
            UnmanagedEntities.describeLoss(entity, "an earlier global transaction"));
      }
    }
  }
}
