package dev.quorate.coordinator.leader.phasetwo;

import dev.quorate.protocol.Timeouts;

/**
 * Delays the attempts that follow one without progress. The delay equals the time since the first
 * of them, so it doubles. Each attempt goes to another instance, so more instances shorten it.
 */
final class PhaseTwoBackoff {

  private boolean isActive;
  private long startMs;
  private long resumeMs;

  boolean hasElapsed(long nowMs) {
    return nowMs >= resumeMs;
  }

  void recordFailure(int instanceCount, long nowMs) {
    startMs = isActive ? startMs : nowMs;
    isActive = true;
    long delayMs = Math.min(nowMs - startMs, Timeouts.OUTAGE_MS) / Math.max(1, instanceCount);
    resumeMs = nowMs + Math.max(delayMs, Timeouts.SILENCE_MS / 2);
  }

  void recordProgress() {
    isActive = false;
    resumeMs = 0;
  }
}
