package dev.quorate.protocol;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * The one batching rule: a sender leaves a fixed fraction of the commit time between two batches,
 * and a quiet one waits for nothing.
 *
 * <p>The commit time is what a leader measures from appending an entry to applying it. Every
 * request takes at least that long, so batching adds the same share to the latency on any network
 * and disk. When packets, fsyncs or wake-ups begin to queue, the commit time rises and the batches
 * grow. See journal/batching-rule.md.
 */
public final class Batching {
  /** A longer commit counts as this, because still larger batches would save nothing. */
  public static final int MAX_COMMIT_TIME_US = 16_000;

  private static final int FRAMES_PER_COMMIT = 2;
  private static final int TURNS_PER_COMMIT = 8;

  private Batching() {}

  /** Returns the time between two frames of a client connection, in each direction. */
  public static long computeFrameIntervalNanos(int commitTimeUs) {
    return MICROSECONDS.toNanos(commitTimeUs) / FRAMES_PER_COMMIT;
  }

  /** Returns the time between two turns of a node's event loop. */
  public static long computeTurnIntervalNanos(int commitTimeUs) {
    return MICROSECONDS.toNanos(commitTimeUs) / TURNS_PER_COMMIT;
  }
}
