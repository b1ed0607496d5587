package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.command.Acquire;

/** A queued request. Ids increase within a resource, in the order of arrival. */
public record Waiter(long id, Acquire request) implements AcquireOutcome {
  private static final int ID_BITS = 56;

  public long getTransactionId() {
    return request.transactionId();
  }

  int getKeyCount() {
    return request.writeKeys().length + request.reservationKeys().length;
  }

  /** Indexes the write keys, followed by the reservation keys. */
  long getKey(int index) {
    return isWriteKey(index)
        ? request.writeKeys()[index]
        : request.reservationKeys()[index - request.writeKeys().length];
  }

  boolean isWriteKey(int index) {
    return index < request.writeKeys().length;
  }

  /**
   * Returns the order of every queue, lowest first: by priority, then by arrival. Waiters do not
   * age into a higher priority, because long waits would then restore the order that causes them.
   */
  long getPosition() {
    return id - ((long) request.priority() << ID_BITS);
  }
}
