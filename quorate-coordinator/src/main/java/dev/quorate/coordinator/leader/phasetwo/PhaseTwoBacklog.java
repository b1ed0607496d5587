package dev.quorate.coordinator.leader.phasetwo;

import static dev.quorate.coordinator.leader.phasetwo.PhaseTwoWindow.ORDER_COST;

import dev.quorate.coordinator.format.Conflict;
import dev.quorate.coordinator.format.PhaseTwoDone;
import dev.quorate.coordinator.leader.context.AlertLog;
import dev.quorate.coordinator.resource.Participation.Pending;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.BranchReference;
import dev.quorate.protocol.wire.OrderBatch;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.PreparedBranches;
import dev.quorate.protocol.wire.UndoConflict;
import dev.quorate.protocol.wire.UndoOrder;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * Chooses what goes into each batch for one database, and turns reports into commands. Undos and
 * confirms hold locks, so they go at once. Deletions wait to form large batches, and have a share
 * of each batch in a backlog.
 *
 * <p>A commit's records are counted by one batch, and deleted by a later one once that report is
 * logged. So a missing record is lost, and not deleted by another delivery.
 */
final class PhaseTwoBacklog {
  private static final long CLEANUP_INTERVAL_MS = Timeouts.SILENCE_MS;

  /**
   * Limits a resource's descriptions, and so a log entry and the memory that parking adds to an
   * admitted backlog. Further conflicts are parked with an empty one.
   */
  private static final int MAX_CONFLICT_CHARACTER_COUNT = 64 * Limits.MAX_DESCRIPTION_LENGTH;

  private static final int MAX_ORDERS_PER_BATCH = PhaseTwoWindow.MAX_SIZE / ORDER_COST;

  /** An order that is blocked more often is part of the backlog, which a window limits. */
  private static final int MAX_RETURN_COUNT = 4;

  /**
   * This many blocked first attempts in one batch show that its backlog consists of such orders.
   */
  private static final int MIN_FAILING_ORDER_COUNT = 8;

  /**
   * Batches grow with the arrivals before any is full. One that is both large and slow delays the
   * undos behind it by its size, and not by the latency of the database.
   */
  private static final int LARGE_COST = PhaseTwoWindow.MAX_SIZE / 4;

  private static final long SLOW_TIME_US = 1_000L * Timeouts.PROBE_MS;

  /** Slow commits make every batch large, so only the age of its commands shows a lag. */
  private static final long OLD_AGE_MS = 1_000;

  /** New orders leave this fraction of a batch to the retries that are due. */
  private static final int RETRY_SHARE_DIVISOR = 8;

  final OrderQueue orders;

  private final Resource resource;
  private final CleanupCursor verifications;
  private final CleanupCursor records;
  private final CleanupCursor barriers;

  private long nextCleanupMs;

  /** The mean of the last report that settled orders. Batches delete barriers at that ratio. */
  private int barriersPerOrder;

  /**
   * Whether the deletions follow their verifications without waiting for {@link #nextCleanupMs}.
   */
  private boolean isDeletionDue;

  /** The blocked first attempts of the last batch. */
  private int failedFirstAttemptCount;

  /**
   * The work of one batch. It is in no other batch until it is completed.
   *
   * @param retryCount how many of the last {@code orders} were blocked before
   * @param isFull true if a limit, and not the amount of work, ended it
   */
  record Claim(
      List<Pending> orders,
      int retryCount,
      int verificationCount,
      int recordCount,
      int barrierCount,
      boolean isFull) {
    int getFirstAttemptCount() {
      return orders.size() - retryCount;
    }

    /** A verification and a deletion count as one, since every commit has one of each. */
    int getCleanupCount() {
      return Math.max(verificationCount, recordCount) + barrierCount;
    }

    int getOrderCount() {
      return orders.size() + getCleanupCount();
    }

    /**
     * Separates the cleanup from the orders, or halves the orders. Returns itself if neither
     * applies.
     */
    List<Claim> splitWork() {
      if (getCleanupCount() > 0 && !orders.isEmpty()) {
        return List.of(
            new Claim(
                List.of(), 0, verificationCount, recordCount, barrierCount, /* isFull= */ false),
            selectOrders(0, orders.size()));
      }
      int middleIndex = orders.size() / 2;
      return middleIndex == 0
          ? List.of(this)
          : List.of(selectOrders(0, middleIndex), selectOrders(middleIndex, orders.size()));
    }

    private Claim selectOrders(int startIndex, int endIndex) {
      int selectedRetryCount =
          Math.clamp(retryCount - (orders.size() - endIndex), 0, endIndex - startIndex);
      return new Claim(
          List.copyOf(orders.subList(startIndex, endIndex)),
          selectedRetryCount,
          0,
          0,
          0,
          /* isFull= */ false);
    }

    int getCost() {
      return orders.size() * ORDER_COST + getCleanupCount();
    }
  }

  /**
   * A report as a command, and the progress that it shows.
   *
   * @param returnedCost that of the blocked orders which few instances have tried
   * @param failedCost that of the blocked orders which this leader had not delivered before
   */
  record Completion(
      PhaseTwoDone command,
      int appliedCost,
      int returnedCost,
      int failedCost,
      long succeededRetryCount) {}

  PhaseTwoBacklog(Resource resource, long nowMs) {
    this.resource = resource;
    this.orders = new OrderQueue(resource, nowMs);
    this.verifications = new CleanupCursor(resource.getVerificationQueue(), 2, nowMs);
    this.records = new CleanupCursor(resource.getCleanupQueue(), 1, nowMs);
    this.barriers = new CleanupCursor(resource.getBarrierCleanupQueue(), 2, nowMs);
  }

  long takeCleanupArrivalCount(long nowMs) {
    return Math.max(verifications.takeArrivalCount(nowMs), records.takeArrivalCount(nowMs))
        + barriers.takeArrivalCount(nowMs);
  }

  /** Returns when the oldest work that is not parked arrived, or {@code nowMs} if there is none. */
  long getOldestArrivalMs(long nowMs) {
    return Math.min(
        Math.min(orders.getOldestArrivalMs(nowMs), verifications.getOldestArrivalMs(nowMs)),
        Math.min(records.getOldestArrivalMs(nowMs), barriers.getOldestArrivalMs(nowMs)));
  }

  boolean isBatchDue(int costLimit, boolean includesRetries, long nowMs) {
    return orders.hasNewOrders()
        || (includesRetries && orders.hasBlockedOrders())
        || (isDeletionDue && records.getAvailableCount() > 0)
        || isCleanupDue(costLimit, nowMs);
  }

  private boolean isCleanupDue(int costLimit, long nowMs) {
    long cleanupCount =
        Math.max(verifications.getAvailableCount(), records.getAvailableCount())
            + barriers.getAvailableCount();
    return cleanupCount >= (nowMs >= nextCleanupMs ? 1 : costLimit);
  }

  /** Returns whether {@code claim}, which has just completed, shows a lack of capacity. */
  boolean isLagging(Claim claim, Completion completion, long applyTimeUs, long oldestAgeMs) {
    boolean isSlow =
        claim.getCost() >= LARGE_COST && applyTimeUs >= SLOW_TIME_US && oldestAgeMs >= OLD_AGE_MS;
    long failedRetryCount = claim.retryCount() - completion.succeededRetryCount();
    return (claim.isFull() || isSlow)
        && completion.appliedCost() > 0
        && failedFirstAttemptCount < MIN_FAILING_ORDER_COUNT
        && failedRetryCount <= claim.orders().size() / RETRY_SHARE_DIVISOR;
  }

  /** Returns how many transactions {@code claim} accounts for. A commit is in two batches. */
  double countTransactions(Claim claim) {
    return Math.max(claim.orders().size(), claim.barrierCount() / Math.max(1.0, barriersPerOrder))
        + (claim.verificationCount() + claim.recordCount()) / 2.0;
  }

  /** Returns the number of transactions whose commands are neither blocked nor parked. */
  long countUnblockedTransactions() {
    return resource.getBacklogCount() - resource.getPendingCount() + orders.countUnblockedOrders();
  }

  /**
   * Returns the part of a batch for the records of commits: that which they have of the backlog.
   */
  private int computeCommitShare(int costLimit) {
    long commitCost = Math.max(verifications.getAvailableCount(), records.getAvailableCount());
    long orderCost = orders.countUnblockedOrders() * (ORDER_COST + barriersPerOrder);
    long share = costLimit * commitCost / Math.max(1, commitCost + orderCost);
    return (int) Math.min(commitCost, Math.clamp(share, costLimit / ORDER_COST, costLimit / 2));
  }

  Claim claimWork(int costLimit, boolean includesRetries, long nowMs) {
    int commitShare = computeCommitShare(costLimit);
    int orderShare = costLimit - commitShare;
    // Each applied branch leaves a barrier, so the backlog shrinks only as those are deleted.
    int minShare = orderShare / ORDER_COST;
    int barrierShare =
        Math.clamp(
            (long) orderShare * barriersPerOrder / (ORDER_COST + barriersPerOrder),
            minShare,
            orderShare - minShare);
    int reservedCost = (int) Math.min(barriers.getAvailableCount(), barrierShare);
    int maxOrderCount = Math.min((orderShare - reservedCost) / ORDER_COST, MAX_ORDERS_PER_BATCH);
    OrderSelection selection = new OrderSelection(maxOrderCount);
    int retryShare =
        includesRetries
            ? Math.min(orders.getBlockedCount(), maxOrderCount / RETRY_SHARE_DIVISOR)
            : 0;
    orders.claimNewOrders(
        selection,
        maxOrderCount - retryShare,
        /* includesLatest= */ failedFirstAttemptCount > 0,
        nowMs);
    int newCount = selection.getOrders().size();
    if (includesRetries) {
      orders.claimBlockedOrders(selection);
    }
    List<Pending> claimed = selection.getOrders();
    int retryCount = claimed.size() - newCount;
    int remainingCost = costLimit - claimed.size() * ORDER_COST;
    boolean includesVerifications = !claimed.isEmpty() || isCleanupDue(costLimit, nowMs);
    int barrierCount = barriers.claim(remainingCost - commitShare);
    int recordCount = records.claim(remainingCost - barrierCount);
    int verificationCount =
        includesVerifications ? verifications.claim(remainingCost - barrierCount) : 0;
    isDeletionDue = claimed.isEmpty() && verificationCount > 0;
    int cleanupCount = Math.max(verificationCount, recordCount) + barrierCount;
    if (cleanupCount > 0) {
      nextCleanupMs = nowMs + CLEANUP_INTERVAL_MS;
    }
    boolean isFull =
        selection.isFull()
            || cleanupCount == remainingCost
            || barrierCount == remainingCost - commitShare;
    return new Claim(claimed, retryCount, verificationCount, recordCount, barrierCount, isFull);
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
                .addAllPreparedBranchIds(LongArrayList.wrap(order.preparedBranchIds()))
                .setConflictFingerprint(order.conflictFingerprint())
                .setMode(order.mode()));
      } else if (order.mode() == UndoOrder.Mode.KEEP) {
        batch.addCleanupTransactionIds(order.transactionId());
        batch.addKeptConfirmTransactionIds(order.transactionId());
      } else {
        batch.addConfirmTransactionIds(order.transactionId());
        batch.addConfirmBranches(
            PreparedBranches.newBuilder()
                .setBranchCount(order.preparedBranchCount())
                .addAllBranchIds(LongArrayList.wrap(order.preparedBranchIds())));
      }
    }
    for (int index = 0; index < claim.recordCount(); index++) {
      batch.addCleanupTransactionIds(records.getClaimed(index, 0));
    }
    for (int index = 0; index < claim.verificationCount(); index++) {
      batch.addVerificationTransactionIds(verifications.getClaimed(index, 0));
      batch.addVerificationRecordCounts((int) verifications.getClaimed(index, 1));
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
    Long2ObjectMap<UndoConflict> conflicts =
        new Long2ObjectOpenHashMap<>(report.getConflictsCount());
    for (UndoConflict conflict : report.getConflictsList()) {
      conflicts.put(conflict.getTransactionId(), conflict);
    }
    int returnedCost = 0;
    long characterCount = resource.getConflictCharacterCount();
    LongArrayList barrierElements = new LongArrayList();
    PhaseTwoDone.Builder result =
        PhaseTwoDone.newBuilder()
            .setResourceId(resource.getId())
            .setMissingRecordCount(report.getMissingRecordTransactionIdsCount());
    for (Pending order : claim.orders()) {
      long transactionId = order.transactionId();
      UndoConflict conflict = conflicts.get(transactionId);
      if (conflict != null) {
        String description =
            characterCount < MAX_CONFLICT_CHARACTER_COUNT
                ? AlertLog.truncate(conflict.getDescription())
                : "";
        characterCount += description.length();
        result.addConflicts(
            Conflict.newBuilder()
                .setTransactionId(transactionId)
                .setFingerprint(
                    order.mode() == UndoOrder.Mode.RESTORE
                        ? order.conflictFingerprint()
                        : conflict.getFingerprint())
                .setDescription(description));
      } else if (blockedIds.contains(transactionId)) {
        returnedCost += orders.markBlocked(transactionId) <= MAX_RETURN_COUNT ? ORDER_COST : 0;
      } else {
        result.addSettledTransactionIds(transactionId);
        if (order.mode() == UndoOrder.Mode.KEEP) {
          // The records that were applied before the order was parked are barriers.
          for (long branchId : order.preparedBranchIds()) {
            barrierElements.add(transactionId);
            barrierElements.add(branchId);
          }
        }
      }
    }
    if (claim.verificationCount() > 0) {
      result.setVerification(verifications.complete(blockedIds));
    }
    if (claim.recordCount() > 0) {
      result.setCleanup(records.complete(blockedIds));
    }
    if (claim.barrierCount() > 0) {
      result.setBarrierCleanup(barriers.complete(blockedIds));
    }
    int appliedCost =
        (result.getSettledTransactionIdsCount() + result.getConflictsCount()) * ORDER_COST
            + Math.max(
                claim.verificationCount() - result.getVerification().getRequeuedElementsCount() / 2,
                claim.recordCount() - result.getCleanup().getRequeuedElementsCount())
            + claim.barrierCount()
            - result.getBarrierCleanup().getRequeuedElementsCount() / 2;
    long succeededRetryCount =
        claim.orders().reversed().stream()
            .limit(claim.retryCount())
            .filter(order -> !blockedIds.contains(order.transactionId()))
            .count();
    failedFirstAttemptCount =
        (int)
            claim.orders().stream()
                .limit(claim.getFirstAttemptCount())
                .filter(order -> blockedIds.contains(order.transactionId()))
                .count();
    for (BranchReference branch : report.getAppliedBranchesList()) {
      // A parked order needs its barriers to tell applied records from lost ones.
      if (!conflicts.containsKey(branch.getTransactionId())) {
        barrierElements.add(branch.getTransactionId());
        barrierElements.add(branch.getBranchId());
      }
    }
    if (result.getSettledTransactionIdsCount() > 0) {
      barriersPerOrder =
          Math.ceilDiv(barrierElements.size() / 2, result.getSettledTransactionIdsCount());
    }
    if (!barrierElements.isEmpty()) {
      result.getBarrierCleanupBuilder().addAllRequeuedElements(barrierElements);
    }
    return new Completion(
        result.build(),
        appliedCost,
        returnedCost,
        failedFirstAttemptCount * ORDER_COST,
        succeededRetryCount);
  }

  void onApplied(PhaseTwoDone result) {
    result.getSettledTransactionIdsList().forEach(orders::removeOrder);
    result.getConflictsList().forEach(conflict -> orders.removeOrder(conflict.getTransactionId()));
  }
}
