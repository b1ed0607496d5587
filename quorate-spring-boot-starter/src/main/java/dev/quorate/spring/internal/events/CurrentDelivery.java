package dev.quorate.spring.internal.events;

import java.lang.reflect.Method;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;
import org.springframework.context.ApplicationListener;
import org.springframework.context.event.ApplicationEventMulticaster;

/** The stored event that the calling thread passes to a listener method. */
public final class CurrentDelivery implements AutoCloseable {
  private static final ThreadLocal<CurrentDelivery> CURRENT = new ThreadLocal<>();
  private static final StackWalker STACK_WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private final UUID eventId;
  private final Class<?> beanType;
  private final Method listenerMethod;
  private boolean hasEnteredListener;

  CurrentDelivery(UUID eventId, Class<?> beanType, Method listenerMethod) {
    this.eventId = eventId;
    this.beanType = beanType;
    this.listenerMethod = listenerMethod;
    CURRENT.set(this);
  }

  /** Returns null in the listener of another event, which the delivery has published. */
  public static @Nullable UUID findEventId() {
    CurrentDelivery delivery = CURRENT.get();
    return delivery == null || isInNestedListener() ? null : delivery.eventId;
  }

  /** Spring calls plain and programmatic listeners without any code of the starter. */
  private static boolean isInNestedListener() {
    return STACK_WALKER.walk(
        frames ->
            frames
                .takeWhile(frame -> !isFrameOf(frame, DurableListener.class, "deliverEvent"))
                .anyMatch(
                    frame ->
                        isFrameOf(frame, ApplicationEventMulticaster.class, "multicastEvent")
                            || isFrameOf(frame, ApplicationListener.class, "processEvent")));
  }

  private static boolean isFrameOf(StackWalker.StackFrame frame, Class<?> type, String methodName) {
    return type.isAssignableFrom(frame.getDeclaringClass())
        && frame.getMethodName().equals(methodName);
  }

  /**
   * Returns whether this is the relay's call of its listener {@code method}. Despite
   * {@code @Async}, that runs on the relay's thread, which deletes the event when it returns.
   */
  public static boolean tryEnterListener(Method method) {
    CurrentDelivery delivery = CURRENT.get();
    if (delivery == null
        || delivery.hasEnteredListener
        || !AopUtils.getMostSpecificMethod(method, delivery.beanType)
            .equals(delivery.listenerMethod)) {
      return false;
    }
    delivery.hasEnteredListener = true;
    return true;
  }

  @Override
  public void close() {
    CURRENT.remove();
  }
}
