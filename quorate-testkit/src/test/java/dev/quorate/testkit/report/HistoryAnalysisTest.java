package dev.quorate.testkit.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.quorate.testkit.check.CheckResult;
import dev.quorate.testkit.check.SafetyCheck;
import dev.quorate.testkit.history.AcquireRecord;
import dev.quorate.testkit.history.BranchRecord;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.DeliveryRecord;
import dev.quorate.testkit.history.Ending;
import dev.quorate.testkit.history.History;
import dev.quorate.testkit.history.RecordWriter;
import dev.quorate.testkit.history.TransactionRecord;
import dev.quorate.testkit.history.TransactionResult;
import dev.quorate.testkit.workload.Statement;
import dev.quorate.testkit.workload.Workload;
import dev.quorate.testkit.workload.WorkloadSource;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Checks each figure against a synthetic history: one arrival every 10 ms, for 20 s. */
class HistoryAnalysisTest {
  private static final long START_US = 1_000_000_000_000L;
  private static final Workload WORKLOAD =
      WorkloadSource.fromText(
              """
      name = "synthetic"
      warmup_s = 2
      load.phases = [{ duration_s = 20, rate_per_s = 100 }]
      topology.stock = { databases = 2, instances = 2 }
      keys.stock = { service = "stock", row_count = 100000 }
      transaction = [{ name = "sale", branches = [{ table = "stock", statement = "counter_delta", delta = -1 }] }]
      [expect]
      max_begin_ms = 2000
      max_outage_ms = 2000
      subset = [{ select = "all", min_commit_share = 0.99, max_p99_ms = 50 }]
      """)
          .parseWorkload();

  /**
   * By default it commits after 4 ms and settles 2 ms later. Arrivals alternate between databases.
   */
  private static final class Arrival {
    final long timeMs;
    final int databaseIndex;
    long row;
    long beginMs;
    long replyMs;
    long settleMs;
    int deliveryCount = 1;
    Ending scriptedEnding = Ending.COMMIT;
    TransactionResult result = TransactionResult.COMMITTED;
    BranchResult branchResult = BranchResult.SUCCEEDED;

    Arrival(long timeMs) {
      this.timeMs = timeMs;
      row = timeMs / 10;
      databaseIndex = (int) (row % 2);
      delayUntil(timeMs);
    }

    boolean isBetween(long fromMs, long toMs) {
      return timeMs >= fromMs && timeMs < toMs;
    }

    void delayUntil(long resumeMs) {
      beginMs = resumeMs + 1;
      replyMs = resumeMs + 4;
      settleMs = resumeMs + 6;
    }

    void failBranch(BranchResult failure) {
      result = TransactionResult.ROLLED_BACK;
      branchResult = failure;
    }
  }

  @TempDir Path directory;
  private final List<FaultEvent> events = new ArrayList<>();
  private Set<Long> invalidRejectionIds = Set.of();

  @Test
  void warmupIsNotMeasured() {
    Figures figures =
        measureHistory(
            arrival -> {
              if (arrival.isBetween(0, 1_000)) {
                arrival.delayUntil(1_900);
              }
            });

    assertThat(figures.offeredPerS()).isEqualTo(100);
    assertThat(figures.settledPerS()).isEqualTo(100);
    assertThat(figures.p999Ms()).isCloseTo(4, within(0.01));
    assertThat(figures.maxBeginMs()).isEqualTo(1);
    assertThat(figures.coordinatorCpuUsPerTransaction()).isCloseTo(100, within(0.01));
    assertThat(figures.failoverP99Ms()).isNull();
    assertThat(Verdict.evaluateFigures(WORKLOAD.expectations(), figures).failedExpectations())
        .isEmpty();
  }

  @Test
  void latenciesOfOneWaitOmitTheWarmup() {
    try (var acquires = new RecordWriter<>(AcquireRecord.FORMAT, directory, "memory")) {
      acquires.writeRecord(new AcquireRecord(toTimeUs(0), 9_000));
      acquires.writeRecord(new AcquireRecord(toTimeUs(1), 9_000));
      acquires.writeRecord(new AcquireRecord(toTimeUs(3_000), 2_000));
    }

    Figures figures = measureHistory(_ -> {});

    assertThat(figures.beginP50Ms()).isEqualTo(1);
    assertThat(figures.acquireP50Ms()).isEqualTo(2);
  }

  @Test
  void commitThatNeverSettlesIsNotThroughput() {
    Figures figures = measureHistory(arrival -> arrival.deliveryCount = arrival.databaseIndex);

    assertThat(figures.settledPerS()).isEqualTo(50);
    assertThat(figures.finalBacklogCount()).isEqualTo(900);
    assertThat(figures.maxBacklogDrainS()).isEqualTo(40);
  }

  @Test
  void failoverCountsForOutageAndBeginButNotForSubsets() {
    events.add(new FaultEvent.LeaderFailure(toTimeUs(10_002)));

    Figures figures =
        measureHistory(
            arrival -> {
              if (arrival.timeMs == 10_000) {
                arrival.failBranch(BranchResult.FAILED);
              } else if (arrival.isBetween(10_010, 13_000)) {
                arrival.delayUntil(13_000);
              }
            });

    assertThat(figures.maxOutageMs()).isEqualTo(3_004);
    assertThat(figures.failoverBeginMs()).containsExactly(2_991.0);
    assertThat(figures.failoverCommitShare()).isZero();
    assertThat(figures.failoverP99Ms()).isGreaterThan(2_900);
    assertThat(figures.subsets().getFirst().commitsPerS()).isCloseTo(100, within(0.2));
    assertThat(Verdict.evaluateFigures(WORKLOAD.expectations(), figures).failedExpectations())
        .containsExactly("max_begin_ms = 2000, actual: 2991", "max_outage_ms = 2000, actual: 3004");
  }

  @Test
  void failedBeginIsChargedUntilTheNextSuccess() {
    Figures figures =
        measureHistory(
            arrival -> {
              if (arrival.isBetween(10_000, 14_000)) {
                arrival.result = TransactionResult.BEGIN_REFUSED;
                arrival.branchResult = BranchResult.NOT_CALLED;
              }
            });

    assertThat(figures.maxBeginMs()).isEqualTo(4_001);
    assertThat(figures.commitShare()).isEqualTo(1_400.0 / 1_800);
  }

  @Test
  void intervalWithoutMajorityIsExempt() {
    events.add(new FaultEvent.LeaderFailure(toTimeUs(5_000)));
    events.add(new FaultEvent.Exemption(createInterval(5_000, 12_000)));

    Figures figures =
        measureHistory(
            arrival -> {
              if (arrival.isBetween(5_000, 12_300)) {
                arrival.delayUntil(12_300);
              }
            });

    assertThat(figures.maxBeginMs()).isEqualTo(301);
    assertThat(figures.maxOutageMs()).isEqualTo(304);
    assertThat(figures.failoverBeginMs()).isEmpty();
  }

  @Test
  void onlyUnjustifiedFailuresLowerTheCommitShare() {
    invalidRejectionIds = Set.of(toTransactionId(5_020));

    Figures figures =
        measureHistory(
            arrival -> {
              switch ((int) arrival.timeMs) {
                case 5_000 -> arrival.failBranch(BranchResult.MISSING_ROW);
                case 5_010, 5_020 -> arrival.failBranch(BranchResult.REJECTED);
                case 5_030 -> arrival.failBranch(BranchResult.LOCK_REFUSED);
                case 5_040 -> {
                  arrival.scriptedEnding = Ending.ROLLBACK;
                  arrival.result = TransactionResult.ROLLED_BACK;
                }
                default -> {}
              }
            });

    assertThat(figures.commitShare()).isEqualTo(1_795.0 / 1_797);
  }

  @Test
  void drainBelongsToTheFaultThatBlockedTheDatabase() {
    events.add(new FaultEvent.DatabaseFault(0, createInterval(4_000, 10_000), true));
    events.add(new FaultEvent.Injection("kill", createInterval(5_000, 6_000), toTimeUs(6_000)));

    Figures figures =
        measureHistory(
            arrival -> {
              if (arrival.databaseIndex == 0 && arrival.isBetween(4_000, 10_000)) {
                arrival.settleMs = arrival.timeMs < 9_000 ? 11_000 : 12_500;
                arrival.deliveryCount = arrival.timeMs < 4_600 ? 2 : 1;
              } else if (arrival.databaseIndex == 0 && arrival.isBetween(10_000, 12_000)) {
                arrival.delayUntil(arrival.timeMs + 76);
              }
            });

    assertThat(figures.maxBacklogDrainS()).isEqualTo(2.5);
    assertThat(figures.maxDuplicatePhaseTwoShare()).isEqualTo(0.1);
    assertThat(figures.recoveryP99Ms()).isCloseTo(80, within(0.1));
    assertThat(figures.p999Ms()).isCloseTo(4, within(0.01));
    assertThat(figures.subsets().getFirst().arrivalCount()).isEqualTo(1_800 - 425);
  }

  @Test
  void reportNamesAServiceExitBesideItsViolations() {
    Figures figures = measureHistory(_ -> {});
    String exit = "service-stock-0 exited with code 137";

    Report report = createReportWithViolations(figures, List.of(exit));

    assertThat(report.hasPassed()).isFalse();
    assertThat(report.safetyViolationCount()).isEqualTo(7);
    assertThat(report.inconclusiveSafetyReason()).contains("phase two", exit);
    assertThat(report.formatSummary())
        .containsSequence(
            "Safety      7 violations", "Cause       " + report.inconclusiveSafetyReason());
    assertThat(report.formatJson()).contains("\"inconclusive_safety_reason\":\"the violations");
    assertThat(createReportWithViolations(figures, List.of()).inconclusiveSafetyReason()).isNull();
  }

  private Report createReportWithViolations(Figures figures, List<String> serviceExits) {
    return Report.create(
        new RunLog(WORKLOAD, START_US, toTimeUs(60_000), events, List.of(createSample(0))),
        new Report.Setup("sqlite", "full", false, false, 1, 1, false, 1, 1),
        figures,
        null,
        new CheckResult(Map.of(SafetyCheck.CLEANUP, 7L), List.of(), 0, Set.of(), Map.of()),
        serviceExits,
        serviceExits);
  }

  private Figures measureHistory(Consumer<Arrival> customizer) {
    try (RecordWriter<TransactionRecord> transactions =
            new RecordWriter<>(TransactionRecord.FORMAT, directory, "load");
        RecordWriter<DeliveryRecord> deliveries =
            new RecordWriter<>(DeliveryRecord.FORMAT, directory, "service")) {
      for (long timeMs = 0; timeMs < WORKLOAD.getDurationMs(); timeMs += 10) {
        Arrival arrival = new Arrival(timeMs);
        customizer.accept(arrival);
        transactions.writeRecord(createRecord(arrival));
        for (int count = 0; count < arrival.deliveryCount; count++) {
          deliveries.writeRecord(
              new DeliveryRecord(
                  toTimeUs(arrival.settleMs),
                  arrival.databaseIndex,
                  1,
                  DeliveryRecord.Result.ACCEPTED,
                  LongList.of(toTransactionId(timeMs))));
        }
      }
    }
    RunLog log =
        new RunLog(
            WORKLOAD,
            START_US,
            toTimeUs(60_000),
            events,
            List.of(createSample(0), createSample(30_000)));
    return new HistoryAnalysis(log, new History(directory), invalidRejectionIds).computeFigures();
  }

  private static TransactionRecord createRecord(Arrival arrival) {
    BranchWrite write =
        new BranchWrite(
            arrival.databaseIndex, 0, Statement.COUNTER_DELTA, -1, LongList.of(arrival.row));
    return new TransactionRecord(
        arrival.result.isDecided() ? toTransactionId(arrival.timeMs) : 0,
        0,
        0,
        false,
        5_000,
        arrival.scriptedEnding,
        0,
        toTimeUs(arrival.timeMs),
        toTimeUs(arrival.beginMs),
        arrival.scriptedEnding,
        toTimeUs(arrival.replyMs - 1),
        arrival.result,
        toTimeUs(arrival.replyMs),
        List.of(new BranchRecord(write, arrival.databaseIndex, arrival.branchResult)));
  }

  /** The coordinator uses 1% of a core. */
  private static Sample createSample(long timeMs) {
    return new Sample(
        toTimeUs(timeMs), 0, 0, 0, 0, 0, List.of(new Sample.Coordinator(1, timeMs * 10, 1, 1, 1)));
  }

  private static Interval createInterval(long startMs, long endMs) {
    return new Interval(toTimeUs(startMs), toTimeUs(endMs));
  }

  private static long toTransactionId(long arrivalMs) {
    return arrivalMs / 10 + 1;
  }

  private static long toTimeUs(long offsetMs) {
    return START_US + offsetMs * 1_000;
  }
}
