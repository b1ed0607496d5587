package dev.quorate.coordinator.home;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class BusinessKeyTableTest {
  private final BusinessKeyTable table = new BusinessKeyTable();

  /** Few partitions and few distinct low bits give long probe sequences, and many replacements. */
  @Test
  void matchesMapThroughReplacementExpiryAndRestore() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Integer, Long> sequencesByKey = new HashMap<>();
    for (long sequence = 1; sequence <= 60_000; sequence++) {
      int key = random.nextInt(3_000);
      table.addKey(key, computeLow(key), sequence);
      sequencesByKey.put(key, sequence);
      if (random.nextInt(700) == 0) {
        long endSequence = sequence - random.nextInt(-100, 4_000);
        table.removeExpiredKeys(each -> each < endSequence);
        sequencesByKey.values().removeIf(each -> each < endSequence);
        BusinessKeyTable restored = new BusinessKeyTable();
        table.copyElements().streamElements(1).forEach(restored::restoreElement);
        for (int each = 0; each < 3_000; each++) {
          long expected = sequencesByKey.getOrDefault(each, BusinessKeyTable.NO_SEQUENCE);
          assertThat(table.findSequence(each, computeLow(each))).isEqualTo(expected);
          assertThat(restored.findSequence(each, computeLow(each))).isEqualTo(expected);
        }
      }
    }
  }

  @Test
  void keyTakesAtMost35BytesUntilItExpires() {
    SplittableRandom random = new SplittableRandom(1);
    for (int keyCount = 1; keyCount <= 500_000; keyCount++) {
      table.addKey(random.nextLong(), random.nextLong(), keyCount);
      if (keyCount % 100_000 == 0) {
        assertThat(table.estimateSizeBytes()).isBetween(29L * keyCount, 36L * keyCount - 1);
      }
    }
    table.removeExpiredKeys(_ -> true);

    assertThat(table.estimateSizeBytes()).isZero();
  }

  private static long computeLow(int key) {
    return ((long) (key % 3) << 60) | (key * 2_654_435_761L % 1_500);
  }
}
