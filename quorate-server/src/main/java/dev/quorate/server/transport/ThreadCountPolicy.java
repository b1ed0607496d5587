package dev.quorate.server.transport;

import java.util.Arrays;

/**
 * Chooses how many threads run a node's event loops. Loops that share a thread also share its
 * wake-ups, packets and fsyncs, so it is the lowest number that keeps up. See
 * journal/decisions/runtime/shared-threads.md.
 */
final class ThreadCountPolicy {
  static final int INTERVAL_MS = 100;

  private static final double TARGET_UTILIZATION = 0.8;
  private static final double MAX_UTILIZATION = 0.85;

  /** The time that loops take on a shared thread, over their time on separate ones. */
  private static final double SHARED_COST_RATIO = 0.7;

  /** How long fewer threads must have been enough. */
  private static final int SHRINK_INTERVAL_COUNT = 30;

  /** The smoothed share of a thread's time that each loop takes. */
  private final double[] loopUtilizations;

  private int threadCount;
  private int underusedIntervalCount;

  /** Starts with a thread for each loop, because cold code needs them. */
  ThreadCountPolicy(int loopCount) {
    loopUtilizations = new double[loopCount];
    threadCount = loopCount;
  }

  static int computeThreadIndex(int loopIndex, int loopCount, int threadCount) {
    return loopIndex * threadCount / loopCount;
  }

  /** Returns the thread count, given the busy share of the last interval for each thread. */
  int updateThreadCount(double[] threadUtilizations) {
    int loopCount = loopUtilizations.length;
    int[] loopCounts = new int[threadCount];
    for (int index = 0; index < loopCount; index++) {
      loopCounts[computeThreadIndex(index, loopCount, threadCount)]++;
    }
    for (int index = 0; index < loopCount; index++) {
      int threadIndex = computeThreadIndex(index, loopCount, threadCount);
      double sample = threadUtilizations[threadIndex] / loopCounts[threadIndex];
      loopUtilizations[index] += (sample - loopUtilizations[index]) / 4;
    }
    boolean isUnderused =
        threadCount > 1
            && SHARED_COST_RATIO * predictMaxUtilization(threadCount - 1) < TARGET_UTILIZATION;
    underusedIntervalCount = isUnderused ? underusedIntervalCount + 1 : 0;
    if (predictMaxUtilization(threadCount) > MAX_UTILIZATION) {
      useAllThreads();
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

  private double predictMaxUtilization(int candidateCount) {
    double[] utilizations = new double[candidateCount];
    for (int index = 0; index < loopUtilizations.length; index++) {
      utilizations[computeThreadIndex(index, loopUtilizations.length, candidateCount)] +=
          loopUtilizations[index];
    }
    return Arrays.stream(utilizations).max().orElseThrow();
  }
}
