package dev.quorate.coordinator.diagnosis;

import java.util.Map;
import java.util.TreeMap;

/** Counts durations exactly up to 64 ms, and then in 32 buckets per power of two. */
public final class DurationHistogram {
  /** Above the longest transaction timeout. */
  public static final long MAX_DURATION_MS = 1 << 22;

  private static final int PRECISION_BITS = 5;

  private final long[] counts = new long[computeBucketIndex(MAX_DURATION_MS) + 1];

  public void recordDuration(long durationMs) {
    counts[computeBucketIndex(Math.clamp(durationMs, 1, MAX_DURATION_MS))]++;
  }

  /** Returns the counts that are not 0, by the inclusive upper bound of their bucket. */
  public Map<Long, Long> copyCounts() {
    Map<Long, Long> countsByBoundMs = new TreeMap<>();
    for (int index = 0; index < counts.length; index++) {
      if (counts[index] > 0) {
        int shift = Math.max(0, (index >> PRECISION_BITS) - 1);
        countsByBoundMs.put((index - (shift << PRECISION_BITS) + 1L) << shift, counts[index]);
      }
    }
    return countsByBoundMs;
  }

  private static int computeBucketIndex(long durationMs) {
    long offset = durationMs - 1;
    int shift = Math.max(0, Long.SIZE - 1 - Long.numberOfLeadingZeros(offset) - PRECISION_BITS);
    return (shift << PRECISION_BITS) + (int) (offset >> shift);
  }
}
