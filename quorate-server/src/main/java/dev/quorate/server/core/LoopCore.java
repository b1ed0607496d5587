package dev.quorate.server.core;

import dev.quorate.coordinator.admission.LoopAdmission;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.raft.Member;
import dev.quorate.raft.Membership;
import dev.quorate.raft.Replica;
import dev.quorate.raft.ReplicaOptions;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.Role;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.storage.LogChannel;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.wire.Directory;
import dev.quorate.server.wire.NodeRecord;
import dev.quorate.server.wire.RouteRecord;
import dev.quorate.server.wire.VoterSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The groups of one event loop. All calls, including the constructor, are made on that loop.
 *
 * <p>A turn is any input ({@link #handleMessage}, {@link ClientSession#handleFrame}, {@link #tick},
 * tasks given to {@link LoopRuntime#execute}), then {@link #finishTurn}, the socket writes and
 * {@link #applyFollowerEntries}. {@link #serveInput} may run between any two inputs. An exception
 * from any method means that an invariant is violated: the node must stop.
 */
public final class LoopCore {
  public static final int TICK_INTERVAL_MS = 10;
  private static final int MAINTENANCE_INTERVAL_MS = Timeouts.SILENCE_MS;

  /** The time that a turn spends on applying entries, and again on serving requests. */
  private static final int STEP_BUDGET_MS = 4;

  /** The same for {@link #serveInput}, which delays the end of the turn. */
  private static final int EARLY_STEP_BUDGET_MS = 1;

  private final NodeConfig config;
  private final DataDirectory dataDirectory;
  private final HeapLayout heap;
  private final LoopLayout layout;
  private final int loopIndex;
  private final LoopRuntime runtime;
  private final RandomGenerator random;
  private final LogChannel log;
  private final ClusterDirectory directory;
  private final MessageRouter router;
  private final TickDelayGauge tickDelay;
  private final RequestQueue requestQueue;
  private final LoopAdmission admission;
  private final LeaderBalancer balancer;
  private final LatencyMonitor latencyMonitor;
  private final ReplicaRepairer repairer;
  private final RevocationSync revocationSync;
  private final RevocationQueries revocationQueries;

  private final List<HostedGroup> groups = new ArrayList<>();
  private final @Nullable HostedGroup[] groupsById;
  private final List<HostedGroup> groupsToHandOver = new ArrayList<>();
  private final BitSet deletingGroupIds = new BitSet();

  private long nextMaintenanceMs;
  private long lastFlushMs;
  private int appliedGroupIndex;
  private boolean isHandingOver;

  /** Opens the replicas of this loop that {@code dataDirectory} holds or is meant to found. */
  public LoopCore(
      NodeConfig config,
      DataDirectory dataDirectory,
      HeapLayout heap,
      LoopLayout layout,
      int loopIndex,
      LoopRuntime runtime,
      RandomGenerator random) {
    this.config = config;
    this.dataDirectory = dataDirectory;
    this.heap = heap;
    this.layout = layout;
    this.loopIndex = loopIndex;
    this.runtime = runtime;
    this.random = random;
    log = dataDirectory.getStorage().createChannel(runtime);
    directory = new ClusterDirectory(config, dataDirectory.getInitialMetadata());
    directory.setLoopCount(layout.loopCount());
    directory.mergeRevocations(dataDirectory.listRevokedSerialNumbers());
    directory.setGroupCount(dataDirectory.getGroupCount());
    directory.setFormatVersions(
        dataDirectory.getRequiredFormatVersion(), dataDirectory.getClusterFormatVersion());
    router = new MessageRouter(config.nodeId(), layout, directory, runtime, this::handleNewLeader);
    nextMaintenanceMs = runtime.getMonotonicTimeMs();
    lastFlushMs = nextMaintenanceMs;
    revocationSync = dataDirectory.getRevocationSync();
    // A node with neither a peer nor a replica has an empty disk, and is not a cluster of one.
    revocationSync.recordQueryResult(
        !dataDirectory.listInitialReplicas().isEmpty() && directory.listPeerIds().isEmpty());
    revocationQueries = new RevocationQueries(config.nodeId(), directory, router, revocationSync);
    tickDelay = new TickDelayGauge(nextMaintenanceMs);
    requestQueue = new RequestQueue(runtime, tickDelay);
    admission = new LoopAdmission(runtime::getMonotonicTimeMs, layout.loopCount());
    groupsById = new HostedGroup[Limits.MAX_GROUP_COUNT];
    log.setCallbackListener(this::recordStorageCallback);
    for (ReplicaOptions options : dataDirectory.listInitialReplicas()) {
      if (ownsGroup(options.groupId())) {
        openGroup(options);
      }
    }
    balancer =
        new LeaderBalancer(config.nodeId(), config.cluster().replicasPerGroup(), nextMaintenanceMs);
    latencyMonitor = new LatencyMonitor(config.nodeId(), directory, router, runtime, tickDelay);
    repairer = new ReplicaRepairer(config, dataDirectory, directory, runtime);
    directory.setRepairEpoch(dataDirectory.getRepairEpoch());
    if (loopIndex == 0) {
      dataDirectory.getRepairState().setQuorumQuery(this::fetchExclusionsFromAnyThread);
    }
  }

  /** Creates the answer to a Hello that {@link HelloValidator} accepts. */
  public Welcome createWelcome() {
    return Welcome.newBuilder()
        .setClusterId(config.cluster().id())
        .setNodeId(config.nodeId())
        .setTopology(directory.getTopology())
        .setClusterFormatVersion(
            FormatVersions.encodeVersion(dataDirectory.getClusterFormatVersion()))
        .build();
  }

  /** Starts to serve a client whose Hello names a group of this loop. */
  public ClientSession openClientSession(
      Hello hello, Predicate<ResourceName> authorization, ClientLink link) {
    if (!ownsGroup(hello.getGroupId())) {
      throw new IllegalArgumentException(
          "Group " + hello.getGroupId() + " does not belong to loop " + loopIndex);
    }
    return new ClientSession(this, hello, authorization, link);
  }

  /** Handles a message from a peer or another loop, or passes it to the loop that it is for. */
  public void handleMessage(PeerMessage message) {
    sendHeartbeatsIfTurnIsLong();

    switch (message) {
      case PeerMessage.Raft raft -> {
        if (acceptOrForward(raft.message().groupId(), message)) {
          handleRaftMessage(raft.message());
        }
      }
      case PeerMessage.ToLeader toLeader -> {
        if (acceptOrForward(toLeader.groupId(), message)) {
          handleMessageToLeader(toLeader);
        }
      }
      case PeerMessage.Relay relay -> router.forwardToLeader(relay.message());
      case PeerMessage.Conditional conditional -> {
        if (acceptOrForward(conditional.groupId(), message)
            && groupsById[conditional.groupId()] instanceof HostedGroup group) {
          group.getConditionalMessages().addReceived(conditional);
        }
      }
      case PeerMessage.Gossip gossip -> handleGossip(gossip);
    }
  }

  /** Reports that a peer closed this loop's connection to it, as a crashed process does. */
  public void handlePeerDisconnected(int peerNodeId) {
    groups.forEach(group -> group.getReplica().handlePeerDisconnected(peerNodeId));
  }

  /** Checks the timeouts. Call it every {@link #TICK_INTERVAL_MS}. */
  public void tick() {
    tickDelay.recordTick(runtime.getMonotonicTimeMs());
    router.sendAllDeferredMessages();
    for (HostedGroup group : groups) {
      group.tick();
    }
    if (isHandingOver) {
      groupsToHandOver.removeIf(group -> group.getReplica().getLeaderNodeId() != config.nodeId());
      for (HostedGroup group : groupsToHandOver) {
        var _ = group.getReplica().transferLeadership(0);
      }
    }
    long nowMs = runtime.getMonotonicTimeMs();
    revocationQueries.continueQueries(nowMs);
    if (loopIndex == 0) {
      latencyMonitor.tick(nowMs, balancer.isStarting(nowMs));
    }
    if (config.runtime().balanceLeaders()) {
      balancer.replaceSlowLeaders(groups, router.getSlowNodes(), directory::getRoute, nowMs);
    }
    repairer.continueMoves(groups, nowMs);
    if (nowMs >= nextMaintenanceMs) {
      nextMaintenanceMs = nowMs + MAINTENANCE_INTERVAL_MS;
      runMaintenance(nowMs);
    } else if (balancer.isStarting(nowMs)) {
      balanceLeaders(nowMs);
    }
  }

  /**
   * Does the part of {@link #finishTurn} that appends no entry: submits the followers' entries to
   * the log, applies the leaders' committed entries, serves requests and sends replies. The turn
   * must still be finished.
   *
   * @return whether some of that work remains
   */
  public boolean serveInput() {
    long startMs = runtime.getMonotonicTimeMs();
    flushFollowers();
    boolean hasWork = applyEntries(HostedGroup::isLeaderWithInput, startMs, EARLY_STEP_BUDGET_MS);
    hasWork |= requestQueue.serveFrames(EARLY_STEP_BUDGET_MS);
    groups.forEach(HostedGroup::sendReplies);
    requestQueue.recordTurnDuration(runtime.getMonotonicTimeMs() - startMs);
    return hasWork;
  }

  /**
   * Applies the leaders' committed entries, serves the queued requests, and then lets each group
   * admit new transactions, append and send. Each step is bounded, so that heartbeats leave on time
   * at any load.
   *
   * @return whether work remains
   */
  public boolean finishTurn() {
    long startMs = runtime.getMonotonicTimeMs();
    boolean hasWork = applyEntries(HostedGroup::isLeaderWithInput, startMs, STEP_BUDGET_MS);
    hasWork |= requestQueue.serveFrames(STEP_BUDGET_MS);
    for (int index = groups.size() - 1; index >= 0; index--) {
      HostedGroup group = groups.get(index);
      hasWork |= group.finishTurn();
      if (group.isObsolete()) {
        deleteGroup(group);
      }
    }
    log.flush();
    router.flushOutboxes();
    lastFlushMs = runtime.getMonotonicTimeMs();
    requestQueue.recordTurnDuration(lastFlushMs - startMs);
    return hasWork;
  }

  /**
   * Applies the entries of the groups that this node follows. Nobody waits for those, so call it
   * after the turn's socket writes.
   *
   * @return whether work remains
   */
  public boolean applyFollowerEntries() {
    long startMs = runtime.getMonotonicTimeMs();
    boolean hasWork = applyEntries(HostedGroup::isFollowerWithDueEntries, startMs, STEP_BUDGET_MS);
    requestQueue.extendTurnDuration(runtime.getMonotonicTimeMs() - startMs);
    return hasWork;
  }

  public List<ReplicaStatus> listReplicaStatuses() {
    return groups.stream().map(group -> group.getReplica().getStatus()).toList();
  }

  /**
   * Starts to give away the groups that this loop leads, ahead of a shutdown. Each is given away
   * once, because nodes that stop together would otherwise pass it back and forth.
   *
   * @return whether a group remains that this node leads and another voter could take over
   */
  public boolean handOverLeadership() {
    if (!isHandingOver) {
      isHandingOver = true;
      groupsToHandOver.addAll(groups);
    }
    return groupsToHandOver.stream()
        .map(group -> group.getReplica().getStatus())
        .flatMap(status -> status.followers().stream())
        .anyMatch(ReplicaStatus.Follower::isReachable);
  }

  /**
   * Tells the cluster to forget {@code nodeId}, which must no longer host a replica.
   *
   * @return false if the node has never been part of the cluster
   */
  public boolean forgetNode(int nodeId) {
    for (NodeRecord node : directory.listNodes()) {
      if (node.getNodeId() == nodeId) {
        router.broadcast(
            Directory.newBuilder().addNodes(node.toBuilder().setIsRemoved(true)).build());
        return true;
      }
    }
    return false;
  }

  /**
   * Makes this node refuse new replicas on {@code nodeId}. Call it on the loop of group 0.
   *
   * @return completes with whether this node has stored the exclusion durably
   */
  public CompletableFuture<Boolean> excludeNode(int nodeId) {
    if (!directory.excludeNode(nodeId)) {
      return CompletableFuture.completedFuture(false);
    }
    dataDirectory.saveNodes(directory.listNodes());
    return dataDirectory.syncMetadata();
  }

  public List<Integer> listExcludedNodeIds() {
    return dataDirectory.listExcludedNodes().stream().map(NodeRecord::getNodeId).toList();
  }

  /**
   * Fetches the exclusions that a quorum of {@code voterNodeIds} has stored, and sends them to
   * {@code newMemberNodeId}. Call it on the loop of group 0.
   *
   * @return completes with whether a quorum has answered
   */
  public CompletableFuture<Boolean> fetchExclusions(
      List<Integer> voterNodeIds, int newMemberNodeId) {
    VoterSet voters = VoterSet.newBuilder().addAllNodeIds(voterNodeIds).build();
    return revocationQueries
        .startQuorumQuery(random.nextLong(1, Long.MAX_VALUE), voters, runtime.getMonotonicTimeMs())
        .whenComplete(
            (_, _) -> {
              dataDirectory.saveNodes(directory.listNodes());
              if (directory.listPeerIds().contains(newMemberNodeId)) {
                router.requestDirectory(newMemberNodeId);
              }
            });
  }

  /**
   * Makes this node refuse the certificate with {@code serialNumber}; gossip tells the others.
   *
   * @return completes with whether this node has stored the revocation durably
   */
  public CompletableFuture<Boolean> revokeCertificate(String serialNumber) {
    router.sendToLocalLoops(Directory.newBuilder().addRevokedSerialNumbers(serialNumber).build());
    dataDirectory.addRevocations(List.of(serialNumber));
    return dataDirectory.syncMetadata();
  }

  /**
   * See {@link DataDirectory#raiseFormatVersions}.
   *
   * @return completes with whether this node has stored the versions durably
   */
  public CompletableFuture<Boolean> raiseFormatVersions(int requiredVersion, int clusterVersion) {
    dataDirectory.raiseFormatVersions(requiredVersion, clusterVersion);
    return dataDirectory.syncMetadata();
  }

  /** Completes with whether this node has stored {@code epoch} durably, and knows no higher one. */
  public CompletableFuture<Boolean> storeRepairEpoch(long epoch) {
    mergeRepairEpoch(epoch);
    return dataDirectory
        .syncMetadata()
        .thenApply(isStored -> isStored && getRepairEpoch() == epoch);
  }

  /** Returns the number of groups that clients may use. */
  public int getGroupCount() {
    return dataDirectory.getGroupCount();
  }

  public boolean isGroupAnnounced(int groupId) {
    return directory.getRoute(groupId).getLeaderNodeId() != 0;
  }

  /**
   * Lets clients use the groups below {@code count}, which must have all their replicas (G1).
   *
   * @return completes with whether this node has stored the count durably
   */
  public CompletableFuture<Boolean> storeGroupCount(int count) {
    mergeGroupCount(count);
    router.sendToLocalLoops(Directory.newBuilder().setRaisedGroupCount(count).build());
    return dataDirectory.syncMetadata();
  }

  /**
   * Starts the next group with this node as its only voter, unless it is known to have other
   * members in a term above {@code abandonedTerm}. Call it on that group's loop, and only if no
   * other node has a log of the group (G1).
   *
   * @return whether this node has a log of the group now
   */
  public boolean foundGroup(int groupId, long abandonedTerm) {
    RouteRecord route = directory.getRoute(groupId);
    if (groupsById[groupId] instanceof HostedGroup group) {
      if (group.getReplica().getStatus().lastIndex() > 0) {
        return true;
      }
      deleteGroup(group);
    } else if (groupId == getGroupCount()
        && (route.getTerm() <= abandonedTerm
            || List.of(config.nodeId()).containsAll(route.getMemberNodeIdsList()))
        && !deletingGroupIds.get(groupId)
        && heap.tryAddReplica(Math.max(groupId + 1, getGroupCount()))) {
      // The route of a founder that has lost its disk must not supersede the new one's.
      long term = Math.max(route.getTerm(), abandonedTerm) + 1;
      openGroup(
          new ReplicaOptions(
              groupId, config.nodeId(), Membership.EMPTY, config.nodeId(), config.raft(), term));
      return true;
    }
    return false;
  }

  /**
   * Deletes this node's replica of a group that lost its quorum before clients could use it (G1),
   * unless the replica leads or has a term above {@code maxTerm}. Call it on that group's loop.
   *
   * @return the last announced term of the group, or -1 until the node durably has no replica
   */
  public long discardGroup(int groupId, long maxTerm) {
    if (groupId >= getGroupCount()
        && groupsById[groupId] instanceof HostedGroup group
        && !group.getReplica().isLeading()
        && group.getReplica().getTerm() <= maxTerm) {
      deleteGroup(group);
    }
    return groupsById[groupId] != null || deletingGroupIds.get(groupId)
        ? -1
        : directory.getRoute(groupId).getTerm();
  }

  /** See {@link RepairEpochs}. */
  public long getRepairEpoch() {
    return dataDirectory.getRepairEpoch();
  }

  /** Returns the fences of the whole node, whose times are those of {@link #getTimeNanos}. */
  public NodeFences getFences() {
    return dataDirectory.getRepairState().fences;
  }

  public long getTimeNanos() {
    return TimeUnit.MILLISECONDS.toNanos(runtime.getMonotonicTimeMs());
  }

  public int getRequiredFormatVersion() {
    return dataDirectory.getRequiredFormatVersion();
  }

  public boolean isRevoked(String serialNumber) {
    return dataDirectory.listRevokedSerialNumbers().contains(serialNumber);
  }

  /**
   * Fetches the peers' revocations. Call it on the loop of group 0.
   *
   * @param requiresMajority if false, a quorum of any group that has a leader suffices too, as
   *     after a forced recovery
   * @return completes with whether enough nodes have answered
   */
  public CompletableFuture<Boolean> fetchRevocations(boolean requiresMajority) {
    return revocationQueries.startQuery(
        random.nextLong(1, Long.MAX_VALUE), requiresMajority, runtime.getMonotonicTimeMs());
  }

  /** Makes a starting node connect at once to {@code peerId}, which has connected to it. */
  public void requestMissedRevocations(int peerId) {
    if (!revocationSync.isComplete()) {
      router.requestDirectory(peerId);
    }
  }

  /** Returns the nodes that are part of the cluster, by id. */
  public List<NodeEndpoint> listNodes() {
    return directory.listEndpoints();
  }

  /** Returns the relative load of each group, by group id. */
  public List<Long> listGroupLoads() {
    return directory.listRoutes().stream().map(GroupLoad::getLoad).toList();
  }

  /** Returns the highest term that a leader of each group has announced, by group id. */
  public List<Long> listGroupTerms() {
    return directory.listRoutes().stream().map(RouteRecord::getTerm).toList();
  }

  /** Returns whether this node is slow, or has been too recently to get its groups back. */
  public boolean isInQuarantine() {
    return router.getSlowNodes().agesMs().containsKey(config.nodeId());
  }

  public List<DuplicateNode> listDuplicateNodes() {
    return runtime.listDuplicateNodes();
  }

  public RecentOutcomes sumRecentOutcomes() {
    return groups.stream()
        .map(HostedGroup::getRecentOutcomes)
        .reduce(RecentOutcomes.NONE, RecentOutcomes::addCounts);
  }

  public boolean isNodeKnown(int nodeId) {
    return directory.findEndpoint(nodeId) != null;
  }

  public boolean isNodeRemoved(int nodeId) {
    return directory.isRemoved(nodeId);
  }

  /** Returns whether a replica of {@code groupId} on this node would belong to this loop. */
  public boolean ownsGroup(int groupId) {
    return layout.getLoopIndex(groupId) == loopIndex;
  }

  public List<HostedGroup> listGroups() {
    return List.copyOf(groups);
  }

  /** Returns null unless this loop hosts a replica of {@code groupId}. */
  public @Nullable HostedGroup findGroup(int groupId) {
    return groupsById[groupId];
  }

  MessageRouter getRouter() {
    return router;
  }

  /**
   * Reading the sockets is the one step without a budget. See
   * journal/decisions/consensus/needless-elections.md.
   */
  void sendHeartbeatsIfTurnIsLong() {
    long nowMs = runtime.getMonotonicTimeMs();
    if (nowMs - lastFlushMs >= config.raft().heartbeatIntervalMs()) {
      lastFlushMs = nowMs;
      groups.forEach(group -> group.getReplica().sendHeartbeats());
      runtime.flushPeerMessages();
    }
  }

  RequestQueue getRequestQueue() {
    return requestQueue;
  }

  private void flushFollowers() {
    groups.forEach(HostedGroup::flushIfFollower);
    log.flush();
    router.flushOutboxes();
  }

  /** Applies a slice for each group in rotation, and returns whether entries may remain. */
  private boolean applyEntries(Predicate<HostedGroup> filter, long startMs, int budgetMs) {
    boolean hasWork = false;
    for (int count = groups.size(); count > 0; count--) {
      appliedGroupIndex = (appliedGroupIndex + 1) % groups.size();
      HostedGroup group = groups.get(appliedGroupIndex);
      if (filter.test(group)) {
        hasWork |= group.applyCommittedEntries();
        if (runtime.getMonotonicTimeMs() - startMs >= budgetMs) {
          return true;
        }
      }
    }
    return hasWork;
  }

  private void recordStorageCallback(int groupId) {
    if (groupsById[groupId] instanceof HostedGroup group) {
      group.recordInput();
    }
  }

  private boolean acceptOrForward(int groupId, PeerMessage message) {
    if (!layout.containsGroup(groupId)) {
      return false;
    }
    if (ownsGroup(groupId)) {
      return true;
    }
    router.sendToOwningLoop(groupId, message);
    return false;
  }

  private void handleGossip(PeerMessage.Gossip gossip) {
    Directory received = gossip.directory();
    dataDirectory.getRepairState().contacts.recordMessage(gossip.senderNodeId());
    if (received.hasLatencyReport() && gossip.senderNodeId() != config.nodeId()) {
      if (acceptOrForward(/* groupId= */ 0, gossip)) {
        latencyMonitor.handleReport(gossip.senderNodeId(), received.getLatencyReport());
      }
      return;
    }
    mergeFormatVersions(received);
    mergeRepairEpoch(received.getRepairEpoch());
    mergeGroupCount(received.getRaisedGroupCount());
    if (received.getRevocationQueryId() != 0) {
      if (revocationSync.isIntactSource()) {
        Directory.Builder reply =
            Directory.newBuilder()
                .setRevocationReplyId(received.getRevocationQueryId())
                .setRepairEpoch(getRepairEpoch())
                .addAllLedGroups(revocationSync.listLedGroups())
                .addAllNodes(dataDirectory.listExcludedNodes())
                .addAllRevokedSerialNumbers(dataDirectory.listRevokedSerialNumbers());
        router.sendToNode(
            gossip.senderNodeId(), new PeerMessage.Gossip(config.nodeId(), reply.build()));
      }
      return;
    }
    if (received.getRevocationReplyId() != 0) {
      if (acceptOrForward(/* groupId= */ 0, gossip)) {
        directory.mergeRevocations(received.getRevokedSerialNumbersList());
        received.getNodesList().forEach(directory::mergeNode);
        revocationQueries.recordReply(
            received, gossip.senderNodeId(), runtime.getMonotonicTimeMs());
      }
      return;
    }
    router.handleGossip(gossip);
    // The sender has just become reachable, and clients are refused until it has answered.
    if (!revocationSync.isComplete()
        && received.getNodesCount() > 0
        && gossip.senderNodeId() != config.nodeId()) {
      revocationQueries.repeatQueries();
    }
  }

  /** A version of a later release is ignored here. Its first log entry stops the node. */
  private void mergeFormatVersions(Directory received) {
    int requiredVersion = Math.min(received.getRequiredFormatVersion(), FormatVersions.LATEST);
    dataDirectory.raiseFormatVersions(
        requiredVersion, Math.min(received.getClusterFormatVersion(), requiredVersion));
    directory.setFormatVersions(
        getRequiredFormatVersion(), dataDirectory.getClusterFormatVersion());
  }

  private void mergeGroupCount(int count) {
    dataDirectory.raiseGroupCount(count);
    directory.setGroupCount(getGroupCount());
  }

  private void mergeRepairEpoch(long epoch) {
    dataDirectory.raiseRepairEpoch(epoch);
    directory.setRepairEpoch(getRepairEpoch());
  }

  private CompletableFuture<Boolean> fetchExclusionsFromAnyThread(
      List<Integer> voterNodeIds, int newMemberNodeId) {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    runtime.execute(
        () -> {
          var _ = fetchExclusions(voterNodeIds, newMemberNodeId).thenAccept(result::complete);
        });
    return result;
  }

  /** Omits an unfinished group, because no command waits for a quorum of it (G1). */
  private List<VoterSet> listLedGroups() {
    return groups.stream()
        .filter(group -> group.getGroupId() < getGroupCount())
        .map(HostedGroup::getReplica)
        .filter(replica -> replica.getLeaderNodeId() == config.nodeId())
        .map(replica -> replica.getStatus().membership().getVoters().stream().map(Member::nodeId))
        .map(voterIds -> VoterSet.newBuilder().addAllNodeIds(voterIds.toList()).build())
        .toList();
  }

  private void continueRevocationSync() {
    List<Integer> peerIds = directory.listPeerIds();
    peerIds.forEach(router::requestDirectory);
    if (!peerIds.isEmpty()) {
      var _ =
          fetchRevocations(/* requiresMajority= */ false)
              .thenAccept(revocationSync::recordQueryResult);
    }
  }

  private void handleRaftMessage(Message message) {
    int groupId = message.groupId();
    if (message.recipientNodeId() != config.nodeId()) {
      return;
    }
    if (groupsById[groupId] == null
        && message.isInvitation()
        && !deletingGroupIds.get(groupId)
        && heap.tryAddReplica(Math.max(groupId + 1, getGroupCount()))) {
      openGroup(new ReplicaOptions(groupId, config.nodeId(), Membership.EMPTY, 0, config.raft()));
    }
    HostedGroup group = groupsById[groupId];
    if (group != null) {
      group.getReplica().step(message);
    }
  }

  private void handleMessageToLeader(PeerMessage.ToLeader message) {
    HostedGroup group = groupsById[message.groupId()];
    if (group == null || !group.getReplica().isLeading()) {
      router.correctRoute(message.senderNodeId(), message.groupId());
    } else if (group.getReplica().hasAppendCapacity()) {
      group.getCoordinator().handleGroupMessage(message.payload());
    }
  }

  private void handleNewLeader(int ledGroupId) {
    for (HostedGroup group : groups) {
      if (group.getReplica().isLeading()) {
        group.getCoordinator().handleLeaderChange(ledGroupId);
      }
    }
  }

  private void balanceLeaders(long nowMs) {
    if (config.runtime().balanceLeaders() && !isHandingOver && !groups.isEmpty()) {
      balancer.balanceLeaders(groups, directory.listRoutes(), router.getSlowNodes(), nowMs);
    }
  }

  private void runMaintenance(long nowMs) {
    if (loopIndex == 0) {
      router.runGossipRound();
      dataDirectory.saveNodes(directory.listNodes());
      dataDirectory
          .getRepairState()
          .contacts
          .recordRound(directory.listPeerIds(), MAINTENANCE_INTERVAL_MS);
    }
    revocationSync.recordLedGroups(loopIndex, listLedGroups());
    revocationSync.recordRoles(
        loopIndex, listReplicaStatuses().stream().map(ReplicaStatus::role).toList());
    if (loopIndex == 0 && !revocationSync.isComplete()) {
      continueRevocationSync();
    }
    groups.forEach(group -> group.runMaintenance(nowMs));
    groups.forEach(this::checkMembership);
    repairer.runMaintenance(groups, nowMs);
    balanceLeaders(nowMs);
    listGroups().stream().filter(this::isAbandoned).forEach(this::deleteGroup);
  }

  /** No leader contacts a replica that a forced recovery has left out, and it may have a quorum. */
  private void checkMembership(HostedGroup group) {
    Replica replica = group.getReplica();
    RouteRecord route = directory.getRoute(group.getGroupId());
    if (directory.isRemoved(config.nodeId())) {
      replica.handleNodeRemoved();
    } else if (route.getTerm() > replica.getTerm()
        && !route.getMemberNodeIdsList().contains(config.nodeId())) {
      replica.queryMembership(route.getLeaderNodeId());
    }
  }

  /**
   * Returns whether the replica is empty and no leader will ever fill it: it was opened for a stale
   * invitation, or for a group that this node founded and has left since.
   */
  private boolean isAbandoned(HostedGroup group) {
    Replica replica = group.getReplica();
    RouteRecord route = directory.getRoute(group.getGroupId());
    return replica.getLeaderNodeId() == 0
        && route.getLeaderNodeId() != 0
        && !route.getMemberNodeIdsList().contains(config.nodeId())
        && replica.getStatus().role() == Role.RECOVERING
        && replica.getStatus().lastIndex() == 0;
  }

  private void openGroup(ReplicaOptions options) {
    HostedGroup group =
        new HostedGroup(
            config, dataDirectory, heap, options, log, runtime, router, admission, random);
    groups.add(group);
    groupsById[options.groupId()] = group;
  }

  private void deleteGroup(HostedGroup group) {
    int groupId = group.getGroupId();
    groups.remove(group);
    groupsToHandOver.remove(group);
    groupsById[groupId] = null;
    deletingGroupIds.set(groupId);
    group.getClients().redirectAllSessions();
    group.getReplica().delete(() -> deletingGroupIds.clear(groupId));
    group.getCoordinator().discardState();
    heap.removeReplica();
  }
}
