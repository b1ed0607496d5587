package dev.quorate.spring.internal.admission;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Limits the global transactions that the requests of one service run at once, but only during an
 * overload. No request waits here, because it would occupy a thread. Thread-safe.
 *
 * <p>The queues of a service are in its web server, its pools, its databases and the services that
 * it calls. So the evidence is the {@link BacklogTrend} of all of them together, which slow work
 * alone does not raise. See journal/decisions/runtime/service-admission.md.
 */
public final class ServiceAdmission {
  private static final Logger LOGGER = LoggerFactory.getLogger(ServiceAdmission.class);

  private static final long INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long MAX_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(5);
  private static final int NO_LIMIT = Integer.MAX_VALUE;
  private static final int MIN_LIMIT = 16;
  private static final double MIN_TARGET_LATENCY_S = 0.25;

  /** With this share of the threads busy, requests queue in the web server. */
  private static final double EXHAUSTED_THREAD_SHARE = 0.9;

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
    long fastestSuccessNanos = BacklogTrend.NO_SUCCESS;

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
  private final IntSupplier serverQueueLength;
  private final BacklogTrend trend = new BacklogTrend();
  private Interval interval;
  private int openCount;
  private int limit = NO_LIMIT;

  /** How long the limit has refused nothing. */
  private long unusedLimitNanos;

  /** The mean latency of the intervals in which the service kept up. */
  private double healthyLatencyS;

  private double targetLatencyS;

  /** What a reduced limit is compared with. */
  private Measurement reference = Measurement.NONE;

  /**
   * @param tolerance how long the service falls behind before the first refusal; zero for never
   * @param threadCount the most requests that the web server runs at once
   * @param serverQueueLength the requests that wait for one of those threads; 0 if unknown
   * @param clock a monotonic clock in nanoseconds
   */
  public ServiceAdmission(
      Duration tolerance, int threadCount, IntSupplier serverQueueLength, LongSupplier clock) {
    toleranceNanos = tolerance.isZero() ? Long.MAX_VALUE : tolerance.toNanos();
    this.threadCount = threadCount;
    this.serverQueueLength = serverQueueLength;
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
    if (busyThreadCount >= EXHAUSTED_THREAD_SHARE * threadCount) {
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
        unusedLimitNanos = 0;
        adjustLimit(throughput, latencyS);
      } else {
        unusedLimitNanos += elapsedNanos;
      }
      if (limit != NO_LIMIT
          && Math.max(unusedLimitNanos, elapsedNanos) > toleranceNanos + INTERVAL_NANOS) {
        LOGGER.info("This service is no longer overloaded");
        limit = NO_LIMIT;
        unusedLimitNanos = 0;
        trend.restartCount(countBacklog());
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

  private int countBacklog() {
    return openCount + serverQueueLength.getAsInt();
  }

  private void detectOverload(double throughput, double latencyS) {
    BacklogTrend.Sample sample =
        new BacklogTrend.Sample(
            countBacklog(),
            interval.endCount,
            throughput,
            interval.fastestSuccessNanos,
            /* isExhausted= */ 2 * interval.exhaustedRequestCount > interval.requestCount);
    int behindCount = trend.recordSample(sample);
    if (behindCount == 0 && !sample.isExhausted() && interval.endCount > 0) {
      healthyLatencyS =
          healthyLatencyS == 0 ? latencyS : Math.min(latencyS, DECAY_FACTOR * healthyLatencyS);
    }
    if (behindCount * INTERVAL_NANOS >= toleranceNanos
        && openCount > MIN_LIMIT
        && trend.isDelayingAll(sample)) {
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
