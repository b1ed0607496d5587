package dev.quorate.spring.internal.local;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.LocalSynchronization;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.support.ResourceHolder;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Finds the resources in which a synchronization may collect the work of its scope. Spring records
 * no owner of a resource, so each one counts unless it is immutable, precedes the outermost scope,
 * or has no possible owner. Those, such as a tenant key, stay bound during a suspension.
 */
final class SynchronizationBuffers {
  private static final int MAX_FIELD_DEPTH = 3;

  /** Their synchronizations bind nothing but a {@link ResourceHolder}. */
  private static final List<String> PACKAGES_WITHOUT_BUFFERS =
      List.of(
          "dev.quorate.spring.internal.",
          "org.springframework.jdbc.",
          "org.springframework.orm.",
          "org.mybatis.");

  /** The resources at the begin of a scope. With {@code hasOuterScope}, that scope may own them. */
  private record InheritedResources(Set<Object> keys, boolean hasOuterScope)
      implements LocalSynchronization {}

  /** Whether a global transaction has an event listener that no synchronization represents. */
  private record ListenerFlag(AtomicBoolean isSet) {}

  private SynchronizationBuffers() {}

  /** Follows an event of {@code context} outside a local transaction, which may own any buffer. */
  static void recordListener(TransactionContext context) {
    getListenerFlag(context).set(true);
  }

  static boolean hasListener(TransactionContext context) {
    return getListenerFlag(context).get();
  }

  /** Follows the begin of a scope with synchronizations. */
  static void recordInheritedResources(boolean hasOuterScope) {
    Set<Object> keys = listCandidateKeys();
    if (!keys.isEmpty()) {
      TransactionSynchronizationManager.registerSynchronization(
          new InheritedResources(keys, hasOuterScope));
    }
  }

  /** Returns the keys of the buffers of the current scope and its outer ones. */
  static Set<Object> findBufferKeys() {
    if (!TransactionSynchronizationManager.isSynchronizationActive()) {
      return Set.of();
    }
    Set<Object> keys = listCandidateKeys();
    boolean hasPossibleOwner = false;
    for (var synchronization : TransactionSynchronizationManager.getSynchronizations()) {
      if (!(synchronization instanceof InheritedResources inherited)) {
        String className = synchronization.getClass().getName();
        hasPossibleOwner |= PACKAGES_WITHOUT_BUFFERS.stream().noneMatch(className::startsWith);
      } else if (inherited.hasOuterScope()) {
        hasPossibleOwner = true;
      } else {
        keys.removeAll(inherited.keys());
      }
    }
    return hasPossibleOwner ? keys : Set.of();
  }

  /** Returns the keys of the resources that can be buffers, judging by their values alone. */
  static Set<Object> listCandidateKeys() {
    // Only a LocalSuspension leaves an actual transaction, and it hides every ResourceHolder.
    boolean omitsHolders = TransactionSynchronizationManager.isActualTransactionActive();
    Set<Object> keys = new HashSet<>();
    TransactionSynchronizationManager.getResourceMap()
        .forEach(
            (key, resource) -> {
              if (resource instanceof ResourceHolder
                  ? !omitsHolders && !PersistenceContexts.isPersistenceContext(resource)
                  : isRegistrationFlag(key, resource) || !isImmutableValue(resource, 0)) {
                keys.add(key);
              }
            });
    return keys;
  }

  private static AtomicBoolean getListenerFlag(TransactionContext context) {
    return context
        .getAttachment(ListenerFlag.class, () -> new ListenerFlag(new AtomicBoolean()))
        .isSet();
  }

  /** Such a resource stops its reader from registering a second synchronization. */
  private static boolean isRegistrationFlag(Object key, Object resource) {
    return resource instanceof Boolean
        || resource instanceof TransactionSynchronization
        || resource.equals(key);
  }

  /** An object without fields has no value, and is a flag. */
  private static boolean isImmutableValue(@Nullable Object value, int depth) {
    if (value == null
        || value instanceof String
        || value instanceof Enum
        || value instanceof UUID
        || ClassUtils.isPrimitiveWrapper(value.getClass())) {
      return true;
    }
    List<Field> fields = new ArrayList<>();
    try {
      ReflectionUtils.doWithFields(
          value.getClass(), fields::add, field -> !Modifier.isStatic(field.getModifiers()));
    } catch (IllegalStateException missingFieldType) {
      return false;
    }
    return depth < MAX_FIELD_DEPTH
        && !fields.isEmpty()
        && fields.stream()
            .allMatch(
                field ->
                    Modifier.isFinal(field.getModifiers())
                        && field.trySetAccessible()
                        && isImmutableValue(ReflectionUtils.getField(field, value), depth + 1));
  }
}
