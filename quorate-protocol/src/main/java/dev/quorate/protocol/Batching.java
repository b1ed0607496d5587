package dev.quorate.protocol;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * The one batching rule: the time between two batches is proportional to the current round trip,
 * and a quiet sender waits for nothing.
 *
 * <p>Nodes measure the round trip from event loop to event loop. So batching adds the same share to
 * the latency on any network, and the batches grow as soon as packets or turns begin to queue. See
 * journal/batching-rule.md.
 */
public final class Batching {
  /** A longer round trip counts as this, because still larger batches would save nothing. */
  public static final int MAX_ROUND_TRIP_US = 2_500;

  private static final int ROUND_TRIPS_PER_FRAME = 3;
  private static final int TURNS_PER_ROUND_TRIP = 4;

  private static final int ROUND_TRIPS_PER_DEFERRAL = 32;

  private Batching() {}

  /** Returns the time between two request frames of a client connection. */
  public static long computeFrameIntervalNanos(int roundTripUs) {
    return MICROSECONDS.toNanos(roundTripUs) * ROUND_TRIPS_PER_FRAME;
  }

  /** Returns the time between two turns of a node's event loop. */
  public static long computeTurnIntervalNanos(int roundTripUs) {
    return MICROSECONDS.toNanos(roundTripUs) / TURNS_PER_ROUND_TRIP;
  }

  /** Returns how long after an entry the commands that nobody awaits get an entry of their own. */
  public static long computeDeferralNanos(int roundTripUs) {
    return Math.min(
        MICROSECONDS.toNanos(roundTripUs) * ROUND_TRIPS_PER_DEFERRAL,
        computeFrameIntervalNanos(MAX_ROUND_TRIP_US));
  }
}
