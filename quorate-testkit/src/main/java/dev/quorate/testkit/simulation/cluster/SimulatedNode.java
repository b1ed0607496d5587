package dev.quorate.testkit.simulation.cluster;

import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.CoordinatorSettings;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.raft.ForcedRecovery;
import dev.quorate.raft.RaftSettings;
import dev.quorate.raft.Replica;
import dev.quorate.raft.storage.LogChannel;
import dev.quorate.raft.storage.StorageException;
import dev.quorate.raft.storage.StorageSettings;
import dev.quorate.raft.storage.node.NodeStorage;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.RuntimeConfig;
import dev.quorate.server.core.DataDirectory;
import dev.quorate.server.core.HeapLayout;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.LoopLayout;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One coordinator node. A supervisor restarts it when it stops for an I/O error. */
public final class SimulatedNode {
  private static final Path DATA_DIRECTORY = Path.of("/data");

  /** Its memory budget holds the resources and a few dozen transactions. */
  private static final long SMALL_HEAP_BYTES = 640 << 10;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final NodeConfig config;
  private final LoopLayout layout;
  private final long heapBytes;
  private final NodeDisk disk;
  private SimulatedProcess process;
  private List<SimulatedLoop> loops = List.of();
  private boolean hasPower = true;
  private boolean isLost;
  private boolean isWriteScheduled;
  private long requestCostNanos;

  SimulatedNode(SimulatedCluster cluster, int nodeId, ClusterConfig view, int eventLoopCount) {
    this.cluster = cluster;
    scheduler = cluster.getScheduler();
    NodeConfig defaults =
        NodeConfig.create(nodeId, DATA_DIRECTORY, view)
            .withRuntime(RuntimeConfig.DEFAULTS.withRepairDelay(cluster.getRepairDelay()));
    config =
        cluster.getLimitChoice() == LimitChoice.DEFAULTS
            ? defaults
            : defaults
                .withStorage(StorageSettings.SMALL)
                .withRaft(drawRaftSettings())
                .withCoordinator(drawCoordinatorSettings());
    layout =
        new LoopLayout(
            view.groupCount(), Math.min(eventLoopCount, view.groupCount()), view.nodes().size());
    heapBytes = hasSmallCapacities() && scheduler.drawChance(0.1) ? SMALL_HEAP_BYTES : 2L << 30;
    disk = new NodeDisk(scheduler);
    process = new SimulatedProcess(scheduler, nodeId);
    process.kill();
  }

  public int getId() {
    return config.nodeId();
  }

  public NodeDisk getDisk() {
    return disk;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Returns the node's replicas; none while it is down. */
  public List<HostedGroup> listGroups() {
    return loops.stream().flatMap(loop -> loop.getCore().listGroups().stream()).toList();
  }

  /** While a node is lost, it has no power and cannot start. */
  public void setLost(boolean value) {
    isLost = value;
    if (isLost) {
      crash(/* isPowerLoss= */ true);
    }
  }

  /** Starts a process unless one is alive, or the node is lost. */
  public void start() {
    if (process.isAlive() || isLost) {
      return;
    }
    hasPower = true;
    isWriteScheduled = false;
    SimulatedProcess started = new SimulatedProcess(scheduler, getId());
    process = started;
    try {
      startLoops(
          DataDirectory.open(
              config,
              disk.getDisk(),
              scheduler.getRandom(),
              task -> started.schedule(disk.drawLatencyNanos(), task),
              failure -> handleDiskFailure(started, failure)));
    } catch (IOException e) {
      handleDiskFailure(started, e);
    }
  }

  /** Starts to hand over all leaderships, and exits a little later. */
  public void stopGracefully() {
    loops.forEach(loop -> loop.handleInput(loop.getCore()::handOverLeadership));
    process.schedule(scheduler.drawDelayNanos(1, 200), () -> crash(/* isPowerLoss= */ false));
  }

  public void crash(boolean isPowerLoss) {
    if (process.isAlive() && !isPowerLoss) {
      process.kill();
      cluster.closePeerConnections(getId());
    }
    process.losePower();
    loops = List.of();
    hasPower &= !isPowerLoss;
    disk.handleProcessEnd(isPowerLoss);
  }

  /** Does what {@code quorate recover groups} does for all groups. The node must be stopped. */
  public void forceRecovery() {
    forceRecovery(IntStream.range(0, cluster.getGroupCount()).boxed().toList());
  }

  /** Like {@link #forceRecovery()}, for {@code groupIds}. */
  public void forceRecovery(List<Integer> groupIds) {
    Queue<Runnable> tasks = new ArrayDeque<>();
    try (DataDirectory directory =
        DataDirectory.open(
            config,
            disk.getDisk(),
            scheduler.getRandom(),
            tasks::add,
            failure -> handleDiskFailure(process, failure))) {
      NodeStorage storage = directory.getStorage();
      LogChannel channel = storage.createChannel(tasks::add);
      for (int groupId : groupIds) {
        var _ =
            ForcedRecovery.makeOnlyVoter(
                channel.openGroup(groupId),
                getId(),
                ByteString.EMPTY,
                /* peerTerm= */ 0,
                process.getWallTimeMs(),
                scheduler.getRandom());
      }
      for (channel.flush(); storage.hasPendingWrites() || !tasks.isEmpty(); channel.flush()) {
        requireNonNullElse(tasks.poll(), storage::runWriterStep).run();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Sets the processor time of an acquire, a vote or a decision. The default is none. */
  public void setRequestCostNanos(long costNanos) {
    requestCostNanos = costNanos;
  }

  /** Runs {@code request} on the first event loop, as the admin API does, or drops it. */
  public void runOnFirstLoop(Consumer<LoopCore> request) {
    runOnLoop(/* groupId= */ 0, request);
  }

  /** Like {@link #runOnFirstLoop}, on the loop of {@code groupId}. */
  public void runOnLoop(int groupId, Consumer<LoopCore> request) {
    if (process.isRunning() && findLoop(groupId) instanceof SimulatedLoop loop) {
      loop.handleInput(() -> request.accept(loop.getCore()));
    }
  }

  void chargeRequests(RequestBatch batch) {
    process.consumeCpu(
        requestCostNanos
            * (batch.getAcquiresCount() + batch.getVotesCount() + batch.getDecidesCount()));
  }

  NodeConfig getConfig() {
    return config;
  }

  boolean hasPower() {
    return hasPower;
  }

  void formatAsFounder(int formatVersion) {
    try {
      DataDirectory.formatFoundingNode(
          config, disk.getDisk(), scheduler.getRandom(), formatVersion);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the loop that owns {@code groupId}, or null while the node is down. */
  @Nullable SimulatedLoop findLoop(int groupId) {
    return loops.isEmpty() ? null : loops.get(layout.getLoopIndex(groupId));
  }

  public Optional<Replica> findReplica(int groupId) {
    return findGroup(groupId).map(HostedGroup::getReplica);
  }

  void runOnGroup(int groupId, Consumer<HostedGroup> request) {
    if (process.isRunning() && findLoop(groupId) instanceof SimulatedLoop loop) {
      loop.handleInput(() -> findGroup(groupId).ifPresent(request));
    }
  }

  void handlePeerDisconnected(int peerId) {
    loops.forEach(loop -> loop.handleInput(() -> loop.getCore().handlePeerDisconnected(peerId)));
  }

  Optional<HostedGroup> findGroup(int groupId) {
    return Optional.ofNullable(findLoop(groupId)).map(loop -> loop.getCore().findGroup(groupId));
  }

  private void startLoops(DataDirectory directory) {
    HeapLayout heap = new HeapLayout(config, heapBytes);
    heap.addInitialReplicas(directory);
    List<SimulatedLoop> started = new ArrayList<>();
    for (int loopIndex = 0; loopIndex < layout.loopCount(); loopIndex++) {
      SimulatedLoop loop =
          new SimulatedLoop(cluster, process, started, () -> scheduleWrite(directory.getStorage()));
      started.add(loop);
      loop.start(
          new LoopCore(config, directory, heap, layout, loopIndex, loop, scheduler.getRandom()));
    }
    loops = started;
  }

  /** Stands in for the log writer thread. */
  private void scheduleWrite(NodeStorage storage) {
    if (!isWriteScheduled && storage.hasPendingWrites()) {
      isWriteScheduled = true;
      process.schedule(
          disk.drawLatencyNanos(),
          () -> {
            isWriteScheduled = false;
            long batchCount = storage.getStatistics().batchCount();
            storage.runWriterStep();
            if (storage.getStatistics().batchCount() > batchCount) {
              disk.countWrittenBatch();
            }
            scheduleWrite(storage);
          });
    }
  }

  private void handleDiskFailure(SimulatedProcess failed, IOException failure) {
    if (!disk.isFailureExpected()) {
      // An event of its own, so that no handler in the code under test catches it.
      scheduler.schedule(
          0,
          () -> {
            throw new UncheckedIOException("Node " + getId() + " failed without a fault", failure);
          });
    }
    cluster.getHistory().recordNote("node " + getId() + " stops: " + failure.getMessage());
    boolean isDamaged =
        failure instanceof StorageException storageFailure
            && storageFailure.getKind() == StorageException.Kind.DAMAGED;
    // The failing operation is still on the stack, and the loops may run a little longer.
    scheduler.schedule(
        loops.isEmpty() ? 0 : scheduler.drawDelayNanos(0.01, 20),
        () -> {
          if (failed.isAlive()) {
            crash(scheduler.drawChance(0.5));
            if (isDamaged) {
              disk.deleteAllFiles(); // As the error message tells the operator.
            }
            scheduler.schedule(scheduler.drawDelayNanos(20, 500), this::start);
          }
        });
  }

  /** Small limits make snapshots, catch-up by snapshot and flow control frequent. */
  private RaftSettings drawRaftSettings() {
    RaftSettings defaults = RaftSettings.DEFAULTS;
    return new RaftSettings(
        defaults.heartbeatIntervalMs(),
        defaults.electionTimeoutMs(),
        scheduler.drawElement(List.of(512, defaults.maxBatchBytes())),
        scheduler.drawElement(List.of(8_192, defaults.maxInFlightBytes())),
        scheduler.drawElement(List.of(2_048L, defaults.maxUnappliedBytes())),
        scheduler.drawElement(List.of(1_024L, 16_384L, defaults.maxRetainedBytes())),
        defaults.maxCatchUpBytes(),
        scheduler.drawElement(List.of(4_096L, 32_768L, defaults.snapshotThresholdBytes())));
  }

  private CoordinatorSettings drawCoordinatorSettings() {
    CoordinatorSettings defaults = CoordinatorSettings.DEFAULTS;
    return hasSmallCapacities() && scheduler.drawChance(0.15)
        ? new CoordinatorSettings(defaults.outcomeRetention(), 20, 15)
        : defaults;
  }

  private boolean hasSmallCapacities() {
    return cluster.getLimitChoice() == LimitChoice.SMALL_CAPACITIES;
  }
}
