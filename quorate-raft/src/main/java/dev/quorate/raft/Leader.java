package dev.quorate.raft;

import dev.quorate.raft.message.Acknowledgement;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody.AppendRejection;
import dev.quorate.raft.message.MessageBody.AppendResponse;
import dev.quorate.raft.message.MessageBody.SnapshotResponse;
import dev.quorate.raft.storage.LogEntry;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Leads one term: appends entries, decides what is committed and confirms reads. */
final class Leader {
  private record PendingRead(long round, long commitIndex, Runnable action) {}

  private final ReplicaContext context;
  private final RaftLog log;
  private final TimeoutClock clock;
  private final Applier applier;
  private final StateMachine stateMachine;
  private final CommitStallDetector stallDetector;
  private final ReplicatorSet replicators;
  private final LeadershipTransfer transfer;
  private final MembershipChanger membershipChanger;
  private final ArrayDeque<PendingRead> pendingReads = new ArrayDeque<>();
  private final long firstIndex;

  /** The round of the next flush. No request of this round has been sent yet. */
  private long round = 1;

  private long quorumContactMs;
  private long logWritableMs;
  private long nextPublicationMs;
  private boolean isServing;

  Leader(
      ReplicaContext context,
      Applier applier,
      StateMachine stateMachine,
      CommitStallDetector stallDetector) {
    this.stallDetector = stallDetector;
    this.context = context;
    this.log = context.log();
    this.clock = context.clock();
    this.applier = applier;
    this.stateMachine = stateMachine;
    replicators = new ReplicatorSet(context, applier);
    transfer = new LeadershipTransfer(context, replicators);
    membershipChanger = new MembershipChanger(context, replicators, transfer);
    quorumContactMs = clock.getNowMs();
    logWritableMs = clock.getNowMs();
    nextPublicationMs = clock.getNowMs() + context.getSettings().heartbeatIntervalMs();
    context.groupClock().startTerm(context.getTerm(), log);
    firstIndex = appendCommand(Applier.EMPTY_PAYLOAD);
    replicators.updateMembers();
  }

  /**
   * Returns whether the term's first entry is applied, and with it all entries of earlier terms.
   */
  boolean isServing() {
    return isServing;
  }

  ReplicatorSet getReplicators() {
    return replicators;
  }

  LeadershipTransfer getTransfer() {
    return transfer;
  }

  MembershipChanger getMembershipChanger() {
    return membershipChanger;
  }

  long appendCommand(byte[] payload) {
    long index = log.getLastIndex() + 1;
    long timeMs = context.groupClock().getTimeMs();
    log.appendEntry(new LogEntry(index, context.getTerm(), timeMs, RaftLog.COMMAND_TYPE, payload));
    return index;
  }

  void addPendingRead(Runnable action) {
    pendingReads.add(new PendingRead(round, log.getCommitIndex(), action));
  }

  /** Returns whether this log lacks an entry that the leader of {@code term} had committed. */
  boolean lacksCommittedEntry(long term, long index) {
    if (term == context.getTerm()) {
      return index > log.getCommitIndex();
    }
    return index >= firstIndex || (index >= log.getBaseIndex() && log.getTerm(index) > term);
  }

  void handleAppendResponse(Message message, AppendResponse response) {
    Replicator replicator = replicators.findReplicator(message.senderNodeId());
    if (replicator != null
        && replicator.recordResponse(message.senderIncarnation(), response.round())) {
      replicator.handleResponse(response);
      rememberAcknowledgement(replicator);
    }
  }

  void handleAppendRejection(Message message, AppendRejection rejection) {
    Replicator replicator = replicators.findReplicator(message.senderNodeId());
    if (replicator != null
        && replicator.recordResponse(message.senderIncarnation(), rejection.round())) {
      replicator.handleRejection(rejection);
    }
  }

  void handleSnapshotResponse(Message message, SnapshotResponse response) {
    Replicator replicator = replicators.findReplicator(message.senderNodeId());
    if (replicator != null) {
      replicator.handleSnapshotResponse(message.senderIncarnation(), response);
    }
  }

  /** Returns false if no quorum has responded within the timeout, so the leader must step down. */
  boolean checkQuorum() {
    long contactMs = replicators.getQuorumValue(clock.getNowMs(), Replicator::getLastResponseMs);
    quorumContactMs = Math.max(quorumContactMs, contactMs);
    return clock.getElapsedMs(quorumContactMs) <= context.getSettings().getQuorumTimeoutMs();
  }

  /** Commits what a quorum has made durable. This leader's own disk need not be part of it. */
  void advanceCommitIndex() {
    long index = replicators.getQuorumValue(log.getDurableIndex(), Replicator::getMatchIndex);
    // An entry of an earlier term can be overwritten even on a quorum (Raft paper, figure 8).
    if (index >= firstIndex && index > log.getCommitIndex()) {
      log.advanceCommitIndex(index);
    }
  }

  /** Returns the replicator of {@code nodeId} if that voter and this leader are a quorum. */
  @Nullable Replicator findQuorumPartner(int nodeId) {
    Replicator replicator = replicators.findReplicator(nodeId);
    return replicator != null
            && replicator.isVoter()
            && log.isMembershipCommitted()
            && log.getMembership().getQuorumSize() == 2
        ? replicator
        : null;
  }

  /** The condition is the response with which {@link #advanceCommitIndex} would reach the index. */
  @Nullable CommitCondition createCommitCondition(int nodeId, long index) {
    Replicator partner = findQuorumPartner(nodeId);
    return partner != null && index >= firstIndex && index <= log.getDurableIndex()
        ? new CommitCondition(context.getTerm(), index, partner.getIncarnation())
        : null;
  }

  void startServingIfReady() {
    if (!isServing && applier.getAppliedIndex() >= firstIndex) {
      isServing = true;
      stateMachine.startLeading(context.getTerm());
    }
  }

  void runConfirmedReads() {
    while (hasConfirmedRead()) {
      pendingReads.remove().action().run();
    }
  }

  boolean hasConfirmedRead() {
    PendingRead read = pendingReads.peek();
    return read != null
        && read.commitIndex() <= applier.getAppliedIndex()
        && read.round() <= replicators.getQuorumValue(round - 1, Replicator::getRespondedRound);
  }

  /** Ends the round. Returns false if leadership was transferred, so the leader must step down. */
  boolean sendRequests() {
    membershipChanger.continueChanges();
    if (clock.getNowMs() >= nextPublicationMs) {
      publishAcknowledgements();
    }
    if (!context.channel().isOverloaded()) {
      logWritableMs = clock.getNowMs();
    }
    if (applier.isLoadingSnapshot() || isDiskStalled() || isLogBlocked()) {
      // This replica cannot serve, or soon will not, and another may be able to.
      transfer.startTransfer(0);
    }
    long releasableIndex = computeReleasableIndex();
    long readRound = pendingReads.isEmpty() ? 0 : pendingReads.getLast().round();
    for (Replicator replicator : replicators.getReplicators()) {
      replicator.sendRequests(round, readRound, releasableIndex);
      if (transfer.tryStartProbe(replicator)) {
        replicator.sendHeartbeat(round, releasableIndex);
      }
    }
    round++;
    applier.releaseEntries(
        releasableIndex, replicators.getMinimumValue(Long.MAX_VALUE, Replicator::getPinnedIndex));
    return !transfer.tryComplete();
  }

  /** Ends the round with requests that carry no entries. */
  void sendHeartbeats() {
    long releasableIndex = computeReleasableIndex();
    for (Replicator replicator : replicators.getReplicators()) {
      replicator.sendHeartbeat(round, releasableIndex);
    }
    round++;
  }

  void close() {
    pendingReads.clear();
    replicators.getReplicators().forEach(Replicator::close);
    if (isServing) {
      isServing = false;
      stateMachine.stopLeading();
    }
  }

  private long computeReleasableIndex() {
    return replicators.getMinimumValue(log.getDurableIndex(), Replicator::computeReleasableIndex);
  }

  private boolean isDiskStalled() {
    return log.getCommitIndex() > log.getDurableIndex()
        && log.getWriteDelayMs(clock.getNowMs()) > stallDetector.getTimeoutMs();
  }

  /** Returns whether the node's log has been too full to accept entries for a progress timeout. */
  private boolean isLogBlocked() {
    return clock.getElapsedMs(logWritableMs) > context.getSettings().getProgressTimeoutMs();
  }

  private void publishAcknowledgements() {
    nextPublicationMs = clock.getNowMs() + 2L * context.getSettings().electionTimeoutMs();
    HardState hardState = context.hardState();
    rememberAcknowledgement(context.getNodeId(), hardState.getIncarnation(), log.getDurableIndex());
    replicators.getReplicators().forEach(this::rememberAcknowledgement);
    hardState.saveEvidence();
    List<Acknowledgement> acknowledgements = hardState.getAcknowledgements().getAcknowledgements();
    replicators.getReplicators().forEach(each -> each.publishAcknowledgements(acknowledgements));
  }

  private void rememberAcknowledgement(Replicator replicator) {
    rememberAcknowledgement(
        replicator.getNodeId(), replicator.getIncarnation(), replicator.getMatchIndex());
  }

  private void rememberAcknowledgement(int nodeId, long incarnation, long index) {
    // A response without an index may have been sent before the term was durable.
    if (index > 0) {
      long committedIndex = Math.min(index, log.getCommitIndex());
      context
          .hardState()
          .getAcknowledgements()
          .mergeAcknowledgement(
              new Acknowledgement(nodeId, incarnation, context.getTerm(), index, committedIndex));
    }
  }
}
