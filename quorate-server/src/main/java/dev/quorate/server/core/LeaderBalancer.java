package dev.quorate.server.core;

import dev.quorate.protocol.Timeouts;
import dev.quorate.raft.Replica;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.server.wire.RouteRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Transfers each group to its {@link PreferredLeaders preferred leader}, and away from {@link
 * SlowNodes slow nodes}.
 */
final class LeaderBalancer {
  /** A node that has just restarted runs cold code, and one that keeps failing must not lead. */
  private static final long REQUIRED_HEALTH_MS = 10_000;

  /** By node id, when this loop learned that the node is slow, for as long as it is. */
  private final Map<Integer, Long> slowSinceMsByNodeId = new HashMap<>();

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
  void balanceLeaders(
      List<HostedGroup> groups, List<RouteRecord> routes, SlowNodes slowNodes, long nowMs) {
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
      Replica replica = group.getReplica();
      if (!replica.isLeading() || group.getGroupId() >= routes.size()) {
        continue;
      }
      RouteRecord route = routes.get(group.getGroupId());
      int preferredNodeId = preferredLeaders.get(group.getGroupId());
      List<Integer> avoidedIds = slowNodes.listAvoidedMembers(route.getMemberNodeIdsList());
      int targetNodeId =
          avoidedIds.isEmpty()
              ? preferredNodeId
              : selectTarget(replica, route, avoidedIds, preferredNodeId);
      if (targetNodeId == nodeId) {
        continue;
      }
      ReplicaStatus status = replica.getStatus();
      Observation last = previous.get(group.getGroupId());
      long healthySinceMs =
          last != null && last.nodeId() == targetNodeId && hasReplicated(status, last)
              ? last.healthySinceMs()
              : nowMs;
      // In an overload, a transfer changes the loads that it was based on.
      boolean isTargetStable = preferredNodeId == leadersByCount.get(group.getGroupId());
      long requiredHealthMs = getRequiredHealthMs(status, isTargetStable, nowMs);
      if (requiredHealthMs == REQUIRED_HEALTH_MS && isTargetStable && avoidedIds.isEmpty()) {
        requiredHealthMs +=
            PreferredLeaders.computeTransferDelayMs(routes, preferredLeaders, group.getGroupId());
      }
      if (nowMs - healthySinceMs < requiredHealthMs) {
        observations.put(
            group.getGroupId(), new Observation(targetNodeId, status.lastIndex(), healthySinceMs));
      } else {
        var _ = replica.transferLeadership(targetNodeId);
      }
    }
  }

  /**
   * Transfers the groups of this node at once if it is slow. Its messages may be too late for that,
   * so the followers of a slow leader soon start an election, which needs a quorum that agrees.
   */
  void replaceSlowLeaders(
      List<HostedGroup> groups, SlowNodes slowNodes, IntFunction<RouteRecord> routes, long nowMs) {
    slowSinceMsByNodeId.keySet().removeIf(id -> !slowNodes.isSlow(id));
    if (slowNodes.agesMs().isEmpty()) {
      return;
    }
    for (HostedGroup group : groups) {
      Replica replica = group.getReplica();
      int leaderNodeId = replica.getLeaderNodeId();
      if (!slowNodes.isSlow(leaderNodeId)) {
        continue;
      }
      RouteRecord route = routes.apply(group.getGroupId());
      List<Integer> avoidedIds = slowNodes.listAvoidedMembers(route.getMemberNodeIdsList());
      long slowSinceMs = slowSinceMsByNodeId.computeIfAbsent(leaderNodeId, _ -> nowMs);
      if (!avoidedIds.contains(leaderNodeId)) {
        continue;
      }
      if (leaderNodeId == nodeId) {
        var _ = replica.transferLeadership(selectTarget(replica, route, avoidedIds, nodeId));
      } else if (nowMs - slowSinceMs >= Timeouts.SILENCE_MS) {
        replica.handlePeerDisconnected(leaderNodeId);
      }
    }
  }

  /**
   * Returns whether this node runs cold code itself. It then cannot carry more than its share, and
   * transfers a group at once, before clients have connected. See
   * journal/decisions/consensus/restart-time.md.
   */
  boolean isStarting(long nowMs) {
    return nowMs < startupEndMs;
  }

  /** Returns the preferred node if it can lead, and otherwise spreads the groups over the rest. */
  private int selectTarget(
      Replica leader, RouteRecord route, List<Integer> avoidedIds, int preferredNodeId) {
    List<Integer> candidateIds = new ArrayList<>(route.getMemberNodeIdsList());
    candidateIds.removeAll(avoidedIds);
    leader.getStatus().followers().stream()
        .filter(follower -> !follower.isReachable())
        .map(ReplicaStatus.Follower::nodeId)
        .forEach(candidateIds::remove);
    if (candidateIds.isEmpty()) {
      return nodeId;
    }
    return candidateIds.contains(preferredNodeId)
        ? preferredNodeId
        : candidateIds.get(route.getGroupId() % candidateIds.size());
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
