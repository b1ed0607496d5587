package dev.quorate.server.transport;

import dev.quorate.protocol.Batching;

/**
 * A token bucket for the turns of one thread. A turn costs a wake-up, packets and an fsync however
 * little it carries, so their rate sets a node's processor time. {@link Batching} sets the
 * interval.
 */
final class TurnLimiter {
  /** More than one transaction needs. */
  static final int BURST_TURN_COUNT = 64;

  private long nextStartNanos;

  TurnLimiter(long nowNanos) {
    nextStartNanos = nowNanos;
  }

  /** Counts a turn, and returns the earliest start of the next one, which may be in the past. */
  long computeNextStartNanos(long startNanos, long intervalNanos) {
    nextStartNanos =
        intervalNanos
            + Math.clamp(nextStartNanos, startNanos - BURST_TURN_COUNT * intervalNanos, startNanos);
    return nextStartNanos;
  }
}
