package dev.quorate.server.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Separates busy resources that share a group, with few moves. */
final class ResourcePlan {
  /** A group with fewer requests in the sample is not worth a pause of one of its resources. */
  private static final long MIN_BUSY_COUNT = 1_000;

  /** A group is relieved while it has more than this multiple of the least loaded one's load. */
  private static final double MAX_IMBALANCE = 1.25;

  record Move(String resourceName, int targetGroupId) {}

  private ResourcePlan() {}

  /** {@code countsByGroup} has, by group id and resource name, the requests in one sample. */
  static List<Move> listMoves(List<Map<String, Long>> countsByGroup) {
    List<Map<String, Long>> groups =
        countsByGroup.stream().<Map<String, Long>>map(TreeMap::new).toList();
    long[] loads = groups.stream().mapToLong(ResourcePlan::sumCounts).toArray();
    List<Move> moves = new ArrayList<>();
    for (boolean hasMoved = true; hasMoved; ) {
      List<Integer> groupIds =
          IntStream.range(0, loads.length)
              .boxed()
              .sorted(Comparator.comparingLong(groupId -> loads[groupId]))
              .toList();
      int target = groupIds.getFirst();
      hasMoved = false;
      for (int source : groupIds.reversed()) {
        if (findResource(groups.get(source), loads[source], loads[target]).orElse(null)
            instanceof String name) {
          // It is not added to the target's resources, so it moves only once.
          long count = Objects.requireNonNull(groups.get(source).remove(name));
          loads[source] -= count;
          loads[target] += count;
          moves.add(new Move(name, target));
          hasMoved = true;
          break;
        }
      }
    }
    return moves;
  }

  /**
   * Returns the resource whose move evens the two loads most. It omits one that would nearly swap
   * them, and one that is idle in comparison.
   */
  private static Optional<String> findResource(
      Map<String, Long> counts, long sourceLoad, long targetLoad) {
    if (sourceLoad < MIN_BUSY_COUNT || sourceLoad <= MAX_IMBALANCE * targetLoad) {
      return Optional.empty();
    }
    long gap = sourceLoad - targetLoad;
    long largestCount = counts.values().stream().mapToLong(count -> count).max().orElse(0);
    return counts.entrySet().stream()
        .filter(entry -> 4 * entry.getValue() <= 3 * gap)
        .filter(entry -> 10 * entry.getValue() >= Math.min(gap, largestCount))
        .min(Comparator.comparingLong(entry -> Math.abs(2 * entry.getValue() - gap)))
        .map(Map.Entry::getKey);
  }

  private static long sumCounts(Map<String, Long> counts) {
    return counts.values().stream().mapToLong(count -> count).sum();
  }
}
