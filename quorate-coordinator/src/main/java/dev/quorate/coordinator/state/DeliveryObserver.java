package dev.quorate.coordinator.state;

import dev.quorate.coordinator.format.Delivery;
import dev.quorate.coordinator.home.SyncResult;

/** Receives the exceptions that applying a delivery produces, and then the delivery. */
public interface DeliveryObserver {
  DeliveryObserver NONE = new DeliveryObserver() {};

  default void onSyncNotAccepted(int syncIndex, SyncResult result) {}

  default void onLateVote(int voteIndex) {}

  default void onDeliveryApplied(Delivery delivery) {}
}
