package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.format.PhaseTwoDone;

/** Receives the events of every {@link Resource}. It may read the state but not change it. */
public interface ResourceObserver {
  ResourceObserver NONE = new ResourceObserver() {};

  default void onWaitEnded(Resource resource, Waiter waiter, WaitResult result) {}

  /** {@code waiter} has replaced the one with its id. */
  default void onPriorityRaised(Resource resource, Waiter waiter) {}

  /**
   * Returns whether the commit of a participation must be reported. Otherwise {@link
   * #onParticipationClosed} and {@link #onKeysReleased} may be omitted, which saves its object.
   */
  default boolean observesCommit(Resource resource, long transactionId) {
    return false;
  }

  /** Replaces the events that {@link #observesCommit} has declined. */
  default void onCommitOmitted(Resource resource, long transactionId, long firstGrantMs) {}

  /** The transaction can be granted nothing more here. */
  default void onParticipationClosed(Resource resource, long transactionId) {}

  /** The transaction now holds these keys and marks, and did not before. */
  default void onKeysGranted(
      Resource resource,
      long transactionId,
      long[] writeKeys,
      long[] reservationKeys,
      long[] marks) {}

  /**
   * Precedes the grants that the release allows. {@code isUndone} means that rows may have changed.
   */
  default void onKeysReleased(Resource resource, Participation holder, boolean isUndone) {}

  /** An undo or a confirm awaits delivery. */
  default void onOrderPending(Resource resource, long transactionId) {}

  default void onPhaseTwoDone(Resource resource, PhaseTwoDone result) {}

  /** Precedes the grants under the new declarations. */
  default void onDeclarationsChanged(Resource resource) {}

  enum WaitResult {
    GRANTED,
    CANCELLED,
    TRANSACTION_CLOSED
  }
}
