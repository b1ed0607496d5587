package dev.quorate.server.transport;

import dev.quorate.protocol.Batching;
import java.util.concurrent.atomic.LongAdder;

/**
 * Derives a node's {@link Batching load level} from the rate of the requests that callers wait for.
 * Unlike a response time, that rate does not rise with the waits that it causes.
 */
final class LoadLevelMeter {
  /** Up to this rate, a wait would gather too few requests to pay for its latency. */
  static final int MIN_REQUESTS_PER_S = 2_000;

  /** From this rate, turns without a pause would saturate a thread with wake-ups and packets. */
  static final int FULL_REQUESTS_PER_S = 10_000;

  /** The level rises at once and falls slowly, because a burst follows every stall. */
  private static final double DECAY_GAIN = 0.25;

  private final LongAdder requestCount = new LongAdder();
  private volatile double requestsPerS;
  private volatile int level;

  /** Any thread may call it. */
  void recordRequests(int count) {
    requestCount.add(count);
  }

  /** Any thread may call it. */
  int getLevel() {
    return level;
  }

  /** Any thread may call it. */
  int getRequestsPerS() {
    return (int) requestsPerS;
  }

  /** Ends an interval. Only one thread may call it. */
  void updateLevel(long intervalNanos) {
    double sample = 1e9 * (double) requestCount.sumThenReset() / (double) intervalNanos;
    double previousPerS = requestsPerS;
    requestsPerS = Math.max(sample, previousPerS + DECAY_GAIN * (sample - previousPerS));
    double share = (requestsPerS - MIN_REQUESTS_PER_S) / (FULL_REQUESTS_PER_S - MIN_REQUESTS_PER_S);
    level = Math.clamp(Math.round(share * Batching.FULL_LEVEL), 0, Batching.FULL_LEVEL);
  }
}
