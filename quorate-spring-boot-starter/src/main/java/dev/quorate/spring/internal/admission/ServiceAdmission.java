package dev.quorate.spring.internal.admission;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the global transactions that the requests of one service run at once, but only during an
 * overload. No request waits here, because it would occupy a thread. Thread-safe.
 *
 * <p>The queues of a service are in its web server, its pools, its databases and the services that
 * it calls, where nothing measures them. So the evidence is that the service keeps falling behind,
 * which slow work alone does not cause. See journal/decisions/runtime/service-admission.md.
 */
public final class ServiceAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceAdmission.class);

  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int NO_LIMIT = Integer.MAX_VALUE;
  private static final int MIN_LIMIT = 16;
  private static final long NO_SUCCESS = Long.MAX_VALUE;
  private static final double MIN_TARGET_LATENCY_S = 0.25;

  /** A smaller change of the throughput or of the open transactions is noise. */
  private static final double SIGNIFICANT_SHARE = 0.1;

  /** The rest of the threads refuse the excess, and serve the requests without a transaction. */
  private static final double MAX_THREAD_SHARE = 0.75;

  /** A reduction of the limit by this share is large enough to show its effect. */
  private static final double MEASURABLE_REDUCTION_SHARE = 0.25;

  /** The factor per interval by which old measurements lose their effect. */
  private static final double DECAY_FACTOR = 1.05;

  /** What has happened since the last decision. */
  private static final class Interval {
    final long startNanos;
    final int initialOpenCount;
    int requestCount;
    int exhaustedRequestCount;
    int refusalCount;
    int endCount;
    long totalLatencyNanos;
    long fastestSuccessNanos = NO_SUCCESS;

    Interval(long startNanos, int initialOpenCount) {
      this.startNanos = startNanos;
      this.initialOpenCount = initialOpenCount;
    }
  }

  private record Measurement(int limit, double throughput, double latencyS) {
    static final Measurement NONE = new Measurement(0, 0, 0);
  }

  private final LongSupplier clock;
  private final long toleranceNanos;
  private final int threadCount;
  private Interval interval;
  private int openCount;
  private int limit = NO_LIMIT;

  /** Without a limit, how long the service has fallen behind. With one, how long it has not. */
  private long evidenceNanos;

  /** The highest rate since the service began to fall behind, in transactions per second. */
  private double peakThroughput;

  // From the intervals in which the service kept up.
  private long healthyFastestNanos;
  private double healthyLatencyS;

  private double targetLatencyS;

  /** What a reduced limit is compared with. */
  private Measurement reference = Measurement.NONE;

  /**
   * @param tolerance how long the service falls behind before the first refusal; zero for never
   * @param threadCount the most requests that the web server runs at once
   * @param clock a monotonic clock in nanoseconds
   */
  public ServiceAdmission(Duration tolerance, int threadCount, LongSupplier clock) {
    toleranceNanos = tolerance.isZero() ? Long.MAX_VALUE : tolerance.toNanos();
    this.threadCount = threadCount;
    this.clock = clock;
    interval = new Interval(clock.getAsLong(), 0);
  }

  long getTimeNanos() {
    return clock.getAsLong();
  }

  /**
   * Returns whether a transaction may start, in which case {@link #recordEnd} must follow.
   *
   * @param busyThreadCount the requests that are running, with or without a transaction
   */
  synchronized boolean tryStartTransaction(int busyThreadCount) {
    finishIntervalIfDue();
    interval.requestCount++;
    if (busyThreadCount >= (1 - SIGNIFICANT_SHARE) * threadCount) {
      interval.exhaustedRequestCount++;
    }
    if (openCount >= limit) {
      interval.refusalCount++;
      return false;
    }
    openCount++;
    return true;
  }

  synchronized void recordEnd(long latencyNanos, boolean isSuccess) {
    finishIntervalIfDue();
    openCount--;
    interval.endCount++;
    interval.totalLatencyNanos += latencyNanos;
    if (isSuccess) {
      interval.fastestSuccessNanos = Math.min(interval.fastestSuccessNanos, latencyNanos);
    }
  }

  private void finishIntervalIfDue() {
    long nowNanos = clock.getAsLong();
    long elapsedNanos = nowNanos - interval.startNanos;
    if (elapsedNanos < computeIntervalNanos()) {
      return;
    }
    // A stall is no evidence in either direction, but an idle service is not overloaded.
    if (interval.endCount > 0 || openCount == 0) {
      double throughput = interval.endCount * 1e9 / (double) elapsedNanos;
      double latencyS = (double) interval.totalLatencyNanos / 1e9 / Math.max(1, interval.endCount);
      if (limit == NO_LIMIT) {
        detectOverload(throughput, latencyS);
      } else if (interval.refusalCount > 0) {
        evidenceNanos = 0;
        adjustLimit(throughput, latencyS);
      } else {
        evidenceNanos += elapsedNanos;
      }
      if (limit != NO_LIMIT
          && Math.max(evidenceNanos, elapsedNanos) > toleranceNanos + INTERVAL_NANOS) {
        LOGGER.info("This service is no longer overloaded");
        limit = NO_LIMIT;
        evidenceNanos = 0;
        peakThroughput = 0;
      }
    }
    interval = new Interval(nowNanos, openCount);
  }

  /** The effect of a limit shows only in the transactions that it has admitted. */
  private long computeIntervalNanos() {
    if (limit == NO_LIMIT || interval.endCount == 0 || interval.initialOpenCount > limit) {
      return INTERVAL_NANOS;
    }
    long meanLatencyNanos = interval.totalLatencyNanos / interval.endCount;
    return Math.max(INTERVAL_NANOS, Math.min(3 * meanLatencyNanos, MAX_INTERVAL_NANOS));
  }

  private void detectOverload(double throughput, double latencyS) {
    if (!isFallingBehind()) {
      evidenceNanos = 0;
      peakThroughput = 0;
      if (interval.fastestSuccessNanos != NO_SUCCESS) {
        healthyFastestNanos = interval.fastestSuccessNanos;
        healthyLatencyS =
            healthyLatencyS == 0 ? latencyS : Math.min(latencyS, DECAY_FACTOR * healthyLatencyS);
      }
      return;
    }
    // The throughput rises while the code is compiled, and when a stall ends.
    if (throughput > (1 + SIGNIFICANT_SHARE) * peakThroughput) {
      peakThroughput = throughput;
      evidenceNanos = 0;
    }
    evidenceNanos += INTERVAL_NANOS;
    if (evidenceNanos >= toleranceNanos) {
      evidenceNanos = 0;
      targetLatencyS = 0;
      reference = Measurement.NONE;
      adjustLimit(throughput, latencyS);
      LOGGER.warn(
          "This service is overloaded at {} global transactions per second, and refuses the"
              + " excess requests. See quorate.overload-tolerance",
          Math.round(throughput));
    }
  }

  /**
   * Once all threads are busy, the excess queues in the web server. Before that it shows as open
   * transactions, which a slow database also causes, but that leaves the other transactions fast.
   */
  private boolean isFallingBehind() {
    boolean isExhausted = 2 * interval.exhaustedRequestCount > interval.requestCount;
    boolean isGrowing =
        openCount - interval.initialOpenCount > SIGNIFICANT_SHARE * interval.endCount;
    return openCount > MIN_LIMIT
        && (isExhausted || (isGrowing && interval.fastestSuccessNanos / 2 > healthyFastestNanos));
  }

  /**
   * By Little's law, this limit gives a saturated service the target latency, and grows if it is
   * what bounds the throughput. Work that takes longer by itself would make it shrink without end,
   * so the target rises if a lower limit has cost throughput instead of latency.
   */
  private void adjustLimit(double throughput, double latencyS) {
    targetLatencyS /= DECAY_FACTOR;
    if (openCount <= limit && limit != NO_LIMIT) {
      boolean isReduced = limit <= (1 - MEASURABLE_REDUCTION_SHARE) * reference.limit();
      double unchangedShare = 1 - MEASURABLE_REDUCTION_SHARE / 2;
      boolean isTooLow =
          isReduced
              && throughput < unchangedShare * reference.throughput()
              && latencyS > unchangedShare * reference.latencyS();
      if (isTooLow || limit == MIN_LIMIT) {
        targetLatencyS = Math.max(targetLatencyS, 2 * latencyS);
      }
      if (isReduced || limit >= reference.limit()) {
        reference = new Measurement(limit, throughput, latencyS);
      }
    }
    targetLatencyS = Math.max(targetLatencyS, Math.max(MIN_TARGET_LATENCY_S, 2 * healthyLatencyS));
    double nextLimit = Math.max(Math.min(limit, openCount) / 2.0, throughput * targetLatencyS);
    limit = (int) Math.max(MIN_LIMIT, Math.min(nextLimit, MAX_THREAD_SHARE * threadCount));
  }
}
