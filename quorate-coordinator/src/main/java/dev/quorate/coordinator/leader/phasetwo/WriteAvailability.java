package dev.quorate.coordinator.leader.phasetwo;

import dev.quorate.coordinator.leader.context.AlertLog;
import org.jspecify.annotations.Nullable;

/** Derives from the batches of phase two whether a database takes writes, for the status. */
final class WriteAvailability {
  /** Exceeds a failover of the database, and the time in which a healthy instance is found. */
  private static final long MIN_FAILURE_DURATION_MS = 5_000;

  /** Reports come from one instance at a time, and the next one may have met no refusal. */
  private static final long REFUSAL_RETENTION_MS = 3_000;

  private @Nullable String refusal;
  private long refusalTimeMs;
  private @Nullable String failure;
  private long firstFailureTimeMs;
  private long lastFailureTimeMs;

  /** Records a completed batch, whose {@code writeRefusal} may be empty. */
  void recordCompletion(String writeRefusal, long nowMs) {
    failure = null;
    if (!writeRefusal.isEmpty()) {
      refusal = AlertLog.truncate(writeRefusal);
      refusalTimeMs = nowMs;
    }
  }

  void recordFailure(String cause, long nowMs) {
    if (failure == null) {
      firstFailureTimeMs = nowMs;
    }
    failure = cause;
    lastFailureTimeMs = nowMs;
  }

  /** Returns why the database takes no writes, or null if it does or no instance is connected. */
  @Nullable String findObstacle(int instanceCount, long nowMs) {
    if (instanceCount == 0) {
      return null;
    }
    if (failure != null && lastFailureTimeMs - firstFailureTimeMs >= MIN_FAILURE_DURATION_MS) {
      return "every batch of phase two has failed for %d s: %s"
          .formatted((nowMs - firstFailureTimeMs) / 1_000, failure);
    }
    return nowMs - refusalTimeMs < REFUSAL_RETENTION_MS ? refusal : null;
  }
}
