package dev.quorate.testkit.bench;

import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.testkit.bench.host.Host;
import dev.quorate.testkit.bench.host.HostPlan;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.fault.FaultRunner;
import dev.quorate.testkit.history.History;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.report.FaultEvent;
import dev.quorate.testkit.report.HistoryAnalysis;
import dev.quorate.testkit.report.RunLog;
import dev.quorate.testkit.report.Sample;
import dev.quorate.testkit.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Offers one load to a running deployment, injects its faults, and waits for the drain. */
record LoadDriver(
    Deployment deployment,
    Sampler sampler,
    FaultRunner.Environment faultEnvironment,
    Progress progress) {
  private static final long START_DELAY_US = 200_000;
  private static final long SAMPLE_INTERVAL_US = 500_000;
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration LEADER_TIMEOUT = Duration.ofMinutes(1);

  /** How long the drain may go without progress, beyond the workload's own delays. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(90);

  /**
   * A finished load.
   *
   * @param failures why it did not run to its end or did not drain
   */
  record Outcome(RunLog log, List<String> failures) {}

  /** Runs {@code workload} with its faults, and prints progress. */
  Outcome runLoad(Workload workload) {
    return runLoad(
        workload,
        sample -> {
          progress.printSample(sample);
          return false;
        });
  }

  /** Runs {@code workload}, but ends it early once a sample satisfies {@code isOverloaded}. */
  Outcome runLoad(Workload workload, Predicate<Sample> isOverloaded) {
    ClusterStatus layout = faultEnvironment.observer().awaitLeaders(LEADER_TIMEOUT);
    long startUs = HistoryClock.getTimeUs() + START_DELAY_US;
    progress.startClock(startUs, sampler.takeSample());
    deployment.runOnHosts(
        HostPlan::hasLoadWorker, host -> host.startLoad(workload.phases(), startUs));
    FaultRunner faultRunner = new FaultRunner(faultEnvironment, workload.faults(), layout, startUs);
    List<String> failures = new ArrayList<>();
    long endUs = startUs + workload.getDurationMs() * 1_000;
    for (long nowUs = startUs;
        nowUs < endUs && failures.isEmpty();
        nowUs = HistoryClock.getTimeUs()) {
      Tasks.sleepUntil(
          Math.min(
              endUs,
              nowUs + SAMPLE_INTERVAL_US - Math.floorMod(nowUs - startUs, SAMPLE_INTERVAL_US)));
      if (isOverloaded.test(sampler.takeSample())) {
        deployment.runOnHosts(HostPlan::hasLoadWorker, Host::stopLoad);
        failures.add("the backlog grew without bound");
      }
    }
    List<FaultEvent> faultEvents = faultRunner.awaitEvents();
    if (!awaitInitiators()) {
      failures.add("some initiators never got a reply");
    }
    sampler.takeSample();
    Tasks.sleepUntil(sampler.getLastAbandonedDeadlineUs());
    failures.addAll(awaitDrain());
    return new Outcome(
        new RunLog(workload, startUs, HistoryClock.getTimeUs(), faultEvents, sampler.listSamples()),
        failures);
  }

  /** Waits until the coordinators hold no transaction, and returns the reason if they still do. */
  List<String> awaitDrain() {
    Duration timeout = computeStallTimeout();
    long pendingCount = Long.MAX_VALUE;
    // Groups answer at different times, so one status can miss an outcome that moves between them.
    for (int idleCount = 0; idleCount < 2; idleCount += pendingCount == 0 ? 1 : 0) {
      long limit = Math.max(0, pendingCount - 1);
      Optional<ClusterStatus> status =
          faultEnvironment
              .observer()
              .awaitStatus(
                  timeout,
                  candidate -> candidate.isAvailable() && countPending(candidate) <= limit);
      if (status.isEmpty()) {
        return List.of(
            "the drain made no progress for %d s: %s"
                .formatted(
                    timeout.toSeconds(),
                    pendingCount == Long.MAX_VALUE
                        ? "a group has no leader"
                        : pendingCount + " transactions and branches are pending"));
      }
      pendingCount = countPending(status.get());
      Tasks.sleepFor(DRAIN_POLL_INTERVAL);
    }
    return List.of();
  }

  HistoryAnalysis analyzeHistory(RunLog log, Set<Long> invalidRejectionIds) {
    return new HistoryAnalysis(
        log, new History(deployment.collectHistory(), log.startUs()), invalidRejectionIds);
  }

  /** A repeated begin may leave an empty transaction, which ends only at its timeout. */
  private Duration computeStallTimeout() {
    Workload workload = deployment.catalog().getWorkload();
    long maxTimeoutUs =
        workload.transactionTypes().stream()
            .mapToLong(type -> type.timeout().maximumUs())
            .max()
            .orElse(0);
    return STALL_TIMEOUT.plusMillis((maxTimeoutUs + workload.computeMaxScriptedDelayUs()) / 1_000);
  }

  private boolean awaitInitiators() {
    long timeoutMs = computeStallTimeout().toMillis();
    return !Tasks.mapInParallel(
            deployment.selectMachines(HostPlan::hasLoadWorker),
            machine -> machine.getHost().awaitIdle(timeoutMs))
        .contains(false);
  }

  private static long countPending(ClusterStatus status) {
    return status.groups().stream()
        .mapToLong(
            group ->
                group.openTransactionCount()
                    + group.unsettledTransactionCount()
                    + group.sumBacklog())
        .sum();
  }
}
