package dev.quorate.jdbc.internal.core;

import java.util.concurrent.TimeUnit;

/**
 * A resource's checkpoint of at most two seconds ago. Every batch raises the checkpoint, so a
 * snapshot often lacks the latest one. Thread-safe.
 */
final class CheckpointSamples {
  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private record Sample(long checkpoint, long timeNanos) {}

  private Sample older = new Sample(0, 0);
  private Sample newer = older;

  /** Returns the oldest usable sample, which may be {@code latestCheckpoint}. */
  synchronized long addSample(long latestCheckpoint, long nowNanos) {
    if (newer.checkpoint == 0 || nowNanos - newer.timeNanos >= INTERVAL_NANOS) {
      older = newer;
      newer = new Sample(latestCheckpoint, nowNanos);
    }
    boolean isOlderUsable = older.checkpoint > 0 && nowNanos - older.timeNanos < 2 * INTERVAL_NANOS;
    return Math.min(latestCheckpoint, (isOlderUsable ? older : newer).checkpoint);
  }
}
