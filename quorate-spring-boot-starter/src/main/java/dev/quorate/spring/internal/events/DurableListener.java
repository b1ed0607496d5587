package dev.quorate.spring.internal.events;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.outbox.OutboxEvent;
import java.lang.reflect.Method;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import org.springframework.context.ApplicationEvent;
import org.springframework.core.GenericTypeResolver;
import org.springframework.core.KotlinDetector;
import org.springframework.core.ReactiveAdapterRegistry;
import org.springframework.core.annotation.AnnotatedElementUtils;
import org.springframework.scheduling.annotation.Async;
import org.springframework.transaction.event.TransactionalApplicationListenerMethodAdapter;
import org.springframework.transaction.event.TransactionalEventListener;

/** A {@code @TransactionalEventListener} method that can get its events through an outbox. */
public class DurableListener extends TransactionalApplicationListenerMethodAdapter {
  /** The topic of an event whose listener has no parameter. */
  private static final String NO_ARGUMENT = "void";

  private final Class<?> beanType;
  private final String destination;
  private final EventTypes types;
  private final boolean isAsync;

  @SuppressWarnings("this-escape") // getTargetMethod only reads a field of the superclass.
  protected DurableListener(String beanName, Class<?> beanType, Method method) {
    super(beanName, beanType, method);
    this.beanType = beanType;
    Method target = getTargetMethod();
    TransactionalEventListener annotation =
        requireNonNull(
            AnnotatedElementUtils.findMergedAnnotation(target, TransactionalEventListener.class));
    isAsync =
        AnnotatedElementUtils.hasAnnotation(target, Async.class)
            || AnnotatedElementUtils.hasAnnotation(target.getDeclaringClass(), Async.class);
    boolean hasParameter = target.getParameterCount() > 0;
    types =
        new EventTypes(
            hasParameter
                ? GenericTypeResolver.resolveType(target.getGenericParameterTypes()[0], beanType)
                : Object.class,
            annotation.classes());
    String parameterName = hasParameter ? target.getParameterTypes()[0].getName() : "";
    destination =
        EventTypes.formatStoredName(
            annotation.id().isEmpty()
                ? "%s.%s(%s)".formatted(beanName, target.getName(), parameterName)
                : annotation.id());
  }

  String getDestination() {
    return destination;
  }

  /**
   * Stores {@code event} if the listener's condition holds now. A failure rolls {@code context}
   * back.
   *
   * @return false if the cluster's format version requires the event to wait in memory. It has then
   *     passed the same checks, so that the switch causes no new refusal
   */
  protected boolean tryStoreEvent(
      TransactionContext context, ApplicationEvent event, DurableEvents events) {
    try {
      var arguments = resolveArguments(event);
      if (arguments == null || !shouldHandle(event)) {
        return true;
      }
      checkCompletion(events);
      events.checkDatabase();
      Object argument = arguments.length == 0 ? null : arguments[0];
      byte[] payload = argument == null ? new byte[0] : types.encodeEvent(argument);
      if (!events.canStoreEvents()) {
        return false;
      }
      String topic =
          argument == null
              ? NO_ARGUMENT
              : EventTypes.formatStoredName(argument.getClass().getName());
      events.storeEvent(destination, topic, context, payload);
      return true;
    } catch (IllegalArgumentException refusal) {
      context.markRollbackOnly("an event of listener " + destination + " was refused");
      throw new IllegalArgumentException(
          "%s. Listener %s needs a stored event; if a crash may lose its call, annotate it with @BestEffort, or add its class to quorate.best-effort-callbacks"
              .formatted(refusal.getMessage(), destination),
          refusal);
    } catch (RuntimeException | Error failure) {
      context.markRollbackOnly("an event of listener " + destination + " could not be stored");
      throw failure;
    }
  }

  /** Returns once the listener has finished, also if it returns a future. */
  void deliverEvent(OutboxEvent event) throws Exception {
    Object[] arguments =
        getTargetMethod().getParameterCount() == 0
            ? new Object[0]
            : new Object[] {types.decodeEvent(event.topic(), event.payload())};
    Object result;
    try (CurrentDelivery ignored = new CurrentDelivery(event.id(), beanType, getTargetMethod())) {
      result = doInvoke(arguments);
    }
    if (result instanceof CompletionStage<?> stage) {
      result = stage.toCompletableFuture().get();
    } else if (result instanceof Future<?> future) {
      result = future.get();
    }
    if (result != null) {
      handleResult(result);
    }
  }

  /** Refuses a listener for whose completion {@link #deliverEvent} cannot wait. */
  private void checkCompletion(DurableEvents events) {
    if (isAsync && events.hasAsyncAspect()) {
      throw new IllegalArgumentException(
          "In AspectJ mode, an @Async listener returns before it has run; remove @Async, because a relay's thread calls it anyway");
    }
    Class<?> type = getTargetMethod().getReturnType();
    if (KotlinDetector.isSuspendingFunction(getTargetMethod())
        || (!CompletionStage.class.isAssignableFrom(type)
            && ReactiveAdapterRegistry.getSharedInstance().getAdapter(type) != null)) {
      throw new IllegalArgumentException(
          "The listener is reactive or suspends; make it block, or return a CompletableFuture");
    }
  }
}
