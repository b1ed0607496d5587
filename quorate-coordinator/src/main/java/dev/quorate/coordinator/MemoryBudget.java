package dev.quorate.coordinator;

import java.util.concurrent.atomic.AtomicLong;

/**
 * The heap that the replicated state of all groups of one node may use: transactions, locks, marks,
 * waiters, outcomes and phase-two backlogs. It is thread-safe. See
 * journal/decisions/coordinator/memory-budget.md.
 */
public final class MemoryBudget {
  private final int nodeId;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong businessKeyBytes = new AtomicLong();
  private final AtomicLong resourceCount = new AtomicLong();
  private final AtomicLong unusedHistoryBytes = new AtomicLong();
  private volatile long limitBytes;
  private volatile long cacheBytesPerGroup;

  /** {@code cacheBytesPerGroup} is the part of {@code limitBytes} for what a group may forget. */
  public MemoryBudget(int nodeId, long limitBytes, long cacheBytesPerGroup) {
    this.nodeId = nodeId;
    this.limitBytes = limitBytes;
    this.cacheBytesPerGroup = cacheBytesPerGroup;
  }

  /** Follows a change of the node's replica count. The budget can then be exceeded. */
  public void setLimits(long newLimitBytes, long newCacheBytesPerGroup) {
    limitBytes = newLimitBytes;
    cacheBytesPerGroup = newCacheBytesPerGroup;
  }

  public int getNodeId() {
    return nodeId;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getCacheBytesPerGroup() {
    return cacheBytesPerGroup;
  }

  /** Returns the part of {@link #getUsedBytes} that business keys take. */
  public long getBusinessKeyBytes() {
    return businessKeyBytes.get();
  }

  /** Returns the number of resources in all replicas of the node. */
  public long getResourceCount() {
    return resourceCount.get();
  }

  /** Returns by how much the groups' histories can still grow, which nothing refuses. */
  public long getUnusedHistoryBytes() {
    return unusedHistoryBytes.get();
  }

  public void addUnusedHistoryBytes(long changeBytes) {
    unusedHistoryBytes.addAndGet(changeBytes);
  }

  public void addLongLivedState(long keyChangeBytes, long resourceCountChange) {
    businessKeyBytes.addAndGet(keyChangeBytes);
    resourceCount.addAndGet(resourceCountChange);
  }

  public void addUsedBytes(long changeBytes) {
    usedBytes.addAndGet(changeBytes);
  }
}
