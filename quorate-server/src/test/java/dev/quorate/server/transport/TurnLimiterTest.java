package dev.quorate.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TurnLimiterTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final TurnLimiter limiter = new TurnLimiter(0);

  @Test
  void burstAfterAnIdlePeriodDoesNotWait() {
    for (int count = 0; count < TurnLimiter.BURST_TURN_COUNT; count++) {
      assertThat(limiter.computeNextStartNanos(SECOND_NANOS)).isLessThanOrEqualTo(SECOND_NANOS);
    }
  }

  @Test
  void continuousInputGets2000TurnsPerSecondDespiteLateWakeUps() {
    int turnCount = 0;
    for (long nowNanos = SECOND_NANOS; nowNanos < 2 * SECOND_NANOS; turnCount++) {
      nowNanos = Math.max(nowNanos, limiter.computeNextStartNanos(nowNanos)) + 100_000;
    }

    assertThat(turnCount).isBetween(2_000, 2_001 + TurnLimiter.BURST_TURN_COUNT);
  }
}
