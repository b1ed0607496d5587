package dev.quorate.jdbc.outbox;

import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Sends the events of {@link Outbox#publishOnCommit} to a broker. It must be thread-safe. */
@FunctionalInterface
public interface EventPublisher {
  /**
   * Starts to send {@code event}. The result must succeed only once the broker has stored it, and
   * must end within a timeout. After a failure the event is sent again, with the same id.
   *
   * <p>Many events are in flight at once, but only one of each key.
   */
  Future<?> sendEvent(OutboxEvent event) throws Exception;

  /**
   * Precedes the storage of an event. A stored event is never dropped, so one that the broker can
   * never accept would block its key.
   *
   * @throws IllegalArgumentException to refuse the event, which fails its transaction
   */
  default void checkEvent(String topic, @Nullable String key, byte[] payload) {}
}
