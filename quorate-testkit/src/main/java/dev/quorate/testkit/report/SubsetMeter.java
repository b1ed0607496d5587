package dev.quorate.testkit.report;

import dev.quorate.protocol.toml.TomlTable;
import dev.quorate.testkit.history.TransactionRecord;
import dev.quorate.testkit.workload.Subset;
import dev.quorate.testkit.workload.TransactionType;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Accumulates the figures of one subset. */
final class SubsetMeter {
  private final Subset subset;
  private final RunLog log;
  private final Predicate<TransactionRecord> selector;
  private final boolean[] coversPhase;
  private final LongAdder arrivalCount = new LongAdder();
  private final LongAdder eligibleCount = new LongAdder();
  private final LongAdder eligibleCommitCount = new LongAdder();
  private final LongAdder settledCommitCount = new LongAdder();
  private final LatencyHistogram commitLatencies = new LatencyHistogram();
  private final LatencyHistogram outcomeLatencies = new LatencyHistogram();
  private final LatencyHistogram settleLatencies = new LatencyHistogram();

  SubsetMeter(Subset subset, RunLog log) {
    this.subset = subset;
    this.log = log;
    coversPhase = new boolean[log.workload().phases().size()];
    subset.phaseIndexes().forEach(index -> coversPhase[index] = true);
    int typeIndex =
        log.workload().transactionTypes().stream()
            .map(TransactionType::name)
            .toList()
            .indexOf(subset.select());
    selector =
        switch (subset.select()) {
          case Subset.ALL -> _ -> true;
          case Subset.HOT -> TransactionRecord::isHot;
          case Subset.UNRELATED -> transaction -> !transaction.isHot();
          default -> transaction -> transaction.typeIndex() == typeIndex;
        };
  }

  /** Takes a measured arrival that no fault excludes. Thread-safe. */
  void recordTransaction(Observation observation, boolean isEligible) {
    TransactionRecord transaction = observation.transaction();
    if (!coversPhase[transaction.phaseIndex()] || !selector.test(transaction)) {
      return;
    }
    arrivalCount.increment();
    eligibleCount.add(isEligible ? 1 : 0);
    eligibleCommitCount.add(isEligible && observation.isCommitted() ? 1 : 0);
    settledCommitCount.add(observation.isSettledCommit() ? 1 : 0);
    if (observation.hasReply()) {
      outcomeLatencies.recordLatencyUs(observation.getLatencyUs());
    }
    if (observation.isCommitted()) {
      commitLatencies.recordLatencyUs(observation.getLatencyUs());
    }
    if (transaction.result().isDecided() && observation.settleTimeUs() != 0) {
      settleLatencies.recordLatencyUs(
          Math.min(observation.settleTimeUs(), log.endUs()) - transaction.replyTimeUs());
    }
  }

  @Nullable Double computeCommitPercentileMs(double percentile) {
    return commitLatencies.computePercentileMs(percentile);
  }

  SubsetFigures computeFigures(IntervalSet omittedIntervals) {
    long durationUs =
        subset.phaseIndexes().stream()
            .map(index -> log.getMeasuredInterval(log.workload().phases().get(index)))
            .mapToLong(
                interval -> omittedIntervals.measureOutsideUs(interval.startUs(), interval.endUs()))
            .sum();
    return new SubsetFigures(
        subset.select(),
        subset.phaseIndexes(),
        TomlTable.formatConstant(subset.level()),
        arrivalCount.sum(),
        eligibleCount.sum(),
        Figures.computeShare(eligibleCommitCount.doubleValue(), eligibleCount.sum()),
        settledCommitCount.sum() * 1e6 / Math.max(1, durationUs),
        commitLatencies.computePercentileMs(50),
        commitLatencies.computePercentileMs(99),
        outcomeLatencies.computePercentileMs(99),
        settleLatencies.computePercentileMs(99));
  }
}
