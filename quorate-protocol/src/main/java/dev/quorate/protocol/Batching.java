package dev.quorate.protocol;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * The one rule for the waits that form batches on a caller's path: a node spends latency on them in
 * proportion to its <em>load level</em>, which follows its request rate, and to the round trip to
 * its peers, which rises when the network or the threads queue. Levels range from 0, at which
 * nothing waits, to {@link #FULL_LEVEL}. See journal/decisions/runtime/latency-budget.md.
 */
public final class Batching {
  public static final int FULL_LEVEL = 100;

  /** A longer round trip counts as this, because still larger batches would save nothing. */
  public static final int MAX_ROUND_TRIP_US = 2_500;

  /** The longest time that a reply, and by default a request, waits to share a frame. */
  public static final int MAX_FRAME_DELAY_MS = 20;

  /** Up to this round trip, a frame costs its sender less than a wait for others would. */
  public static final int FAST_ROUND_TRIP_US = 500;

  private static final int SLOW_ROUND_TRIP_US = 2_000;
  private static final int MIN_LOOP_REQUESTS_PER_S = 25_000;
  private static final int FULL_LOOP_REQUESTS_PER_S = 40_000;
  private static final int MIN_TURN_INTERVAL_US = 250;
  private static final int MAX_TURN_INTERVAL_US = 500;
  private static final int TURNS_PER_ROUND_TRIP = 4;
  private static final int ROUND_TRIPS_PER_DEFERRAL = 32;

  private Batching() {}

  /** Returns the part of {@code fullLimit}, in any unit of time, that applies at {@code level}. */
  public static long scaleLimit(long fullLimit, int level) {
    return fullLimit * Math.max(0, Math.min(level, FULL_LEVEL)) / FULL_LEVEL;
  }

  /**
   * Returns the <em>batch level</em>, which scales the waits of requests and replies. They pay
   * where packets are scarce, and where an event loop has too many requests for a packet each.
   */
  public static int computeBatchLevel(int loadLevel, int roundTripUs, int requestsPerLoopPerS) {
    int excessPerS =
        Math.max(
            0, Math.min(requestsPerLoopPerS, FULL_LOOP_REQUESTS_PER_S) - MIN_LOOP_REQUESTS_PER_S);
    return Math.max(
        computeNetworkLevel(loadLevel, roundTripUs),
        FULL_LEVEL * excessPerS / (FULL_LOOP_REQUESTS_PER_S - MIN_LOOP_REQUESTS_PER_S));
  }

  private static int computeNetworkLevel(int loadLevel, int roundTripUs) {
    int excessUs = Math.max(0, Math.min(roundTripUs, SLOW_ROUND_TRIP_US) - FAST_ROUND_TRIP_US);
    return loadLevel * excessUs / (SLOW_ROUND_TRIP_US - FAST_ROUND_TRIP_US);
  }

  /** Returns the shortest mean time between the starts of two turns of a node's thread. */
  public static long computeTurnIntervalNanos(int loadLevel, int roundTripUs) {
    return MICROSECONDS.toNanos(
        Math.min(
            scaleLimit(MAX_TURN_INTERVAL_US, loadLevel),
            Math.max(MIN_TURN_INTERVAL_US, roundTripUs / TURNS_PER_ROUND_TRIP)));
  }

  /** Returns how long after an entry the commands that nobody awaits get an entry of their own. */
  public static long computeDeferralNanos(int roundTripUs) {
    return Math.min(
        MICROSECONDS.toNanos(roundTripUs) * ROUND_TRIPS_PER_DEFERRAL,
        MICROSECONDS.toNanos(3 * MAX_ROUND_TRIP_US));
  }
}
