package dev.quorate.testkit.participant.rpc;

/**
 * The time to let work accumulate between two system calls, which grows with the rate of that work.
 * A packet or a wake-up costs more than the request that it carries, so a busy sender gains much
 * from waiting, and a quiet one would only add latency. An instance belongs to one thread.
 */
final class BatchInterval {
  private static final long SAMPLE_NANOS = 50_000_000;

  private final long maxIntervalNanos;
  private final double lowRatePerS;
  private final double highRatePerS;
  private long sampleStartNanos;
  private long sampleCount;
  private double ratePerS;
  private long intervalNanos;

  /** The interval rises from 0 at {@code lowRatePerS} to its maximum at {@code highRatePerS}. */
  BatchInterval(long maxIntervalNanos, double lowRatePerS, double highRatePerS) {
    this.maxIntervalNanos = maxIntervalNanos;
    this.lowRatePerS = lowRatePerS;
    this.highRatePerS = highRatePerS;
  }

  /** Counts {@code itemCount} items of work, and returns the interval that should follow them. */
  long recordBatch(long itemCount, long nowNanos) {
    long elapsedNanos = nowNanos - sampleStartNanos;
    if (elapsedNanos >= SAMPLE_NANOS || elapsedNanos < 0) {
      double weight = elapsedNanos / (elapsedNanos + 3.0 * SAMPLE_NANOS);
      ratePerS =
          elapsedNanos < 0 ? 0 : ratePerS + weight * (sampleCount * 1e9 / elapsedNanos - ratePerS);
      double level = (ratePerS - lowRatePerS) / (highRatePerS - lowRatePerS);
      intervalNanos = (long) (maxIntervalNanos * Math.max(0, Math.min(1, level)));
      sampleStartNanos = nowNanos;
      sampleCount = 0;
    }
    sampleCount += itemCount;
    return intervalNanos;
  }
}
