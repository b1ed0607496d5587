package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupStatistics.ResourceStatistics;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state of one database in its resource group.
 *
 * @param backlogCount phase-two orders, one for each transaction, that it has not applied
 * @param conflictCount transactions that are parked until an operator resolves them
 * @param instanceCount service instances that take phase-two work for it; 0 on a follower
 * @param oldestOrderAgeMs how long the oldest order that is not parked has waited at this leader
 * @param lastFailure why its latest phase-two batch made no progress, or null if it did
 */
public record ResourceStatus(
    String name,
    long backlogCount,
    long lockCount,
    long conflictCount,
    int waiterCount,
    int instanceCount,
    long oldestOrderAgeMs,
    @Nullable String lastFailure) {
  /** Three times what an order may take while its resource has one healthy instance. */
  private static final long MAX_HEALTHY_ORDER_AGE_MS = 30_000;

  public static ResourceStatus describeResource(ResourceStatistics resource) {
    return new ResourceStatus(
        resource.name(),
        resource.backlogCount(),
        resource.lockedKeyCount(),
        resource.parkedCount(),
        resource.waiterCount(),
        resource.delivery().instanceCount(),
        resource.delivery().oldestOrderAgeMs(),
        resource.delivery().lastFailure());
  }

  /** Describes each reason for which a decided transaction is not applied, as a leader sees it. */
  public List<Problem> listProblems() {
    List<Problem> problems = new ArrayList<>();
    if (conflictCount > 0) {
      problems.add(
          new Problem(
              "%s has %d parked conflicts".formatted(name, conflictCount),
              name + " has no parked conflict left"));
    }
    if (instanceCount == 0 && backlogCount > conflictCount) {
      problems.add(
          new Problem(
              "%s has %d pending orders and no instance"
                  .formatted(name, backlogCount - conflictCount),
              name + " no longer lacks an instance"));
    }
    if (oldestOrderAgeMs > MAX_HEALTHY_ORDER_AGE_MS) {
      problems.add(
          new Problem(
              "%s has an order that is %d s old".formatted(name, oldestOrderAgeMs / 1_000),
              name + " has no overdue order left"));
    }
    return problems;
  }
}
