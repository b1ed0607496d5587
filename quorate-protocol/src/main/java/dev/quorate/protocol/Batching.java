package dev.quorate.protocol;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * The bounds of the waits that form batches. A quiet sender waits for nothing.
 *
 * <p>See journal/batching-rule.md.
 */
public final class Batching {
  /** A longer round trip counts as this, because still larger batches would save nothing. */
  public static final int MAX_ROUND_TRIP_US = 2_500;

  /** The longest time that a reply, and by default a request, waits to share a frame. */
  public static final int MAX_FRAME_DELAY_MS = 20;

  private static final int ROUND_TRIPS_PER_DEFERRAL = 32;

  private Batching() {}

  /** Returns how long after an entry the commands that nobody awaits get an entry of their own. */
  public static long computeDeferralNanos(int roundTripUs) {
    return Math.min(
        MICROSECONDS.toNanos(roundTripUs) * ROUND_TRIPS_PER_DEFERRAL,
        MICROSECONDS.toNanos(3 * MAX_ROUND_TRIP_US));
  }
}
