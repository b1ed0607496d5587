package dev.quorate.spring.internal.events;

import dev.quorate.spring.BestEffort;
import java.lang.reflect.Method;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.springframework.beans.DirectFieldAccessor;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.transaction.event.TransactionPhase;
import org.springframework.transaction.event.TransactionalApplicationListener;
import org.springframework.transaction.support.TransactionSynchronization;
import org.springframework.util.ClassUtils;

/**
 * Decides which callbacks may wait in memory for a global commit. docs/guides/events.md has the
 * rules.
 */
public final class CallbackPolicy {
  private final List<String> declaredPrefixes;
  private final Map<Class<?>, Boolean> acceptanceByClass = new ConcurrentHashMap<>();

  /** {@code declaredPrefixes} begin the names of the classes that count as {@link BestEffort}. */
  public CallbackPolicy(List<String> declaredPrefixes) {
    this.declaredPrefixes = declaredPrefixes;
  }

  public static boolean followsCommit(TransactionPhase phase) {
    return phase == TransactionPhase.AFTER_COMMIT || phase == TransactionPhase.AFTER_COMPLETION;
  }

  public boolean isBestEffort(Class<?> type, Method method) {
    return isDeclared(type) || AnnotatedElementUtils.hasAnnotation(method, BestEffort.class);
  }

  /** Returns why {@code synchronization} must not wait for a global commit, or null if it may. */
  public @Nullable String findRefusal(TransactionSynchronization synchronization) {
    Class<?> type = synchronization.getClass();
    if (type.getName().startsWith(TransactionalApplicationListener.class.getName())
        && new DirectFieldAccessor(synchronization).getPropertyValue("listener")
            instanceof TransactionalApplicationListener<?> listener) {
      return listener instanceof DurableListener
              || !followsCommit(listener.getTransactionPhase())
              || isDeclared(listener.getClass())
          ? null
          : describeRefusal(listener.getClass());
    }
    return acceptanceByClass.computeIfAbsent(type, this::isAccepted) ? null : describeRefusal(type);
  }

  private boolean isAccepted(Class<?> type) {
    return Stream.of(
            ClassUtils.getMethod(type, "afterCommit"),
            ClassUtils.getMethod(type, "afterCompletion", int.class))
        .allMatch(
            method ->
                method.getDeclaringClass() == TransactionSynchronization.class
                    || isBestEffort(type, method));
  }

  private boolean isDeclared(Class<?> type) {
    return AnnotatedElementUtils.hasAnnotation(type, BestEffort.class)
        || declaredPrefixes.stream().anyMatch(type.getName()::startsWith);
  }

  private static String describeRefusal(Class<?> type) {
    return type.getName()
        + " has a callback that a crash after the global commit would lose. Publish an event for a @TransactionalEventListener method instead. If the loss is acceptable, annotate the callback with @BestEffort, or add its class to quorate.best-effort-callbacks. If it only releases local state, implement LocalSynchronization";
  }
}
