package dev.quorate.spring.internal.events;

import java.lang.reflect.Method;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.springframework.aop.support.AopUtils;

/** The stored event that the calling thread passes to a listener method. */
public final class CurrentDelivery implements AutoCloseable {
  private static final ThreadLocal<CurrentDelivery> CURRENT = new ThreadLocal<>();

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

  public static @Nullable UUID findEventId() {
    CurrentDelivery delivery = CURRENT.get();
    return delivery == null ? null : delivery.eventId;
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
