package dev.quorate.server.core;

/**
 * Estimates how long input has waited for a loop by how late its ticks run. Unlike the duration of
 * a turn, that includes the socket reads, the other loops of the thread and the wait for a
 * processor.
 */
final class TickDelayGauge {
  private long lastTickMs;
  private long lastDelayMs;

  TickDelayGauge(long nowMs) {
    lastTickMs = nowMs;
  }

  void recordTick(long nowMs) {
    lastDelayMs = measureOverdueMs(nowMs);
    lastTickMs = nowMs;
  }

  long getDelayMs(long nowMs) {
    return Math.max(lastDelayMs, measureOverdueMs(nowMs));
  }

  private long measureOverdueMs(long nowMs) {
    return Math.max(0, nowMs - lastTickMs - LoopCore.TICK_INTERVAL_MS);
  }
}
