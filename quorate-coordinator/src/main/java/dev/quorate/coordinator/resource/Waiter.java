package dev.quorate.coordinator.resource;

/** A queued request. Ids increase within a resource, so they give the order of every queue. */
public record Waiter(long id, LockRequest request) {
  public long getTransactionId() {
    return request.transactionId();
  }
}
