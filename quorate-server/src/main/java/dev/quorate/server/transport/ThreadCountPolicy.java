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
  private static final double MAX_UTILIZATION = 0.85;

  /** A checkout passes about 40 turns in series, so slower turns would take 30 ms of it. */
  private static final double MIN_TURNS_PER_S = 1_400;

  private static final double SMOOTHING_GAIN = 0.25;

  /** The time that loops take on a shared thread, over their time on separate ones. */
  private static final double SHARED_COST_RATIO = 0.7;

  /** How long fewer threads must have been enough. */
  private static final int SHRINK_INTERVAL_COUNT = 30;

  /** The smoothed share of a thread's time that each loop takes. */
  private final double[] loopUtilizations;

  /** The smoothed turn rate of the thread that runs each loop. */
  private final double[] loopTurnsPerS;

  private int threadCount;
  private int underusedIntervalCount;

  /** Starts with a thread for each loop, because cold code needs them. */
  ThreadCountPolicy(int loopCount) {
    loopUtilizations = new double[loopCount];
    loopTurnsPerS = new double[loopCount];
    threadCount = loopCount;
  }

  static int computeThreadIndex(int loopIndex, int loopCount, int threadCount) {
    return loopIndex * threadCount / loopCount;
  }

  /**
   * Returns the thread count, given the busy share and the turn rate of each thread in the last
   * interval.
   */
  int updateThreadCount(double[] threadUtilizations, double[] threadTurnsPerS) {
    int loopCount = loopUtilizations.length;
    int[] loopCounts = new int[threadCount];
    for (int index = 0; index < loopCount; index++) {
      loopCounts[computeThreadIndex(index, loopCount, threadCount)]++;
    }
    double slowestTurnsPerS = Double.POSITIVE_INFINITY;
    for (int index = 0; index < loopCount; index++) {
      int threadIndex = computeThreadIndex(index, loopCount, threadCount);
      double sample = threadUtilizations[threadIndex] / loopCounts[threadIndex];
      loopUtilizations[index] += SMOOTHING_GAIN * (sample - loopUtilizations[index]);
      loopTurnsPerS[index] +=
          SMOOTHING_GAIN * (threadTurnsPerS[threadIndex] - loopTurnsPerS[index]);
      if (loopUtilizations[index] * loopCounts[threadIndex] > MAX_UTILIZATION
          && loopTurnsPerS[index] < MIN_TURNS_PER_S) {
        slowestTurnsPerS = Math.min(slowestTurnsPerS, threadTurnsPerS[threadIndex]);
      }
    }
    boolean isUnderused =
        threadCount > 1
            && SHARED_COST_RATIO * predictMaxUtilization(threadCount - 1) < TARGET_UTILIZATION;
    underusedIntervalCount = isUnderused ? underusedIntervalCount + 1 : 0;
    if (slowestTurnsPerS < MIN_TURNS_PER_S) {
      addThreads(
          slowestTurnsPerS < MIN_TURNS_PER_S / 2
              ? loopCount
              : Math.min(2 * threadCount, loopCount));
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

  private void addThreads(int newThreadCount) {
    threadCount = newThreadCount;
    Arrays.fill(loopTurnsPerS, MIN_TURNS_PER_S);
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
