package dev.quorate.server.transport;

import java.util.Arrays;

/**
 * Chooses how many threads run a node's event loops. Loops that share a thread also share its
 * wake-ups, packets and fsyncs, so it is the lowest number whose turns stay short. A busy thread is
 * not yet a slow one, because each turn serves whatever arrived during the last. See
 * journal/decisions/runtime/latency-budget.md.
 */
final class ThreadCountPolicy {
  static final int INTERVAL_MS = 100;

  private static final double TARGET_UTILIZATION = 0.95;

  /** Held frames keep the turns of a saturated thread short, so its utilization decides. */
  private static final double HELD_TARGET_UTILIZATION = 0.8;

  private static final double HELD_MAX_UTILIZATION = 0.85;

  /** Less busy threads have long turns only for their timers. */
  private static final double MIN_SLOW_UTILIZATION = 0.5;

  /**
   * A checkout passes about 40 turns in series, so longer ones would take 30 ms of it. This is
   * processor time: more threads do not help one that waits for a processor or a collection.
   */
  private static final double MAX_TURN_S = 700e-6;

  // One further thread costs about half a processor, so such a step has stricter limits.
  private static final double SMALL_STEP_MAX_TURN_S = 350e-6;
  private static final double SMALL_STEP_TARGET_UTILIZATION = 0.75;

  private static final double SMOOTHING_GAIN = 0.25;

  /** The time that loops take on a shared thread, over their time on separate ones. */
  private static final double SHARED_COST_RATIO = 0.7;

  /** How long fewer threads must have been enough. */
  private static final int SHRINK_INTERVAL_COUNT = 30;

  /** The smoothed share of a thread's time that each loop takes. */
  private final double[] loopUtilizations;

  /** The smoothed processor time of a turn of the thread that runs each loop. */
  private final double[] loopTurnTimesS;

  private int threadCount;
  private int underusedIntervalCount;

  /** Starts with a thread for each loop, because cold code needs them. */
  ThreadCountPolicy(int loopCount) {
    loopUtilizations = new double[loopCount];
    loopTurnTimesS = new double[loopCount];
    threadCount = loopCount;
  }

  static int computeThreadIndex(int loopIndex, int loopCount, int threadCount) {
    return loopIndex * threadCount / loopCount;
  }

  /**
   * Returns the thread count, given the share of the last interval in which each thread ran turns
   * on a processor, and its turn rate.
   */
  int updateThreadCount(
      double[] threadUtilizations, double[] threadTurnsPerS, boolean areFramesHeld) {
    int loopCount = loopUtilizations.length;
    int[] loopCounts = new int[threadCount];
    for (int index = 0; index < loopCount; index++) {
      loopCounts[computeThreadIndex(index, loopCount, threadCount)]++;
    }
    double maxTurnS = isNextStepSmall(threadCount) ? SMALL_STEP_MAX_TURN_S : MAX_TURN_S;
    double longestTurnS = 0;
    for (int index = 0; index < loopCount; index++) {
      int threadIndex = computeThreadIndex(index, loopCount, threadCount);
      double sample = threadUtilizations[threadIndex] / loopCounts[threadIndex];
      loopUtilizations[index] += SMOOTHING_GAIN * (sample - loopUtilizations[index]);
      double turnS = threadUtilizations[threadIndex] / Math.max(1, threadTurnsPerS[threadIndex]);
      // The bound keeps one long turn from adding a thread.
      loopTurnTimesS[index] +=
          SMOOTHING_GAIN * (Math.min(turnS, 2 * maxTurnS) - loopTurnTimesS[index]);
      if (loopTurnTimesS[index] > maxTurnS
          && threadUtilizations[threadIndex] > MIN_SLOW_UTILIZATION) {
        longestTurnS = Math.max(longestTurnS, turnS);
      }
    }
    boolean isUnderused =
        threadCount > 1
            && longestTurnS <= maxTurnS
            && SHARED_COST_RATIO * predictMaxUtilization(threadCount - 1)
                < getTargetUtilization(threadCount - 1, areFramesHeld);
    underusedIntervalCount = isUnderused ? underusedIntervalCount + 1 : 0;
    if (areFramesHeld && predictMaxUtilization(threadCount) > HELD_MAX_UTILIZATION) {
      addThreads(loopCount);
    } else if (longestTurnS > maxTurnS && threadCount < loopCount) {
      addThreads(longestTurnS > 2 * MAX_TURN_S ? loopCount : Math.min(2 * threadCount, loopCount));
    } else if (underusedIntervalCount == SHRINK_INTERVAL_COUNT) {
      threadCount--;
      Arrays.setAll(loopUtilizations, index -> SHARED_COST_RATIO * loopUtilizations[index]);
      underusedIntervalCount = 0;
    }
    return threadCount;
  }

  void useAllThreads() {
    threadCount = loopUtilizations.length;
    underusedIntervalCount = 0;
  }

  /** Returns whether doubling {@code count} threads adds exactly one. */
  private boolean isNextStepSmall(int count) {
    return Math.min(2 * count, loopUtilizations.length) == count + 1;
  }

  private double getTargetUtilization(int candidateCount, boolean areFramesHeld) {
    if (isNextStepSmall(candidateCount)) {
      return SMALL_STEP_TARGET_UTILIZATION;
    }
    return areFramesHeld ? HELD_TARGET_UTILIZATION : TARGET_UTILIZATION;
  }

  private void addThreads(int newThreadCount) {
    threadCount = newThreadCount;
    Arrays.fill(loopTurnTimesS, 0);
    underusedIntervalCount = 0;
  }

  private double predictMaxUtilization(int candidateCount) {
    double[] utilizations = new double[candidateCount];
    for (int index = 0; index < loopUtilizations.length; index++) {
      utilizations[computeThreadIndex(index, loopUtilizations.length, candidateCount)] +=
          loopUtilizations[index];
    }
    return Arrays.stream(utilizations).max().orElseThrow();
  }
}
