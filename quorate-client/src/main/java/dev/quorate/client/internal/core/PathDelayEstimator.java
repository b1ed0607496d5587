package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Estimates the standing queue on the path of one connection: in the network, and in front of the
 * event loops at both ends. Fewer frames shorten that queue. The samples exclude the time for which
 * the leader replicates a request, on which the number of frames has little effect.
 */
final class PathDelayEstimator {
  /** A queue grows within a few frames, so the estimate follows it at once. */
  private static final double RISE_GAIN = 1.0 / 2;

  /** An estimate that fell as fast would let all connections refill the queue together. */
  private static final double FALL_GAIN = 1.0 / 8;

  /** Bounds the number of frames for which an outage is remembered. */
  private static final int MAX_DELAY_US = 20_000;

  private int previousRoundTripUs = Integer.MAX_VALUE;
  private int minRoundTripUs = Integer.MAX_VALUE;
  private double queueDelayUs;

  void recordRoundTrip(int roundTripUs) {
    if (roundTripUs < 0) {
      return; // One of the two clocks has skipped.
    }
    minRoundTripUs = Math.min(minRoundTripUs, roundTripUs);
    // A standing queue delays two samples in a row, and a long turn or a pause does not.
    int delayUs = Math.min(roundTripUs, previousRoundTripUs) - minRoundTripUs;
    previousRoundTripUs = roundTripUs;
    double errorUs = Math.min(delayUs, MAX_DELAY_US) - queueDelayUs;
    queueDelayUs += (errorUs > 0 ? RISE_GAIN : FALL_GAIN) * errorUs;
  }

  /** Returns false also for a leader of release 0.4 or earlier, which echoes no time. */
  boolean hasSample() {
    return minRoundTripUs != Integer.MAX_VALUE;
  }

  /** Returns the smoothed part of the recent round trips that exceeds the shortest one. */
  long getQueueDelayNanos() {
    return MICROSECONDS.toNanos((long) queueDelayUs);
  }
}
