package dev.quorate.server.transport;

import dev.quorate.protocol.Batching;
import java.util.concurrent.TimeUnit;

/**
 * A token bucket for the turns of one thread. A turn costs a wake-up, packets and an fsync however
 * little it carries, so their rate sets a node's processor time. The node's batch level scales the
 * interval. See journal/decisions/runtime/batch-level.md.
 */
final class TurnLimiter {
  /** The interval at the full batch level. */
  static final long INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(500);

  /** More than one transaction needs. */
  static final int BURST_TURN_COUNT = 64;

  private long nextStartNanos;

  TurnLimiter(long nowNanos) {
    nextStartNanos = nowNanos;
  }

  /** Counts a turn, and returns the earliest start of the next one, which may be in the past. */
  long computeNextStartNanos(long startNanos, int batchLevel) {
    long intervalNanos = Batching.scaleLimit(INTERVAL_NANOS, batchLevel);
    nextStartNanos =
        intervalNanos
            + Math.clamp(nextStartNanos, startNanos - BURST_TURN_COUNT * intervalNanos, startNanos);
    return nextStartNanos;
  }
}
