package dev.quorate.coordinator.leader.context;

import dev.quorate.coordinator.Counter;
import dev.quorate.coordinator.diagnosis.DurationHistogram;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;

/** A value for each {@link Counter}. It outlives the leaders that add to it. */
public final class Counters {

  private final long[] values = new long[Counter.values().length];
  private final DurationHistogram commitDurations = new DurationHistogram();

  public void increment(Counter counter) {
    add(counter, 1);
  }

  public @SuppressWarnings("EnumOrdinal") // An EnumMap would box on the hot path.
  void add(Counter counter, long amount) {
    values[counter.ordinal()] += amount;
  }

  @SuppressWarnings("EnumOrdinal")
  public long getCount(Counter counter) {
    return values[counter.ordinal()];
  }

  public void recordCommitDuration(long durationMs) {
    add(Counter.COMMIT_DURATION_MS, durationMs);
    commitDurations.recordDuration(durationMs);
  }

  public Map<Long, Long> copyCommitDurationCounts() {
    return commitDurations.copyCounts();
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
