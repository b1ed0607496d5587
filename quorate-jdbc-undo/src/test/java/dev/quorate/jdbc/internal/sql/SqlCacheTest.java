package dev.quorate.jdbc.internal.sql;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class SqlCacheTest {
  private static final int STATEMENT_LENGTH = 800;
  private static final long CAPACITY =
      SqlCache.MAX_CHARACTER_COUNT / (STATEMENT_LENGTH + SqlCache.ENTRY_OVERHEAD_CHARACTER_COUNT);

  private final SqlCache<Integer> cache = new SqlCache<>();

  @Test
  void keepsAFrequentStatementAmongUniqueOnesAndStaysWithinItsLimit() {
    cache.putValue(createStatement(0), 0);
    for (int index = 1; index < 10 * CAPACITY; index++) {
      assertThat(cache.findValue(createStatement(0))).as("before statement %s", index).isZero();
      cache.putValue(createStatement(index), index);
    }

    assertThat(
            IntStream.range(0, 10 * (int) CAPACITY)
                .filter(index -> cache.findValue(createStatement(index)) != null)
                .count())
        .isEqualTo(CAPACITY);
  }

  @Test
  void replacedValueEvictsNothing() {
    assertThat(cache.putValue(createStatement(0), 0)).isTrue();
    cache.putValue(createStatement(1), 1);
    for (int count = 0; count < 2 * CAPACITY; count++) {
      assertThat(cache.putValue(createStatement(0), 2)).isFalse();
    }

    assertThat(cache.findValue(createStatement(0))).isEqualTo(2);
    assertThat(cache.findValue(createStatement(1))).isEqualTo(1);
  }

  @Test
  void statementAboveTheLimitIsNotStoredAndEvictsNothing() {
    String longStatement = "x".repeat((int) SqlCache.MAX_CHARACTER_COUNT);
    cache.putValue(createStatement(0), 0);
    cache.putValue(longStatement, 1);

    assertThat(cache.findValue(longStatement)).isNull();
    assertThat(cache.findValue(createStatement(0))).isZero();
  }

  private static String createStatement(int index) {
    return ("%0" + STATEMENT_LENGTH + "d").formatted(index);
  }
}
