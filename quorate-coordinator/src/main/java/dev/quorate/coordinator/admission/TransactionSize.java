package dev.quorate.coordinator.admission;

import dev.quorate.protocol.CongestionMeter;

/** The mean branch count and timeout of a loop's recent transactions. */
final class TransactionSize {
  /** The size for which the limits and tolerances of admission are stated. */
  private static final int ORDINARY_BRANCH_COUNT = 4;

  /** A branch waits for the loops of its client and of two leaders, and for their logs. */
  private static final int WAITS_PER_BRANCH = 4;

  /** An acquire travels on to the home group, so it takes about twice as long as an entry. */
  private static final int LOG_LATENCIES_PER_BRANCH = 2;

  private static final int AVERAGED_SAMPLE_COUNT = 16;

  /** Starts at its first sample. */
  private static final class MovingAverage {
    double value;
    int sampleCount;

    void recordSample(double sample) {
      sampleCount = Math.min(sampleCount + 1, AVERAGED_SAMPLE_COUNT);
      value += (sample - value) / sampleCount;
    }
  }

  private final MovingAverage branchCount = new MovingAverage();
  private final MovingAverage timeoutMs = new MovingAverage();

  /** Returns the work of a transaction relative to an ordinary one, at least 1. */
  static double computeWeight(double branchCount) {
    return Math.max(1, branchCount / ORDINARY_BRANCH_COUNT);
  }

  void recordTimeout(int beginTimeoutMs) {
    timeoutMs.recordSample(beginTimeoutMs);
  }

  void recordFinalBranchCount(int count) {
    branchCount.recordSample(count);
  }

  /** Records a transaction that is running or was cut short, which never lowers the mean. */
  void recordPartialBranchCount(int count) {
    if (count > branchCount.value) {
      branchCount.recordSample(count);
    }
  }

  double getMeanWeight() {
    return computeWeight(branchCount.value);
  }

  /**
   * Returns the congestion level of a log with {@code latencyMs}. It is at the target if only the
   * branches beyond the ordinary ones use half of the timeout, so a slow log refuses no others.
   */
  double computeLogLevel(long latencyMs) {
    double extraBranchCount = branchCount.value - ORDINARY_BRANCH_COUNT;
    if (extraBranchCount <= 0 || timeoutMs.sampleCount == 0) {
      return 0;
    }
    double logMs = LOG_LATENCIES_PER_BRANCH * extraBranchCount * latencyMs;
    return Math.min(1, CongestionMeter.TARGET_LEVEL * logMs / (timeoutMs.value / 2));
  }

  /** Returns the delay of each wait with which a transaction would use half of its timeout. */
  double computeAffordableDelayMs() {
    return timeoutMs.sampleCount == 0
        ? Double.POSITIVE_INFINITY
        : timeoutMs.value / 2 / (WAITS_PER_BRANCH * ORDINARY_BRANCH_COUNT * getMeanWeight());
  }
}
