package dev.quorate.server.core;

import dev.quorate.coordinator.GroupRuntime;
import dev.quorate.coordinator.MemoryBudget;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.coordinator.replica.GroupCoordinator;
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
  private final HeapLayout heap;
  private final GroupCoordinator coordinator;
  private final Replica replica;
  private final GroupClients clients;

  private Role role = Role.FOLLOWER;
  private long announcementCount;
  private boolean isAnnouncementDue;

  HostedGroup(
      NodeConfig config,
      HeapLayout heap,
      ReplicaOptions options,
      LogChannel log,
      LoopRuntime runtime,
      MessageRouter router,
      RandomGenerator random) {
    this.groupId = options.groupId();
    this.nodeId = options.nodeId();
    this.runtime = runtime;
    this.router = router;
    this.heap = heap;
    coordinator =
        new GroupCoordinator(
            groupId,
            config.cluster().groupCount(),
            config.coordinator(),
            new CoordinatorCalls(),
            random);
    RaftCalls raftCalls = new RaftCalls();
    replica =
        Replica.open(
            options.withSettings(heap.limitLogSizes(options.settings())),
            log,
            raftCalls,
            raftCalls,
            random);
    clients = new GroupClients(nodeId, replica, coordinator, router);
  }

  public int getGroupId() {
    return groupId;
  }

  public Replica getReplica() {
    return replica;
  }

  public GroupCoordinator getCoordinator() {
    return coordinator;
  }

  GroupClients getClients() {
    return clients;
  }

  boolean isObsolete() {
    return role == Role.OBSOLETE;
  }

  void tick() {
    replica.tick();
    coordinator.chargeMemoryBudget();
    coordinator.reportMemoryUse();
  }

  /** Runs steps 3 and 4 of a {@link Replica}'s turn, and returns whether work remains. */
  boolean finishTurn() {
    clients.releaseWaitingSessions();
    if (replica.isLeading()) {
      announceRouteIfDue();
      coordinator.flush();
    }
    return replica.flush();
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
              .addAllMemberNodeIds(members.stream().map(Member::nodeId).toList())
              .build());
    }
  }

  /** What the coordinator asks of the node. */
  private final class CoordinatorCalls implements GroupRuntime {
    @Override
    public long getTimeMs() {
      return replica.getTimeMs();
    }

    @Override
    public MemoryBudget getMemoryBudget() {
      return heap.getMemoryBudget();
    }

    @Override
    public DiagnosticLog getDiagnosticLog() {
      return heap.getDiagnosticLog();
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
  }

  /** What Raft asks of the node and of the application. */
  private final class RaftCalls implements ReplicaHost, StateMachine {
    @Override
    public long getMonotonicTimeMs() {
      return runtime.getMonotonicTimeMs();
    }

    @Override
    public void send(Message message) {
      router.sendToNode(message.recipientNodeId(), new PeerMessage.Raft(message));
    }

    @Override
    public void handleStatusChange(ReplicaStatus status) {
      boolean isCatchingUp = CATCH_UP_ROLES.contains(status.role());
      if (isCatchingUp != CATCH_UP_ROLES.contains(role)) {
        LOGGER.info("The replica of group {} is now {}", groupId, status.role());
      }
      role = status.role();
      isAnnouncementDue = true;
    }

    @Override
    public void apply(long index, long term, long timeMs, byte[] payload) {
      coordinator.apply(index, term, timeMs, payload);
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
