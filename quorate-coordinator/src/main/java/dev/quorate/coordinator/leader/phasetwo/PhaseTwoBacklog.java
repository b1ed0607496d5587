package dev.quorate.coordinator.leader.phasetwo;

import static dev.quorate.coordinator.leader.phasetwo.PhaseTwoWindow.ORDER_COST;

import dev.quorate.coordinator.format.Conflict;
import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.coordinator.leader.context.AlertLog;
import dev.quorate.coordinator.resource.LongQueue;
import dev.quorate.coordinator.resource.Participation.Pending;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.Timeouts;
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
  private static final long CLEANUP_INTERVAL_MS = Timeouts.SILENCE_MS;

  /** Keeps a result within one log entry. Further conflicts are parked without a description. */
  private static final int MAX_DESCRIBED_CONFLICT_COUNT = 64;

  private static final String OMITTED_DESCRIPTION = "Retry to see the rows that differ";

  /** Keeps a batch within one frame, whatever the number of branches per transaction. */
  private static final int MAX_ORDERS_PER_BATCH = PhaseTwoWindow.MAX_SIZE / ORDER_COST;

  final OrderQueue orders;

  private final Resource resource;
  private final CleanupCursor records;
  private final CleanupCursor barriers;

  /** The queue position of a deletion, once for each of its records after the first. */
  private final LongQueue additionalRecords = new LongQueue(0);

  private long nextCleanupMs;

  /**
   * The work of one batch. It is in no other batch until it is completed.
   *
   * @param retryCount how many of the last {@code orders} were blocked before
   * @param isFull true if a limit, and not the amount of work, ended it
   */
  record Claim(
      List<Pending> orders,
      int retryCount,
      int recordCount,
      int barrierCount,
      boolean isFirstDelivery,
      boolean isFull) {
    int getOrderCount() {
      return orders.size() + recordCount + barrierCount;
    }

    int getCost() {
      return orders.size() * ORDER_COST + recordCount + barrierCount;
    }
  }

  /** A report as a command, and the progress that it shows. */
  record Completion(PhaseTwoDone command, int appliedCost, boolean hasSucceededRetry) {}

  PhaseTwoBacklog(Resource resource, long nowMs) {
    this.resource = resource;
    this.orders = new OrderQueue(resource, nowMs);
    this.records = new CleanupCursor(resource.getCleanupQueue(), 1, nowMs);
    this.barriers = new CleanupCursor(resource.getBarrierCleanupQueue(), 2, nowMs);
  }

  /** Notes how many records the transaction at the end of the cleanup queue has. */
  void setLastRecordCount(int recordCount) {
    for (int count = 1; count < recordCount; count++) {
      additionalRecords.add(resource.getCleanupQueue().getEndPosition() - 1);
    }
  }

  void markRecordsUndelivered() {
    records.markUndelivered();
  }

  long takeCleanupArrivalCount(long nowMs) {
    return records.takeArrivalCount(nowMs) + barriers.takeArrivalCount(nowMs);
  }

  /** Returns when the oldest work that is not parked arrived, or {@code nowMs} if there is none. */
  long getOldestArrivalMs(long nowMs) {
    return Math.min(
        orders.getOldestArrivalMs(nowMs),
        Math.min(records.getOldestArrivalMs(nowMs), barriers.getOldestArrivalMs(nowMs)));
  }

  boolean isBatchDue(int costLimit, boolean includesRetries, long nowMs) {
    long cleanupCount = records.getAvailableCount() + barriers.getAvailableCount();
    return orders.hasNewOrders()
        || (includesRetries && orders.hasBlockedOrders())
        || cleanupCount >= (nowMs >= nextCleanupMs ? 1 : costLimit);
  }

  Claim claimWork(int costLimit, boolean includesRetries, long nowMs) {
    List<Pending> claimed = new ArrayList<>();
    // Each applied order leaves a barrier, so the backlog shrinks only as those are deleted.
    int reservedCost = (int) Math.min(barriers.getAvailableCount(), costLimit / ORDER_COST);
    int maxOrderCount = Math.min((costLimit - reservedCost) / ORDER_COST, MAX_ORDERS_PER_BATCH);
    boolean isFirstDelivery = orders.claimNewOrders(claimed, maxOrderCount, nowMs);
    int newCount = claimed.size();
    if (includesRetries) {
      orders.claimBlockedOrders(claimed, maxOrderCount);
    }
    int retryCount = claimed.size() - newCount;
    int remainingCost = costLimit - claimed.size() * ORDER_COST;
    int barrierCount = barriers.claim(remainingCost);
    int recordCount = records.claim(remainingCost - barrierCount);
    if (recordCount + barrierCount > 0) {
      nextCleanupMs = nowMs + CLEANUP_INTERVAL_MS;
    }
    isFirstDelivery &= retryCount == 0 && (recordCount == 0 || records.isFirstDelivery());
    boolean isFull = claimed.size() == maxOrderCount || recordCount + barrierCount == remainingCost;
    return new Claim(claimed, retryCount, recordCount, barrierCount, isFirstDelivery, isFull);
  }

  OrderBatch.Builder encodeClaim(Claim claim) {
    OrderBatch.Builder batch = OrderBatch.newBuilder();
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
    long endIndex = findClaimedRecordsEnd();
    for (long index = additionalRecords.getStartPosition(); index < endIndex; index++) {
      batch.addAdditionalRecordIds(resource.getCleanupQueue().get(additionalRecords.get(index)));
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
  Completion completeClaim(Claim claim, OrderReport report) {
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
        orders.markBlocked(transactionId);
      } else {
        result.addSettledTransactionIds(transactionId);
      }
    }
    if (claim.recordCount() > 0) {
      additionalRecords.removeBefore(findClaimedRecordsEnd());
      result.setCleanup(records.complete(blockedIds));
    }
    if (claim.barrierCount() > 0) {
      result.setBarrierCleanup(barriers.complete(blockedIds));
    }
    int blockedCost =
        (claim.orders().size()
                    - result.getSettledTransactionIdsCount()
                    - result.getConflictsCount())
                * ORDER_COST
            + result.getCleanup().getRequeuedElementsCount()
            + result.getBarrierCleanup().getRequeuedElementsCount() / 2;
    boolean hasSucceededRetry =
        claim.orders().reversed().stream()
            .limit(claim.retryCount())
            .anyMatch(order -> !blockedIds.contains(order.transactionId()));
    for (BranchReference branch : report.getAppliedBranchesList()) {
      result
          .getBarrierCleanupBuilder()
          .addRequeuedElements(branch.getTransactionId())
          .addRequeuedElements(branch.getBranchId());
    }
    return new Completion(result.build(), claim.getCost() - blockedCost, hasSucceededRetry);
  }

  private long findClaimedRecordsEnd() {
    long index = additionalRecords.getStartPosition();
    while (index < additionalRecords.getEndPosition()
        && additionalRecords.get(index) < records.getEndPosition()) {
      index++;
    }
    return index;
  }

  void onApplied(PhaseTwoDone result) {
    result.getSettledTransactionIdsList().forEach(orders::removeOrder);
    result.getConflictsList().forEach(conflict -> orders.removeOrder(conflict.getTransactionId()));
    records.onProgressApplied(result.getCleanup());
  }
}
