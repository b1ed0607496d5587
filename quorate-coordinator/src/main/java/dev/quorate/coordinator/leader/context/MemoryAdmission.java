package dev.quorate.coordinator.leader.context;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.MemoryBudget;
import dev.quorate.coordinator.format.MemoryReport;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.Status;

/**
 * Refuses the requests that would exceed the {@link MemoryBudget} of the group's fullest node. As
 * that fills, it refuses the lock requests of large resources, then begins, and then all lock
 * requests. It refuses nothing that frees memory.
 */
public final class MemoryAdmission {
  /** The rest of the budget lets the open transactions finish. */
  private static final double BEGIN_SHARE = 0.9;

  /** Business keys stay for the whole outcome retention, so they leave room for other state. */
  private static final double BUSINESS_KEY_SHARE = 0.5;

  /**
   * Business keys, declarations and resources stay for long, so they stop short of the begin share.
   * One backlog stops at 85%.
   */
  private static final double LONG_LIVED_SHARE = 0.88;

  /** What a leader's empty tables take for a resource, and the share of all of them. */
  private static final long LED_RESOURCE_BYTES = 24 << 10;

  private static final double RESOURCE_SHARE = 0.5;

  /** These fit the part of the heap that is outside the budget. */
  private static final int MIN_RESOURCE_COUNT = 1_024;

  /** A backlog stops growing before the begin share is full. */
  private static final int MAX_BACKLOG_PER_FREE_BYTE = 16;

  /** Only a resource of at most this size may use the reserve for open transactions. */
  private static final double SMALL_RESOURCE_SHARE = 0.02;

  /**
   * That size halves with each such share of the budget that is used of the reserve. So the n-th
   * large resource gets about 1/n of it, and hundreds of them leave memory for the small ones.
   */
  private static final double HALVING_SHARE = 0.01;

  /** Less than an empty resource costs, and enough for a few branches. */
  private static final long MIN_SMALL_RESOURCE_BYTES = 4 << 10;

  /** A backlog of this share need not leave memory for the histories. */
  private static final double SMALL_BACKLOG_SHARE = 0.001;

  private static final int FREE_BYTES_PER_MIN_SHARE_BYTE = 8;

  /** A key is 8 bytes in the log, and its request stays in memory until it is answered. */
  private static final int HEAP_BYTES_PER_LOG_BYTE = 24;

  private static final int BEGIN_LOG_BYTES = Integer.BYTES + Long.BYTES;

  private final LeaderContext context;
  private final MemoryBudget budget;
  private MemoryReport followerReport = MemoryReport.getDefaultInstance();
  private long reportExpiryMs = Long.MIN_VALUE;
  private long leaderBytes;

  MemoryAdmission(LeaderContext context, MemoryBudget budget) {
    this.context = context;
    this.budget = budget;
  }

  /** Keeps the report of the follower that has the least memory left. */
  public void handleReport(MemoryReport report) {
    if (context.nowMs >= reportExpiryMs
        || report.getNodeId() == followerReport.getNodeId()
        || computeFreeBytes(report, 1) < computeFreeBytes(followerReport, 1)) {
      followerReport = report;
      reportExpiryMs = context.nowMs + Timeouts.OUTAGE_MS;
    }
  }

  /**
   * Refuses {@code begin} and returns false, unless it fits after {@code waitingCount} earlier
   * ones.
   */
  public boolean checkBegin(Request begin, int waitingCount) {
    // Backlogs can hold the begin share for long, so a group with few transactions may exceed it.
    boolean isGroupSmall =
        context.state.getTransactions().getTransactionBytes() * context.groupCount
            < computeMinShareBytes();
    return checkShare(
        begin,
        isGroupSmall ? 1 : BEGIN_SHARE,
        (long) HEAP_BYTES_PER_LOG_BYTE * BEGIN_LOG_BYTES * waitingCount);
  }

  /** Refuses {@code begin} and returns false, unless the node may store another business key. */
  public boolean checkBusinessKey(Request begin) {
    long limitBytes =
        context.nowMs < reportExpiryMs
            ? Math.min(budget.getLimitBytes(), followerReport.getLimitBytes())
            : budget.getLimitBytes();
    if (budget.getBusinessKeyBytes() >= BUSINESS_KEY_SHARE * limitBytes) {
      context.counters.increment(Counter.OVERLOAD_REFUSALS);
      begin.refuse(
          Status.OVERLOADED,
          "Business keys have filled their half of a node's memory budget. Shorten outcome_retention or enlarge the heap");
      return false;
    }
    return checkLongLivedState(begin, 0);
  }

  /** Refuses {@code attach} and returns false, unless the node may store another resource. */
  public boolean checkNewResource(Request attach) {
    if (budget.getResourceCount() >= MIN_RESOURCE_COUNT
        && budget.getResourceCount() * LED_RESOURCE_BYTES
            >= RESOURCE_SHARE * budget.getLimitBytes()) {
      attach.refuse(
          Status.LIMIT_EXCEEDED,
          "The %d resources of node %d fill half of its memory budget; enlarge its heap, or see `quorate resources retire`"
              .formatted(budget.getResourceCount(), budget.getNodeId()));
      return false;
    }
    return true;
  }

  /** Refuses {@code request} and returns false, unless {@code addedBytes} may stay for long. */
  public boolean checkLongLivedState(Request request, long addedBytes) {
    return checkShare(request, LONG_LIVED_SHARE, addedBytes + budget.getUnusedHistoryBytes());
  }

  /**
   * Refuses {@code acquire} and returns false, unless its resource may grow by {@code addedBytes}.
   */
  public boolean checkAcquire(
      Request acquire, Resource resource, long transactionId, long addedBytes) {
    long freeBytes = computeFreeBytes(BEGIN_SHARE);
    if (freeBytes - addedBytes > budget.getLimitBytes() / 2) {
      return true; // No resource can be near a limit below, and its size takes long to estimate.
    }
    // A backlog outlasts the growth of the histories, so it leaves their memory free.
    long historyBytes = budget.getUnusedHistoryBytes();
    long maxBacklogBytes =
        Math.max(
            MAX_BACKLOG_PER_FREE_BYTE * (freeBytes - historyBytes),
            computeMinBacklogBytes(historyBytes));
    // Any lock can become backlog, which stays for as long as its database is unreachable.
    long sizeBytes = resource.estimateSizeBytes() + addedBytes;
    boolean isTooLarge =
        addedBytes > 0
            && sizeBytes > MAX_BACKLOG_PER_FREE_BYTE * (freeBytes - addedBytes)
            && sizeBytes - resource.estimateOverheadBytes() > computeSmallResourceBytes(freeBytes);
    long backlogBytes = resource.estimateBacklogBytes();
    if ((backlogBytes > maxBacklogBytes || (isTooLarge && backlogBytes > sizeBytes / 2))
        && resource.find(transactionId) == null) {
      context.counters.increment(Counter.BACKLOG_REFUSALS);
      acquire.refuse(
          Status.BACKLOG_FULL,
          describeLimit(BEGIN_SHARE)
              + ", and "
              + resource.getName()
              + " has "
              + resource.getBacklogCount()
              + " pending phase-two commands");
      return false;
    }
    if (isTooLarge) {
      context.counters.increment(Counter.OVERLOAD_REFUSALS);
      acquire.refuse(
          Status.OVERLOADED,
          describeLimit(BEGIN_SHARE)
              + ", and "
              + resource.getName()
              + " would use "
              + (sizeBytes >> 10)
              + " KiB");
      return false;
    }
    return freeBytes > 0 || checkShare(acquire, 1, /* reservedBytes= */ 0);
  }

  /**
   * Refuses {@code request} and returns false, unless its resource's waits for dependencies may use
   * {@code waitBytes} in total. They get no more than what stays free for other resources.
   */
  public boolean checkWait(Request request, long waitBytes) {
    boolean hasFreeMemory = hasMemoryForWaits(waitBytes);
    if (!hasFreeMemory) {
      context.counters.increment(Counter.LOCK_QUEUE_REFUSALS);
      request.refuse(
          Status.LOCK_QUEUE_FULL,
          describeLimit(BEGIN_SHARE) + ", so no more reads of this resource can wait");
    }
    return hasFreeMemory;
  }

  /** Returns whether {@code waitBytes} are less than what stays free for other requests. */
  public boolean hasMemoryForWaits(long waitBytes) {
    return computeFreeBytes(BEGIN_SHARE) > waitBytes;
  }

  /** Counts heap that only this leader holds, until {@link #releaseLeaderBytes}. */
  public void addLeaderBytes(long changeBytes) {
    leaderBytes += changeBytes;
    budget.addUsedBytes(changeBytes);
  }

  public void releaseLeaderBytes() {
    addLeaderBytes(-leaderBytes);
  }

  /** {@code freeBytes} is what is left of the begin share, and negative within the reserve. */
  private double computeSmallResourceBytes(long freeBytes) {
    double exponent = Math.min(0, freeBytes) / (HALVING_SHARE * budget.getLimitBytes());
    return Math.max(
        MIN_SMALL_RESOURCE_BYTES,
        SMALL_RESOURCE_SHARE * budget.getLimitBytes() * StrictMath.pow(2, exponent));
  }

  /** Open transactions can take the histories' memory, and must not stop a healthy database. */
  private long computeMinBacklogBytes(long historyBytes) {
    long shareBytes = computeMinShareBytes();
    long smallBytes =
        Math.max(MIN_SMALL_RESOURCE_BYTES, (long) (SMALL_BACKLOG_SHARE * budget.getLimitBytes()));
    return Math.max(
        shareBytes - historyBytes / FREE_BYTES_PER_MIN_SHARE_BYTE,
        Math.min(shareBytes, smallBytes));
  }

  /** Returns what any one backlog may use, or the transactions of all groups together. */
  private long computeMinShareBytes() {
    return Math.max(0, computeFreeBytes(1) / FREE_BYTES_PER_MIN_SHARE_BYTE);
  }

  private boolean checkShare(Request request, double share, long reservedBytes) {
    boolean hasFreeMemory = computeFreeBytes(share) > reservedBytes;
    if (!hasFreeMemory) {
      context.counters.increment(Counter.OVERLOAD_REFUSALS);
      request.refuse(Status.OVERLOADED, describeLimit(share));
    }
    return hasFreeMemory;
  }

  private String describeLimit(double share) {
    boolean isFollower = computeFollowerFreeBytes(share) < computeLocalFreeBytes(share);
    return "Node "
        + (isFollower ? followerReport.getNodeId() : budget.getNodeId())
        + " is at its memory budget of "
        + ((isFollower ? followerReport.getLimitBytes() : budget.getLimitBytes()) >> 20)
        + " MiB, which follows its heap size";
  }

  private long computeFreeBytes(double share) {
    return Math.min(computeLocalFreeBytes(share), computeFollowerFreeBytes(share))
        - HEAP_BYTES_PER_LOG_BYTE * context.proposals.getUnappliedBytes();
  }

  private long computeLocalFreeBytes(double share) {
    return (long) (share * budget.getLimitBytes()) - budget.getUsedBytes();
  }

  private long computeFollowerFreeBytes(double share) {
    return context.nowMs < reportExpiryMs
        ? computeFreeBytes(followerReport, share)
        : Long.MAX_VALUE;
  }

  private static long computeFreeBytes(MemoryReport report, double share) {
    return (long) (share * report.getLimitBytes()) - report.getUsedBytes();
  }
}
