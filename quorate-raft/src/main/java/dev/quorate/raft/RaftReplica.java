package dev.quorate.raft;

import com.google.protobuf.ByteString;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody.HaltNotice;
import dev.quorate.raft.message.MessageBody.MembershipQuery;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Maps the calls of an event loop's turn to the parts of the Raft core. */
final class RaftReplica implements Replica {
  /** The part of {@link ReplicaStatus} whose changes the host is told about. */
  private record StatusSummary(
      Role role, long term, int leaderNodeId, Membership membership, boolean isCommitted) {}

  private final ReplicaContext context;
  private final RaftLog log;
  private final HardState hardState;
  private final Applier applier;
  private final RoleController roles;
  private final MessageDispatcher dispatcher;
  private @Nullable StatusSummary reportedSummary;
  private long lastHaltNoticeMs = TimeoutClock.NEVER;
  private boolean isDeleted;

  RaftReplica(ReplicaContext context, StateMachine stateMachine) {
    this.context = context;
    log = context.log();
    hardState = context.hardState();
    applier = new Applier(context, stateMachine);
    roles = new RoleController(context, applier, stateMachine);
    dispatcher = new MessageDispatcher(context, roles);
  }

  @Override
  public void step(Message message) {
    if (message.groupId() != context.getGroupId()) {
      throw new IllegalArgumentException(
          "expected a message of group %d, got group %d"
              .formatted(context.getGroupId(), message.groupId()));
    }
    // After an address is reused, a node receives what is meant for its predecessor.
    if (message.recipientNodeId() == context.getNodeId()) {
      context.clock().advance();
      dispatcher.dispatchMessage(message);
    }
  }

  @Override
  public void tick() {
    context.clock().advance();
    if (roles.isObsolete()) {
      return;
    }
    Leader leader = roles.getLeader();
    if (hardState.isHalted()) {
      repeatHaltNotice();
    } else if (leader == null) {
      roles.getStallDetector().recordWriteDelay();
      roles.getElection().checkTimeouts();
    } else if (!leader.checkQuorum()) {
      roles.leaveRole("no quorum responds");
    } else if (!roles.getStallDetector().checkProgress(leader.getReplicators())) {
      roles.leaveRole("a stalled disk prevents commits");
    }
    applier.saveSnapshotIfStateShrank();
  }

  @Override
  public boolean applyCommittedEntries() {
    if (roles.isObsolete()) {
      return false;
    }
    Leader leader = roles.getLeader();
    if (leader != null) {
      leader.advanceCommitIndex();
    }
    if (applier.hasDueEntries(leader != null)) {
      applier.applyEntries(leader != null);
    }
    if (leader != null) {
      leader.startServingIfReady();
      leader.runConfirmedReads();
    }
    return applier.hasDueEntries(leader != null);
  }

  @Override
  public boolean flush() {
    if (isDeleted) {
      return false;
    }
    roles.advanceCampaign();
    Leader leader = roles.getLeader();
    Follower follower = roles.getFollower();
    if (leader != null && !leader.sendRequests()) {
      roles.leaveRole("leadership was transferred");
    } else if (follower != null) {
      follower.sendResponses();
      applier.releaseEntries(follower.getReleasableIndex(), Long.MAX_VALUE);
    }
    hardState.confirmEpochIfReplicated();
    log.flushWrites(context.clock().getNowMs());
    reportStatusChange();
    return !roles.isObsolete()
        && (applier.hasDueEntries(leader != null) || (leader != null && leader.hasConfirmedRead()));
  }

  @Override
  public void sendHeartbeats() {
    Leader leader = roles.getLeader();
    if (leader != null) {
      leader.sendHeartbeats();
    }
  }

  @Override
  public boolean isLeading() {
    Leader leader = roles.getLeader();
    return leader != null && leader.isServing();
  }

  @Override
  public long append(byte[] payload) {
    if (payload.length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "expected at most %d payload bytes, got %d".formatted(MAX_PAYLOAD_BYTES, payload.length));
    }
    return getServingLeader().appendCommand(payload);
  }

  @Override
  public boolean hasAppendCapacity() {
    long unappliedBytes = log.countBytes(applier.getAppliedIndex(), log.getLastIndex());
    return unappliedBytes < context.getSettings().maxUnappliedBytes()
        && !context.channel().isOverloaded();
  }

  @Override
  public void runLinearizableRead(Runnable action) {
    getServingLeader().addPendingRead(action);
  }

  @Override
  public long getDurableIndex() {
    return log.getDurableIndex();
  }

  @Override
  public boolean formsQuorumWith(int nodeId) {
    return roles.getLeader() instanceof Leader leader && leader.findQuorumPartner(nodeId) != null;
  }

  @Override
  public @Nullable CommitCondition createCommitCondition(int nodeId, long index) {
    return roles.getLeader() instanceof Leader leader
        ? leader.createCommitCondition(nodeId, index)
        : null;
  }

  @Override
  public boolean meetsCommitCondition(CommitCondition condition) {
    return roles.getFollower() instanceof Follower follower
        && follower.getAcknowledgedIndex() >= condition.index()
        && getTerm() == condition.term()
        && hardState.getIncarnation() == condition.incarnation();
  }

  @Override
  public long getTimeMs() {
    return context.groupClock().getTimeMs();
  }

  @Override
  public boolean checkWitnessedPosition(long term, long index) {
    Leader leader = getServingLeader();
    if (term < hardState.getEpoch() || term == 0) {
      return true; // The operator has accepted the loss of what was seen before the epoch.
    }
    if (term > context.getTerm()) {
      // Normally this leader has been replaced, and then no quorum confirms it.
      leader.addPendingRead(() -> haltForWitness(term, index));
      return false;
    }
    if (leader.lacksCommittedEntry(term, index)) {
      haltForWitness(term, index);
      return false;
    }
    return true;
  }

  @Override
  public void haltForWitness(long term, long index) {
    roles.haltGroup(
        term,
        "a client or database has seen term %d and index %d, which the leader of term %d lacks"
            .formatted(term, index, context.getTerm()));
  }

  @Override
  public void handlePeerDisconnected(int nodeId) {
    Follower follower = roles.getFollower();
    if (follower != null && follower.getLeaderNodeId() == nodeId) {
      context.clock().advance();
      roles.getElection().suspectLeader();
    }
  }

  @Override
  public void queryMembership(int nodeId) {
    context.sendMessage(nodeId, new MembershipQuery());
  }

  @Override
  public void handleNodeRemoved() {
    roles.markSuperseded("its node was removed from the cluster");
  }

  @Override
  public boolean transferLeadership(int nodeId) {
    Leader leader = roles.getLeader();
    return leader != null && leader.getTransfer().startTransfer(nodeId);
  }

  @Override
  public MembershipChangeResult addMember(int nodeId, ByteString metadata) {
    Leader leader = roles.getLeader();
    return leader == null
        ? MembershipChangeResult.NOT_LEADER
        : leader.getMembershipChanger().addMember(nodeId, metadata);
  }

  @Override
  public MembershipChangeResult removeMember(int nodeId) {
    Leader leader = roles.getLeader();
    return leader == null
        ? MembershipChangeResult.NOT_LEADER
        : leader.getMembershipChanger().removeMember(nodeId);
  }

  @Override
  public long getTerm() {
    return context.getTerm();
  }

  @Override
  public long getEpoch() {
    return hardState.getEpoch();
  }

  @Override
  public long getAppliedIndex() {
    return applier.getAppliedIndex();
  }

  @Override
  public int getLeaderNodeId() {
    return roles.getLeaderNodeId();
  }

  @Override
  public boolean hasReachedLeader() {
    return roles.getFollower() instanceof Follower follower && follower.hasReachedLeader();
  }

  @Override
  public ReplicaStatus getStatus() {
    Leader leader = roles.getLeader();
    List<Replicator> replicators =
        leader == null ? List.of() : leader.getReplicators().getReplicators();
    return new ReplicaStatus(
        context.getGroupId(),
        roles.getRole(),
        hardState.getIncarnation(),
        getTerm(),
        getLeaderNodeId(),
        log.getLastIndex(),
        log.getCommitIndex(),
        getAppliedIndex(),
        isDeleted ? 0 : context.storage().getSnapshot().index(),
        log.countBytes(0, log.getLastIndex()),
        log.getMembership(),
        log.getMembershipAt(log.getCommitIndex()),
        replicators.stream().map(RaftReplica::describeFollower).toList(),
        context.isDiskStalled(),
        hardState.isHalted() ? Optional.of(hardState.getHaltReason()) : Optional.empty());
  }

  @Override
  public void delete(Runnable onDeleted) {
    roles.markObsolete("its host deletes it");
    isDeleted = true;
    if (roles.isSuperseded()) {
      applier.archiveGroup(onDeleted);
    } else {
      context.storage().dropGroup(onDeleted);
    }
  }

  private static ReplicaStatus.Follower describeFollower(Replicator replicator) {
    return new ReplicaStatus.Follower(
        replicator.getNodeId(),
        replicator.getMatchIndex(),
        replicator.isReachable(),
        replicator.isSendingSnapshot());
  }

  private Leader getServingLeader() {
    Leader leader = roles.getLeader();
    if (leader == null || !leader.isServing()) {
      throw new IllegalStateException(
          "group %d is not led by this replica: %s".formatted(context.getGroupId(), getStatus()));
    }
    return leader;
  }

  private void repeatHaltNotice() {
    TimeoutClock clock = context.clock();
    if (clock.getElapsedMs(lastHaltNoticeMs) >= context.getSettings().heartbeatIntervalMs()) {
      lastHaltNoticeMs = clock.getNowMs();
      context.broadcastMessage(log.getMembership(), new HaltNotice(hardState.getHaltReason()));
    }
  }

  private void reportStatusChange() {
    StatusSummary summary =
        new StatusSummary(
            roles.getRole(),
            getTerm(),
            getLeaderNodeId(),
            log.getMembership(),
            log.isMembershipCommitted());
    if (!summary.equals(reportedSummary)) {
      reportedSummary = summary;
      context.host().handleStatusChange(getStatus());
    }
  }
}
