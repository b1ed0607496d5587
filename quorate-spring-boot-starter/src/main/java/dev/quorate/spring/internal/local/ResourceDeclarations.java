package dev.quorate.spring.internal.local;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.springframework.transaction.IllegalTransactionStateException;
import org.springframework.transaction.TransactionManager;
import org.springframework.transaction.support.ResourceHolder;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.util.ClassUtils;
import org.springframework.util.ReflectionUtils;

/**
 * Decides which of a thread's bound resources a suspension hides. A mutable one may be a tenant
 * key, which must stay, or a transaction's buffer, which must not. Spring records no owner, so the
 * application declares it by its string key, or by the class name of its key or value.
 */
public record ResourceDeclarations(List<String> sharedNames, List<String> hiddenNames) {
  /** Static, like the resources of {@link TransactionSynchronizationManager}. */
  private static final List<ResourceDeclarations> REGISTERED = new CopyOnWriteArrayList<>();

  private static final int MAX_FIELD_DEPTH = 3;

  public ResourceDeclarations {
    if (!Collections.disjoint(sharedNames, hiddenNames)) {
      throw new IllegalArgumentException(
          "quorate.shared-resources %s and quorate.hidden-resources %s must have no name in common"
              .formatted(sharedNames, hiddenNames));
    }
  }

  /** Applies these declarations until the result is closed. */
  public AutoCloseable registerForApplication() {
    REGISTERED.add(this);
    return () -> REGISTERED.remove(this);
  }

  /**
   * Returns the resources to hide, by key. It follows the suspension of the synchronizations, which
   * may unbind their own.
   *
   * @throws IllegalTransactionStateException if a resource needs a declaration
   */
  static Map<Object, Object> findHiddenResources() {
    Map<Object, Object> resources =
        new HashMap<>(TransactionSynchronizationManager.getResourceMap());
    resources.entrySet().removeIf(entry -> !isHidden(entry.getKey(), entry.getValue()));
    return resources;
  }

  private static boolean isHidden(Object key, Object resource) {
    List<String> names = List.of(formatKey(key), resource.getClass().getName());
    for (String name : names) {
      for (ResourceDeclarations declarations : REGISTERED) {
        if (declarations.hiddenNames.contains(name) || declarations.sharedNames.contains(name)) {
          return declarations.hiddenNames.contains(name);
        }
      }
    }
    // Spring Batch's transaction manager binds a stack with itself as the key.
    if (resource instanceof ResourceHolder || key instanceof TransactionManager) {
      return true;
    }
    // Spring Data binds the metadata of a repository method, and binds it again if it is absent.
    if (resource instanceof TransactionSynchronization
        || (key instanceof Method && names.get(1).startsWith("org.springframework.data."))) {
      return true;
    }
    // Such a flag may stop its reader from registering a second synchronization.
    boolean isFlag = resource instanceof Boolean || resource.equals(key);
    if (!isFlag && isImmutableValue(resource, 0)) {
      return false;
    }
    throw new IllegalTransactionStateException(
        "Cannot suspend the caller's transaction scope, because the resource '%1$s' of type %2$s is bound to the thread and may hold its state. Add '%1$s' to quorate.shared-resources if the called code must see it, like a tenant key, or to quorate.hidden-resources if it belongs to one transaction, like a message buffer. See docs/guides/scopes.md"
            .formatted(key.getClass() == Object.class ? names.get(1) : names.get(0), names.get(1)));
  }

  private static String formatKey(Object key) {
    if (key instanceof String name) {
      return name;
    }
    return (key instanceof Class<?> type ? type : key.getClass()).getName();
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
