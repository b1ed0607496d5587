package dev.quorate.server.core;

import dev.quorate.server.wire.RouteRecord;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes which node should lead each group. The result is a function of the groups' members and
 * loads, and neither depends on who leads, so leaders agree on it without talking. See
 * journal/decisions/operations/leadership-by-load.md.
 */
final class PreferredLeaders {
  /** A move for load must leave both nodes with less than this share of the busier one's load. */
  private static final double MAX_REMAINING_LOAD_SHARE = 0.8;

  /** The time over which a busy node receives its groups. */
  private static final long TRANSFER_SPREAD_MS = 12_000;

  /** Cold code keeps up with this load, which is that of about 250 checkouts/s. */
  private static final long MAX_COLD_BYTES_PER_SECOND = 100_000;

  private PreferredLeaders() {}

  /**
   * Returns how much later than its leader's first group {@code groupId} is transferred. A node
   * that has just restarted compiles a leader's code while it serves its first group, and would
   * stall under all of them. See journal/decisions/operations/staggered-transfers.md.
   */
  static long computeTransferDelayMs(List<RouteRecord> routes, List<Integer> leaders, int groupId) {
    int leaderId = leaders.get(groupId);
    List<RouteRecord> ledRoutes =
        routes.stream().filter(route -> leaders.get(route.getGroupId()) == leaderId).toList();
    long bytesPerSecond = ledRoutes.stream().mapToLong(RouteRecord::getCommandBytesPerSecond).sum();
    return bytesPerSecond <= MAX_COLD_BYTES_PER_SECOND
        ? 0
        : TRANSFER_SPREAD_MS * ledRoutes.indexOf(routes.get(groupId)) / ledRoutes.size();
  }

  /**
   * Returns the preferred leader of each group: in order of group id, the member with the fewest
   * groups so far and, among those, the fewest chances left. It is 0 for a group without members.
   */
  static List<Integer> balanceCounts(List<List<Integer>> membersByGroup) {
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

  /**
   * Returns the leaders of {@link #balanceCounts}, after each move that clearly relieves a node.
   */
  static List<Integer> balanceLoads(List<RouteRecord> routes) {
    List<Integer> leaders =
        balanceCounts(routes.stream().map(RouteRecord::getMemberNodeIdsList).toList());
    Map<Integer, Long> loadsByNodeId = new HashMap<>();
    for (RouteRecord route : routes) {
      loadsByNodeId.merge(leaders.get(route.getGroupId()), GroupLoad.getLoad(route), Long::sum);
    }
    for (RouteRecord route :
        routes.stream().sorted(Comparator.comparingLong(GroupLoad::getLoad)).toList().reversed()) {
      int sourceId = leaders.get(route.getGroupId());
      int targetId =
          route.getMemberNodeIdsList().stream()
              .min(Comparator.comparingLong(id -> loadsByNodeId.getOrDefault(id, 0L)))
              .orElse(sourceId);
      long load = GroupLoad.getLoad(route);
      long sourceLoad = loadsByNodeId.getOrDefault(sourceId, 0L);
      long remainingLoad =
          Math.max(sourceLoad - load, loadsByNodeId.getOrDefault(targetId, 0L) + load);
      if (remainingLoad < MAX_REMAINING_LOAD_SHARE * sourceLoad) {
        leaders.set(route.getGroupId(), targetId);
        loadsByNodeId.merge(sourceId, -load, Long::sum);
        loadsByNodeId.merge(targetId, load, Long::sum);
      }
    }
    return leaders;
  }
}
