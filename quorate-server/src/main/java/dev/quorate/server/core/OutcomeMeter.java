package dev.quorate.server.core;

import dev.quorate.coordinator.Counter;
import java.util.function.ToLongFunction;

/** Derives one replica's {@link RecentOutcomes} from its counters. */
final class OutcomeMeter {
  private static final long INTERVAL_MS = 5_000;

  private final ToLongFunction<Counter> counters;
  private RecentOutcomes olderSample = RecentOutcomes.NONE;
  private RecentOutcomes newerSample = RecentOutcomes.NONE;
  private long nextSampleMs = Long.MIN_VALUE;

  OutcomeMeter(ToLongFunction<Counter> counters) {
    this.counters = counters;
  }

  void tick(long nowMs) {
    if (nowMs >= nextSampleMs) {
      nextSampleMs = nowMs + INTERVAL_MS;
      olderSample = newerSample;
      newerSample = readCounters();
    }
  }

  RecentOutcomes getRecentOutcomes() {
    return readCounters().subtractCounts(olderSample);
  }

  private RecentOutcomes readCounters() {
    long refusedCount = counters.applyAsLong(Counter.OVERLOAD_REFUSALS);
    return new RecentOutcomes(
        counters.applyAsLong(Counter.TRANSACTIONS_COMMITTED)
            + counters.applyAsLong(Counter.TRANSACTIONS_ROLLED_BACK)
            + refusedCount,
        counters.applyAsLong(Counter.TRANSACTIONS_TIMED_OUT),
        refusedCount);
  }
}
