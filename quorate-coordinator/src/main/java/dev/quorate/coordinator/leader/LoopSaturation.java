package dev.quorate.coordinator.leader;

/**
 * Tells from the length of its turns whether the leader's event loop is short of CPU time. Its CPU
 * usage would not, because a loop polls and batches. See journal/overload.md.
 */
final class LoopSaturation {
  /** An idle loop has a turn every 10 ms. */
  private static final long MAX_SHORT_TURN_MS = 12;

  /** A loop becomes saturated while it spends more than this share of its time in long turns. */
  private static final double MAX_LONG_TURN_SHARE = 0.2;

  private static final double SATURATION_EXCESS_MS = 100;

  private long lastTurnEndMs = Long.MAX_VALUE;
  private double excessMs;

  void recordTurnEnd(long nowMs) {
    long turnMs = Math.max(0, nowMs - lastTurnEndMs);
    lastTurnEndMs = nowMs;
    excessMs += (turnMs > MAX_SHORT_TURN_MS ? turnMs : 0) - MAX_LONG_TURN_SHARE * turnMs;
    excessMs = Math.clamp(excessMs, 0, 2 * SATURATION_EXCESS_MS);
  }

  boolean isSaturated() {
    return excessMs > SATURATION_EXCESS_MS;
  }
}
