package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.command.Amount;

/** A granted amount. The {@code sequence} increases with each grant in a resource. */
public record HeldAmount(long transactionId, long sequence, Amount amount) {
  /** Shared by all participations without amounts. */
  @SuppressWarnings("MutablePublicArray")
  public static final HeldAmount[] NONE = {};
}
