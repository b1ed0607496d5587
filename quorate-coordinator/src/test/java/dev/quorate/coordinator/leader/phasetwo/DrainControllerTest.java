package dev.quorate.coordinator.leader.phasetwo;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Phase two finishes as many transactions as arrive, and more only while it delays them. */
class DrainControllerTest {
  private static final int BATCH_TIME_MS = 100;
  private static final double ARRIVAL_RATE_PER_MS = 6;
  private static final double PACED_RATE_PER_MS = 12;
  private static final double PRIORITY_RATE_PER_MS = 30;

  @Test
  void newLeaderDoesNotRestartTheTargetTimeOfADrain() {
    assertThat(measureDrainTimeMs(/* startMs= */ 0)).isLessThan(45_000);
  }

  @Test
  void drainAfterAnOutageTakesTheWholeTargetTime() {
    assertThat(measureDrainTimeMs(/* startMs= */ 600_000)).isBetween(100_000L, 130_000L);
  }

  /** The leader starts at the time 0. */
  private static long measureDrainTimeMs(long startMs) {
    DrainController controller = new DrainController(0);
    double backlogCount = 700_000;
    long nowMs = startMs;
    while (backlogCount > 0) {
      double admissionRate = Math.min(ARRIVAL_RATE_PER_MS, controller.getAdmissionRatePerMs(nowMs));
      double finishRate =
          admissionRate < ARRIVAL_RATE_PER_MS ? PRIORITY_RATE_PER_MS : PACED_RATE_PER_MS;
      backlogCount -= (finishRate - admissionRate) * BATCH_TIME_MS;
      nowMs += BATCH_TIME_MS;
      controller.recordBatch(
          /* isLagging= */ true,
          finishRate * BATCH_TIME_MS,
          (long) backlogCount,
          BATCH_TIME_MS,
          nowMs);
    }
    return nowMs - startMs;
  }
}
