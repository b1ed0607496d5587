package dev.quorate.server.transport;

import java.util.concurrent.TimeUnit;

/**
 * A token bucket for the turns of one thread. A turn costs a wake-up, packets and an fsync however
 * little it carries, so their rate sets a node's processor time. A quiet thread never waits. See
 * journal/wake-ups.md.
 */
final class TurnLimiter {
  static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** More than one transaction needs. */
  static final int BURST_TURN_COUNT = 64;

  private long nextStartNanos;

  TurnLimiter(long nowNanos) {
    nextStartNanos = nowNanos;
  }

  /** Counts a turn, and returns the earliest start of the next one, which may be in the past. */
  long computeNextStartNanos(long startNanos) {
    nextStartNanos =
        INTERVAL_NANOS
            + Math.clamp(
                nextStartNanos, startNanos - BURST_TURN_COUNT * INTERVAL_NANOS, startNanos);
    return nextStartNanos;
  }
}
