package dev.quorate.server.admin;

import com.fasterxml.jackson.annotation.JsonProperty;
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
 * @param writeObstacle why it takes no writes of global transactions, or null
 * @param groupId its owner; 0 in the answer of a node of release 0.3
 */
public record ResourceStatus(
    String name,
    long backlogCount,
    long lockCount,
    long conflictCount,
    int waiterCount,
    int instanceCount,
    long oldestOrderAgeMs,
    @Nullable String lastFailure,
    @Nullable String writeObstacle,
    int groupId) {
  /** Three times what an order may take while its resource has one healthy instance. */
  private static final long MAX_HEALTHY_ORDER_AGE_MS = 30_000;

  /** Instances reach a new leader within this time. An order's age restarts with that leader. */
  private static final long RECONNECTION_TIME_MS = 2_000;

  public static ResourceStatus describeResource(ResourceStatistics resource, int groupId) {
    return new ResourceStatus(
        resource.name(),
        resource.backlogCount(),
        resource.lockedKeyCount(),
        resource.parkedCount(),
        resource.waiterCount(),
        resource.delivery().instanceCount(),
        resource.delivery().oldestOrderAgeMs(),
        resource.delivery().lastFailure(),
        resource.delivery().writeObstacle(),
        groupId);
  }

  /** Returns whether orders are pending, and no instance is there to take them. */
  @JsonProperty(value = "is_unserved", access = JsonProperty.Access.READ_ONLY)
  public boolean isUnserved() {
    return instanceCount == 0 && oldestOrderAgeMs > RECONNECTION_TIME_MS;
  }

  /** Describes what keeps writes or decided transactions from the database, as a leader sees it. */
  public List<Problem> listProblems() {
    List<Problem> problems = new ArrayList<>();
    if (writeObstacle != null) {
      problems.add(
          new Problem(name + " takes no writes: " + writeObstacle, name + " takes writes again"));
    }
    if (conflictCount > 0) {
      problems.add(
          new Problem(
              describeCount(conflictCount, "parked conflict"),
              name + " has no parked conflict left"));
    }
    if (isUnserved()) {
      problems.add(
          new Problem(
              describeCount(backlogCount - conflictCount, "pending phase-two command")
                  + " and no instance",
              name + " has an instance again, or no pending phase-two command"));
    }
    if (oldestOrderAgeMs > MAX_HEALTHY_ORDER_AGE_MS) {
      problems.add(
          new Problem(
              "%s has a phase-two command that is %d s old"
                  .formatted(name, oldestOrderAgeMs / 1_000),
              name + " has no overdue phase-two command left"));
    }
    return problems;
  }

  private String describeCount(long count, String noun) {
    return "%s has %d %s%s".formatted(name, count, noun, count == 1 ? "" : "s");
  }
}
