package dev.quorate.jdbc.outbox;

import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The results of a batch in which some events have failed. Any event without one was not sent. */
final class PartialDeliveryException extends Exception {
  private static final long serialVersionUID = 1;

  private final transient Set<UUID> deliveredIds;
  private final transient Map<UUID, Throwable> failuresById;

  PartialDeliveryException(Set<UUID> deliveredIds, Map<UUID, Throwable> failuresById) {
    this.deliveredIds = deliveredIds;
    this.failuresById = failuresById;
  }

  boolean isDelivered(UUID eventId) {
    return deliveredIds.contains(eventId);
  }

  @Nullable Throwable findFailure(UUID eventId) {
    return failuresById.get(eventId);
  }
}
