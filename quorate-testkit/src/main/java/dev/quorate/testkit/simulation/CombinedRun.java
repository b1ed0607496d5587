package dev.quorate.testkit.simulation;

import dev.quorate.client.DatabaseIdentity;
import dev.quorate.protocol.ResourceName;
import dev.quorate.server.admin.ResourceMove;
import dev.quorate.testkit.simulation.cluster.ReplicaAudit;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.cluster.SimulatedLeaders;
import dev.quorate.testkit.simulation.cluster.SimulatedNode;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import dev.quorate.testkit.simulation.service.FinalAudit;
import dev.quorate.testkit.simulation.service.ModelDatabase;
import dev.quorate.testkit.simulation.service.ServiceInstance;
import dev.quorate.testkit.simulation.service.Services;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Rounds of new groups, moves and repairs under load and faults, each with a forced recovery that
 * loses some of them. The databases keep checkpoints, and the moves are the production command's.
 */
final class CombinedRun {
  private static final int ROUND_COUNT = 3;
  private static final int MAX_GROUP_COUNT = 4;
  private static final Duration REPAIR_DELAY = Duration.ofSeconds(1);
  private static final int MAX_DISK_DELAY_MS = 1_500;
  private static final int PROBE_TIMEOUT_MS = 12_000;
  private static final int COMMAND_TIMEOUT_MS = 30_000;

  private final Scheduler scheduler;
  private final History history;
  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final Services services;
  private final FaultInjector faults;
  private final List<ResourceName> resourceNames;
  private final LogLoss logLoss;
  private final List<LogLoss.Backup> backups = new ArrayList<>();

  CombinedRun(
      Scheduler scheduler,
      History history,
      Scenario scenario,
      SimulatedCluster cluster,
      Services services,
      FaultInjector faults) {
    this.scheduler = scheduler;
    this.history = history;
    this.scenario = scenario;
    this.cluster = cluster;
    this.services = services;
    this.faults = faults;
    resourceNames = services.listDatabases().stream().map(ModelDatabase::getName).toList();
    logLoss = new LogLoss(scheduler, history, cluster, resourceNames);
  }

  /** Throws {@link InvariantViolation} if a check fails. */
  void runRounds() {
    history.recordNote("start of the combined run: " + scenario);
    services.listDatabases().forEach(ModelDatabase::enableCheckpoints);
    if (scheduler.drawChance(0.3)) {
      services.enableBusinessKeys();
    }
    cluster.configureRepair(/* zoneCount= */ 0, REPAIR_DELAY);
    cluster.startFoundingNodes();
    for (int round = 0; round < ROUND_COUNT; round++) {
      history.recordNote("start of round " + round);
      services.startLoad(scenario.ratePerS());
      if (scheduler.drawChance(0.3)) {
        services.scheduleDeclarationChange();
      }
      if (cluster.getGroupCount() == 1 || scheduler.drawChance(0.2)) {
        addGroups(Math.min(1, MAX_GROUP_COUNT - cluster.getGroupCount()));
      }
      runMovesUnderFaults();
      loseEntries();
      runMovesUnderFaults();
      repairAndAudit();
    }
  }

  private void loseEntries() {
    if (scenario.faultKinds().contains(FaultKind.SLOW_DISK)) {
      scheduler.runFor(MAX_DISK_DELAY_MS);
    }
    backups.add(logLoss.createBackup());
    @Nullable SimulatedNode survivor = null;
    if (scheduler.drawChance(0.6)) {
      survivor = scheduler.drawElement(scheduler.drawElement(backups.getLast().votersByGroupId()));
      history.recordNote("node " + survivor.getId() + " stops until the recovery");
      survivor.setLost(true);
    } else if (scheduler.drawChance(0.2)) {
      addGroups(Math.min(1, MAX_GROUP_COUNT - cluster.getGroupCount()));
    }
    // A paused instance misses the moves that the recovery loses.
    List<SimulatedProcess> pausedProcesses =
        services.getInstances().stream()
            .map(ServiceInstance::getProcess)
            .filter(_ -> scheduler.drawChance(0.3))
            .toList();
    pausedProcesses.forEach(SimulatedProcess::pause);
    runMovesUnderFaults();
    int groupCount = cluster.getGroupCount();
    if (survivor != null) {
      logLoss.loseMajority(backups.getLast(), survivor);
    } else {
      logLoss.restoreBackup(scheduler.drawElement(backups), scheduler.drawChance(0.5));
    }
    if (cluster.getGroupCount() < groupCount) {
      addGroups(groupCount - cluster.getGroupCount());
      services.getInstances().forEach(CombinedRun::restartInstance);
    }
    pausedProcesses.forEach(
        process -> scheduler.schedule(scheduler.drawDelayNanos(10, 2_000), process::resume));
    new FinalAudit(services).waitUntilEmpty("EveryGroupRecovers", cluster::listDegradedGroupIds);
  }

  private void addGroups(int addedGroupCount) {
    ClusterGrowth growth =
        new ClusterGrowth(scheduler, cluster, history, List.of(), addedGroupCount);
    growth.continueAddition();
    growth.finishOperations(new FinalAudit(services));
  }

  /** A short timeout interrupts a command, and the end of the phase may leave a move unfinished. */
  private void runMovesUnderFaults() {
    faults.start(List.copyOf(scenario.faultKinds()), scenario.meanFaultGapMs());
    long endNanos =
        scheduler.getTimeNanos()
            + TimeUnit.MILLISECONDS.toNanos(scheduler.getRandom().nextInt(scenario.durationMs()));
    do {
      scheduler.runFor(scheduler.getRandom().nextInt(800));
      var _ =
          tryMove(
              scheduler.drawElement(resourceNames),
              scheduler.drawElement(List.of(100, 1_000, 2_000)));
    } while (scheduler.getTimeNanos() < endNanos);
    scheduler.runFor(scheduler.drawElement(List.of(0, 100, 1_500)));
    faults.stop();
  }

  /** Returns the failure of {@code quorate resources move} to a random group, or null. */
  private @Nullable IOException tryMove(ResourceName name, int timeoutMs) {
    int targetGroupId = scheduler.getRandom().nextInt(cluster.getGroupCount());
    history.recordNote("command: move %s to group %d".formatted(name, targetGroupId));
    try {
      ResourceMove.moveResource(new SimulatedLeaders(cluster, timeoutMs), name, targetGroupId);
      return null;
    } catch (IOException failure) {
      history.recordNote("the command has failed: " + failure.getMessage());
      return failure;
    }
  }

  /** A new instance shows a lost move that the running ones have already followed. */
  private void repairAndAudit() {
    history.recordNote("start of the fault-free phase");
    services.stopLoad();
    scheduler.runFor(2_000); // Every paused instance resumes.
    FinalAudit audit = new FinalAudit(services);
    audit.waitUntilEmpty("EveryGroupRecovers", cluster::listDegradedGroupIds);
    for (ModelDatabase database : services.listDatabases()) {
      restartInstance(
          scheduler.drawElement(
              services.getInstances().stream()
                  .filter(each -> each.getDatabase().equals(database))
                  .toList()));
      if (!isUsable(database, audit)) {
        repairResource(database, audit);
      }
    }
    ReplicaAudit replicas = new ReplicaAudit(cluster);
    if (!scheduler.runUntil(() -> replicas.listBusyReplicas().isEmpty(), PROBE_TIMEOUT_MS)) {
      // No instance shows that a former owner has lost a move, so the runbook moves every resource.
      resourceNames.forEach(name -> tryMove(name, COMMAND_TIMEOUT_MS));
    }
    audit.waitUntilSettled();
    audit.waitUntilEmpty("NoStateRemains", replicas::listBusyReplicas);
    audit.checkRows();
    replicas.checkReplicas();
    audit.resetRows();
  }

  /** Follows the manual: one move, and a rebind only if a refusal asks for that. */
  private void repairResource(ModelDatabase database, FinalAudit audit) {
    IOException failure = tryMove(database.getName(), COMMAND_TIMEOUT_MS);
    if (failure == null && isUsable(database, audit)) {
      return;
    } else if (database.getLastRefusal().contains("last used before the resource's latest move")) {
      rebindResource(database.getName());
      failure = tryMove(database.getName(), COMMAND_TIMEOUT_MS);
      if (isUsable(database, audit)) {
        return;
      }
    }
    throw new InvariantViolation(
        "OneMoveRepairsAResource",
        "%s: the command's failure is %s, the last refusal is '%s', and the moves are %s"
            .formatted(
                database.getName(),
                failure,
                database.getLastRefusal(),
                listUnfinishedMoves(database)));
  }

  private boolean isUsable(ModelDatabase database, FinalAudit audit) {
    return audit.probeInstances(database, PROBE_TIMEOUT_MS)
        && listUnfinishedMoves(database).isEmpty();
  }

  private List<String> listUnfinishedMoves(ModelDatabase database) {
    return ClusterGrowth.listUnfinishedMoves(cluster, List.of(database.getName()));
  }

  private void rebindResource(ResourceName name) {
    history.recordNote("command: rebind " + name);
    long commandId = scheduler.getTimeNanos();
    for (int groupId = 0; groupId < cluster.getGroupCount(); groupId++) {
      cluster.runOnLeader(
          groupId,
          group ->
              group
                  .getCoordinator()
                  .getInspector()
                  .rebindResource(name, DatabaseIdentity.computeId(name.value()), commandId));
    }
    scheduler.runFor(2_000);
  }

  private static void restartInstance(ServiceInstance instance) {
    instance.getProcess().kill();
    instance.restart();
  }
}
