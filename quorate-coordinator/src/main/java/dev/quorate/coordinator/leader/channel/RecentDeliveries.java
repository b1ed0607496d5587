package dev.quorate.coordinator.leader.channel;

import dev.quorate.coordinator.format.Acknowledgement;
import dev.quorate.coordinator.format.Delivery;
import org.jspecify.annotations.Nullable;

/** The last deliveries from one group that this leader has appended, and its answers to them. */
final class RecentDeliveries {
  static final int CAPACITY = 32;

  private final @Nullable Receipt[] receipts = new Receipt[CAPACITY];

  /** The highest term, and its highest sequence, among the recorded deliveries. */
  private long lastTerm;

  private long lastSequence;

  /** {@code acknowledgement} is null until the delivery is applied. */
  record Receipt(long sourceTerm, long sequence, @Nullable Acknowledgement acknowledgement) {}

  @Nullable Receipt findReceipt(Delivery delivery) {
    if (delivery.getSourceTerm() == lastTerm && delivery.getSequence() > lastSequence) {
      return null; // The usual case, in which the receipt that it replaces is not in the cache.
    }
    Receipt receipt = receipts[Math.floorMod(delivery.getSequence(), CAPACITY)];
    return receipt != null
            && receipt.sourceTerm() == delivery.getSourceTerm()
            && receipt.sequence() == delivery.getSequence()
        ? receipt
        : null;
  }

  void recordReceipt(Delivery delivery, @Nullable Acknowledgement acknowledgement) {
    if (delivery.getSourceTerm() > lastTerm
        || (delivery.getSourceTerm() == lastTerm && delivery.getSequence() > lastSequence)) {
      lastTerm = delivery.getSourceTerm();
      lastSequence = delivery.getSequence();
    }
    receipts[Math.floorMod(delivery.getSequence(), CAPACITY)] =
        new Receipt(delivery.getSourceTerm(), delivery.getSequence(), acknowledgement);
  }
}
