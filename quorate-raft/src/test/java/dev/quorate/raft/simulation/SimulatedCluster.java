package dev.quorate.raft.simulation;

import com.google.protobuf.ByteString;
import dev.quorate.raft.Member;
import dev.quorate.raft.Membership;
import dev.quorate.raft.Replica;
import dev.quorate.raft.ReplicaOptions;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.message.LogPosition;
import dev.quorate.raft.message.Message;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One group of production replicas and logs on a simulated clock, network and disks. */
final class SimulatedCluster {
  private static final int SPARE_NODE_COUNT = 2;

  private final Scheduler scheduler = new Scheduler();
  private final RandomGenerator random;
  private final SimulatedNetwork network;
  private final Invariants invariants;
  private final List<SimulatedNode> nodes;
  private final int snapshotPaddingBytes;

  /** Founds a group on nodes 1 to {@code founderCount}, led by node 1, beside two empty nodes. */
  SimulatedCluster(long seed, ClusterOptions options) {
    int founderCount = options.founderCount();
    snapshotPaddingBytes = options.snapshotPaddingBytes();
    random = new SplittableRandom(seed);
    network = new SimulatedNetwork(scheduler, random);
    invariants = new Invariants(options.settings());
    Membership founders =
        new Membership(
            IntStream.rangeClosed(1, founderCount)
                .mapToObj(nodeId -> Member.createFounder(nodeId, getAddress(nodeId)))
                .toList());
    nodes =
        IntStream.rangeClosed(1, founderCount + SPARE_NODE_COUNT)
            .mapToObj(nodeId -> new ReplicaOptions(0, nodeId, founders, 1, options.settings()))
            .map(replica -> new SimulatedNode(this, replica, options.hidesRestores()))
            .toList();
    nodes.forEach(SimulatedNode::start);
  }

  /** Returns a group with small limits that has a leader and a few committed entries. */
  static SimulatedCluster startGroup(long seed, int founderCount) {
    return startGroup(seed, ClusterOptions.forFounders(founderCount));
  }

  static SimulatedCluster startGroup(long seed, ClusterOptions options) {
    SimulatedCluster cluster = new SimulatedCluster(seed, options);
    cluster.commitEntries(3);
    cluster.runFor(100);
    return cluster;
  }

  static ByteString getAddress(int nodeId) {
    return ByteString.copyFromUtf8("node" + nodeId);
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  RandomGenerator getRandom() {
    return random;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  Invariants getInvariants() {
    return invariants;
  }

  List<SimulatedNode> getNodes() {
    return nodes;
  }

  SimulatedNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  HashStateMachine createStateMachine(int nodeId) {
    return new HashStateMachine(invariants, nodeId, snapshotPaddingBytes);
  }

  void sendMessage(Message message) {

    network.sendMessage(message, copy -> getNode(copy.recipientNodeId()).receiveMessage(copy));
  }

  void isolateNode(int nodeId) {
    for (SimulatedNode other : nodes) {
      network.blockLink(nodeId, other.getId());
      network.blockLink(other.getId(), nodeId);
    }
  }

  /** Tells the other nodes that the connections of {@code nodeId} were closed. */
  void reportDisconnection(int nodeId) {
    nodes.forEach(node -> node.submit(replica -> replica.handlePeerDisconnected(nodeId)));
  }

  /** Returns the running node that leads the highest term. */
  Optional<SimulatedNode> findLeader() {
    return nodes.stream()
        .filter(SimulatedNode::isLeading)
        .max(Comparator.comparingLong(node -> node.getStatus().term()));
  }

  SimulatedNode waitForLeader() {
    waitUntil("a leader serves", () -> findLeader().isPresent());
    return findLeader().orElseThrow();
  }

  void runFor(long durationMs) {
    scheduler.runFor(durationMs);
  }

  /** Returns the simulated time that passed until {@code condition} held, at most 60 s. */
  long waitUntil(String description, BooleanSupplier condition) {
    long startMs = scheduler.getNowMs();
    while (!condition.getAsBoolean()) {
      if (scheduler.getNowMs() - startMs > 60_000) {
        throw new AssertionError("timed out waiting until " + description + ": " + nodes);
      }
      scheduler.runFor(1);
    }
    return scheduler.getNowMs() - startMs;
  }

  /** Appends a random entry on {@code node} if it leads and has capacity. */
  void proposeEntry(SimulatedNode node, int payloadBytes) {
    node.submit(
        replica -> {
          if (replica.isLeading() && replica.hasAppendCapacity()) {
            byte[] payload = new byte[payloadBytes];
            random.nextBytes(payload);
            LogPosition position = new LogPosition(replica.getTerm(), replica.append(payload));
            invariants.recordAppend(position, scheduler.getNowMs());
          }
        });
  }

  /** Proposes an entry to every leader each {@code intervalMs}, from now on. */
  void startLoad(int intervalMs, int payloadBytes) {
    nodes.forEach(node -> proposeEntry(node, payloadBytes));
    scheduler.schedule(intervalMs, () -> startLoad(intervalMs, payloadBytes));
  }

  /** Commits {@code entryCount} entries one by one, and returns the leader's applied position. */
  LogPosition commitEntries(int entryCount) {
    Replica leader = waitForLeader().getReplica();
    for (int count = 0; count < entryCount; count++) {
      long lastIndex = leader.getStatus().lastIndex();
      proposeEntry(waitForLeader(), 100);
      waitUntil("an entry is applied", () -> leader.getAppliedIndex() > lastIndex);
    }
    return new LogPosition(leader.getTerm(), leader.getAppliedIndex());
  }

  /** Waits until all members vote and have the leader's state, and returns the leader's status. */
  ReplicaStatus waitForConvergence() {
    waitUntil("all members converge", () -> findLeader().filter(this::hasConverged).isPresent());
    return findLeader().orElseThrow().getStatus();
  }

  private boolean hasConverged(SimulatedNode leader) {
    ReplicaStatus status = leader.getStatus();
    return status.appliedIndex() == status.lastIndex()
        && invariants.isComplete(status.appliedIndex())
        && status.membership().members().stream()
            .map(member -> getNode(member.nodeId()))
            .allMatch(
                node ->
                    node.getReplica() != null
                        && status.membership().isVoter(node.getId(), node.getStatus().incarnation())
                        && node.getStateMachine().getHash() == leader.getStateMachine().getHash());
  }
}
