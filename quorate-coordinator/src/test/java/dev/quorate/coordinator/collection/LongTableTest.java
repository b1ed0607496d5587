package dev.quorate.coordinator.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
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
}
