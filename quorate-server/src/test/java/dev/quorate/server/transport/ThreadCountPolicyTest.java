package dev.quorate.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ThreadCountPolicyTest {
  private static final int LOOP_COUNT = 4;

  private final ThreadCountPolicy policy = new ThreadCountPolicy(LOOP_COUNT);
  private int threadCount = LOOP_COUNT;
  private boolean areFramesHeld;

  @Test
  void loopsShareThreadsSlowlyAndSeparateQuickly() {
    assertThat(runFor(2_000, 0.1, 0.1, 0.1, 0.1)).isEqualTo(4);
    assertThat(runFor(8_000, 0.1, 0.1, 0.1, 0.1)).isEqualTo(1);
    assertThat(runFor(500, 0.35, 0.35, 0.35, 0.35)).isEqualTo(4);
    assertThat(runFor(60_000, 0.35, 0.35, 0.35, 0.35)).isEqualTo(2);
  }

  @Test
  void busyThreadWithShortTurnsKeepsItsLoops() {
    runFor(10_000, 0.1, 0.1, 0.1, 0.1);

    assertThat(runFor(2_000, 0.24, 0.24, 0.24, 0.24)).isEqualTo(1);
  }

  @Test
  void busyThreadWithHeldFramesIsSplit() {
    runFor(10_000, 0.1, 0.1, 0.1, 0.1);
    areFramesHeld = true;

    assertThat(runFor(2_000, 0.24, 0.24, 0.24, 0.24)).isEqualTo(4);
  }

  @Test
  void threadThatWaitsForAProcessorKeepsItsLoops() {
    runFor(10_000, 0.1, 0.1, 0.1, 0.1);

    for (int count = 0; count < 20; count++) {
      assertThat(
              policy.updateThreadCount(
                  new double[] {0.6, 0, 0, 0}, new double[] {2_000, 0, 0, 0}, areFramesHeld))
          .isEqualTo(1);
    }
  }

  @Test
  void singleThreadIsSplitAtHalfOfTheTurnTimeAndStaysSplit() {
    runFor(10_000, 0.1, 0.1, 0.1, 0.1);

    for (int count = 0; count < 10 && threadCount == 1; count++) {
      threadCount =
          policy.updateThreadCount(
              new double[] {0.95, 0, 0, 0}, new double[] {2_000, 0, 0, 0}, areFramesHeld);
    }

    assertThat(threadCount).isEqualTo(2);
    for (int count = 0; count < 100; count++) {
      assertThat(
              policy.updateThreadCount(
                  new double[] {0.6, 0.6, 0, 0}, new double[] {1_200, 1_200, 0, 0}, areFramesHeld))
          .isEqualTo(2);
    }
  }

  @Test
  void threadWithLongTurnsIsSplitInTwo() {
    runFor(10_000, 0.1, 0.1, 0.1, 0.1);

    assertThat(runFor(2_000, 0.28, 0.28, 0.28, 0.28)).isEqualTo(2);
  }

  @Test
  void oneBusyIntervalAddsNoThread() {
    runFor(10_000, 0.1, 0.1, 0.1, 0.1);

    assertThat(runFor(100, 1, 1, 1, 1)).isEqualTo(1);
  }

  @Test
  void busyLoopKeepsAThreadOfItsOwn() {
    assertThat(runFor(60_000, 0.2, 0.2, 0.2, 0.95)).isGreaterThanOrEqualTo(3);
  }

  @Test
  void sharedThreadIsJudgedByItsOwnUtilization() {
    runFor(10_000, 0.35, 0.35, 0.35, 0.35);
    for (int count = 0; count < 100 && threadCount > 1; count++) {
      runFor(100, 0.24, 0.24, 0.24, 0.24);
    }

    assertThat(runFor(1_000, 0.18, 0.18, 0.18, 0.18)).isEqualTo(1);
  }

  @Test
  void requestForAllThreadsRestartsTheObservation() {
    runFor(5_000, 0.1, 0.1, 0.1, 0.1);

    policy.useAllThreads();

    assertThat(runFor(2_000, 0.1, 0.1, 0.1, 0.1)).isEqualTo(4);
  }

  private int runFor(int durationMs, double... loopDemands) {
    for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += ThreadCountPolicy.INTERVAL_MS) {
      double[] demands = new double[LOOP_COUNT];
      for (int index = 0; index < LOOP_COUNT; index++) {
        demands[ThreadCountPolicy.computeThreadIndex(index, LOOP_COUNT, threadCount)] +=
            loopDemands[index];
      }
      double[] utilizations = Arrays.stream(demands).map(demand -> Math.min(1, demand)).toArray();
      double[] turnsPerS =
          Arrays.stream(demands)
              .map(demand -> demand < 1 ? 3_000 : demand < 1.2 ? 1_000 : 300)
              .toArray();
      threadCount = policy.updateThreadCount(utilizations, turnsPerS, areFramesHeld);
    }
    return threadCount;
  }
}
