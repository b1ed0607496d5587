package dev.quorate.spring.internal.context;

import dev.quorate.spring.LocalSynchronization;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.support.ResourceHolder;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/**
 * The {@link UnmanagedEntities} of a request's ended global transactions. With open-in-view, the
 * application expects each later local transaction to flush them too.
 */
public final class RequestEntities {
  /** By the holder of the request's entity manager. */
  private static final Map<Object, RequestEntities> INSTANCES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private static final ThreadLocal<Boolean> IS_RESPONSE_VERIFIED =
      ThreadLocal.withInitial(() -> false);

  private final IdentityHashMap<Object, BooleanSupplier> dirtyChecks = new IdentityHashMap<>();

  /** Those whose change a commit would have flushed, if the entity had been managed. */
  private final Set<Object> unflushedEntities = Collections.newSetFromMap(new IdentityHashMap<>());

  private RequestEntities() {}

  /** Returns those of the calling thread. */
  public static List<RequestEntities> listBound() {
    return TransactionSynchronizationManager.getResourceMap().values().stream()
        .filter(ResourceHolder.class::isInstance)
        .flatMap(holder -> Stream.ofNullable(INSTANCES.get(holder)))
        .toList();
  }

  static RequestEntities forHolder(Object holder) {
    return INSTANCES.computeIfAbsent(holder, absent -> new RequestEntities());
  }

  synchronized void addChecks(Map<Object, BooleanSupplier> checks) {
    checks.forEach(dirtyChecks::put);
  }

  synchronized void replaceCheck(Object entity, Supplier<BooleanSupplier> checkFactory) {
    dirtyChecks.computeIfPresent(entity, (key, check) -> checkFactory.get());
    unflushedEntities.remove(entity);
  }

  /** States whether the calling thread will call {@link #verifyBound} before it responds. */
  public static void setResponseVerified(boolean isVerified) {
    IS_RESPONSE_VERIFIED.set(isVerified);
  }

  /**
   * Throws an {@link IllegalStateException} if a change missed a commit and was not merged since.
   */
  public static void verifyBound() {
    listBound().forEach(request -> refuseChange(request.removeUnflushed()));
  }

  /**
   * Returns the check for a local transaction that begins now. It refuses a change that the
   * transaction makes. An earlier change can still be merged before a verified response.
   */
  public synchronized LocalSynchronization createCommitCheck() {
    Set<Object> earlierChanges = Collections.newSetFromMap(new IdentityHashMap<>());
    if (IS_RESPONSE_VERIFIED.get()) {
      dirtyChecks.keySet().stream().filter(this::isDirty).forEach(earlierChanges::add);
    }
    return new LocalSynchronization() {
      @Override
      public void beforeCommit(boolean isReadOnly) {
        if (!isReadOnly) {
          verifyCommit(earlierChanges);
        }
      }
    };
  }

  synchronized @Nullable Object removeUnflushed() {
    Object entity = removeFirstChanged(unflushedEntities.stream());
    unflushedEntities.clear();
    return entity;
  }

  private synchronized void verifyCommit(Set<Object> earlierChanges) {
    refuseChange(
        removeFirstChanged(
            dirtyChecks.keySet().stream().filter(entity -> !earlierChanges.contains(entity))));
    unflushedEntities.addAll(earlierChanges);
  }

  private @Nullable Object removeFirstChanged(Stream<Object> entities) {
    Optional<Object> entity = entities.filter(this::isDirty).findFirst();
    entity.ifPresent(dirtyChecks::remove);
    return entity.orElse(null);
  }

  private boolean isDirty(Object entity) {
    BooleanSupplier check = dirtyChecks.get(entity);
    return check != null && check.getAsBoolean();
  }

  private static void refuseChange(@Nullable Object entity) {
    if (entity != null) {
      // After a TransactionException, Spring would not roll back.
      throw new IllegalStateException(
          UnmanagedEntities.describeLoss(entity, "an earlier global transaction"));
    }
  }
}
