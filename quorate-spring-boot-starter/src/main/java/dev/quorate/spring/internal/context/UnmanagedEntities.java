package dev.quorate.spring.internal.context;

import dev.quorate.client.TransactionContext;
import java.util.Collection;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.IllegalTransactionStateException;

/**
 * The entities that code can reach across a suspension of one global transaction. The current
 * persistence context does not manage them, so a change without a merge would be lost. It fails the
 * transaction instead. See journal/decisions/spring/spring-suspension.md.
 */
public final class UnmanagedEntities {
  private final TransactionContext context;
  private final IdentityHashMap<Object, BooleanSupplier> dirtyChecks = new IdentityHashMap<>(0);
  private final Set<RequestEntities> requests = new HashSet<>();
  private int outsideTransactionCount;

  private UnmanagedEntities(TransactionContext context) {
    this.context = context;
  }

  public static UnmanagedEntities forContext(TransactionContext context) {
    return context.getAttachment(UnmanagedEntities.class, () -> new UnmanagedEntities(context));
  }

  /** {@code checkFactory} creates a dirty check against the state that the merge has saved. */
  public static void recordMerge(Object entity, Supplier<BooleanSupplier> checkFactory) {
    RequestEntities.listBound().forEach(request -> request.replaceCheck(entity, checkFactory));
    TransactionContext current = TransactionContext.getCurrent();
    if (current != null) {
      forContext(current).replaceCheck(entity, checkFactory);
    }
    TransactionContext.listSuspended()
        .forEach(outer -> forContext(outer).replaceCheck(entity, checkFactory));
  }

  /** Notes a read-write local transaction, which its code expects to flush every change. */
  public static void recordWriteTransaction() {
    TransactionContext.listSuspended().forEach(outer -> forContext(outer).countTransaction());
  }

  /** Adds the entities of a suspending method's persistence context, which is about to close. */
  public synchronized void addInnerEntities(Map<Object, BooleanSupplier> checks) {
    checks.forEach(dirtyChecks::put);
  }

  /** Notes the {@code holder} of a persistence context that may outlive the transaction. */
  public synchronized void addCallerContext(Object holder) {
    requests.add(RequestEntities.forHolder(holder));
  }

  /** Adds the caller's unchanged entities. The result verifies them at the suspension's end. */
  public synchronized Runnable addCallerEntities(Map<Object, BooleanSupplier> checks) {
    checks.forEach(
        (entity, isDirty) -> {
          if (!isDirty.getAsBoolean()) {
            dirtyChecks.put(entity, isDirty);
          }
        });
    int initialCount = outsideTransactionCount;
    return () -> verifyCallerEntities(checks.keySet(), initialCount);
  }

  /**
   * Precedes the commit or the response.
   *
   * @throws IllegalTransactionStateException if a change is lost; the context is then rollback-only
   */
  public synchronized void verifyInnerEntities() {
    if (!context.isRollbackOnly()) {
      IdentityHashMap<Object, BooleanSupplier> checks = new IdentityHashMap<>(dirtyChecks);
      refuseChange(removeAndFindChanged(checks.keySet()));
      requests.forEach(request -> request.addChecks(checks));
    }
  }

  /** Without a local transaction of its own, the method has left the flush to its caller. */
  private synchronized void verifyCallerEntities(Collection<Object> entities, int initialCount) {
    Object changed = removeAndFindChanged(entities);
    if (outsideTransactionCount > initialCount) {
      refuseChange(changed);
    }
  }

  private @Nullable Object removeAndFindChanged(Collection<Object> entities) {
    Object changed = null;
    for (Object entity : entities) {
      BooleanSupplier isDirty = dirtyChecks.remove(entity);
      if (isDirty != null && isDirty.getAsBoolean()) {
        changed = entity;
      }
    }
    return changed;
  }

  private void refuseChange(@Nullable Object entity) {
    if (entity != null) {
      String type = entity.getClass().getName();
      context.markRollbackOnly("an unsaved change of the unmanaged entity " + type);
      throw new IllegalTransactionStateException(describeLoss(entity, "transaction " + context));
    }
  }

  static String describeLoss(Object entity, String transaction) {
    return "A change of a %s would be lost: the entity was passed to or from code outside %s (NOT_SUPPORTED, REQUIRES_NEW or a try), which has its own persistence context. Call save or merge after the change, or load the entity where it is changed"
        .formatted(entity.getClass().getName(), transaction);
  }

  private synchronized void replaceCheck(Object entity, Supplier<BooleanSupplier> checkFactory) {
    dirtyChecks.computeIfPresent(entity, (key, check) -> checkFactory.get());
  }

  private synchronized void countTransaction() {
    outsideTransactionCount++;
  }
}
