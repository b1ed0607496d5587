package dev.quorate.protocol;

/**
 * Refuses new transactions while a queue's delay stays high, so that those in progress finish. A
 * transaction crosses each queue several times, so without shedding all of them would time out.
 *
 * <p>As in CoDel, a pause or a burst is not congestion, and a delay that never falls below the
 * target is. An instance belongs to one thread, and its times are from any one monotonic clock.
 */
public final class LoadShedder {
  private static final long TARGET_DELAY_MS = 40;
  private static final long ONSET_DURATION_MS = 300;

  /** Congestion that returns within this time is the same episode, and needs no onset. */
  private static final long EPISODE_GAP_MS = 1_000;

  private final long minAdmissionIntervalMs;
  private boolean isDelayed;
  private long delayedSinceMs;
  private long episodeEndMs = Long.MIN_VALUE;
  private long nextAdmissionMs = Long.MIN_VALUE;

  /**
   * Creates a shedder that admits one transaction per {@code minAdmissionIntervalMs} whatever the
   * delay, since its cause may be a slow disk or network and not the load.
   */
  public LoadShedder(long minAdmissionIntervalMs) {
    this.minAdmissionIntervalMs = minAdmissionIntervalMs;
  }

  public void recordDelay(long delayMs, long nowMs) {
    if (!isDelayed) {
      delayedSinceMs = nowMs;
    }
    isDelayed = delayMs > TARGET_DELAY_MS;
    if (isDelayed && (nowMs < episodeEndMs || nowMs - delayedSinceMs >= ONSET_DURATION_MS)) {
      episodeEndMs = nowMs + EPISODE_GAP_MS;
    }
  }

  /** Returns whether a new transaction may start now. */
  public boolean tryAdmit(long nowMs) {
    if (!isDelayed || nowMs >= episodeEndMs) {
      return true;
    }
    if (nowMs < nextAdmissionMs) {
      return false;
    }
    nextAdmissionMs = nowMs + minAdmissionIntervalMs;
    return true;
  }
}
