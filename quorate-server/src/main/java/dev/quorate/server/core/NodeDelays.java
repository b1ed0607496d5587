package dev.quorate.server.core;

import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.List;
import java.util.Map;

/**
 * The scheduling delays that nodes last reported, which reveal a node that lacks processor time.
 */
final class NodeDelays {
  private static final int SLOW_FACTOR = 2;

  /** A healthy node's delay varies by less than this. */
  private static final int NOISE_US = 250;

  private final Int2IntMap delaysUs = new Int2IntOpenHashMap();

  void mergeDelays(Map<Integer, Integer> reportedDelaysUs) {
    delaysUs.putAll(reportedDelaysUs);
  }

  /** Returns the members whose delay is near the median or below it, which are at least half. */
  List<Integer> listFastMembers(List<Integer> memberIds) {
    int[] sortedDelaysUs =
        memberIds.stream().mapToInt(Integer::intValue).map(delaysUs).sorted().toArray();
    return memberIds.stream()
        .filter(
            id ->
                delaysUs.get(id.intValue())
                    <= (long) SLOW_FACTOR * sortedDelaysUs[sortedDelaysUs.length / 2] + NOISE_US)
        .toList();
  }
}
