package dev.quorate.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TurnLimiterTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final TurnLimiter limiter = new TurnLimiter(0);

  @Test
  void burstAfterAnIdlePeriodDoesNotWait() {
    for (int count = 0; count < TurnLimiter.BURST_TURN_COUNT; count++) {
      assertThat(limiter.computeNextStartNanos(SECOND_NANOS, 500_000))
          .isLessThanOrEqualTo(SECOND_NANOS);
    }
  }

  @ParameterizedTest
  @CsvSource({"500000, 2000", "250000, 4000", "0, 10000"})
  void continuousInputGetsTheTurnRateOfItsIntervalDespiteLateWakeUps(
      long intervalNanos, int expectedCount) {
    int turnCount = 0;
    for (long nowNanos = SECOND_NANOS; nowNanos < 2 * SECOND_NANOS; turnCount++) {
      nowNanos =
          Math.max(nowNanos, limiter.computeNextStartNanos(nowNanos, intervalNanos)) + 100_000;
    }

    assertThat(turnCount)
        .isBetween(expectedCount, expectedCount + 1 + TurnLimiter.BURST_TURN_COUNT);
  }
}
