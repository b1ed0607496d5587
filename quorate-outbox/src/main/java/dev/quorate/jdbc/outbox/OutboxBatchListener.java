package dev.quorate.jdbc.outbox;

import java.util.List;

/**
 * Like {@link OutboxListener}, for a receiver that accepts many events at once, as a broker does.
 */
@FunctionalInterface
public interface OutboxBatchListener {
  /**
   * The {@code events} of each key are in order. If this method throws, all are delivered again, in
   * smaller batches, until an event that keeps failing is alone.
   */
  void handleEvents(List<OutboxEvent> events) throws Exception;
}
