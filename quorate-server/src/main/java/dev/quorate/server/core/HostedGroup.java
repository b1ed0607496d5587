package dev.quorate.server.core;

import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.coordinator.MemoryBudget;
import dev.quorate.coordinator.admission.LoopAdmission;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.coordinator.replica.GroupCoordinator;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.Topology;
import dev.quorate.raft.Member;
import dev.quorate.raft.Replica;
import dev.quorate.raft.ReplicaHost;
import dev.quorate.raft.ReplicaOptions;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.raft.Role;
import dev.quorate.raft.StateMachine;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.storage.GroupStorage.SnapshotContent;
import dev.quorate.raft.storage.LogChannel;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.wire.RouteRecord;
import java.io.IOException;
import java.io.InputStream;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's replica of one group: connects Raft, the coordinator, clients and the router. */
public final class HostedGroup {
  private static final Logger LOGGER = LoggerFactory.getLogger(HostedGroup.class);
  private static final Set<Role> CATCH_UP_ROLES = EnumSet.of(Role.RECOVERING, Role.LEARNER);

  private final int groupId;
  private final int nodeId;
  private final LoopRuntime runtime;
  private final MessageRouter router;
  private final LoopAdmission admission;
  private final DataDirectory dataDirectory;
  private final HeapLayout heap;
  private final GroupCoordinator coordinator;
  private final Replica replica;
  private final GroupClients clients;
  private final ConditionalMessages conditionalMessages;

  private final GroupLoad load;
  private final OutcomeMeter outcomes;
  private Role role = Role.FOLLOWER;
  private long announcementCount;
  private boolean isAnnouncementDue;

  /** Set by a tick, a storage callback and any access to the parts. A turn skips other groups. */
  private boolean hasInput = true;

  private boolean hasDueEntries;
  private boolean isFlushing;

  HostedGroup(
      NodeConfig config,
      DataDirectory dataDirectory,
      HeapLayout heap,
      ReplicaOptions options,
      LogChannel log,
      LoopRuntime runtime,
      MessageRouter router,
      LoopAdmission admission,
      RandomGenerator random) {
    this.groupId = options.groupId();
    this.nodeId = options.nodeId();
    this.runtime = runtime;
    this.router = router;
    this.admission = admission;
    load = new GroupLoad(runtime.getMonotonicTimeMs());
    this.dataDirectory = dataDirectory;
    this.heap = heap;
    coordinator =
        new GroupCoordinator(
            groupId,
            config.cluster().groupCount(),
            config.coordinator(),
            new CoordinatorCalls(),
            random);
    outcomes = new OutcomeMeter(coordinator::getCount);
    RaftCalls raftCalls = new RaftCalls();
    replica =
        Replica.open(
            options.withSettings(heap.limitLogSizes(options.settings())),
            log,
            raftCalls,
            raftCalls,
            random);
    clients = new GroupClients(nodeId, replica, coordinator, router);
    conditionalMessages = new ConditionalMessages(groupId, nodeId, replica, router);
  }

  public int getGroupId() {
    return groupId;
  }

  public Replica getReplica() {
    hasInput = true;
    return replica;
  }

  public GroupCoordinator getCoordinator() {
    hasInput = true;
    return coordinator;
  }

  GroupClients getClients() {
    hasInput = true;
    return clients;
  }

  ConditionalMessages getConditionalMessages() {
    hasInput = true;
    return conditionalMessages;
  }

  boolean isObsolete() {
    return role == Role.OBSOLETE;
  }

  void recordInput() {
    hasInput = true;
  }

  boolean isLeaderWithInput() {
    return hasInput && clients.isLeader();
  }

  boolean isFollowerWithDueEntries() {
    return hasDueEntries && !clients.isLeader();
  }

  boolean applyCommittedEntries() {
    return replica.applyCommittedEntries();
  }

  void tick() {
    hasInput = true;
    replica.tick();
    coordinator.chargeMemoryBudget();
    coordinator.reportMemoryUse();
  }

  RecentOutcomes getRecentOutcomes() {
    return outcomes.getRecentOutcomes();
  }

  void runMaintenance(long nowMs) {
    outcomes.tick(nowMs);
    load.tick(nowMs);
    RouteRecord route = router.getRoute(groupId);
    isAnnouncementDue |= load.selectBytesPerSecond(route) != route.getCommandBytesPerSecond();
  }

  /** Submits a follower's entries to the log and encodes its responses before the turn ends. */
  void flushIfFollower() {
    if (hasInput && !clients.isLeader()) {
      var _ = finishTurn(); // Any remaining work leaves hasInput set.
    }
  }

  void sendReplies() {
    if (hasInput) {
      coordinator.sendReplies();
    }
  }

  /** Runs steps 3 and 4 of a {@link Replica}'s turn, and returns whether work remains. */
  boolean finishTurn() {
    if (!hasInput) {
      return false;
    }
    hasInput = false;
    clients.releaseWaitingSessions();
    if (replica.isLeading()) {
      announceRouteIfDue();
      isFlushing = true;
      coordinator.flush();
      isFlushing = false;
    }
    hasDueEntries = replica.flush();
    conditionalMessages.flush();
    hasInput |= hasDueEntries;
    return hasDueEntries && clients.isLeader();
  }

  private void announceRouteIfDue() {
    if (isAnnouncementDue) {
      isAnnouncementDue = false;
      List<Member> members = replica.getStatus().membership().members();
      router.announceRoute(
          RouteRecord.newBuilder()
              .setGroupId(groupId)
              .setTerm(replica.getTerm())
              .setSequence(++announcementCount)
              .setLeaderNodeId(nodeId)
              .setCommandBytesPerSecond(load.selectBytesPerSecond(router.getRoute(groupId)))
              .addAllMemberNodeIds(members.stream().map(Member::nodeId).toList())
              .putAllSubstitutions(Substitutions.listSubstitutions(members))
              .build());
    }
  }

  /** What the coordinator asks of the node. */
  private final class CoordinatorCalls implements GroupRuntime {
    @Override
    public long getWallTimeMs() {
      return runtime.getWallTimeMs();
    }

    @Override
    public long getTimeMs() {
      return replica.getTimeMs();
    }

    @Override
    public int getClusterFormatVersion() {
      return dataDirectory.getClusterFormatVersion();
    }

    @Override
    public int getGroupCount() {
      return dataDirectory.getGroupCount();
    }

    @Override
    public Topology getTopology() {
      return router.getTopology();
    }

    @Override
    public MemoryBudget getMemoryBudget() {
      return heap.getMemoryBudget();
    }

    @Override
    public LoopAdmission getLoopAdmission() {
      return admission;
    }

    @Override
    public void requestFlush() {
      if (!hasInput && !isFlushing) {
        hasInput = true;
        runtime.execute(HostedGroup.this::recordInput);
      }
    }

    @Override
    public DiagnosticLog getDiagnosticLog() {
      return heap.getDiagnosticLog();
    }

    @Override
    public int getBatchLevel() {
      return runtime.getBatchLevel();
    }

    @Override
    public int getRoundTripUs() {
      return runtime.getRoundTripUs();
    }

    @Override
    public long append(byte[] payload) {
      return replica.append(payload);
    }

    @Override
    public void runLinearizableRead(Runnable action) {
      replica.runLinearizableRead(action);
    }

    @Override
    public void sendToGroup(int targetGroupId, byte[] message) {
      router.sendToLeader(targetGroupId, message);
    }

    @Override
    public void sendDeferrableToGroup(int targetGroupId, byte[] message) {
      router.sendDeferrableToLeader(targetGroupId, message);
    }

    @Override
    public boolean canSendAtCommit(int targetGroupId) {
      return getClusterFormatVersion() >= FormatVersions.V5
          && conditionalMessages.canSendTo(targetGroupId);
    }

    @Override
    public void sendToGroupAtCommit(int targetGroupId, long index, byte[] message) {
      conditionalMessages.addUnsent(targetGroupId, index, message);
    }
  }

  /** What Raft asks of the node and of the application. */
  private final class RaftCalls implements ReplicaHost, StateMachine {
    @Override
    public long getMonotonicTimeMs() {
      return runtime.getMonotonicTimeMs();
    }

    @Override
    public void send(Message message) {
      boolean isCompact = dataDirectory.getClusterFormatVersion() >= FormatVersions.V5;
      router.sendToNode(message.recipientNodeId(), new PeerMessage.Raft(message, isCompact));
    }

    @Override
    public void handleStatusChange(ReplicaStatus status) {
      boolean isCatchingUp = CATCH_UP_ROLES.contains(status.role());
      if (isCatchingUp != CATCH_UP_ROLES.contains(role)) {
        LOGGER.info("The replica of group {} is now {}", groupId, status.role());
      }
      role = status.role();
      hasInput = true;
      isAnnouncementDue = true;
    }

    @Override
    public int findReplacedNodeId(Member learner) {
      return Substitutions.readSubstitution(learner).getReplacedNodeId();
    }

    @Override
    public void apply(long index, long term, long timeMs, byte[] payload) {
      load.recordEntry(payload.length);
      coordinator.apply(index, term, timeMs, payload);
      clients.enforceFormatVersion();
    }

    @Override
    public long estimateSizeBytes() {
      return coordinator.estimateSizeBytes();
    }

    @Override
    public SnapshotContent captureSnapshot() {
      return coordinator.captureSnapshot()::writeTo;
    }

    @Override
    public Runnable readSnapshot(InputStream input) throws IOException {
      // Nothing is applied until the snapshot is installed, and both states may not fit the heap.
      runtime.execute(coordinator::discardState);
      return coordinator.readSnapshot(input);
    }

    @Override
    public void startLeading(long term) {
      coordinator.startLeading(term);
      isAnnouncementDue = true;
    }

    @Override
    public void stopLeading() {
      coordinator.stopLeading();
      clients.handleLeadershipEnded();
    }
  }
}
