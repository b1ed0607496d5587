package dev.quorate.coordinator.admission;

import dev.quorate.protocol.CongestionMeter;

/** The mean branch count, timeout and duration of a branch of a loop's recent transactions. */
final class TransactionSize {
  /** The size for which the limits and tolerances of admission are stated. */
  private static final int ORDINARY_BRANCH_COUNT = 4;

  /** A branch waits for the loops of its client and of two leaders, and for their logs. */
  private static final int WAITS_PER_BRANCH = 4;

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
  private final MovingAverage branchDurationMs = new MovingAverage();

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

  void recordBranchDuration(double durationMs) {
    branchDurationMs.recordSample(durationMs);
  }

  double getMeanWeight() {
    return computeWeight(branchCount.value);
  }

  /**
   * Returns a congestion level that is at the target if the branches beyond the ordinary ones use
   * half of the timeout at their recent duration. Think time is no congestion, so a branch counts
   * only as much as waits of {@code waitMs} explain.
   */
  double computeDurationLevel(double waitMs) {
    double extraBranchCount = branchCount.value - ORDINARY_BRANCH_COUNT;
    if (extraBranchCount <= 0 || timeoutMs.sampleCount == 0) {
      return 0;
    }
    double durationMs =
        extraBranchCount * Math.min(branchDurationMs.value, WAITS_PER_BRANCH * waitMs);
    return Math.min(1, CongestionMeter.TARGET_LEVEL * durationMs / (timeoutMs.value / 2));
  }
}
