package dev.quorate.spring.internal.admission;

import java.util.concurrent.TimeUnit;

/**
 * Counts the consecutive intervals in which a service has fallen behind. Its backlog is the open
 * transactions and the requests in the web server's queue. A backlog that shrinks is no overload,
 * however long it is. Not thread-safe.
 */
final class BacklogTrend {
  /** A smaller rise of the throughput is noise. */
  private static final double SIGNIFICANT_SHARE = 0.1;

  /** A backlog grows if the arrivals exceed the ends by this share. */
  private static final double MIN_GROWTH_SHARE = 0.05;

  /** A smaller rise of the shortest latency is noise. */
  private static final long SIGNIFICANT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  static final long NO_SUCCESS = Long.MAX_VALUE;

  /**
   * One interval.
   *
   * @param backlogCount the backlog at its end
   * @param endCount the transactions that ended in it
   * @param throughput the same per second
   * @param fastestSuccessNanos the shortest latency of a success, or {@link #NO_SUCCESS}
   * @param isExhausted whether most requests found nearly all threads of the server busy
   */
  record Sample(
      int backlogCount,
      int endCount,
      double throughput,
      long fastestSuccessNanos,
      boolean isExhausted) {}

  private int intervalCount;

  /** What the backlog would be if it had grown at the least rate since the count began. */
  private double minGrownBacklogCount;

  // The extremes since the count began.
  private int peakBacklogCount;
  private double peakThroughput;
  private long minFastestNanos = NO_SUCCESS;

  /** Returns for how many intervals the service has fallen behind, up to {@code sample}. */
  int recordSample(Sample sample) {
    // The margin is the deviation of Poisson arrivals.
    boolean isShrinking = sample.backlogCount() < peakBacklogCount - Math.sqrt(sample.endCount());
    minGrownBacklogCount += MIN_GROWTH_SHARE * sample.endCount();
    // With all threads busy, a backlog can be constant because the server accepts no more
    // connections, or a proxy opens no more.
    boolean isBehind =
        !isShrinking && (sample.isExhausted() || sample.backlogCount() > minGrownBacklogCount);
    // The throughput rises while the code is compiled, and when a stall ends.
    boolean isAccelerating = sample.throughput() > (1 + SIGNIFICANT_SHARE) * peakThroughput;
    if (!isBehind || isAccelerating) {
      intervalCount = isBehind ? 1 : 0;
      peakBacklogCount = sample.backlogCount();
      minGrownBacklogCount = sample.backlogCount();
      peakThroughput = isBehind ? sample.throughput() : 0;
      minFastestNanos = sample.fastestSuccessNanos();
    } else {
      intervalCount++;
      peakBacklogCount = Math.max(peakBacklogCount, sample.backlogCount());
      minFastestNanos = Math.min(minFastestNanos, sample.fastestSuccessNanos());
    }
    return intervalCount;
  }

  /**
   * Returns whether the backlog of the latest {@code sample} delays all transactions. One that
   * waits for a single slow database leaves the other transactions fast while threads remain.
   */
  boolean isDelayingAll(Sample sample) {
    return sample.isExhausted()
        || sample.fastestSuccessNanos() == NO_SUCCESS
        || sample.fastestSuccessNanos() - minFastestNanos > SIGNIFICANT_DELAY_NANOS;
  }

  /** Discards the count, and compares the next sample with {@code backlogCount}. */
  void restartCount(int backlogCount) {
    intervalCount = 0;
    peakBacklogCount = backlogCount;
    minGrownBacklogCount = backlogCount;
    peakThroughput = 0;
  }
}
