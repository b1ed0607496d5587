package dev.quorate.testkit.simulation;

import dev.quorate.client.ClientConfig;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.testkit.simulation.cluster.LimitChoice;
import dev.quorate.testkit.simulation.cluster.ReplicaAudit;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import dev.quorate.testkit.simulation.runtime.Network;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.service.FinalAudit;
import dev.quorate.testkit.simulation.service.ModelDatabase;
import dev.quorate.testkit.simulation.service.OverloadTrial;
import dev.quorate.testkit.simulation.service.OverloadTrial.Bottleneck;
import dev.quorate.testkit.simulation.service.ServiceInstance;
import dev.quorate.testkit.simulation.service.ServiceInstance.Defect;
import dev.quorate.testkit.simulation.service.Services;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run: load under faults, then a fault-free phase in which everything must settle. */
public final class Simulation {
  /** Host ids: the nodes from 1, one joining node, and then the service instances. */
  private static final int FIRST_INSTANCE_HOST_ID = 10;

  private static final int WARM_UP_MS = 500;
  private static final int FAILOVER_TRIAL_MS = 3_000;
  private static final int SEEDS_PER_OVERLOAD_TRIAL = 125;
  private static final int SEEDS_PER_RECOVERY_TRIAL = 25;
  private static final int SEEDS_PER_UPGRADE_RUN = 10;
  private static final int SEEDS_PER_KEYED_RUN = 10;
  private static final int SEEDS_PER_REPAIR_RUN = 10;
  private static final int SEEDS_PER_GROWTH_RUN = 10;
  private static final int SEEDS_PER_COMBINED_RUN = 10;

  /** What a run does besides its load and faults. */
  private enum Operation {
    NONE,
    FORMAT_SWITCH,
    NODE_LOSS,
    GROWTH,
    COMBINED
  }

  private final Scheduler scheduler;
  private final History history;
  private final @Nullable Bottleneck bottleneck;
  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final @Nullable FormatUpgrade upgrade;
  private final @Nullable NodeLoss nodeLoss;
  private final Services services;
  private final FaultInjector faults;
  private final @Nullable ClusterGrowth growth;

  private Simulation(long seed, @Nullable Consumer<String> trace, Operation operation) {
    scheduler = new Scheduler(seed);
    history = new History(scheduler, trace);
    bottleneck =
        seed % SEEDS_PER_OVERLOAD_TRIAL == 0 && operation != Operation.COMBINED
            ? List.of(Bottleneck.values())
                .get(Math.floorMod(seed / SEEDS_PER_OVERLOAD_TRIAL, Bottleneck.values().length))
            : null;
    scenario =
        bottleneck != null
            ? Scenario.drawOverloadScenario(scheduler)
            : switch (operation) {
              case NODE_LOSS -> Scenario.drawRepairScenario(scheduler);
              case COMBINED -> Scenario.drawCombinedScenario(scheduler);
              default -> Scenario.drawScenario(scheduler);
            };
    int hostCount =
        FIRST_INSTANCE_HOST_ID + scenario.databaseCount() * (scenario.instancesPerDatabase() + 1);
    Network network = new Network(scheduler, hostCount, scenario.networkLatencyNanos());
    cluster =
        new SimulatedCluster(scheduler, network, history, scenario.clusterSize(), selectLimits());
    upgrade =
        operation == Operation.FORMAT_SWITCH
            ? new FormatUpgrade(
                scheduler,
                cluster,
                Long.bitCount(seed) % 2 == 0 ? FormatVersions.V3 : FormatVersions.V4)
            : null;
    nodeLoss = operation == Operation.NODE_LOSS ? new NodeLoss(scheduler, cluster) : null;
    services =
        new Services(
            scheduler,
            history,
            createInstances(),
            scenario.reservationShare(),
            scenario.readerShare());
    faults = new FaultInjector(scheduler, history, network, cluster, services);
    growth =
        operation == Operation.GROWTH
            ? new ClusterGrowth(
                scheduler,
                cluster,
                history,
                services.listDatabases().stream().map(ModelDatabase::getName).toList(),
                scheduler.drawElement(List.of(1, 2)))
            : null;
  }

  /** Runs one seed on the calling thread. {@code trace} receives a line for each observation. */
  public static SimulationResult runSeed(long seed, @Nullable Consumer<String> trace) {
    Simulation simulation = new Simulation(seed, trace, Operation.NONE);
    return simulation.collectResult(
        seed,
        () -> {
          simulation.runLoad();
          simulation.runFaultFreePhase();
          runAdditionalRuns(seed, trace);
        });
  }

  /** Like {@link #runSeed}, with only a {@link CombinedRun}, for any seed. */
  public static SimulationResult runCombinedSeed(long seed, @Nullable Consumer<String> trace) {
    Simulation simulation = new Simulation(seed, trace, Operation.COMBINED);
    return simulation.collectResult(seed, simulation::runCombinedOperations);
  }

  private static void runAdditionalRuns(long seed, @Nullable Consumer<String> trace) {
    if (seed % SEEDS_PER_COMBINED_RUN == 4) {
      new Simulation(seed, trace, Operation.COMBINED).runCombinedOperations();
    }
    if (seed % SEEDS_PER_RECOVERY_TRIAL == 1) {
      new RecoveryTrial(seed, trace).runTrial();
    }
    if (seed % SEEDS_PER_UPGRADE_RUN == 3) {
      runOperation(seed, trace, Operation.FORMAT_SWITCH);
    }
    if (seed % SEEDS_PER_REPAIR_RUN == 9) {
      runOperation(seed, trace, Operation.NODE_LOSS);
    }
    if (seed % SEEDS_PER_GROWTH_RUN == 2) {
      runOperation(seed, trace, Operation.GROWTH);
    }
    if (seed % SEEDS_PER_KEYED_RUN == 7) {
      Simulation keyedRun =
          new Simulation(
              seed,
              trace,
              seed % (4 * SEEDS_PER_KEYED_RUN) == 7 ? Operation.FORMAT_SWITCH : Operation.NONE);
      keyedRun.services.enableBusinessKeys();
      keyedRun.runLoad();
      keyedRun.runFaultFreePhase();
    }
  }

  private void runCombinedOperations() {
    new CombinedRun(scheduler, history, scenario, cluster, services, faults).runRounds();
  }

  private SimulationResult collectResult(long seed, Runnable run) {
    Optional<Throwable> failure = Optional.empty();
    try {
      run.run();
    } catch (RuntimeException | AssertionError | StackOverflowError e) {
      failure = Optional.of(e);
    }
    return new SimulationResult(
        seed,
        scheduler.getDigest(),
        scheduler.getEventCount(),
        TimeUnit.NANOSECONDS.toMillis(scheduler.getTimeNanos()),
        faults.getFaultCount(),
        history.listTransactionIds().size(),
        history.countCommits(),
        failure);
  }

  private static void runOperation(
      long seed, @Nullable Consumer<String> trace, Operation operation) {
    Simulation run = new Simulation(seed, trace, operation);
    run.runLoad();
    run.runFaultFreePhase();
  }

  private List<ServiceInstance> createInstances() {
    List<ServiceInstance> instances = new ArrayList<>();
    for (int index = 0; index < scenario.databaseCount(); index++) {
      ModelDatabase database =
          new ModelDatabase(new ResourceName("database-" + index), scenario.rowCount(), history);
      for (Defect defect : drawDefects()) {
        int hostId = FIRST_INSTANCE_HOST_ID + instances.size();
        instances.add(
            new ServiceInstance(
                hostId,
                database,
                scheduler,
                upgrade == null ? cluster : upgrade,
                drawClientConfig(),
                defect));
      }
    }
    return instances;
  }

  /** Returns one element for each instance of a database. */
  private List<Defect> drawDefects() {
    List<Defect> defects =
        new ArrayList<>(Collections.nCopies(scenario.instancesPerDatabase(), Defect.NONE));
    if (!scenario.isTrial() && scheduler.drawChance(0.4)) {
      defects.addFirst(scheduler.drawElement(List.of(Defect.values())));
    }
    return defects;
  }

  private LimitChoice selectLimits() {
    if (bottleneck != null) {
      return LimitChoice.DEFAULTS;
    }
    return scenario.isTrial() ? LimitChoice.SMALL_BUFFERS : LimitChoice.SMALL_CAPACITIES;
  }

  private ClientConfig drawClientConfig() {
    ClientConfig.Builder config =
        ClientConfig.builder().setSeeds(cluster.listSeeds()).setConnectTimeout(Duration.ofHours(1));
    if (!scenario.isTrial()) {
      config.setRequestTimeout(
          Duration.ofMillis(scheduler.drawElement(List.of(400, 2_000, 5_000))));
    }
    return config.build();
  }

  private void runLoad() {
    history.recordNote(scenario.toString());
    if (upgrade == null) {
      cluster.startFoundingNodes();
    } else {
      history.recordNote("start of the run with a format switch");
      cluster.startFoundingNodes(upgrade.getInitialVersion());
      upgrade.scheduleSwitch(scenario.durationMs());
      if (scenario.isTrial()) {
        upgrade.upgradeClients(); // Every instance must stay available.
      }
    }
    if (nodeLoss != null) {
      history.recordNote("start of the run with a lost node");
      nodeLoss.loseNode(new FinalAudit(services));
    }
    if (scenario.faultKinds().contains(FaultKind.MOVE_REPLICA)) {
      cluster.startJoiningNode();
    }
    if (growth != null) {
      history.recordNote("start of the run with new groups and moves");
      faults.forbidDataLossWhile(growth::isAddingGroup);
      growth.start();
    }
    // Begins are refused only for a queue that all transactions meet.
    if (bottleneck != Bottleneck.APPLICATION_QUEUE) {
      services.startLoad(scenario.ratePerS());
    }
    if (bottleneck != null) {
      runOverloadTrial(bottleneck);
    } else if (scenario.isTrial()) {
      scheduler.runFor(WARM_UP_MS);
      services.startAvailabilityProbes();
      scheduler.runFor(scheduler.getRandom().nextInt(WARM_UP_MS));
      faults.failOneLeader();
      scheduler.runFor(FAILOVER_TRIAL_MS);
    } else {
      if (scheduler.drawChance(0.3)) {
        services.scheduleDeclarationChange();
      }
      faults.start(List.copyOf(scenario.faultKinds()), scenario.meanFaultGapMs());
      scheduler.runFor(scenario.durationMs());
    }
  }

  private void runOverloadTrial(Bottleneck limit) {
    scheduler.runFor(WARM_UP_MS);
    List<Long> initialTerms = listTerms();
    new OverloadTrial(
            services,
            limit,
            cluster.getNodes().size(),
            costNanos -> cluster.getNodes().forEach(node -> node.setRequestCostNanos(costNanos)))
        .runTrial();
    if (!listTerms().equals(initialTerms)) {
      throw new InvariantViolation(
          "OverloadCausesNoElection", "terms " + initialTerms + " became " + listTerms());
    }
  }

  private List<Long> listTerms() {
    return cluster.getNodes().stream()
        .flatMap(node -> node.listGroups().stream())
        .map(group -> group.getReplica().getTerm())
        .toList();
  }

  private void runFaultFreePhase() {
    history.recordNote("start of the fault-free phase");
    services.stopLoad();
    faults.stop();
    if (upgrade != null) {
      upgrade.upgradeClients();
    }
    FinalAudit audit = new FinalAudit(services);
    ReplicaAudit replicas = new ReplicaAudit(cluster);
    if (growth != null) {
      growth.finishOperations(audit);
    }
    if (nodeLoss != null) {
      nodeLoss.checkRepairAndReturn(audit);
    }
    audit.waitUntilEmpty("EveryGroupRecovers", cluster::listDegradedGroupIds);
    audit.waitUntilSettled();
    if (upgrade != null) {
      audit.waitUntilEmpty("EveryNodeSwitches", upgrade::listUnswitchedNodeIds);
    }
    audit.checkUndoLatency();
    audit.waitUntilEmpty("NoStateRemains", replicas::listBusyReplicas);
    audit.checkRows();
    replicas.checkReplicas();
  }
}
