package dev.quorate.server.core;

import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The nodes that this node or one of its peers holds in quarantine.
 *
 * @param agesMs by node id, the time since the node was last slow, which is 0 while it is
 */
record SlowNodes(Map<Integer, Integer> agesMs) {
  static final SlowNodes NONE = new SlowNodes(Map.of());

  boolean isSlow(int nodeId) {
    return !agesMs.isEmpty() && agesMs.getOrDefault(nodeId, -1) == 0;
  }

  /**
   * Returns the members that should not lead. They are a minority, the most recently slow first,
   * because a single node may be unable to lead all groups.
   */
  List<Integer> listAvoidedMembers(List<Integer> memberIds) {
    return memberIds.stream()
        .filter(agesMs::containsKey)
        .sorted(Comparator.comparingInt((Integer id) -> agesMs.getOrDefault(id, 0)))
        .limit(Math.max(0, (memberIds.size() - 1) / 2))
        .toList();
  }
}
