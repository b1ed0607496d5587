package dev.quorate.testkit.simulation.cluster;

import dev.quorate.client.ServerAddress;
import dev.quorate.client.internal.core.Connection;
import dev.quorate.client.internal.core.TunnelRoute;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.raft.Member;
import dev.quorate.raft.Replica;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.Role;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.config.RuntimeConfig;
import dev.quorate.server.core.HostedGroup;
import dev.quorate.server.core.PeerMessage;
import dev.quorate.server.core.PeerMessageCodec;
import dev.quorate.testkit.simulation.invariant.History;
import dev.quorate.testkit.simulation.invariant.Observation;
import dev.quorate.testkit.simulation.runtime.Network;
import dev.quorate.testkit.simulation.runtime.Scheduler;
import dev.quorate.testkit.simulation.runtime.SimulatedProcess;
import dev.quorate.testkit.simulation.runtime.Stream;
import dev.quorate.testkit.simulation.service.Connector;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The nodes of a run and the connections to them. A node's id is also its host id and port. */
public final class SimulatedCluster implements Connector {
  private static final String HOST = "127.0.0.1";

  private final Scheduler scheduler;
  private final Network network;
  private final History history;
  private final int eventLoopCount;
  private final LimitChoice limitChoice;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private final List<SimulatedConnection> connections = new ArrayList<>();
  private final Map<Integer, Integer> schedulingDelaysUs = new HashMap<>();
  private ClusterConfig config;
  private Duration repairDelay = RuntimeConfig.DEFAULTS.repairDelay();
  private int addedGroupCount;
  private int lastConnectionId;

  /** The size of a cluster when it is founded. */
  public record Size(int nodeCount, int replicaCount, int groupCount, int eventLoopCount) {}

  public SimulatedCluster(
      Scheduler scheduler, Network network, History history, Size size, LimitChoice limitChoice) {
    this.limitChoice = limitChoice;
    this.scheduler = scheduler;
    this.network = network;
    this.history = history;
    eventLoopCount = size.eventLoopCount();
    config =
        new ClusterConfig(
            "simulation", size.groupCount(), size.replicaCount(), listEndpoints(size.nodeCount()));
  }

  /** Gives the founding nodes zones in rotation, unless {@code zoneCount} is 0. Call it first. */
  public void configureRepair(int zoneCount, Duration delay) {
    repairDelay = delay;
    if (zoneCount > 0) {
      config =
          config.withNodes(
              config.nodes().stream()
                  .map(
                      node ->
                          new NodeEndpoint(
                              node.id(), node.address(), "zone-" + node.id() % zoneCount))
                  .toList());
    }
  }

  public ClusterConfig getConfig() {
    return config;
  }

  /** Returns the state of the leader of {@code groupId}, if there is one. */
  public Optional<ReplicaStatus> findLeaderStatus(int groupId) {
    return findLeader(groupId).flatMap(node -> node.findReplica(groupId)).map(Replica::getStatus);
  }

  public void startFoundingNodes() {
    startFoundingNodes(FormatVersions.LATEST);
  }

  public void startFoundingNodes(int formatVersion) {
    for (int count = config.nodes().size(); count > 0; count--) {
      SimulatedNode node = addNode(config);
      node.formatAsFounder(formatVersion);
      node.start();
    }
  }

  /** Starts a node that hosts no replica until a leader adds it. */
  public void startJoiningNode() {
    addNode(config.withNodes(listEndpoints(nodes.size() + 1))).start();
  }

  public List<SimulatedNode> getNodes() {
    return nodes;
  }

  public int getGroupCount() {
    return config.groupCount() + addedGroupCount;
  }

  /** Follows the last step before clients may use a new group. */
  public void countAddedGroup() {
    addedGroupCount++;
  }

  /** Follows the restore of a backup that has {@code groupCount} groups. */
  public void resetGroupCount(int groupCount) {
    addedGroupCount = groupCount - config.groupCount();
  }

  /** Returns the replica of {@link #findLeader}. */
  public Optional<HostedGroup> findLeadingGroup(int groupId) {
    return findLeader(groupId).flatMap(node -> node.findGroup(groupId));
  }

  public List<String> listSeeds() {
    return config.nodes().stream().map(node -> HOST + ":" + node.id()).toList();
  }

  @Override
  public Connection connect(
      SimulatedProcess process,
      @Nullable TunnelRoute route,
      ServerAddress address,
      Hello hello,
      Connection.Listener listener) {
    connections.removeIf(connection -> !connection.isOpen());
    connections.add(
        new SimulatedConnection(
            ++lastConnectionId,
            this,
            process,
            route == null ? null : getNode(route.relayAddress().port()),
            getNode(address.port()),
            hello,
            listener));
    return connections.getLast();
  }

  /** Resets each client connection, and each peer's connections, with {@code probability}. */
  public void resetConnections(double probability) {
    connections.stream()
        .filter(connection -> connection.isOpen() && scheduler.drawChance(probability))
        .forEach(SimulatedConnection::reset);
    for (SimulatedNode node : nodes) {
      if (scheduler.drawChance(probability)) {
        closePeerConnections(node.getId());
      }
    }
  }

  /** Stalls each client connection with {@code probability}, until the result is run. */
  public Runnable stallConnections(double probability) {
    List<Stream> streams =
        connections.stream()
            .filter(connection -> connection.isOpen() && scheduler.drawChance(probability))
            .map(SimulatedConnection::stallStream)
            .toList();
    return () -> streams.forEach(stream -> stream.setStalled(false));
  }

  /**
   * Returns the node that leads {@code groupId} in the highest term, if any node thinks it does.
   */
  public Optional<SimulatedNode> findLeader(int groupId) {
    return nodes.stream()
        .filter(node -> node.findReplica(groupId).filter(Replica::isLeading).isPresent())
        .max(Comparator.comparingLong(node -> node.findReplica(groupId).orElseThrow().getTerm()));
  }

  /** Runs {@code request} on the leader's event loop, as the admin API does, or drops it. */
  public void runOnLeader(int groupId, Consumer<HostedGroup> request) {
    findLeader(groupId).ifPresent(leader -> leader.runOnGroup(groupId, request));
  }

  /** Returns the groups in which some member is down or not yet a voter, or that have no leader. */
  public List<Integer> listDegradedGroupIds() {
    return IntStream.range(0, getGroupCount()).filter(this::isDegraded).boxed().toList();
  }

  void setSchedulingDelayUs(int nodeId, int delayUs) {
    schedulingDelaysUs.put(nodeId, delayUs);
  }

  int getSchedulingDelayUs(int nodeId) {
    return schedulingDelaysUs.getOrDefault(nodeId, 0);
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  Duration getRepairDelay() {
    return repairDelay;
  }

  LimitChoice getLimitChoice() {
    return limitChoice;
  }

  Network getNetwork() {
    return network;
  }

  History getHistory() {
    return history;
  }

  void sendPeerFrame(int senderNodeId, int recipientNodeId, List<PeerMessage> messages) {
    for (PeerMessage message : messages) {
      if (message instanceof PeerMessage.Raft raft) {
        history.recordObservation(new Observation.RaftMessageSent(raft.message()));
      }
    }
    List<ByteBuffer> frames = messages.stream().map(SimulatedCluster::encodeMessage).toList();
    network.sendDatagram(
        senderNodeId,
        recipientNodeId,
        () -> {
          int anyGroupId = senderNodeId % getGroupCount();
          if (getNode(recipientNodeId).findLoop(anyGroupId) instanceof SimulatedLoop loop) {
            loop.handleInput(
                () ->
                    frames.forEach(
                        frame -> loop.getCore().handleMessage(decodeMessage(senderNodeId, frame))));
          }
        });
  }

  void closePeerConnections(int nodeId) {
    for (SimulatedNode peer : nodes) {
      if (peer.getId() != nodeId) {
        network.sendDatagram(nodeId, peer.getId(), () -> peer.handlePeerDisconnected(nodeId));
      }
    }
  }

  private SimulatedNode getNode(int nodeId) {
    return nodes.get(nodeId - 1);
  }

  private SimulatedNode addNode(ClusterConfig nodeView) {
    SimulatedNode node = new SimulatedNode(this, nodes.size() + 1, nodeView, eventLoopCount);
    nodes.add(node);
    return node;
  }

  private boolean isDegraded(int groupId) {
    Optional<ReplicaStatus> leader = findLeaderStatus(groupId);
    return leader.isEmpty()
        || !leader.get().membership().equals(leader.get().committedMembership())
        || leader.get().membership().members().size() < config.replicasPerGroup()
        || !leader.get().membership().members().stream()
            .allMatch(member -> isVoting(member, leader.get()));
  }

  private boolean isVoting(Member member, ReplicaStatus leader) {
    return getNode(member.nodeId())
        .findReplica(leader.groupId())
        .map(Replica::getStatus)
        .filter(status -> status.role() == Role.LEADER || status.role() == Role.FOLLOWER)
        .filter(status -> status.term() == leader.term())
        .filter(status -> status.membership().equals(leader.membership()))
        .filter(status -> status.incarnation() == member.voterIncarnation())
        .isPresent();
  }

  private static List<NodeEndpoint> listEndpoints(int nodeCount) {
    return IntStream.rangeClosed(1, nodeCount)
        .mapToObj(nodeId -> new NodeEndpoint(nodeId, new Address(HOST, nodeId)))
        .toList();
  }

  private static ByteBuffer encodeMessage(PeerMessage message) {
    ByteBuffer frame = ByteBuffer.allocate(PeerMessageCodec.getEncodedSize(message));
    PeerMessageCodec.encode(message, frame);
    return frame.flip();
  }

  private static PeerMessage decodeMessage(int senderNodeId, ByteBuffer frame) {
    try {
      return PeerMessageCodec.decode(senderNodeId, frame.duplicate());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
