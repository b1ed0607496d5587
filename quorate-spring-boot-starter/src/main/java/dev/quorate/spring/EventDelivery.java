package dev.quorate.spring;

import dev.quorate.spring.internal.events.CurrentDelivery;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Tells a {@code @TransactionalEventListener} method which stored event it is handling. */
public final class EventDelivery {
  private EventDelivery() {}

  /**
   * Returns the id that every delivery of the event to this listener has, for use as an idempotency
   * key. It is null if the event was not stored, as outside a global transaction. That includes an
   * event that a stored event's listener publishes.
   */
  public static @Nullable UUID getEventId() {
    return CurrentDelivery.findEventId();
  }
}
