package dev.quorate.testkit.report;

import dev.quorate.testkit.history.BranchRecord;
import dev.quorate.testkit.history.TransactionRecord;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the longest interval in which a healthy database commits nothing. An interval starts when a
 * transaction should have committed, so a database that is offered nothing has no outage.
 */
final class OutageMeter {
  /** A thread-safe set of the milliseconds of the measured interval. */
  private final class MillisecondSet {
    private final AtomicLongArray words = new AtomicLongArray(durationMs / Long.SIZE + 1);

    void addTime(long timeUs) {
      if (interval.containsTime(timeUs)) {
        int offsetMs = (int) ((timeUs - interval.startUs()) / 1_000);
        if (!containsOffset(offsetMs)) {
          words.accumulateAndGet(offsetMs / Long.SIZE, 1L << offsetMs, (word, bit) -> word | bit);
        }
      }
    }

    boolean containsOffset(int offsetMs) {
      return (words.get(offsetMs / Long.SIZE) & 1L << offsetMs) != 0;
    }
  }

  private final Interval interval;
  private final int durationMs;
  private final FaultImpact impact;
  private final List<MillisecondSet> dueTimes;
  private final List<MillisecondSet> commitTimes;

  OutageMeter(Interval interval, int databaseCount, FaultImpact impact) {
    this.interval = interval;
    this.impact = impact;
    durationMs = (int) (interval.getDurationUs() / 1_000);
    dueTimes = Stream.generate(MillisecondSet::new).limit(databaseCount).toList();
    commitTimes = Stream.generate(MillisecondSet::new).limit(databaseCount).toList();
  }

  /** Thread-safe. */
  void recordTransaction(Observation observation, boolean isExpectedToCommit) {
    TransactionRecord transaction = observation.transaction();
    for (BranchRecord branch : transaction.branches()) {
      if (isExpectedToCommit) {
        dueTimes
            .get(branch.write().databaseIndex())
            .addTime(transaction.arrivalTimeUs() + transaction.scriptedDelayUs());
      }
      if (observation.isCommitted()) {
        commitTimes.get(branch.write().databaseIndex()).addTime(transaction.replyTimeUs());
      }
    }
  }

  double computeMaxOutageMs() {
    return IntStream.range(0, dueTimes.size())
        .parallel()
        .map(this::computeMaxOutageMs)
        .max()
        .orElse(0);
  }

  private int computeMaxOutageMs(int databaseIndex) {
    IntervalSet excusedOutages = impact.collectExcusedOutages(databaseIndex);
    int maxOutageMs = 0;
    int outageMs = 0;
    for (int offsetMs = 0; offsetMs < durationMs; offsetMs++) {
      long timeUs = interval.startUs() + offsetMs * 1_000L;
      if (commitTimes.get(databaseIndex).containsOffset(offsetMs)
          || excusedOutages.overlapsRange(timeUs, timeUs)) {
        outageMs = 0;
      } else if (outageMs > 0 || dueTimes.get(databaseIndex).containsOffset(offsetMs)) {
        outageMs++;
        maxOutageMs = Math.max(maxOutageMs, outageMs);
      }
    }
    return maxOutageMs;
  }
}
