package dev.quorate.spring;

import org.jspecify.annotations.Nullable;

/**
 * Publishes events through the service's {@link dev.quorate.jdbc.outbox.EventPublisher} bean. See
 * docs/guides/events.md.
 */
@FunctionalInterface
public interface EventOutbox {
  /**
   * Stores an event with the calling thread's global or innermost local transaction. It is
   * published at least once if and only if that commits. A failure rolls a global transaction back.
   *
   * @param topic 1 to 255 visible ASCII characters
   * @param key the events with one key are published in order; null for no order
   * @param payload up to 1 MiB, or less if the publisher has a lower limit
   */
  void publishOnCommit(String topic, @Nullable String key, byte[] payload);
}
