package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.Counter;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;

/** A value for each {@link Counter}. It outlives the leaders that add to it. */
public final class Counters {
  private final long[] values = new long[Counter.values().length];

  void increment(Counter counter) {
    add(counter, 1);
  }

  @SuppressWarnings("EnumOrdinal") // An EnumMap would box on the hot path.
  void add(Counter counter, long amount) {
    values[counter.ordinal()] += amount;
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
