package dev.quorate.jdbc.internal.transaction;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Limits the {@link CreditPause pauses} of one data source to one at a time, and to a share of the
 * time. Other queries of the paused rows profit too, because their credits drain. Thread-safe.
 */
final class CreditPauseBudget {
  /** The time after a pause without another, as a multiple of its duration. */
  private static final int INTERVAL_FACTOR = 4;

  /** A slow holder outlasts any wait, so a wait starts short, and doubles only after a timeout. */
  private static final Duration MIN_WAIT = Duration.ofMillis(100);

  private static final Duration MAX_WAIT = Duration.ofMillis(800);

  private Duration maxWait = MIN_WAIT;
  private @Nullable Long nextStartNanos;
  private boolean isPausing;

  /** Returns how long the pause may wait for undecided credits, or null if it may not begin. */
  synchronized @Nullable Duration tryBeginPause(long nowNanos) {
    if (isPausing || (nextStartNanos != null && nowNanos - nextStartNanos < 0)) {
      return null;
    }
    isPausing = true;
    return maxWait;
  }

  synchronized void endPause(long startNanos, long nowNanos, boolean wasGranted) {
    isPausing = false;
    nextStartNanos = nowNanos + INTERVAL_FACTOR * (nowNanos - startNanos);
    if (wasGranted) {
      maxWait = MIN_WAIT;
    } else if (maxWait.compareTo(MAX_WAIT) < 0) {
      maxWait = maxWait.multipliedBy(2);
    }
  }
}
