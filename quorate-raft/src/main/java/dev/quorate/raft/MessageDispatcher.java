package dev.quorate.raft;

import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import dev.quorate.raft.message.MessageBody.AppendRejection;
import dev.quorate.raft.message.MessageBody.AppendRequest;
import dev.quorate.raft.message.MessageBody.AppendResponse;
import dev.quorate.raft.message.MessageBody.HaltNotice;
import dev.quorate.raft.message.MessageBody.MembershipQuery;
import dev.quorate.raft.message.MessageBody.RemovalNotice;
import dev.quorate.raft.message.MessageBody.SnapshotChunk;
import dev.quorate.raft.message.MessageBody.SnapshotResponse;
import dev.quorate.raft.message.MessageBody.TimeoutNow;
import dev.quorate.raft.message.MessageBody.VoteKind;
import dev.quorate.raft.message.MessageBody.VoteRequest;
import dev.quorate.raft.message.MessageBody.VoteResponse;
import org.jspecify.annotations.Nullable;

/**
 * Checks a message's epoch, evidence and term, in that order, and passes it to the current role.
 */
final class MessageDispatcher {
  private final ReplicaContext context;
  private final HardState hardState;
  private final RaftLog log;
  private final RoleController roles;

  MessageDispatcher(ReplicaContext context, RoleController roles) {
    this.context = context;
    this.hardState = context.hardState();
    this.log = context.log();
    this.roles = roles;
  }

  void dispatchMessage(Message message) {
    if (roles.isObsolete() || !checkEpoch(message) || hardState.isHalted()) {
      return;
    }
    if (context.isOutdated(message.recipientAcknowledgement())) {
      roles.startNewIncarnation(message.senderNodeId());
    }
    if (message.term() > context.getTerm() && isBoundToTerm(message.body())) {
      roles.advanceTerm(message.term());
    }
    Leader leader = message.term() == context.getTerm() ? roles.getLeader() : null;
    switch (message.body()) {
      case AppendRequest request -> handleAppendRequest(message, request);
      case AppendResponse response when leader != null ->
          leader.handleAppendResponse(message, response);
      case AppendRejection rejection when leader != null ->
          leader.handleAppendRejection(message, rejection);
      case SnapshotResponse response when leader != null ->
          leader.handleSnapshotResponse(message, response);
      case AppendResponse _, AppendRejection _, SnapshotResponse _ -> {}
      case SnapshotChunk chunk -> handleSnapshotChunk(message, chunk);
      case VoteRequest request -> handleVoteRequest(message, request);
      case VoteResponse response -> {
        roles.getElection().handleVoteResponse(message, response);
        roles.advanceCampaign();
      }
      case TimeoutNow timeout -> handleTimeoutNow(message, timeout);
      case MembershipQuery() -> notifyIfRemoved(message.senderNodeId());
      case RemovalNotice notice -> handleRemovalNotice(notice);
      case HaltNotice notice -> roles.haltGroup(message.term(), notice.reason());
    }
  }

  /** Returns false for what a removed or isolated replica may send, which must not end a term. */
  private static boolean isBoundToTerm(MessageBody body) {
    return switch (body) {
      case VoteRequest request -> request.kind() == VoteKind.ELECTION;
      case MembershipQuery _, RemovalNotice _, HaltNotice _ -> false;
      default -> true;
    };
  }

  /** Returns whether the sender and this replica share the last forced recovery. */
  private boolean checkEpoch(Message message) {
    if (message.epoch() == hardState.getEpoch()) {
      return true;
    }
    if (message.epoch() > hardState.getEpoch()
        && message.confirmedEpoch() < hardState.getEpoch()
        && context.isVoter()) {
      // A survivor may have answered clients after the sender's recovery. Both must then halt.
      hardState.confirmEpochIfServed();
    }
    if (isFromConflictingEpoch(message)) {
      haltForConflict(message);
    } else if (message.epoch() < hardState.getEpoch()) {
      // Any message tells the sender of the newer epoch.
      context.sendMessage(message.senderNodeId(), new MembershipQuery());
      if (roles.getLeader() != null) {
        notifyIfRemoved(message.senderNodeId());
      }
    } else if (log.getLastIndex() == 0) {
      roles.leaveRole("a forced recovery has begun an epoch");
      hardState.startEpoch(message.epoch(), message.confirmedEpoch());
    } else if (isSupersededBy(message)) {
      roles.markSuperseded("a forced recovery has superseded its log");
    }
    return message.epoch() == hardState.getEpoch();
  }

  /**
   * Returns whether the higher epoch has only its survivor as a voter, and lacks an epoch that had
   * several. Only wall clocks say which recovery was the later one, so neither log may yield.
   */
  private boolean isFromConflictingEpoch(Message message) {
    return message.epoch() > hardState.getEpoch()
        ? message.confirmedEpoch() < hardState.getConfirmedEpoch()
        : message.confirmedEpoch() > hardState.getConfirmedEpoch();
  }

  private void haltForConflict(Message message) {
    if (!hardState.isHalted()) {
      roles.haltGroup(
          message.term(),
          "node %d in epoch %d and node %d in epoch %d continue different forced recoveries"
              .formatted(
                  context.getNodeId(),
                  hardState.getEpoch(),
                  message.senderNodeId(),
                  message.epoch()));
    }
    if (!(message.body() instanceof HaltNotice)) {
      context.sendMessage(message.senderNodeId(), new HaltNotice(hardState.getHaltReason()));
    }
  }

  /**
   * Two confirmed epochs may be unrelated too. The higher one then needs a leader, and so a quorum:
   * the remaining minority of an abandoned epoch must not supersede a majority.
   */
  private boolean isSupersededBy(Message message) {
    return hardState.getConfirmedEpoch() == 0
        || hardState.getConfirmedEpoch() == message.confirmedEpoch()
        || message.body() instanceof AppendRequest
        || message.body() instanceof RemovalNotice;
  }

  private void handleAppendRequest(Message message, AppendRequest request) {
    Follower follower = findFollower(message);
    if (follower == null) {
      return;
    }
    if (follower.contradictsCommittedEntries(request)) {
      handleContradiction(message);
    } else {
      follower.handleAppendRequest(request);
    }
  }

  private void handleSnapshotChunk(Message message, SnapshotChunk chunk) {
    Follower follower = findFollower(message);
    if (follower == null) {
      return;
    }
    if (follower.contradictsCommittedEntry(chunk.snapshot().index(), chunk.snapshot().term())) {
      handleContradiction(message);
    } else {
      follower.handleSnapshotChunk(chunk);
    }
  }

  /** Returns null if the sender is not the leader. A replaced one is told the current term. */
  private @Nullable Follower findFollower(Message message) {
    if (message.term() < context.getTerm()) {
      context.sendMessage(
          message.senderNodeId(), new AppendResponse(0, 0, 0, context.groupClock().getLocalTime()));
      return null;
    }
    if (roles.hasOtherLeader(message.senderNodeId())) {
      roles.haltGroup(
          message.term(),
          "node %d is a second leader of term %d"
              .formatted(message.senderNodeId(), message.term()));
      return null;
    }
    return roles.followLeader(message.senderNodeId());
  }

  private void handleContradiction(Message message) {
    if (log.getLastPosition().term() < hardState.getEpoch()) {
      roles.markSuperseded("its salvaged log predates a forced recovery");
    } else if (context.isVoter()) {
      // Not a new incarnation: that may have lost its term, and be hearing a replaced leader.
      roles.haltGroup(
          message.term(),
          "the log of node %d in term %d contradicts the entries up to index %d that node %d has seen committed"
              .formatted(
                  message.senderNodeId(),
                  message.term(),
                  log.getCommitIndex(),
                  context.getNodeId()));
    }
  }

  private void handleVoteRequest(Message message, VoteRequest request) {
    if (request.kind() == VoteKind.PRE_VOTE) {
      notifyIfRemoved(message.senderNodeId());
      roles.getElection().handlePreVoteRequest(message, request, roles.getLeader() != null);
    } else {
      roles.getElection().handleVoteRequest(message, request);
    }
  }

  private void handleTimeoutNow(Message message, TimeoutNow timeout) {
    if (message.term() == context.getTerm()
        && timeout.lastPosition().equals(log.getLastPosition())
        && context.isVoter()) {
      roles.startElection();
    }
  }

  private void notifyIfRemoved(int nodeId) {
    if (log.getCommitIndex() > 0
        && log.isMembershipCommitted()
        && log.getMembership().findMember(nodeId).isEmpty()) {
      context.sendMessage(nodeId, new RemovalNotice(log.getPosition(log.getCommitIndex())));
    }
  }

  private void handleRemovalNotice(RemovalNotice notice) {
    // A notice from before this log's end may predate this replica's admission.
    if (notice.position().compareTo(log.getLastPosition()) >= 0) {
      roles.markObsolete("it is not a member as of index " + notice.position().index());
    }
  }
}
