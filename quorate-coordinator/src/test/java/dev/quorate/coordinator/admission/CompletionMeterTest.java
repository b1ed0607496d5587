package dev.quorate.coordinator.admission;

import static dev.quorate.protocol.CongestionMeter.TARGET_LEVEL;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompletionMeterTest {
  private static final long TIMEOUT_MS = 65_000;

  private final CompletionMeter meter = new CompletionMeter();
  private long logLatencyMs;

  @Test
  void growingDurationOfAllCommitsIsCongestionUntilTheBaseHasFollowed() {
    for (int durationMs = 10; durationMs < 700; durationMs += 60) {
      measureLevel(durationMs);
    }
    assertThat(measureLevel(700)).isGreaterThan(TARGET_LEVEL);

    for (int count = 0; count < 30; count++) {
      meter.raiseBase();
    }
    assertThat(measureLevel(700)).isLessThan(TARGET_LEVEL);
  }

  @Test
  void growingDurationOfSomeCommitsIsNoCongestion() {
    for (int durationMs = 10; durationMs < 5_000; durationMs += 60) {
      assertThat(measureLevel(durationMs, durationMs, 10)).isZero();
    }
  }

  @Test
  void slowLogIsNoCongestionUpToABound() {
    for (logLatencyMs = 5; logLatencyMs <= 350; logLatencyMs += 5) {
      assertThat(measureLevel(12 * logLatencyMs) > TARGET_LEVEL).isEqualTo(logLatencyMs > 295);
    }
  }

  @Test
  void constantLogLatencyDoesNotHideAQueue() {
    logLatencyMs = 16;
    for (int durationMs = 140; durationMs < 660; durationMs += 60) {
      measureLevel(durationMs);
    }
    assertThat(measureLevel(660)).isGreaterThan(TARGET_LEVEL);
  }

  @Test
  void logLatencyOfAdditionalBranchesIsNoCongestion() {
    logLatencyMs = 25;
    for (int branchCount = 1; branchCount <= 30; branchCount++) {
      meter.recordCommit(2 * logLatencyMs * (branchCount + 3), TIMEOUT_MS, branchCount);
      assertThat(meter.takeLevel(logLatencyMs)).isZero();
    }
  }

  @Test
  void slowTransactionsAreNoCongestionAfterOrBetweenFastOnes() {
    for (long durationMs : new long[] {10, 10, 60_000, 60_000, 10, 60_000}) {
      assertThat(measureLevel(durationMs)).isZero();
    }
  }

  @Test
  void lateInitiatorsAreCongestionUnlessACommitIsTimely() {
    meter.recordLateDecision();
    meter.recordLateDecision();
    assertThat(measureLevel(60_000)).isOne();

    meter.recordLateDecision();
    meter.recordLateDecision();
    assertThat(measureLevel(10)).isZero();
  }

  private double measureLevel(long... commitDurationsMs) {
    for (long durationMs : commitDurationsMs) {
      meter.recordCommit(durationMs, TIMEOUT_MS - durationMs, /* branchCount= */ 3);
    }
    return meter.takeLevel(logLatencyMs);
  }
}
