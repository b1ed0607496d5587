package dev.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class LoadShedderTest {
  private static final int MIN_RATE_PER_S = 50;

  private final LoadShedder shedder = new LoadShedder(MIN_RATE_PER_S);
  private long nowMs;

  @Test
  void pauseIsNotCongestion() {
    assertThat(countAdmissions(100, 1)).isEqualTo(100);
    nowMs += 5_000;

    assertThat(countAdmissions(200, 5_000)).isEqualTo(200);
    assertThat(countAdmissions(1_000, 1)).isEqualTo(1_000);
  }

  @Test
  void standingDelayIsShedUntilItFalls() {
    countAdmissions(100, 1);
    assertThat(countAdmissions(300, 250)).isEqualTo(300);
    countAdmissions(1_000, 250);
    assertThat(countAdmissions(500, 250)).isBetween(MIN_RATE_PER_S / 2, MIN_RATE_PER_S);

    countAdmissions(2_000, 1);
    assertThat(countAdmissions(1_000, 1)).isEqualTo(1_000);
  }

  @Test
  void slowNetworkIsNotCongestion() {
    assertThat(countAdmissions(10_000, 80)).isEqualTo(10_000);
  }

  @Test
  void overloadFromTheFirstRequestIsShed() {
    countAdmissions(2_000, 400);

    assertThat(countAdmissions(5_000, 400)).isLessThan(500);
  }

  @Test
  void delayWithinTheGuaranteeIsNeverShed() {
    countAdmissions(100, 0);

    assertThat(countAdmissions(10_000, 40)).isEqualTo(10_000);
  }

  @Test
  void targetGrowsWithTheRoundTrip() {
    countAdmissions(100, 8);

    assertThat(countAdmissions(2_000, 70)).isEqualTo(2_000);
    assertThat(countAdmissions(2_000, 250)).isLessThan(1_500);
  }

  @Test
  void burstAfterTheOverloadHasEndedIsAdmitted() {
    countAdmissions(100, 1);
    assertThat(countAdmissions(1_300, 250)).isLessThan(1_300);
    nowMs += 1_000;

    assertThat(IntStream.range(0, 500)).allMatch(index -> shedder.tryAdmit(nowMs));
  }

  @Test
  void longTurnDoesNotEndTheShedding() {
    countAdmissions(2_000, 400);
    nowMs += 500;

    assertThat(countAdmissions(200, 900)).isLessThan(100);
  }

  @Test
  void delayThatSheddingDoesNotLowerBecomesTheBase() {
    countAdmissions(100, 1);
    countAdmissions(20_000, 200);

    assertThat(countAdmissions(1_000, 200)).isEqualTo(1_000);
  }

  @Property(seed = "1", tries = 30)
  void overloadedQueueStaysShortAndItsServerBusy(
      @ForAll @IntRange(min = 11, max = 100) int arrivalsPerMs) {
    int servicesPerMs = 10;
    LoadShedder queueShedder = new LoadShedder(MIN_RATE_PER_S);
    long queueLength = 0;
    long servedCount = 0;
    long maxDelayMs = 0;
    for (long timeMs = 0; timeMs < 30_000; timeMs++) {
      queueShedder.recordDelay(queueLength / servicesPerMs, timeMs);
      for (int count = 0; count < arrivalsPerMs; count++) {
        queueLength += queueShedder.tryAdmit(timeMs) ? 1 : 0;
      }
      long finishedCount = Math.min(queueLength, servicesPerMs);
      queueLength -= finishedCount;
      if (timeMs >= 20_000) {
        servedCount += finishedCount;
        maxDelayMs = Math.max(maxDelayMs, queueLength / servicesPerMs);
      }
    }

    assertThat(servedCount).isGreaterThan(10_000L * servicesPerMs * 9 / 10);
    assertThat(maxDelayMs).isLessThan(100);
  }

  /** Offers one transaction per millisecond. */
  private int countAdmissions(int durationMs, long delayMs) {
    int admissionCount = 0;
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
      shedder.recordDelay(delayMs, nowMs);
      admissionCount += shedder.tryAdmit(nowMs) ? 1 : 0;
    }
    return admissionCount;
  }
}
