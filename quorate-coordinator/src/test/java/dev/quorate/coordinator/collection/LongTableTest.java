package dev.quorate.coordinator.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongTableTest {
  private static final int PHASE_LENGTH = 20_000;

  @ParameterizedTest
  @ValueSource(ints = {4, 16, 200, 3_000})
  void agreesWithAHashMapWhileItGrowsAndShrinks(int keyCount) {
    SplittableRandom random = new SplittableRandom(keyCount);
    LongTable table = new LongTable();
    Map<Long, Long> expected = new HashMap<>();
    for (int step = 1; step <= 4 * PHASE_LENGTH; step++) {
      long key = random.nextLong(keyCount) - keyCount / 2;
      long expectedValue = expected.getOrDefault(key, LongTable.ABSENT);
      assertThat(table.getValue(key)).isEqualTo(expectedValue);
      if (random.nextInt(100) < (step / PHASE_LENGTH % 2 == 0 ? 80 : 3)) {
        assertThat(table.putValue(key, step)).isEqualTo(expectedValue);
        expected.put(key, (long) step);
      } else {
        assertThat(table.removeKey(key)).isEqualTo(expectedValue);
        expected.remove(key);
      }
      assertThat(table.getSize()).isEqualTo(expected.size());
    }
    assertThat(Arrays.stream(table.copyKeys()).boxed().collect(Collectors.toSet()))
        .isEqualTo(expected.keySet());
  }

  /** Transaction ids are keys with a constant stride. */
  @ParameterizedTest
  @ValueSource(longs = {1, 1L << 16, 0x2545F4914F6CDD1DL})
  void keepsItsPairsAcrossSplitsAndMerges(long stride) {
    int keyCount = 300_000;
    long[] keys = LongStream.range(0, keyCount).map(index -> index * stride).toArray();
    long[] values = LongStream.rangeClosed(1, keyCount).toArray();
    LongTable table = new LongTable();
    for (int round = 0; round < 2; round++) {
      for (int index = 0; index < keyCount; index++) {
        table.putValue(keys[index], -1);
        table.putValue(keys[index], values[index]);
        table.prefetchKey(keys[index]);
      }
      table.removeKey(-stride);
      assertThat(table.getSize()).isEqualTo(keyCount);
      LongTable copy = table.copyTable();

      assertThat(Arrays.stream(keys).map(table::removeKey).toArray()).isEqualTo(values);
      assertThat(table.copyKeys()).isEmpty();
      assertThat(table.listArrayLengths()).containsExactly(512);
      assertThat(Arrays.stream(keys).map(copy::getValue).toArray()).isEqualTo(values);
      assertThat(Arrays.stream(copy.copyKeys()).sorted().toArray())
          .isEqualTo(Arrays.stream(keys).sorted().toArray());
    }
  }

  @Test
  void rehashesABoundedNumberOfWordsPerBatchOfKeys() {
    int batchCount = 200;
    int batchSize = 10_000;
    LongTable table = new LongTable();
    for (boolean isGrowing : new boolean[] {true, false}) {
      SplittableRandom random = new SplittableRandom(1);
      for (int batchIndex = 0; batchIndex < batchCount; batchIndex++) {
        int[] previous = table.listArrayLengths();
        for (long key : random.longs(batchSize).toArray()) {
          var _ = isGrowing ? table.putValue(key, 1) : table.removeKey(key);
        }
        int[] current = table.listArrayLengths();
        int rehashedWordCount =
            IntStream.range(0, previous.length)
                .filter(
                    index -> current.length != previous.length || current[index] != previous[index])
                .map(index -> previous[index])
                .sum();
        assertThat(rehashedWordCount)
            .as("at %d keys", table.getSize())
            .isLessThanOrEqualTo(1 << 19);
      }
    }
  }
}
