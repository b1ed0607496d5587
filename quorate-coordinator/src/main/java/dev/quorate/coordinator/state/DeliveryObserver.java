package dev.quorate.coordinator.state;

import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.home.EnlistmentResult;

/** Receives the exceptions that applying a delivery produces, and then the delivery. */
public interface DeliveryObserver {
  DeliveryObserver NONE = new DeliveryObserver() {};

  default void onEnlistmentNotAccepted(int enlistmentIndex, EnlistmentResult result) {}

  default void onLateVote(int voteIndex) {}

  /** The outcome had no effect, and must be repeated to {@code groupId} (G4). */
  default void onResolveRedirected(int resolveIndex, int groupId) {}

  /** The outcome was applied by a group that has been through a forced recovery (G6). */
  default void onResolveAppliedAfterRecovery(int resolveIndex, long resourceId) {}

  default void onDeliveryApplied(Delivery delivery) {}
}
