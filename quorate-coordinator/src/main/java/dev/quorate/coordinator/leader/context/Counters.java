package dev.quorate.coordinator.leader.context;

import dev.quorate.coordinator.Counter;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** A value for each {@link Counter}. It outlives the leaders that add to it. */
public final class Counters {
  /** The last bucket ends at 2^22 ms, above the longest timeout. */
  private static final int DURATION_BUCKET_COUNT = 23;

  private final long[] values = new long[Counter.values().length];
  private final long[] commitDurationCounts = new long[DURATION_BUCKET_COUNT];

  public void increment(Counter counter) {
    add(counter, 1);
  }

  public @SuppressWarnings("EnumOrdinal") // An EnumMap would box on the hot path.
  void add(Counter counter, long amount) {
    values[counter.ordinal()] += amount;
  }

  public void recordCommitDuration(long durationMs) {
    add(Counter.COMMIT_DURATION_MS, durationMs);
    int bucket = Long.SIZE - Long.numberOfLeadingZeros(Math.max(durationMs - 1, 0));
    commitDurationCounts[Math.min(bucket, DURATION_BUCKET_COUNT - 1)]++;
  }

  public List<Long> copyCommitDurationCounts() {
    return Arrays.stream(commitDurationCounts).boxed().toList();
  }

  @SuppressWarnings("EnumOrdinal")
  public Map<Counter, Long> toMap() {
    Map<Counter, Long> map = new EnumMap<>(Counter.class);
    for (Counter counter : Counter.values()) {
      map.put(counter, values[counter.ordinal()]);
    }
    return Collections.unmodifiableMap(map);
  }
}
