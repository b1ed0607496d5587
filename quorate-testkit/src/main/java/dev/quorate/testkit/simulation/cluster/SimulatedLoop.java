package dev.quorate.testkit.simulation.cluster;

import static java.util.Objects.requireNonNull;

import dev.quorate.protocol.Batching;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.server.core.LoopCore;
import dev.quorate.server.core.LoopRuntime;
import dev.quorate.server.core.PeerMessage;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * An event loop of a node. A turn collects input for a random time, and what it sends leaves at its
 * end, as in the server.
 */
final class SimulatedLoop implements LoopRuntime {
  private static final long MAX_TURN_NANOS = TimeUnit.MICROSECONDS.toNanos(300);
  private static final double LINK_SUSPICION_PROBABILITY = 0.05;

  private final SimulatedCluster cluster;
  private final Scheduler scheduler;
  private final SimulatedProcess process;
  private final List<SimulatedLoop> loopsOfNode;
  private final Runnable afterTurn;
  private final int roundTripUs;
  private final Map<Integer, List<PeerMessage>> peerFrames = new LinkedHashMap<>();
  private final List<Runnable> clientWrites = new ArrayList<>();
  private final Map<Integer, Long> commitIndexesByGroupId = new HashMap<>();
  private @Nullable LoopCore core;
  private boolean isTurnOpen;

  SimulatedLoop(
      SimulatedCluster cluster,
      SimulatedProcess process,
      List<SimulatedLoop> loopsOfNode,
      Runnable afterTurn) {
    this.cluster = cluster;
    this.process = process;
    this.loopsOfNode = loopsOfNode;
    this.afterTurn = afterTurn;
    scheduler = cluster.getScheduler();
    roundTripUs = scheduler.drawElement(List.of(0, 500, Batching.MAX_ROUND_TRIP_US));
  }

  void start(LoopCore openedCore) {
    core = openedCore;
    process.schedule(scheduler.getRandom().nextLong(MAX_TURN_NANOS), this::tick);
  }

  LoopCore getCore() {
    return requireNonNull(core);
  }

  SimulatedProcess getProcess() {
    return process;
  }

  /** Runs {@code input} in the current turn, or after the process resumes. */
  void handleInput(Runnable input) {
    process.runWhenRunning(
        () -> {
          input.run();
          openTurn();
        });
  }

  void writeAtEndOfTurn(Runnable write) {
    clientWrites.add(write);
  }

  @Override
  public void execute(Runnable task) {
    scheduler.schedule(0, () -> handleInput(task));
  }

  @Override
  public long getMonotonicTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(process.getClockNanos());
  }

  @Override
  public void sendToNode(NodeEndpoint node, PeerMessage message) {
    peerFrames.computeIfAbsent(node.id(), absent -> new ArrayList<>()).add(message);
  }

  @Override
  public int getSchedulingDelayUs() {
    return cluster.getSchedulingDelayUs(process.getHostId());
  }

  @Override
  public long getWallTimeMs() {
    return process.getWallTimeMs();
  }

  /** Follows the drawn round trip, because a simulated load never reaches the higher levels. */
  @Override
  public int getBatchLevel() {
    return Batching.FULL_LEVEL * roundTripUs / Batching.MAX_ROUND_TRIP_US;
  }

  @Override
  public int getRoundTripUs() {
    return roundTripUs;
  }

  /** The answer is only a hint, so it is also true at random for a healthy link. */
  @Override
  public boolean isLinkFailing(int nodeId) {
    return scheduler.drawChance(LINK_SUSPICION_PROBABILITY)
        || cluster.getNetwork().isLinkBlocked(process.getHostId(), nodeId);
  }

  @Override
  public void flushPeerMessages() {
    peerFrames.forEach(
        (nodeId, messages) ->
            writeWhenComputed(() -> cluster.sendPeerFrame(process.getHostId(), nodeId, messages)));
    peerFrames.clear();
  }

  @Override
  public void sendToLoop(int loopIndex, List<PeerMessage> messages) {
    SimulatedLoop target = loopsOfNode.get(loopIndex);
    target.execute(() -> messages.forEach(target.getCore()::handleMessage));
  }

  private void writeWhenComputed(Runnable write) {
    if (process.getBusyNanos() == 0) {
      write.run();
    } else {
      scheduler.schedule(process.getBusyNanos(), write);
    }
  }

  private void tick() {
    process.schedule(TimeUnit.MILLISECONDS.toNanos(LoopCore.TICK_INTERVAL_MS), this::tick);
    getCore().tick();
    if (!isTurnOpen) {
      finishTurn();
    }
  }

  private void openTurn() {
    if (!isTurnOpen) {
      isTurnOpen = true;
      long turnNanos = scheduler.getRandom().nextLong(MAX_TURN_NANOS);
      if (turnNanos > MAX_TURN_NANOS / 2) {
        process.schedule(turnNanos / 2, this::serveInput);
      }
      process.schedule(turnNanos, this::finishTurn);
    }
  }

  private void serveInput() {
    if (isTurnOpen) {
      var _ = getCore().serveInput();
      writeToClients();
    }
  }

  private void finishTurn() {
    isTurnOpen = false;
    if (getCore().finishTurn()) {
      openTurn();
    }
    flushPeerMessages();
    writeToClients();
    if (getCore().applyFollowerEntries()) {
      openTurn();
    }
    afterTurn.run();
  }

  private void writeToClients() {
    getCore().listGroups().forEach(this::recordCommitIndex);
    clientWrites.forEach(this::writeWhenComputed);
    clientWrites.clear();
  }

  private void recordCommitIndex(HostedGroup group) {
    long index = group.getReplica().getAppliedIndex();
    if (index > commitIndexesByGroupId.getOrDefault(group.getGroupId(), 0L)) {
      commitIndexesByGroupId.put(group.getGroupId(), index);
      cluster
          .getHistory()
          .recordObservation(new Observation.EntriesCommitted(group.getGroupId(), index));
    }
  }
}
