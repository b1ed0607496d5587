package dev.quorate.testkit.simulation;

import dev.quorate.testkit.simulation.cluster.InventedPositionClient;
import dev.quorate.testkit.simulation.cluster.SimulatedCluster;
import dev.quorate.testkit.simulation.cluster.SimulatedNode;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.runtime.Network;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import dev.quorate.testkit.simulation.service.ModelDatabase;
import dev.quorate.testkit.simulation.service.ServiceInstance;
import dev.quorate.testkit.simulation.service.Services;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Starts random faults, which overlap freely, and ends each after a random time. The one exception
 * is data loss: a disk loses data only while every group is complete, because a group that has lost
 * a majority of its disks stops by design.
 */
final class FaultInjector {

  private static final long LOSS_DETECTION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final Scheduler scheduler;
  private final History history;
  private final Network network;
  private final SimulatedCluster cluster;
  private final Services services;
  private final Operator operator;
  private final List<Runnable> pendingRepairs = new ArrayList<>();
  private BooleanSupplier isDataLossForbidden = () -> false;
  private int stopCount;
  private boolean isDataLossPending;

  private int faultCount;

  FaultInjector(
      Scheduler scheduler,
      History history,
      Network network,
      SimulatedCluster cluster,
      Services services) {
    this.scheduler = scheduler;
    this.history = history;
    this.network = network;
    this.cluster = cluster;
    this.services = services;
    operator = new Operator(scheduler, cluster, history);
    operator.startResolvingConflicts();
  }

  /** {@code condition} covers a group that the cluster does not list yet. */
  void forbidDataLossWhile(BooleanSupplier condition) {
    isDataLossForbidden = condition;
  }

  int getFaultCount() {
    return faultCount;
  }

  void start(List<FaultKind> kinds, int meanGapMs) {
    int initialStopCount = stopCount;
    scheduler.schedule(
        (long) (1e6 * meanGapMs * scheduler.getRandom().nextExponential()),
        () -> {
          if (stopCount == initialStopCount) {
            injectFault(scheduler.drawElement(kinds));
            start(kinds, meanGapMs);
          }
        });
  }

  /** Fails a leader's node until {@link #stop}, while the services keep reaching all others. */
  void failOneLeader() {
    SimulatedNode node =
        cluster
            .findLeader(scheduler.getRandom().nextInt(cluster.getGroupCount()))
            .orElse(cluster.getNodes().getFirst());
    FaultKind kind =
        scheduler.drawElement(
            List.of(FaultKind.CRASH_NODE, FaultKind.PAUSE_NODE, FaultKind.ISOLATE_NODE));
    faultCount++;
    history.recordNote("start of %s (node %d) as the only fault".formatted(kind, node.getId()));
    switch (kind) {
      case PAUSE_NODE -> pendingRepairs.add(pauseProcess(node.getProcess()));
      case ISOLATE_NODE -> pendingRepairs.add(isolateNode(node.getId()));
      default -> {
        node.crash(scheduler.drawChance(0.5));
        pendingRepairs.add(node::start);
      }
    }
  }

  /** Ends all faults. A replica move that has started runs to its end. */
  void stop() {
    stopCount++;
    while (!pendingRepairs.isEmpty()) {
      pendingRepairs.removeFirst().run();
    }
  }

  private void injectFault(FaultKind kind) {
    int groupId = scheduler.getRandom().nextInt(cluster.getGroupCount());
    SimulatedNode anyNode = scheduler.drawElement(cluster.getNodes());
    SimulatedNode node =
        scheduler.drawChance(0.6) ? cluster.findLeader(groupId).orElse(anyNode) : anyNode;
    ServiceInstance instance = scheduler.drawElement(services.getInstances());
    String description =
        "%s %d (group %d, node %d, instance %d)"
            .formatted(
                kind, ++faultCount, groupId, node.getId(), instance.getProcess().getHostId());
    history.recordNote("start of " + description);
    Runnable repair =
        switch (kind) {
          case UNRELIABLE_NETWORK -> degradeNetwork();
          case ISOLATE_NODE -> isolateNode(node.getId());
          case SPLIT_NETWORK -> splitNetwork();
          case BLOCK_LINK ->
              blockLinks(host -> host == node.getId(), host -> host == anyNode.getId());
          case SLOW_UPLINK -> limitUplink(node.getId());
          case LOSSY_NODE -> losePackets(node.getId());
          case RESET_CONNECTIONS -> resetConnections();
          case STALL_CONNECTIONS -> cluster.stallConnections(0.3);
          case RESTART_NODE -> stopNode(node);
          case PAUSE_NODE -> pauseProcess(node.getProcess());
          case CRASH_NODE -> crashNodes(List.of(node));
          case CRASH_ALL_NODES -> crashNodes(cluster.getNodes());
          case CRASH_DURING_WRITE -> failDisk(node, node.getDisk()::failSoon);
          case FAILED_FSYNC -> failDisk(node, node.getDisk()::failNextFsync);
          case FULL_DISK -> failDisk(node, node.getDisk()::exhaustSpace);
          case SLOW_DISK -> node.getDisk().slowDown();
          case EMPTY_DISK -> loseData(node, () -> node.getDisk()::deleteAllFiles);
          case OLD_DISK -> loseData(node, node.getDisk()::prepareRestore);
          case FLIPPED_BIT -> loseData(node, () -> flipBit(node));
          case TRANSFER_LEADERSHIP -> transferLeadership(groupId, anyNode.getId());
          case MOVE_REPLICA -> moveReplica(groupId);
          case PAUSE_INSTANCE -> pauseProcess(instance.getProcess());
          case CRASH_INSTANCE -> crashInstance(instance);
          case INVENTED_POSITION ->
              new InventedPositionClient(cluster, instance.getProcess(), node, groupId)::close;
          case LOST_DATABASE_SUFFIX -> loseCommits(scheduler.drawElement(services.listDatabases()));
          case DATABASE_OUTAGE -> stopDatabase(scheduler.drawElement(services.listDatabases()));
        };
    scheduleRepair(
        () -> {
          history.recordNote("end of " + description);
          repair.run();
        });
  }

  private void scheduleRepair(Runnable repair) {
    pendingRepairs.add(repair);
    scheduler.schedule(
        scheduler.drawDelayNanos(scheduler.drawChance(0.7) ? 200 : 2, 2_500),
        () -> {
          if (pendingRepairs.remove(repair)) {
            repair.run();
          }
        });
  }

  private Runnable degradeNetwork() {
    List<Double> probabilities = List.of(0.0, 0.02, 0.2);
    network.setConditions(
        new Network.Conditions(
            scheduler.drawElement(probabilities),
            scheduler.drawElement(probabilities),
            scheduler.drawElement(probabilities),
            scheduler.drawElement(List.of(20, 300, 3_000))));
    return () -> network.setConditions(Network.Conditions.RELIABLE);
  }

  private Runnable limitUplink(int nodeId) {
    network.limitUplink(nodeId, scheduler.drawElement(List.of(100, 400, 1_600)));
    return () -> network.limitUplink(nodeId, 0);
  }

  private Runnable losePackets(int nodeId) {
    network.setRetransmissionProbability(nodeId, scheduler.drawElement(List.of(0.2, 0.5)));
    return () -> network.setRetransmissionProbability(nodeId, 0);
  }

  private Runnable isolateNode(int nodeId) {
    int lastHostId = scheduler.drawChance(0.6) ? cluster.getNodes().size() : Integer.MAX_VALUE;
    return separateHosts(host -> host == nodeId, host -> host != nodeId && host <= lastHostId);
  }

  private Runnable splitNetwork() {
    long sideBits = scheduler.getRandom().nextLong();
    IntPredicate isOnFirstSide = host -> (sideBits >>> host & 1) == 0;
    return separateHosts(isOnFirstSide, isOnFirstSide.negate());
  }

  private Runnable separateHosts(IntPredicate first, IntPredicate second) {
    return switch (scheduler.getRandom().nextInt(4)) {
      case 0 -> blockLinks(first, second);
      case 1 -> blockLinks(second, first);
      default -> combineRepairs(Stream.of(blockLinks(first, second), blockLinks(second, first)));
    };
  }

  private Runnable blockLinks(IntPredicate isSource, IntPredicate isDestination) {
    List<Runnable> repairs = new ArrayList<>();
    for (int source : IntStream.range(0, network.getHostCount()).filter(isSource).toArray()) {
      for (int target :
          IntStream.range(0, network.getHostCount()).filter(isDestination).toArray()) {
        network.blockLink(source, target);
        repairs.add(() -> network.unblockLink(source, target));
      }
    }
    return combineRepairs(repairs.stream());
  }

  private Runnable resetConnections() {
    cluster.resetConnections(0.5);
    return () -> {};
  }

  private static Runnable pauseProcess(SimulatedProcess process) {
    process.pause();
    return process::resume;
  }

  private Runnable crashNodes(List<SimulatedNode> nodes) {
    boolean isPowerLoss = scheduler.drawChance(0.6);
    nodes.forEach(node -> node.crash(isPowerLoss));
    // Nodes return one by one, so that a bare majority has to serve.
    nodes.forEach(node -> scheduleRepair(node::start));
    return () -> {};
  }

  private Runnable stopNode(SimulatedNode node) {
    node.stopGracefully();
    return () -> restartNode(node, () -> {});
  }

  private static Runnable failDisk(SimulatedNode node, Runnable fault) {
    fault.run();
    return () -> restartNode(node, () -> {});
  }

  /** {@code preparation} runs now, and its result runs while the node is stopped for a restart. */
  private Runnable loseData(SimulatedNode node, Supplier<Runnable> preparation) {
    if (isDataLossPending
        || isDataLossForbidden.getAsBoolean()
        || !cluster.listDegradedGroupIds().isEmpty()) {
      history.recordNote("skipped, because a group is degraded");
      return () -> {};
    }
    isDataLossPending = true;
    Runnable loss = preparation.get();
    return () -> {
      restartNode(node, loss);
      // A damaged snapshot is found only when the node loads it.
      scheduler.schedule(LOSS_DETECTION_NANOS, () -> isDataLossPending = false);
    };
  }

  private static Runnable flipBit(SimulatedNode node) {
    node.getDisk().flipBit();
    return () -> {};
  }

  private static void restartNode(SimulatedNode node, Runnable whileStopped) {
    node.crash(/* isPowerLoss= */ true);
    whileStopped.run();
    node.getDisk().freeSpace();
    node.start();
  }

  private Runnable transferLeadership(int groupId, int targetNodeId) {
    cluster.runOnLeader(groupId, group -> group.getReplica().transferLeadership(targetNodeId));
    return () -> {};
  }

  private Runnable moveReplica(int groupId) {
    operator.startMove(groupId);
    return () -> {};
  }

  private Runnable crashInstance(ServiceInstance instance) {
    SimulatedProcess process = instance.getProcess();
    if (!process.isAlive()) {
      return () -> {};
    }
    if (scheduler.drawChance(0.5)) {
      process.kill();
    } else {
      process.losePower();
    }
    return instance::restart;
  }

  private Runnable loseCommits(ModelDatabase database) {
    database.loseLatestCommits(scheduler.getRandom().nextInt(1, 10));
    return stopDatabase(database);
  }

  private static Runnable stopDatabase(ModelDatabase database) {
    database.startOutage();
    return database::endOutage;
  }

  private static Runnable combineRepairs(Stream<Runnable> repairs) {
    List<Runnable> repairList = repairs.toList();
    return () -> repairList.forEach(Runnable::run);
  }
}
