package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.format.Conflict;
import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.coordinator.resource.Participation.Pending;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.wire.BranchReference;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.UndoConflict;
import dev.quorate.protocol.wire.UndoOrder;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses what goes into each batch for one database, and turns reports into commands. Undos and
 * confirms hold locks, so they go first and at once. Deletions wait to form large batches.
 */
final class PhaseTwoBacklog {
  private static final long CLEANUP_INTERVAL_MS = 100;
  private static final int MAX_RETRIES_PER_BATCH = 4;

  /** Keeps a result within one log entry. Further conflicts are parked without a description. */
  private static final int MAX_DESCRIBED_CONFLICT_COUNT = 64;

  private static final String OMITTED_DESCRIPTION = "Retry to see the rows that differ";

  /** Keeps a batch within one frame, whatever the number of branches per transaction. */
  private static final int MAX_ORDERS_PER_BATCH = 1_024;

  final OrderQueue orders;

  private final Resource resource;
  private final CleanupCursor records;
  private final CleanupCursor barriers;
  private long nextCleanupMs;
  private boolean wasRetryLast;

  /** The work of one batch. It is in no other batch until it is completed or repeated. */
  record Claim(List<Pending> orders, int recordCount, int barrierCount, boolean isFirstDelivery) {
    int getOrderCount() {
      return orders.size() + recordCount + barrierCount;
    }

    int getCost() {
      return orders.size() * PhaseTwoPacer.ORDER_COST + recordCount + barrierCount;
    }
  }

  PhaseTwoBacklog(Resource resource) {
    this.resource = resource;
    this.orders = new OrderQueue(resource);
    this.records = new CleanupCursor(resource.getCleanupQueue(), 1);
    this.barriers = new CleanupCursor(resource.getBarrierCleanupQueue(), 2);
  }

  long takeCleanupArrivalCount() {
    return records.takeArrivalCount() + barriers.takeArrivalCount();
  }

  boolean isBatchDue(int costLimit, long nowMs) {
    long cleanupCount = records.getAvailableCount() + barriers.getAvailableCount();
    return orders.hasOrders()
        || orders.hasDueRetry(nowMs)
        || cleanupCount >= (nowMs >= nextCleanupMs ? 1 : costLimit);
  }

  Claim claim(int costLimit, long nowMs) {
    List<Pending> claimed = new ArrayList<>();
    // Blocked orders travel apart from the others, and take at most every second batch (R11).
    boolean hasOtherWork = orders.hasOrders() || records.getAvailableCount() > 0;
    wasRetryLast = orders.hasDueRetry(nowMs) && !(wasRetryLast && hasOtherWork);
    if (wasRetryLast) {
      orders.claimRetries(claimed, MAX_RETRIES_PER_BATCH, nowMs);
      return new Claim(claimed, 0, 0, /* isFirstDelivery= */ false);
    }
    boolean isFirstDelivery =
        orders.claimOrders(
            claimed, Math.min(costLimit / PhaseTwoPacer.ORDER_COST, MAX_ORDERS_PER_BATCH));
    int remainingCost = costLimit - claimed.size() * PhaseTwoPacer.ORDER_COST;
    int barrierCount = barriers.claim(remainingCost);
    int recordCount = records.claim(remainingCost - barrierCount);
    if (recordCount + barrierCount > 0) {
      nextCleanupMs = nowMs + CLEANUP_INTERVAL_MS;
    }
    isFirstDelivery &= recordCount == 0 || records.isFirstDelivery();
    return new Claim(claimed, recordCount, barrierCount, isFirstDelivery);
  }

  /** Returns whether a limit, and not the amount of work, ended {@code claim}. */
  static boolean isFull(Claim claim, int costLimit) {
    return claim.getCost() > costLimit - PhaseTwoPacer.ORDER_COST
        || claim.orders().size() == MAX_ORDERS_PER_BATCH;
  }

  OrderBatch.Builder encode(Claim claim) {
    OrderBatch.Builder batch = OrderBatch.newBuilder().setIsFirstDelivery(claim.isFirstDelivery());
    for (Pending order : claim.orders()) {
      if (!order.isCommitted()) {
        batch.addUndos(
            UndoOrder.newBuilder()
                .setTransactionId(order.transactionId())
                .addAllUnvotedBranchIds(LongArrayList.wrap(order.unvotedBranchIds()))
                .setPreparedBranchCount(order.preparedBranchCount())
                .setMode(order.mode()));
      } else if (order.mode() == UndoOrder.Mode.KEEP) {
        batch.addCleanupTransactionIds(order.transactionId());
      } else {
        batch.addConfirmTransactionIds(order.transactionId());
      }
    }
    for (int index = 0; index < claim.recordCount(); index++) {
      batch.addCleanupTransactionIds(records.getClaimed(index, 0));
    }
    for (int index = 0; index < claim.barrierCount(); index++) {
      batch.addEndedBranches(
          BranchReference.newBuilder()
              .setTransactionId(barriers.getClaimed(index, 0))
              .setBranchId(barriers.getClaimed(index, 1)));
    }
    return batch;
  }

  /** Returns the command for a batch that the database applied, apart from the exceptions. */
  PhaseTwoDone complete(Claim claim, OrderReport report, long nowMs) {
    LongSet blockedIds = new LongOpenHashSet(report.getBlockedTransactionIdsList());
    Long2ObjectMap<String> conflicts = new Long2ObjectOpenHashMap<>(report.getConflictsCount());
    for (UndoConflict conflict : report.getConflictsList()) {
      conflicts.put(conflict.getTransactionId(), AlertLog.truncate(conflict.getDescription()));
    }
    PhaseTwoDone.Builder result = PhaseTwoDone.newBuilder().setResourceId(resource.getId());
    for (Pending order : claim.orders()) {
      long transactionId = order.transactionId();
      String conflict = conflicts.get(transactionId);
      if (conflict != null) {
        boolean isDescribed = result.getConflictsCount() < MAX_DESCRIBED_CONFLICT_COUNT;
        result.addConflicts(
            Conflict.newBuilder()
                .setTransactionId(transactionId)
                .setDescription(isDescribed ? conflict : OMITTED_DESCRIPTION));
      } else if (blockedIds.contains(transactionId)) {
        orders.scheduleRetry(transactionId, nowMs);
      } else {
        result.addSettledTransactionIds(transactionId);
      }
    }
    if (claim.recordCount() > 0) {
      result.setCleanup(records.complete(blockedIds));
    }
    if (claim.barrierCount() > 0) {
      result.setBarrierCleanup(barriers.complete(blockedIds));
    }
    return result.build();
  }

  /** Makes the work of a failed batch available again. */
  void repeat(Claim claim) {
    claim.orders().forEach(order -> orders.repeat(order.transactionId()));
    if (claim.recordCount() > 0) {
      records.repeat();
    }
    if (claim.barrierCount() > 0) {
      barriers.repeat();
    }
  }

  void onApplied(PhaseTwoDone result) {
    result.getSettledTransactionIdsList().forEach(orders::complete);
    result.getConflictsList().forEach(conflict -> orders.complete(conflict.getTransactionId()));
    records.onProgressApplied(result.getCleanup());
  }
}
