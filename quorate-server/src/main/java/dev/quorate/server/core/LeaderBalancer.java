package dev.quorate.server.core;

import dev.quorate.protocol.Timeouts;
import dev.quorate.raft.Replica;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.server.wire.RouteRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Transfers each group to its {@link PreferredLeaders preferred leader}, unless that node is slow.
 */
final class LeaderBalancer {
  /** A node that has just restarted runs cold code, and one that keeps failing must not lead. */
  private static final long REQUIRED_HEALTH_MS = 10_000;

  /** A node that was slow this recently gets no group early, which could pass it back and forth. */
  private static final long SLOWNESS_RETENTION_MS = 30_000;

  private final Map<Integer, Long> lastSlowMsByNodeId = new HashMap<>();
  private final int nodeId;
  private final int replicaCount;
  private final long startupEndMs;

  /** By group id, for the groups that this node leads in place of a healthy preferred node. */
  private Map<Integer, Observation> observations = Map.of();

  LeaderBalancer(int nodeId, int replicaCount, long startTimeMs) {
    this.replicaCount = replicaCount;
    this.nodeId = nodeId;
    startupEndMs = startTimeMs + REQUIRED_HEALTH_MS;
  }

  /** Transfers each group whose preferred node has kept up at every call for long enough. */
  void balanceLeaders(List<HostedGroup> groups, List<RouteRecord> routes, long nowMs) {
    Map<Integer, Observation> previous = observations;
    observations = new HashMap<>();
    if (routes.stream().anyMatch(route -> route.getLeaderNodeId() == 0)) {
      return;
    }
    // Loads and delays change too fast during a start for transfers without an observation.
    boolean isStartup = isStarting(nowMs);
    List<Integer> leadersByCount =
        PreferredLeaders.balanceCounts(
            routes.stream().map(RouteRecord::getMemberNodeIdsList).toList());
    List<Integer> preferredLeaders =
        isStartup ? leadersByCount : PreferredLeaders.balanceLoads(routes);
    for (HostedGroup group : groups) {
      recordSlowNodes(group, routes.get(group.getGroupId()), nowMs);
      int preferredNodeId = preferredLeaders.get(group.getGroupId());
      int targetNodeId = isStartup ? preferredNodeId : selectFastNode(group, preferredNodeId);
      Replica replica = group.getReplica();
      if (targetNodeId == nodeId || !replica.isLeading()) {
        continue;
      }
      ReplicaStatus status = replica.getStatus();
      Observation last = previous.get(group.getGroupId());
      long healthySinceMs =
          last != null && last.nodeId() == targetNodeId && hasReplicated(status, last)
              ? last.healthySinceMs()
              : nowMs;
      // In an overload, a transfer changes the loads that it was based on.
      boolean isTargetStable =
          preferredNodeId == leadersByCount.get(group.getGroupId())
              && !lastSlowMsByNodeId.containsKey(targetNodeId);
      if (nowMs - healthySinceMs < getRequiredHealthMs(status, isTargetStable, nowMs)) {
        observations.put(
            group.getGroupId(), new Observation(targetNodeId, status.lastIndex(), healthySinceMs));
      } else {
        var _ = replica.transferLeadership(targetNodeId);
      }
    }
  }

  /**
   * Returns whether this node runs cold code itself. It then cannot carry more than its share, and
   * transfers a group at once, before clients have connected. See journal/restart-time.md.
   */
  boolean isStarting(long nowMs) {
    return nowMs < startupEndMs;
  }

  private void recordSlowNodes(HostedGroup group, RouteRecord route, long nowMs) {
    lastSlowMsByNodeId.values().removeIf(slowMs -> nowMs - slowMs > SLOWNESS_RETENTION_MS);
    List<Integer> fastNodeIds = group.getFastMemberIds();
    route.getMemberNodeIdsList().stream()
        .filter(id -> !fastNodeIds.isEmpty() && !fastNodeIds.contains(id))
        .forEach(id -> lastSlowMsByNodeId.put(id, nowMs));
  }

  private static int selectFastNode(HostedGroup group, int preferredNodeId) {
    List<Integer> fastNodeIds = new ArrayList<>(group.getFastMemberIds());
    boolean isPreferredFast = fastNodeIds.contains(preferredNodeId);
    if (isPreferredFast && fastNodeIds.contains(group.getReplica().getLeaderNodeId())) {
      return preferredNodeId;
    }
    // A failed node's last report is fast too.
    group.getReplica().getStatus().followers().stream()
        .filter(follower -> !follower.isReachable())
        .map(ReplicaStatus.Follower::nodeId)
        .forEach(fastNodeIds::remove);
    return fastNodeIds.isEmpty() || fastNodeIds.contains(preferredNodeId)
        ? preferredNodeId
        : fastNodeIds.get(group.getGroupId() % fastNodeIds.size());
  }

  private long getRequiredHealthMs(ReplicaStatus status, boolean isTargetStable, long nowMs) {
    // The target may be the member that has just handed over the group for its own removal.
    if (status.membership().getVoters().size() > replicaCount) {
      return REQUIRED_HEALTH_MS;
    }
    if (isStarting(nowMs)) {
      return 1;
    }
    return isDegraded(status) && isTargetStable ? Timeouts.FAILOVER_MS : REQUIRED_HEALTH_MS;
  }

  /**
   * Returns whether a member is unreachable. Elections can then leave one node with more groups
   * than it can serve, which is worse than a leader that is cold or lags.
   */
  private static boolean isDegraded(ReplicaStatus status) {
    return !status.followers().stream().allMatch(ReplicaStatus.Follower::isReachable);
  }

  private static boolean hasReplicated(ReplicaStatus status, Observation last) {
    return status.followers().stream()
        .anyMatch(
            follower ->
                follower.nodeId() == last.nodeId()
                    && follower.isReachable()
                    && (follower.matchIndex() >= last.lastIndex() || isDegraded(status)));
  }

  /** The node is healthy at the next call if it has the log up to {@code lastIndex} by then. */
  private record Observation(int nodeId, long lastIndex, long healthySinceMs) {}
}
