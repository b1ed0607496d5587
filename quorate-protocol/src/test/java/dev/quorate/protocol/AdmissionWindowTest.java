package dev.quorate.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The window in front of a model server, which finishes a fixed number of requests per ms. */
class AdmissionWindowTest implements AdmissionWindow.Listener<Long> {
  private static final int TARGET_DELAY_MS = 100;

  private final AdmissionWindow<Long> window = new AdmissionWindow<>(this, 0);
  private final CongestionMeter meter = new CongestionMeter(TARGET_DELAY_MS);
  private final Queue<Long> startTimesMs = new ArrayDeque<>();
  private long nowMs;
  private int finishCount;
  private int refusalCount;
  private long maxDelayMs;
  private long maxAnswerMs;

  static IntStream listSeeds() {
    return IntStream.range(0, 20);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void overloadKeepsTheServerBusyAndItsQueueShort(int seed) {
    SplittableRandom random = new SplittableRandom(seed);
    int capacityPerMs = random.nextInt(2, 20);
    int ratePerMs = capacityPerMs * random.nextInt(2, 11);
    runFor(1_000, capacityPerMs / 2, capacityPerMs);
    runFor(3_000, ratePerMs, capacityPerMs);

    runFor(3_000, ratePerMs, capacityPerMs);
    assertThat(finishCount).isEqualTo(3_000 * capacityPerMs);
    assertThat(maxDelayMs).isLessThan(2 * TARGET_DELAY_MS);
    assertThat(maxAnswerMs).isLessThanOrEqualTo(20);

    runFor(100, capacityPerMs / 2, capacityPerMs);
    runFor(1_000, capacityPerMs / 2, capacityPerMs);
    assertThat(refusalCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {11, 12, 13, 15, 17, 19})
  void mildOverloadKeepsTheServerBusyAndItsQueueShort(int ratePerMs) {
    runFor(1_000, 5, 10);
    runFor(3_000, ratePerMs, 10);
    runFor(3_000, ratePerMs, 10);

    assertThat(finishCount).isEqualTo(30_000);
    assertThat(maxDelayMs).isLessThan(2 * TARGET_DELAY_MS);
  }

  @Test
  void workThatNeverEndsIsAcceptedWithoutCongestion() {
    runFor(3_000, 40, 0);
    assertThat(refusalCount).isZero();
    runFor(9_000, 40, 0);

    assertThat(startTimesMs).hasSize(480_000);
    assertThat(maxAnswerMs).isZero();
  }

  @Test
  void briefCongestionDelaysNothingBehindSlowWork() {
    runFor(3_000, 2, 0);
    for (int count = 0; count < 2; count++) {
      meter.recordDelay(1_000, 1);
      runFor(100, 2, 0);
    }
    runFor(1_000, 2, 0);

    assertThat(maxAnswerMs).isZero();
  }

  @Test
  void pauseOfTheServerRefusesNothing() {
    runFor(1_000, 5, 15);
    runFor(300, 5, 0);
    runFor(2_000, 5, 15);

    assertThat(finishCount).isEqualTo(5 * 2_300);
  }

  @Test
  void delayOfAMinorityIsNoCongestion() {
    meter.recordDelay(60_000, 45);
    meter.recordDelay(0, 55);

    assertThat(meter.takeLevel()).isLessThan(CongestionMeter.TARGET_LEVEL);
  }

  @Override
  public double takeCongestionLevel() {
    return meter.takeLevel();
  }

  @Override
  public void startRequest(Long arrivalMs, long waitMs) {
    startTimesMs.add(nowMs);
    maxAnswerMs = Math.max(maxAnswerMs, waitMs);
  }

  @Override
  public void refuseRequest(Long arrivalMs) {
    refusalCount++;
    maxAnswerMs = Math.max(maxAnswerMs, nowMs - arrivalMs);
  }

  private void runFor(int durationMs, int ratePerMs, int capacityPerMs) {
    finishCount = 0;
    refusalCount = 0;
    maxDelayMs = 0;
    maxAnswerMs = 0;
    for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
      for (int count = 0; count < capacityPerMs && !startTimesMs.isEmpty(); count++) {
        long startMs = startTimesMs.remove();
        window.recordEnd(startMs);
        meter.recordDelay(nowMs - startMs, 1);
        maxDelayMs = Math.max(maxDelayMs, nowMs - startMs);
        finishCount++;
      }
      for (int count = 0; count < ratePerMs; count++) {
        window.addRequest(nowMs, nowMs);
      }
      window.serveRequests(nowMs);
    }
  }
}
