package dev.quorate.coordinator.leader.phasetwo;

/**
 * Delays the attempts that follow one without progress. The delay equals the time since the first
 * of them, so it doubles. Each attempt goes to another instance, so more instances shorten it.
 */
final class PhaseTwoBackoff {
  private static final long MIN_DELAY_MS = 125;
  private static final long MAX_DELAY_MS = 1_000;

  private boolean isActive;
  private long startMs;
  private long resumeMs;

  boolean hasElapsed(long nowMs) {
    return nowMs >= resumeMs;
  }

  void recordFailure(int instanceCount, long nowMs) {
    startMs = isActive ? startMs : nowMs;
    isActive = true;
    long delayMs = Math.min(nowMs - startMs, MAX_DELAY_MS) / Math.max(1, instanceCount);
    resumeMs = nowMs + Math.max(delayMs, MIN_DELAY_MS);
  }

  void recordProgress() {
    isActive = false;
    resumeMs = 0;
  }
}
