package dev.quorate.coordinator;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The sizes of one replica's state, and its counters since the process started.
 *
 * @param openTransactionCount transactions without a decision
 * @param resolvingTransactionCount decided transactions whose outcome some resource group lacks
 * @param commitCountsByDurationMs a histogram of the time from begin to commit, by the upper bounds
 *     of its buckets
 */
public record GroupStatistics(
    int openTransactionCount,
    int resolvingTransactionCount,
    List<ResourceStatistics> resources,
    Map<Counter, Long> counters,
    Map<Long, Long> commitCountsByDurationMs) {

  /**
   * One resource of the group.
   *
   * @param openCount transactions with branches here whose outcome is not known here
   * @param backlogCount phase-two orders that the database has not applied, of every kind
   * @param lockHoldingBacklogCount the undos and confirms among them, parked ones included
   * @param parkedCount conflicts that wait for an operator
   * @param hasRecentLoss whether a lost record was reported in the last hour of group time
   */
  public record ResourceStatistics(
      String name,
      int openCount,
      long backlogCount,
      int lockHoldingBacklogCount,
      int parkedCount,
      int lockedKeyCount,
      int waiterCount,
      boolean hasRecentLoss,
      DeliveryStatistics delivery) {}

  /**
   * What only the leader knows about a resource's phase two.
   *
   * @param instanceCount instances that poll or are applying a batch
   * @param oldestOrderAgeMs how long the oldest order that is not parked has waited at this leader
   * @param lastFailure why the latest batch made no progress, or null if it did
   * @param writeObstacle why the database takes no writes, or null
   */
  public record DeliveryStatistics(
      int instanceCount,
      long oldestOrderAgeMs,
      @Nullable String lastFailure,
      @Nullable String writeObstacle) {
    public static final DeliveryStatistics NONE = new DeliveryStatistics(0, 0, null, null);
  }

  public long getBacklogCount() {
    return resources.stream().mapToLong(ResourceStatistics::backlogCount).sum();
  }
}
