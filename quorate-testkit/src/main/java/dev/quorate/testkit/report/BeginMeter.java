package dev.quorate.testkit.report;

import dev.quorate.testkit.history.TransactionRecord;
import dev.quorate.testkit.history.TransactionResult;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/**
 * Measures the time from an arrival to a successful begin. The load does not resubmit an arrival
 * whose begin fails, so such an arrival is charged until the first begin that succeeds after it
 * failed.
 */
final class BeginMeter {
  /** Above this unscaled rate, an explicit refusal counts as a timely answer. */
  private static final double PEAK_RATE_PER_S = 40_000;

  private static final long NONE = Long.MAX_VALUE;

  private final RunLog log;
  private final IntervalSet exemptions;

  /** Indexed by the millisecond of the arrival: the earliest success, and the latest answer. */
  private final AtomicLongArray firstSuccessTimesUs;

  private final AtomicLongArray lastAnswerTimesUs;
  private final AtomicLongArray lastFailureTimesUs;

  BeginMeter(RunLog log, IntervalSet exemptions) {
    this.log = log;
    this.exemptions = exemptions;
    long[] times = new long[(int) log.workload().getDurationMs() + 1];
    lastAnswerTimesUs = new AtomicLongArray(times);
    lastFailureTimesUs = new AtomicLongArray(times);
    Arrays.fill(times, NONE);
    firstSuccessTimesUs = new AtomicLongArray(times);
  }

  /** Takes an arrival of the measured interval. Thread-safe. */
  void recordTransaction(TransactionRecord transaction) {
    int offsetMs = toOffsetMs(transaction.arrivalTimeUs());
    boolean isPermittedRefusal =
        transaction.result() == TransactionResult.BEGIN_REFUSED
            && log.workload().phases().get(transaction.phaseIndex()).unscaledRatePerS()
                > PEAK_RATE_PER_S;
    (transaction.hasBegun() || isPermittedRefusal ? lastAnswerTimesUs : lastFailureTimesUs)
        .accumulateAndGet(offsetMs, transaction.beginTimeUs(), Math::max);
    if (transaction.hasBegun()) {
      firstSuccessTimesUs.accumulateAndGet(offsetMs, transaction.beginTimeUs(), Math::min);
    }
  }

  /** Returns the longest time to begin among the arrivals of each of {@code intervals}. */
  List<Double> computeMaxBeginMs(List<Interval> intervals) {
    long[] nextSuccessTimesUs = new long[firstSuccessTimesUs.length()];
    long nextSuccessUs = NONE;
    for (int offsetMs = nextSuccessTimesUs.length - 1; offsetMs >= 0; offsetMs--) {
      nextSuccessUs = Math.min(nextSuccessUs, firstSuccessTimesUs.get(offsetMs));
      nextSuccessTimesUs[offsetMs] = nextSuccessUs;
    }
    return intervals.stream()
        .map(
            interval ->
                IntStream.rangeClosed(toOffsetMs(interval.startUs()), toOffsetMs(interval.endUs()))
                        .mapToLong(offsetMs -> measureBeginUs(offsetMs, nextSuccessTimesUs))
                        .max()
                        .orElse(0)
                    / 1e3)
        .toList();
  }

  private long measureBeginUs(int offsetMs, long[] nextSuccessTimesUs) {
    long answerTimeUs = lastAnswerTimesUs.get(offsetMs);
    long failureTimeUs = lastFailureTimesUs.get(offsetMs);
    if (failureTimeUs != 0) {
      long successTimeUs = nextSuccessTimesUs[toOffsetMs(failureTimeUs)];
      long retryEndUs = successTimeUs == NONE ? log.getMeasuredInterval().endUs() : successTimeUs;
      answerTimeUs = Math.max(answerTimeUs, Math.max(failureTimeUs, retryEndUs));
    }
    return exemptions.measureOutsideUs(log.startUs() + offsetMs * 1_000L, answerTimeUs);
  }

  private int toOffsetMs(long timeUs) {
    return Math.clamp((timeUs - log.startUs()) / 1_000, 0, firstSuccessTimesUs.length() - 1);
  }
}
