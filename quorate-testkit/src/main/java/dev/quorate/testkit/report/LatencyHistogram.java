package dev.quorate.testkit.report;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** A histogram that the threads of a parallel stream fill without contention. */
final class LatencyHistogram {
  private static final int SIGNIFICANT_DIGITS = 3;

  private final Map<Thread, Histogram> histogramsByThread = new ConcurrentHashMap<>();

  void recordLatencyUs(long latencyUs) {
    histogramsByThread
        .computeIfAbsent(Thread.currentThread(), _ -> new Histogram(SIGNIFICANT_DIGITS))
        .recordValue(Math.max(0, latencyUs));
  }

  /** Returns null if nothing was recorded. Call it only after the stream has ended. */
  @Nullable Double computePercentileMs(double percentile) {
    Histogram total = new Histogram(SIGNIFICANT_DIGITS);
    histogramsByThread.values().forEach(total::add);
    return total.getTotalCount() == 0 ? null : total.getValueAtPercentile(percentile) / 1e3;
  }
}
