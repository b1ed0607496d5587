package dev.quorate.coordinator.leader.phasetwo;

import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.protocol.Timeouts;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * The orders that a database has applied since its last checkpoint (P9). A copy without them could
 * still take over, so they stay pending in the log. A new leader delivers them again.
 */
final class HeldResults {
  /** A busy instance stores a checkpoint sooner, with one of its batches. */
  private static final long MAX_HOLD_MS = Timeouts.SILENCE_MS;

  /** In a longer time, a dump without the orders can be restored on the same server. */
  private static final long MAX_CHECKPOINT_DELAY_MS = Timeouts.OUTAGE_MS;

  private final LongLinkedOpenHashSet transactionIds = new LongLinkedOpenHashSet();
  private final LongArrayList barrierElements = new LongArrayList();
  private long firstHoldMs;

  boolean containsOrder(long transactionId) {
    return transactionIds.contains(transactionId);
  }

  boolean isEmpty() {
    return transactionIds.isEmpty();
  }

  boolean isCheckpointDue(long nowMs) {
    return !isEmpty() && nowMs - firstHoldMs >= MAX_HOLD_MS;
  }

  /** Returns whether a checkpoint no longer shows that the database has the held orders. */
  boolean hasExpired(long nowMs) {
    return !isEmpty() && nowMs - firstHoldMs > MAX_CHECKPOINT_DELAY_MS;
  }

  /** Holds the settled orders of {@code result} with their deletions, and returns the rest. */
  PhaseTwoDone holdOrders(PhaseTwoDone result, long nowMs) {
    if (result.getSettledTransactionIdsCount() == 0) {
      return result;
    }
    firstHoldMs = isEmpty() ? nowMs : firstHoldMs;
    transactionIds.addAll(result.getSettledTransactionIdsList());
    barrierElements.addAll(result.getBarrierCleanup().getRequeuedElementsList());
    PhaseTwoDone.Builder rest = result.toBuilder().clearSettledTransactionIds();
    if (rest.getBarrierCleanupBuilder().clearRequeuedElements().getEndPosition() == 0) {
      rest.clearBarrierCleanup();
    }
    return rest.build();
  }

  /** Returns the command that settles the held orders, once a later checkpoint is stored. */
  PhaseTwoDone settleOrders(long resourceId) {
    PhaseTwoDone.Builder result =
        PhaseTwoDone.newBuilder()
            .setResourceId(resourceId)
            .addAllSettledTransactionIds(transactionIds);
    result.getBarrierCleanupBuilder().addAllRequeuedElements(barrierElements);
    clearOrders();
    return result.build();
  }

  /** Lets the held orders be delivered again, because the next database may lack them. */
  void returnOrders(OrderQueue orders) {
    transactionIds.forEach(orders::markBlocked);
    clearOrders();
  }

  private void clearOrders() {
    transactionIds.clear();
    barrierElements.clear();
  }
}
