package dev.quorate.testkit.report;

import dev.quorate.testkit.history.AcquireRecord;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DeliveryRecord;
import dev.quorate.testkit.history.Ending;
import dev.quorate.testkit.history.History;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.Settlements;
import dev.quorate.testkit.history.TransactionRecord;
import dev.quorate.testkit.workload.Subset;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Measures one load in two parallel passes over its history. The first finds the drains, which
 * decide what the second excludes.
 */
public final class HistoryAnalysis {
  private static final long FAILED_REQUEST_WINDOW_S = 10;

  /** An arrival shortly before a leader fails may be the one that waits longest. */
  private static final long FAILOVER_LEAD_US = 100_000;

  private static final long FAILOVER_TRIAL_US = 2_000_000;

  private final RunLog log;
  private final History history;
  private final Interval measuredInterval;
  private final Settlements settlements;
  private final DrainAnalysis drains;
  private final Eligibility eligibility;
  private final FaultImpact impact;
  private final BeginMeter beginMeter;
  private final OutageMeter outageMeter;
  private final SubsetMeter overallMeter;
  private final List<SubsetMeter> subsetMeters;
  private final Timeline timeline;
  private final LongAdder arrivalCount = new LongAdder();
  private final LongAdder begunCount = new LongAdder();
  private final LongAdder settledCommitCount = new LongAdder();
  private final LongAdder finalBacklogCount = new LongAdder();
  private final LongAdder undecidedCount = new LongAdder();
  private final LongAdder undecidedCommitCount = new LongAdder();
  private final LongAccumulator firstBacklogRefusalUs =
      new LongAccumulator(Math::min, HistoryClock.NEVER);
  private final LatencyHistogram beginLatencies = new LatencyHistogram();
  private final LatencyHistogram failoverLatencies = new LatencyHistogram();
  private final LatencyHistogram recoveryLatencies = new LatencyHistogram();

  /**
   * Reads the records of {@code history} whose arrival belongs to the load of {@code log}.
   *
   * @param invalidRejectionIds transactions with a rejected delta that the row's value did not
   *     justify
   */
  public HistoryAnalysis(RunLog log, History history, Set<Long> invalidRejectionIds) {
    this.log = log;
    this.history = history;
    measuredInterval = log.getMeasuredInterval();
    settlements = history.readSettlements();
    Catalog catalog = new Catalog(log.workload());
    int databaseCount = catalog.listDatabases().size();
    drains = new DrainAnalysis(log, databaseCount, settlements);
    eligibility = new Eligibility(drains, databaseCount, invalidRejectionIds);
    streamObservations()
        .forEach(
            observation -> {
              drains.recordTransaction(observation);
              eligibility.recordTransaction(observation);
            });

    impact = new FaultImpact(log, catalog, drains);
    beginMeter = new BeginMeter(log, impact.getExemptions());
    outageMeter = new OutageMeter(measuredInterval, databaseCount, impact);
    List<Integer> allPhaseIndexes =
        IntStream.range(0, log.workload().phases().size()).boxed().toList();
    overallMeter =
        new SubsetMeter(
            new Subset(Subset.ALL, allPhaseIndexes, Subset.Level.REQUIRED, Map.of()), log);
    subsetMeters =
        log.workload().expectations().subsets().stream()
            .map(subset -> new SubsetMeter(subset, log))
            .toList();
    timeline = new Timeline(log);
    streamObservations().forEach(this::recordTransaction);
  }

  public Timeline getTimeline() {
    return timeline;
  }

  public Figures computeFigures() {
    double durationS = measuredInterval.getDurationUs() / 1e6;
    IntervalSet omittedIntervals = impact.getExemptionsAndFailovers();
    SubsetFigures overall = overallMeter.computeFigures(omittedIntervals);
    ResourceAnalysis resources = new ResourceAnalysis(log);
    return new Figures(
        arrivalCount.sum() / durationS,
        settledCommitCount.sum() / durationS,
        overall.commitShare(),
        overall.p50Ms(),
        overall.p99Ms(),
        overallMeter.computeCommitPercentileMs(99.9),
        beginLatencies.computePercentileMs(50),
        computeAcquireP50Ms(),
        beginMeter.computeMaxBeginMs(List.of(measuredInterval)).getFirst(),
        outageMeter.computeMaxOutageMs(),
        failoverLatencies.computePercentileMs(99),
        Figures.computeShare(undecidedCommitCount.doubleValue(), undecidedCount.sum()),
        beginMeter.computeMaxBeginMs(listFailoverTrials()),
        log.streamEvents(FaultEvent.LeaderFailure.class).count(),
        computeMaxRefusalMs(),
        drains.computeMaxDrainS(),
        recoveryLatencies.computePercentileMs(99),
        drains.computeMaxDuplicateShare(),
        computeMaxFailedRequestsPerS(),
        resources.computePeakBacklogCount(firstBacklogRefusalUs.get()),
        finalBacklogCount.sum(),
        resources.computeCoordinatorCpuUs(begunCount.sum()),
        resources.computeTotalCpuUs(begunCount.sum()),
        resources.computeMaxGib(Sample.Coordinator::peakRssBytes),
        resources.computeMaxGib(Sample.Coordinator::diskBytes),
        subsetMeters.stream().map(meter -> meter.computeFigures(omittedIntervals)).toList());
  }

  private Stream<Observation> streamObservations() {
    return history
        .streamTransactions()
        .filter(
            transaction ->
                transaction.arrivalTimeUs() >= log.startUs()
                    && transaction.arrivalTimeUs() < measuredInterval.endUs())
        .map(transaction -> new Observation(transaction, settlements.getSettleTimeUs(transaction)));
  }

  private void recordTransaction(Observation observation) {
    TransactionRecord transaction = observation.transaction();
    boolean isEligible = eligibility.isEligible(observation);
    boolean isExpectedToCommit = isEligible && !impact.lacksDependency(observation);
    timeline.recordTransaction(observation);
    outageMeter.recordTransaction(observation, isExpectedToCommit);
    // Phase two of a cold service can lag, which also refuses branches.
    if (transaction.hasBranchResult(BranchResult.BACKLOG_FULL)
        && measuredInterval.containsTime(transaction.arrivalTimeUs())) {
      firstBacklogRefusalUs.accumulate(transaction.arrivalTimeUs());
    }
    if (observation.getActiveEndUs() >= measuredInterval.startUs()) {
      recordFaultResponse(observation, isExpectedToCommit);
    }
    if (measuredInterval.containsTime(transaction.arrivalTimeUs())) {
      recordMeasuredArrival(observation, isEligible);
    }
  }

  private void recordMeasuredArrival(Observation observation, boolean isEligible) {
    TransactionRecord transaction = observation.transaction();
    arrivalCount.increment();
    begunCount.add(transaction.hasBegun() ? 1 : 0);
    settledCommitCount.add(observation.isSettledCommit() ? 1 : 0);
    beginMeter.recordTransaction(transaction);
    if (transaction.hasBegun()) {
      beginLatencies.recordLatencyUs(transaction.beginTimeUs() - transaction.arrivalTimeUs());
    }
    boolean isDue =
        transaction.scriptedEnding() != Ending.ABANDON
            && transaction.arrivalTimeUs() + transaction.scriptedDelayUs()
                < measuredInterval.endUs();
    if (isDue
        && Math.max(observation.getActiveEndUs(), observation.settleTimeUs())
            > measuredInterval.endUs()) {
      finalBacklogCount.increment();
    }
    if (!impact.isExcludedFromSubsets(observation)) {
      overallMeter.recordTransaction(observation, isEligible);
      subsetMeters.forEach(meter -> meter.recordTransaction(observation, isEligible));
    }
  }

  private void recordFaultResponse(Observation observation, boolean isExpectedToCommit) {
    if (impact.isRepliedDuringFailover(observation)) {
      failoverLatencies.recordLatencyUs(observation.getLatencyUs());
    }
    if (isExpectedToCommit && impact.isUndecidedAtLeaderFailure(observation)) {
      undecidedCount.increment();
      undecidedCommitCount.add(observation.isCommitted() ? 1 : 0);
    }
    if (observation.isCommitted()
        && impact.arrivesDuringRecovery(observation)
        && eligibility.isEligible(observation)) {
      recoveryLatencies.recordLatencyUs(observation.getLatencyUs());
    }
  }

  private List<Interval> listFailoverTrials() {
    return log.streamEvents(FaultEvent.LeaderFailure.class)
        .map(FaultEvent.LeaderFailure::timeUs)
        .sorted()
        .filter(
            timeUs ->
                measuredInterval.containsTime(timeUs)
                    && !impact.getExemptions().overlapsRange(timeUs, timeUs))
        .map(timeUs -> new Interval(timeUs - FAILOVER_LEAD_US, timeUs + FAILOVER_TRIAL_US))
        .toList();
  }

  private @Nullable Double computeAcquireP50Ms() {
    LatencyHistogram latencies = new LatencyHistogram();
    history
        .streamRecords(AcquireRecord.FORMAT)
        .filter(acquire -> measuredInterval.containsTime(acquire.startTimeUs()))
        .forEach(acquire -> latencies.recordLatencyUs(acquire.latencyUs()));
    return latencies.computePercentileMs(50);
  }

  private @Nullable Double computeMaxRefusalMs() {
    return log.streamEvents(FaultEvent.MinorityResponse.class)
        .map(response -> response.latencyUs() / 1e3)
        .max(Double::compare)
        .orElse(null);
  }

  private double computeMaxFailedRequestsPerS() {
    Set<Integer> faultedDatabaseIndexes =
        log.streamEvents(FaultEvent.DatabaseFault.class)
            .map(FaultEvent.DatabaseFault::databaseIndex)
            .collect(Collectors.toSet());
    if (faultedDatabaseIndexes.isEmpty()) {
      return 0;
    }
    Map<Integer, List<Long>> failureTimesUs =
        history
            .streamDeliveries()
            .filter(
                delivery ->
                    delivery.result() == DeliveryRecord.Result.FAILED
                        && delivery.timeUs() >= measuredInterval.startUs()
                        && faultedDatabaseIndexes.contains(delivery.databaseIndex()))
            .collect(
                Collectors.groupingBy(
                    DeliveryRecord::databaseIndex,
                    Collectors.mapping(DeliveryRecord::timeUs, Collectors.toList())));
    int maxCount =
        failureTimesUs.values().stream()
            .mapToInt(HistoryAnalysis::countMaxPerWindow)
            .max()
            .orElse(0);
    return (double) maxCount / FAILED_REQUEST_WINDOW_S;
  }

  private static int countMaxPerWindow(List<Long> unsortedTimesUs) {
    long[] timesUs = unsortedTimesUs.stream().mapToLong(Long::longValue).sorted().toArray();
    int maxCount = 0;
    int firstIndex = 0;
    for (int lastIndex = 0; lastIndex < timesUs.length; lastIndex++) {
      while (timesUs[lastIndex] - timesUs[firstIndex] >= FAILED_REQUEST_WINDOW_S * 1_000_000) {
        firstIndex++;
      }
      maxCount = Math.max(maxCount, lastIndex - firstIndex + 1);
    }
    return maxCount;
  }
}
