package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoopLayoutTest {
  @ParameterizedTest
  @CsvSource({"12, 4, 3", "18, 5, 3", "96, 5, 3", "192, 5, 3", "48, 4, 12", "96, 4, 12", "4, 4, 1"})
  void groupsOfEachLeaderSpreadOverLoops(int groupCount, int loopCount, int nodeCount) {
    LoopLayout layout = new LoopLayout(groupCount, loopCount, nodeCount);

    assertThat(computeImbalance(layout, IntStream.range(0, groupCount))).isLessThanOrEqualTo(1);
    for (int firstId = 0; firstId < nodeCount; firstId++) {
      IntStream ledIds = IntStream.iterate(firstId, id -> id < groupCount, id -> id + nodeCount);
      assertThat(computeImbalance(layout, ledIds)).isLessThanOrEqualTo(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"96, 2", "96, 4", "180, 5"})
  void consecutiveResourcesSpreadOverLoops(int groupCount, int loopCount) {
    LoopLayout layout = new LoopLayout(groupCount, loopCount, 3);

    for (int firstId = 0; firstId < groupCount; firstId++) {
      IntStream groupIds = IntStream.range(firstId, firstId + 60).map(id -> id % groupCount);
      assertThat(computeImbalance(layout, groupIds)).isZero();
    }
  }

  /** Returns the highest number of {@code groupIds} on one loop, minus the lowest. */
  private static int computeImbalance(LoopLayout layout, IntStream groupIds) {
    int[] counts = new int[layout.loopCount()];
    groupIds.forEach(groupId -> counts[layout.getLoopIndex(groupId)]++);
    Arrays.sort(counts);
    return counts[counts.length - 1] - counts[0];
  }
}
