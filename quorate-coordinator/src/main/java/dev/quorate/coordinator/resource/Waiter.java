package dev.quorate.coordinator.resource;

/** A queued request. Ids increase within a resource, in the order of arrival. */
public record Waiter(long id, LockRequest request) {
  /**
   * How many earlier waiters of the resource one level of priority can pass, which bounds how often
   * a waiter is passed. Replaying the log depends on it, so it is part of the stored format.
   */
  private static final long HEAD_START_PER_PRIORITY = 256;

  public long getTransactionId() {
    return request.transactionId();
  }

  /** Returns a number that is unique within the resource and orders every queue, lowest first. */
  long getPosition() {
    int priority = request.priority();
    return (id - priority * HEAD_START_PER_PRIORITY) * (LockRequest.MAX_PRIORITY + 1) + priority;
  }
}
