package dev.quorate.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.protocol.BatchInterval;

/**
 * The time that a connection leaves between two frames. It grows with the rate of calls, and with
 * the round trip: a reply takes up to three of those anyway, and between machines a packet costs
 * more than that wait. See journal/network-batching.md.
 */
final class FrameInterval {
  private static final double QUIET_CALLS_PER_S = 800;
  private static final double BUSY_CALLS_PER_S = 3_000;

  private static final int ROUND_TRIPS_PER_FRAME = 4;
  private static final long MAX_NETWORK_INTERVAL_NANOS = MILLISECONDS.toNanos(8);
  private static final double NETWORK_QUIET_CALLS_PER_S = 100;
  private static final double NETWORK_BUSY_CALLS_PER_S = 500;

  private final boolean isEnabled;
  private final BatchInterval localInterval;
  private final BatchInterval networkInterval =
      new BatchInterval(
          MAX_NETWORK_INTERVAL_NANOS, NETWORK_QUIET_CALLS_PER_S, NETWORK_BUSY_CALLS_PER_S);

  /** A {@code maxBatchDelayNanos} of 0 turns every wait off. */
  FrameInterval(long maxBatchDelayNanos) {
    isEnabled = maxBatchDelayNanos > 0;
    localInterval = new BatchInterval(maxBatchDelayNanos, QUIET_CALLS_PER_S, BUSY_CALLS_PER_S);
  }

  /** Counts the calls of a frame, and returns the interval that should follow it. */
  long recordFrame(int callCount, long roundTripNanos, long nowNanos) {
    long networkNanos =
        Math.min(
            networkInterval.recordBatch(callCount, nowNanos),
            ROUND_TRIPS_PER_FRAME * roundTripNanos);
    return isEnabled ? Math.max(localInterval.recordBatch(callCount, nowNanos), networkNanos) : 0;
  }
}
