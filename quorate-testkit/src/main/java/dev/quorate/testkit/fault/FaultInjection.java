package dev.quorate.testkit.fault;

import dev.quorate.protocol.toml.TomlTable;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.report.FaultEvent;
import dev.quorate.testkit.report.Interval;
import dev.quorate.testkit.workload.Fault;
import dev.quorate.testkit.workload.FaultKind;
import dev.quorate.testkit.workload.FaultTarget;
import dev.quorate.testkit.workload.Workload;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Runs one fault of the workload from start to end, on the calling thread. */
final class FaultInjection {
  private static final long BACKUP_AGE_US = 10_000_000;
  private static final long REPLACEMENT_DELAY_US = 3_000_000;
  private static final long RESET_INTERVAL_US = 1_000_000;

  /** What all faults of a run share. */
  record Context(
      FaultRunner.Environment environment,
      TargetResolver resolver,
      Consumer<FaultEvent> eventSink,
      long loadStartUs) {}

  private final Context context;
  private final Catalog catalog;
  private final FaultActuator actuator;
  private final TargetResolver resolver;
  private final Fault fault;
  private final long durationUs;
  private final long scheduledStartUs;

  FaultInjection(Context context, Fault fault) {
    this.context = context;
    this.fault = fault;
    catalog = context.environment().catalog();
    actuator = context.environment().actuator();
    resolver = context.resolver();
    durationUs = fault.durationMs() * 1_000;
    scheduledStartUs = context.loadStartUs() + fault.atMs() * 1_000;
  }

  void runFault() {
    if (fault.atMs() >= catalog.getWorkload().getDurationMs()) {
      throw new IllegalStateException("at_s is after the end of the load");
    }
    Interval interval =
        switch (fault.target()) {
          case FaultTarget.CoordinatorTarget target -> runOnCoordinators(target);
          case FaultTarget.ServiceTarget target ->
              runOnInstances(
                  target.listInstanceIndexes().stream()
                      .map(index -> catalog.getInstance(target.service(), index).index())
                      .toList());
        };
    context
        .eventSink()
        .accept(
            new FaultEvent.Injection(
                TomlTable.formatConstant(fault.kind()),
                interval,
                fault.kind() == FaultKind.KILL_WITH_BACKLOG
                    ? interval.startUs()
                    : interval.endUs()));
  }

  private Interval runOnCoordinators(FaultTarget.CoordinatorTarget target) {
    Tasks.sleepUntil(scheduledStartUs - (fault.kind() == FaultKind.OLD_DISK ? BACKUP_AGE_US : 0));
    TargetResolver.Resolution resolution = resolver.resolveTarget(target);
    return switch (fault.kind()) {
      case BLOCK_PHASE_TWO ->
          faultInstances(listInstanceIndexes(resolver.listDatabases(resolution)), durationUs);
      case KILL_WITH_BACKLOG -> killWithBacklog(resolution);
      case ADD_GROUPS, REBALANCE, MOVE_RESOURCES ->
          new ClusterOperation(fault, catalog, resolver, this::reportProgress).runOperation();
      case MACHINE_LOSS ->
          faultNodes(resolution, durationUs, startUs -> awaitRepair(resolution.nodeIds(), startUs));
      case RESET_CONNECTIONS -> resetConnections(resolution.nodeIds());
      case ROLLING_RESTART ->
          restartInTurn(
              resolution.nodeIds(),
              nodeId ->
                  faultNodes(
                      resolver.refreshResolution(
                          new TargetResolver.Resolution(List.of(nodeId), List.of())),
                      REPLACEMENT_DELAY_US));
      case OLD_DISK -> {
        applyToNodes(FaultStage.PREPARE, resolution.nodeIds());
        Tasks.sleepUntil(scheduledStartUs);
        yield faultNodes(resolver.refreshResolution(resolution), durationUs);
      }
      default -> faultNodes(resolution, durationUs);
    };
  }

  private Interval runOnInstances(List<Integer> instanceIndexes) {
    Tasks.sleepUntil(scheduledStartUs);
    return switch (fault.kind()) {
      case ROLLING_RESTART ->
          restartInTurn(
              instanceIndexes, index -> faultInstances(List.of(index), REPLACEMENT_DELAY_US));
      case RESET_CONNECTIONS ->
          recordInstanceEvents(instanceIndexes, resetConnections(resolver.listAllNodeIds()));
      default -> faultInstances(instanceIndexes, durationUs);
    };
  }

  private Interval faultNodes(TargetResolver.Resolution resolution, long lengthUs) {
    return faultNodes(resolution, lengthUs, _ -> {});
  }

  /** Calls {@code afterInjection} with the start time of the fault. */
  private Interval faultNodes(
      TargetResolver.Resolution resolution, long lengthUs, LongConsumer afterInjection) {
    QuorumTracker tracker = resolver.tracker();
    List<Integer> isolatedNodeIds =
        QuorumTracker.isolatesNode(fault) ? resolution.nodeIds() : List.of();
    reportProgress(
        "starts on node %s, leading %d groups"
            .formatted(resolution.nodeIds(), resolution.ledGroupIds().size()));
    tracker.recordInjectionStart(fault, isolatedNodeIds);
    long startUs = HistoryClock.getTimeUs();
    if (!isolatedNodeIds.isEmpty() && !resolution.ledGroupIds().isEmpty()) {
      context.eventSink().accept(new FaultEvent.LeaderFailure(startUs));
    }
    try {
      applyToNodes(FaultStage.INJECT, resolution.nodeIds());
      tracker.recordInjectionEnd(fault, isolatedNodeIds);
      afterInjection.accept(startUs);
      Tasks.sleepUntil(startUs + lengthUs);
    } finally {
      tracker.recordRestorationStart(fault, isolatedNodeIds);
      applyToNodes(FaultStage.RESTORE, resolution.nodeIds());
      tracker.recordRestorationEnd(fault, isolatedNodeIds);
    }
    reportProgress("has ended");
    return new Interval(startUs, HistoryClock.getTimeUs());
  }

  private void awaitRepair(List<Integer> lostNodeIds, long startUs) {
    resolver.tracker().recordMovingReplicas();
    int replicaCount = catalog.getWorkload().replicasPerGroup();
    Predicate<GroupStatus> isRepaired =
        group ->
            group.hasLeader()
                && group.voterNodeIds().size() == replicaCount
                && Collections.disjoint(group.listMemberNodeIds(), lostNodeIds);
    ClusterStatus repaired =
        resolver
            .observer()
            .awaitStatus(
                Duration.ofMillis(fault.durationMs()),
                status -> status.groups().stream().allMatch(isRepaired))
            .orElseThrow(
                () -> new IllegalStateException("its replicas were not rebuilt within duration_s"));
    resolver.tracker().setLayout(repaired);
    reportProgress(
        "is repaired after %.1f s".formatted((HistoryClock.getTimeUs() - startUs) / 1e6));
  }

  private Interval faultInstances(List<Integer> instanceIndexes, long lengthUs) {
    long startUs = injectIntoInstances(instanceIndexes);
    Tasks.sleepUntil(startUs + lengthUs);
    actuator.applyToInstances(fault, FaultStage.RESTORE, instanceIndexes);
    reportProgress("has ended");
    return recordInstanceEvents(instanceIndexes, new Interval(startUs, HistoryClock.getTimeUs()));
  }

  private long injectIntoInstances(List<Integer> instanceIndexes) {
    reportProgress("starts on " + instanceIndexes.size() + " instance(s)");
    long startUs = HistoryClock.getTimeUs();
    actuator.applyToInstances(fault, FaultStage.INJECT, instanceIndexes);
    return startUs;
  }

  private Interval killWithBacklog(TargetResolver.Resolution resolution) {
    Workload workload = catalog.getWorkload();
    List<Catalog.Database> databases = resolver.listDatabases(resolution);
    List<Integer> instanceIndexes = listInstanceIndexes(databases);
    double branchCount =
        fault.backlogCount()
            * BacklogEstimate.computeBranchesPerTransaction(
                workload, workload.phases().get(workload.findPhaseIndex(fault.atMs())), databases);
    long blockStartUs = injectIntoInstances(instanceIndexes);
    Duration remainingLoad =
        Duration.ofMillis(
            workload.getDurationMs() - (blockStartUs - context.loadStartUs()) / 1_000);
    boolean hasBacklog =
        resolver
            .observer()
            .awaitStatus(
                remainingLoad,
                status ->
                    resolution.ledGroupIds().stream()
                            .map(status.groups()::get)
                            .mapToLong(GroupStatus::sumBacklog)
                            .sum()
                        >= branchCount)
            .isPresent();
    LongConsumer unblock =
        blockEndUs -> {
          actuator.applyToInstances(fault, FaultStage.RESTORE, instanceIndexes);
          recordInstanceEvents(instanceIndexes, new Interval(blockStartUs, blockEndUs));
        };
    if (!hasBacklog) {
      unblock.accept(HistoryClock.getTimeUs());
      throw new IllegalStateException(
          "the load ended before the backlog reached " + fault.backlogCount() + " transactions");
    }
    return faultNodes(resolution, durationUs, unblock);
  }

  private Interval resetConnections(List<Integer> nodeIds) {
    reportProgress("starts");
    long startUs = HistoryClock.getTimeUs();
    long offsetUs = 0;
    do {
      applyToNodes(FaultStage.REPEAT, nodeIds);
      offsetUs += RESET_INTERVAL_US;
      Tasks.sleepUntil(startUs + Math.min(offsetUs, durationUs));
    } while (offsetUs < durationUs);
    return new Interval(startUs, HistoryClock.getTimeUs());
  }

  private Interval restartInTurn(List<Integer> targets, Consumer<Integer> restart) {
    long startUs = HistoryClock.getTimeUs();
    Tasks.runInParallel(
        IntStream.range(0, targets.size()).boxed().toList(),
        position -> {
          Tasks.sleepUntil(startUs + durationUs * position / targets.size());
          restart.accept(targets.get(position));
        });
    return new Interval(startUs, HistoryClock.getTimeUs());
  }

  /**
   * A database is faulted if all its instances are, or if a stopped one may hold its write lock.
   */
  private Interval recordInstanceEvents(List<Integer> instanceIndexes, Interval interval) {
    Liveness liveness =
        InstanceState.computeState(0, List.of(fault), /* hasDatabaseServer= */ false).liveness();
    boolean mayHoldWriteLock =
        context.environment().hasSingleWriterDatabases()
            && (liveness == Liveness.PAUSED || liveness == Liveness.POWERLESS);
    instanceIndexes.stream()
        .map(index -> catalog.getInstance(index).database())
        .distinct()
        .forEach(
            database -> {
              List<Integer> allIndexes = listInstanceIndexes(List.of(database));
              if (mayHoldWriteLock || instanceIndexes.containsAll(allIndexes)) {
                context
                    .eventSink()
                    .accept(
                        new FaultEvent.DatabaseFault(
                            database.index(), interval, InstanceState.blocksPhaseTwo(fault)));
              } else {
                allIndexes.stream()
                    .filter(instanceIndexes::contains)
                    .forEach(
                        index ->
                            context
                                .eventSink()
                                .accept(new FaultEvent.InstanceFault(index, interval)));
              }
            });
    return interval;
  }

  private List<Integer> listInstanceIndexes(List<Catalog.Database> databases) {
    return databases.stream()
        .flatMap(database -> catalog.listInstances(database.index()).stream())
        .map(Catalog.Instance::index)
        .toList();
  }

  private void applyToNodes(FaultStage stage, List<Integer> nodeIds) {
    Tasks.runInParallel(nodeIds, nodeId -> actuator.applyToNode(fault, stage, nodeId));
  }

  private void reportProgress(String message) {
    context.environment().progressSink().accept(fault.formatLabel() + " " + message);
  }
}
