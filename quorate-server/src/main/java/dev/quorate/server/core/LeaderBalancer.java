package dev.quorate.server.core;

import dev.quorate.raft.Replica;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.server.wire.RouteRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Returns leadership to each group's preferred node. The preference is a function of the groups'
 * members alone, so leaders agree on it without talking, and leadership cannot oscillate.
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

  /**
   * Returns the preferred leader of each group: in order of group id, the member with the fewest
   * groups so far and, among those, the fewest chances left. It is 0 for a group without members.
   */
  static List<Integer> computePreferredLeaders(List<List<Integer>> membersByGroup) {
    Map<Integer, Integer> leaderCounts = new HashMap<>();
    Map<Integer, Integer> remainingCounts = new HashMap<>();
    membersByGroup.forEach(ids -> ids.forEach(id -> remainingCounts.merge(id, 1, Integer::sum)));
    Comparator<Integer> preference =
        Comparator.<Integer>comparingInt(id -> leaderCounts.getOrDefault(id, 0))
            .thenComparingInt(id -> remainingCounts.getOrDefault(id, 0))
            .thenComparingInt(id -> id);
    List<Integer> leaders = new ArrayList<>();
    for (List<Integer> members : membersByGroup) {
      int leader = members.stream().min(preference).orElse(0);
      leaders.add(leader);
      leaderCounts.merge(leader, 1, Integer::sum);
      members.forEach(id -> remainingCounts.merge(id, -1, Integer::sum));
    }
    return leaders;
  }

  /** Transfers each group whose preferred node has kept up at every call for long enough. */
  void balanceLeaders(List<HostedGroup> groups, List<RouteRecord> routes, long nowMs) {
    Map<Integer, Observation> previous = observations;
    observations = new HashMap<>();
    if (routes.stream().anyMatch(route -> route.getLeaderNodeId() == 0)) {
      return;
    }
    List<Integer> preferredLeaders =
        computePreferredLeaders(routes.stream().map(RouteRecord::getMemberNodeIdsList).toList());
    for (HostedGroup group : groups) {
      int targetNodeId = preferredLeaders.get(group.getGroupId());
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
      if (nowMs - healthySinceMs < getRequiredHealthMs(nowMs)) {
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

  private long getRequiredHealthMs(long nowMs) {
    return isStarting(nowMs) ? 1 : REQUIRED_HEALTH_MS;
  }

  private static boolean hasReplicated(ReplicaStatus status, Observation last) {
    return status.followers().stream()
        .anyMatch(
            follower ->
                follower.nodeId() == last.nodeId()
                    && follower.isReachable()
                    && follower.matchIndex() >= last.lastIndex());
  }

  /** The node is healthy at the next call if it has the log up to {@code lastIndex} by then. */
  private record Observation(int nodeId, long lastIndex, long healthySinceMs) {}
}
