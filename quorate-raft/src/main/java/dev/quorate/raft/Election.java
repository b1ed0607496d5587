package dev.quorate.raft;

import dev.quorate.raft.message.ClockOffset;
import dev.quorate.raft.message.LocalTime;
import dev.quorate.raft.message.LogPosition;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody.MembershipQuery;
import dev.quorate.raft.message.MessageBody.VoteKind;
import dev.quorate.raft.message.MessageBody.VoteRequest;
import dev.quorate.raft.message.MessageBody.VoteResponse;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.SplittableRandom;

/**
 * The election timer, and both sides of pre-votes and votes, of a replica that does not lead.
 *
 * <p>An election stays open during later pre-votes, so votes from a slow disk still count.
 */
final class Election {
  private final ReplicaContext context;
  private final RaftSettings settings;
  private final RaftLog log;
  private final HardState hardState;
  private final TimeoutClock clock;
  private final Applier applier;

  /** Every request of the leader draws a number, for which a secure generator is too slow. */
  private final SplittableRandom jitter;

  // The nodes that have granted each kind of vote, including this one; empty outside that phase.
  private final IntSet preVoterIds = new IntArraySet();
  private final IntSet voterIds = new IntArraySet();

  private long deadlineMs;
  private long lastRequestMs;
  private long leaderContactMs = TimeoutClock.NEVER;
  private long suspicionEndMs = TimeoutClock.NEVER;
  private int contactNodeId;
  private int timeoutCount;

  Election(ReplicaContext context, Applier applier) {
    this.context = context;
    this.settings = context.getSettings();
    this.log = context.log();
    this.hardState = context.hardState();
    this.clock = context.clock();
    this.applier = applier;
    this.jitter = new SplittableRandom(context.random().nextLong());
    resetDeadline();
    int firstLeaderNodeId = log.getLastIndex() == 1 ? context.options().firstLeaderNodeId() : 0;
    if (firstLeaderNodeId == context.getNodeId() || log.getMembership().getQuorumSize() == 1) {
      deadlineMs = clock.getNowMs();
    } else if (firstLeaderNodeId != 0) {
      deadlineMs += settings.getProgressTimeoutMs();
    }
  }

  /** Returns whether the election timeout has expired since a leader was last heard. */
  boolean hasTimedOut() {
    return timeoutCount > 0 || !voterIds.isEmpty();
  }

  boolean hasWonPreVote() {
    return preVoterIds.size() >= log.getMembership().getQuorumSize();
  }

  /** Returns whether a quorum has voted, counting the own vote only once it is durable. */
  boolean hasWonElection() {
    return voterIds.size() >= log.getMembership().getQuorumSize() && hardState.isDurable();
  }

  /** Abandons both phases, because the term or the incarnation has changed. */
  void cancelCampaign() {
    preVoterIds.clear();
    voterIds.clear();
    suspicionEndMs = TimeoutClock.NEVER;
  }

  /** Restarts the timer, after hearing a leader or voting for a candidate. */
  void recordLeaderContact(int nodeId) {
    if (clock.getNowMs() < suspicionEndMs) {
      return; // A crashed leader's last messages can arrive after the report of its disconnection.
    }
    cancelCampaign();
    contactNodeId = nodeId;
    timeoutCount = 0;
    leaderContactMs = clock.getNowMs();
    resetDeadline();
  }

  /** Restarts the timer and grants pre-votes from now on, after this replica stopped leading. */
  void recordStepDown() {
    recordLeaderContact(0);
    leaderContactMs = TimeoutClock.NEVER;
  }

  /** Times out early. If the leader is alive, the peers that hear it refuse the pre-vote. */
  void suspectLeader() {
    leaderContactMs = TimeoutClock.NEVER;
    suspicionEndMs = clock.getNowMs() + settings.heartbeatIntervalMs() / 2;
    long delayMs =
        getLoadingDelayMs() + context.random().nextInt(settings.heartbeatIntervalMs() / 2 + 1);
    deadlineMs = Math.min(deadlineMs, clock.getNowMs() + delayMs);
  }

  void checkTimeouts() {
    if (!hardState.isDurable() && hardState.getVotedNodeId() != 0) {
      // The candidate, whether this replica or another, is waiting for this disk.
      leaderContactMs = clock.getNowMs();
      resetDeadline();
    }
    if (clock.getNowMs() >= deadlineMs) {
      timeoutCount++;
      resetDeadline();
      startPreVote();
    } else if (clock.getElapsedMs(lastRequestMs) >= settings.heartbeatIntervalMs()) {
      requestVotes(VoteKind.ELECTION);
      requestVotes(VoteKind.PRE_VOTE);
    }
  }

  /** Votes for this replica in the term that has just begun, and asks the others meanwhile. */
  void startElection() {
    hardState.recordVote(context.getNodeId());
    voterIds.add(context.getNodeId());
    resetDeadline();
    requestVotes(VoteKind.ELECTION);
  }

  /** Answers a pre-vote. It changes no durable state, so an isolated replica disturbs nobody. */
  void handlePreVoteRequest(Message message, VoteRequest request, boolean isLeader) {
    int leaseMs = settings.electionTimeoutMs() - settings.heartbeatIntervalMs();
    boolean isGranted =
        !isLeader && clock.getElapsedMs(leaderContactMs) >= leaseMs && isEligible(message, request);
    boolean isSenderPreferred =
        request.lastPosition().compareTo(log.getLastPosition()) > 0
            || message.senderNodeId() < context.getNodeId();
    if (isGranted && isSenderPreferred && timeoutCount == 1) {
      // Avoids a split vote. Only once, because the sender may be unable to win.
      preVoterIds.clear();
    }
    context.sendMessage(message.senderNodeId(), createResponse(message, request, isGranted));
  }

  /** Answers a request whose term is not above this replica's. */
  void handleVoteRequest(Message message, VoteRequest request) {
    int votedNodeId = hardState.getVotedNodeId();
    if ((votedNodeId != 0 && votedNodeId != message.senderNodeId())
        || !isEligible(message, request)) {
      context.sendMessage(message.senderNodeId(), createResponse(message, request, false));
      return;
    }
    if (votedNodeId == 0) {
      hardState.recordVote(message.senderNodeId());
      recordLeaderContact(message.senderNodeId());
    }
    VoteResponse grant = createResponse(message, request, true);
    long incarnation = hardState.getIncarnation();
    context
        .storage()
        .runWhenDurable(
            () -> {
              if (hardState.getTerm() == message.term()
                  && hardState.getIncarnation() == incarnation) {
                context.sendMessage(message.senderNodeId(), grant);
              }
            });
  }

  /**
   * Counts a vote only if this run of the replica requested it. A candidate asks before its term
   * and log are durable, so after a restart it may campaign in the same term with a shorter log.
   */
  void handleVoteResponse(Message message, VoteResponse response) {
    IntSet granterIds = getGranterIds(response.kind());
    if (response.isGranted()
        && !granterIds.isEmpty()
        && response.requestTerm() == hardState.getTerm()
        && context.groupClock().isForThisClock(response.clockOffset())
        && log.getMembership().isVoter(message.senderNodeId(), message.senderIncarnation())) {
      granterIds.add(message.senderNodeId());
      if (response.kind() == VoteKind.ELECTION) {
        context.groupClock().mergeVoterOffset(response.clockOffset());
      }
    }
  }

  private boolean isEligible(Message message, VoteRequest request) {
    // The candidate's membership decides who votes: this replica may not have its promotion yet.
    return request.voterIncarnation() == hardState.getIncarnation()
        && message.term() >= hardState.getTerm()
        && request.lastPosition().compareTo(log.getLastPosition()) >= 0;
  }

  private void startPreVote() {
    preVoterIds.clear();
    // With a stalled disk it could collect the votes, but never store its own.
    if (context.isVoter() && !context.isDiskStalled()) {
      preVoterIds.add(context.getNodeId());
      requestVotes(VoteKind.PRE_VOTE);
    } else {
      queryMembership();
    }
  }

  /** Asks every node that may know whether this replica was removed. Its log may name none. */
  private void queryMembership() {
    Membership known =
        log.getLastIndex() > 0 ? log.getMembership() : context.options().foundingMembership();
    context.broadcastMessage(known, new MembershipQuery());
    if (contactNodeId != 0 && known.findMember(contactNodeId).isEmpty()) {
      context.sendMessage(contactNodeId, new MembershipQuery());
    }
  }

  private void requestVotes(VoteKind kind) {
    IntSet granterIds = getGranterIds(kind);
    if (granterIds.isEmpty()) {
      return;
    }
    lastRequestMs = clock.getNowMs();
    LogPosition lastPosition = log.getLastPosition();
    LocalTime sendTime = context.groupClock().getLocalTime();
    for (Member voter : log.getMembership().getVoters()) {
      if (!granterIds.contains(voter.nodeId())) {
        context.sendMessage(
            voter.nodeId(),
            new VoteRequest(kind, lastPosition, voter.voterIncarnation(), sendTime));
      }
    }
  }

  private VoteResponse createResponse(Message message, VoteRequest request, boolean isGranted) {
    ClockOffset clockOffset = context.groupClock().measureOffset(request.sendTime());
    return new VoteResponse(request.kind(), isGranted, message.term(), clockOffset);
  }

  private IntSet getGranterIds(VoteKind kind) {
    return kind == VoteKind.PRE_VOTE ? preVoterIds : voterIds;
  }

  /** A replica that is loading a snapshot could not serve yet, so it lets the others go first. */
  private long getLoadingDelayMs() {
    return applier.isLoadingSnapshot() ? settings.electionTimeoutMs() : 0;
  }

  private void resetDeadline() {
    int timeoutMs = settings.electionTimeoutMs();

    deadlineMs =
        clock.getNowMs() + timeoutMs + getLoadingDelayMs() + jitter.nextInt(timeoutMs * 2 / 5 + 1);
  }
}
