package dev.quorate.protocol;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * The one rule for the waits that form batches on a caller's path: each has a limit at full load,
 * which the leader's <em>batch level</em> scales. The level follows the node's request rate, from
 * 0, at which nothing waits, to {@link #FULL_LEVEL}. See journal/decisions/runtime/batch-level.md.
 */
public final class Batching {
  public static final int FULL_LEVEL = 100;

  /** A longer round trip counts as this, because still larger batches would save nothing. */
  public static final int MAX_ROUND_TRIP_US = 2_500;

  /** The longest time that a reply, and by default a request, waits to share a frame. */
  public static final int MAX_FRAME_DELAY_MS = 20;

  private static final int ROUND_TRIPS_PER_DEFERRAL = 32;

  private Batching() {}

  /** Returns the part of {@code fullLimit}, in any unit of time, that applies at {@code level}. */
  public static long scaleLimit(long fullLimit, int level) {
    return fullLimit * Math.max(0, Math.min(level, FULL_LEVEL)) / FULL_LEVEL;
  }

  /** Returns how long after an entry the commands that nobody awaits get an entry of their own. */
  public static long computeDeferralNanos(int roundTripUs) {
    return Math.min(
        MICROSECONDS.toNanos(roundTripUs) * ROUND_TRIPS_PER_DEFERRAL,
        MICROSECONDS.toNanos(3 * MAX_ROUND_TRIP_US));
  }
}
