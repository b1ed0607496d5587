package dev.quorate.server.core;

import dev.quorate.protocol.Timeouts;
import dev.quorate.raft.Replica;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.server.wire.RouteRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Transfers each group to its {@link PreferredLeaders preferred leader}, unless that node is slow.
 */
final class LeaderBalancer {
  /** A node that has just restarted runs cold code, and one that keeps failing must not lead. */
  private static final long REQUIRED_HEALTH_MS = 10_000;

  private final int nodeId;
  private final long startupEndMs;

  /** By group id, for the groups that this node leads in place of a healthy preferred node. */
  private Map<Integer, Observation> observations = Map.of();

  LeaderBalancer(int nodeId, long startTimeMs) {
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
    List<Integer> preferredLeaders =
        isStartup
            ? PreferredLeaders.balanceCounts(
                routes.stream().map(RouteRecord::getMemberNodeIdsList).toList())
            : PreferredLeaders.balanceLoads(routes);
    for (HostedGroup group : groups) {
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
      if (nowMs - healthySinceMs < getRequiredHealthMs(status, nowMs)) {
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

  private static int selectFastNode(HostedGroup group, int preferredNodeId) {
    List<Integer> fastNodeIds = group.getFastMemberIds();
    return fastNodeIds.isEmpty() || fastNodeIds.contains(preferredNodeId)
        ? preferredNodeId
        : fastNodeIds.get(group.getGroupId() % fastNodeIds.size());
  }

  private long getRequiredHealthMs(ReplicaStatus status, long nowMs) {
    if (isStarting(nowMs)) {
      return 1;
    }
    return isDegraded(status) ? Timeouts.FAILOVER_MS : REQUIRED_HEALTH_MS;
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
