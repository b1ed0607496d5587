package dev.quorate.raft;

import dev.quorate.raft.message.LogPosition;
import dev.quorate.raft.message.MessageBody.AppendRejection;
import dev.quorate.raft.message.MessageBody.AppendRequest;
import dev.quorate.raft.message.MessageBody.AppendResponse;
import dev.quorate.raft.message.MessageBody.SnapshotChunk;
import dev.quorate.raft.storage.LogEntry;

/**
 * Receives the log from the leader of one term.
 *
 * <p>Entries are acknowledged once they are durable, with one response for all requests so far. A
 * heartbeat never waits for the disk, and other requests wait only briefly, so a slow disk does not
 * look like a lost connection.
 */
final class Follower {
  private final ReplicaContext context;
  private final RaftLog log;
  private final Applier applier;
  private final int leaderNodeId;
  private final SnapshotReceiver snapshotReceiver;

  /** The log is known to equal the leader's up to here, though maybe only in memory. */
  private long matchIndex;

  private boolean hasReachedLeader;
  private long acknowledgedIndex;
  private long releasableIndex;
  private long round;
  private long responseDeadlineMs = Long.MAX_VALUE;

  // The lowest previous index and the highest round of the requests rejected in this turn.
  private long rejectedIndex = Long.MAX_VALUE;
  private long rejectedRound;

  Follower(ReplicaContext context, Applier applier, int leaderNodeId) {
    this.context = context;
    this.log = context.log();
    this.applier = applier;
    this.leaderNodeId = leaderNodeId;
    this.snapshotReceiver = new SnapshotReceiver(context, applier, leaderNodeId, this::recordMatch);
  }

  int getLeaderNodeId() {
    return leaderNodeId;
  }

  boolean hasReachedLeader() {
    return hasReachedLeader;
  }

  long getAcknowledgedIndex() {
    return acknowledgedIndex;
  }

  long getReleasableIndex() {
    return releasableIndex;
  }

  /** Returns whether the leader's log contradicts an entry that this replica knows is committed. */
  boolean contradictsCommittedEntries(AppendRequest request) {
    for (LogEntry entry : request.entries()) {
      if (contradictsCommittedEntry(entry.index(), entry.term())) {
        return true;
      }
    }
    return contradictsCommittedEntry(request.previous().index(), request.previous().term());
  }

  boolean contradictsCommittedEntry(long index, long term) {
    return index <= log.getCommitIndex() && !log.containsEntry(index, term);
  }

  void handleAppendRequest(AppendRequest request) {
    round = Math.max(round, request.round());
    context.groupClock().adoptLeaderOffset(request.clockOffset());
    hasReachedLeader |= context.groupClock().isForThisClock(request.clockOffset());
    if (request.entries().isEmpty()) {
      applier.shortenBatchInterval();
    }
    LogPosition previous = request.previous();
    if (log.containsEntry(previous.index(), previous.term())) {
      appendEntries(request);
    } else {
      rejectedIndex = Math.min(rejectedIndex, previous.index());
      rejectedRound = Math.max(rejectedRound, request.round());
    }
    if (!request.acknowledgements().isEmpty()) {
      HardState hardState = context.hardState();
      request.acknowledgements().forEach(hardState.getAcknowledgements()::mergeAcknowledgement);
      hardState.saveEvidence();
    }
  }

  void handleSnapshotChunk(SnapshotChunk chunk) {
    snapshotReceiver.handleChunk(chunk);
  }

  void sendResponses() {
    if (rejectedRound > 0 && rejectedIndex > matchIndex) {
      context.sendMessage(leaderNodeId, new AppendRejection(rejectedRound, findRetryIndex()));
    }
    rejectedIndex = Long.MAX_VALUE;
    rejectedRound = 0;
    long durableIndex = Math.min(matchIndex, log.getDurableIndex());
    boolean hasProgress = durableIndex > acknowledgedIndex && canAcknowledge();
    if (hasProgress) {
      acknowledgedIndex = durableIndex;
    }
    if (hasProgress || context.clock().getNowMs() >= responseDeadlineMs) {
      responseDeadlineMs = Long.MAX_VALUE;
      context.sendMessage(
          leaderNodeId,
          new AppendResponse(
              round,
              acknowledgedIndex,
              applier.getAppliedIndex(),
              context.groupClock().getLocalTime()));
    }
  }

  void close() {
    snapshotReceiver.close();
  }

  private void appendEntries(AppendRequest request) {
    long lastIndexBefore = log.getLastIndex();
    for (LogEntry entry : request.entries()) {
      if (!log.containsEntry(entry.index(), entry.term())) {
        log.appendEntry(entry);
      }
    }
    recordMatch(request.previous().index() + request.entries().size());
    log.advanceCommitIndex(Math.min(request.commitIndex(), matchIndex));
    releasableIndex = Math.max(releasableIndex, request.releasableIndex());
    boolean awaitsDisk = log.getLastIndex() > lastIndexBefore;
    long delayMs = awaitsDisk ? context.getSettings().heartbeatIntervalMs() / 5 : 0;
    responseDeadlineMs = Math.min(responseDeadlineMs, context.clock().getNowMs() + delayMs);
  }

  private void recordMatch(long index) {
    matchIndex = Math.max(matchIndex, index);
  }

  /** Withholding acknowledgements closes the leader's window, which bounds memory and disk here. */
  private boolean canAcknowledge() {
    long backlogBytes = log.countBytes(applier.getAppliedIndex(), log.getCommitIndex());
    return context.hardState().isDurable()
        && !context.channel().isOverloaded()
        && backlogBytes <= context.getSettings().maxCatchUpBytes();
  }

  /** Skips the whole conflicting term, so that one round trip per term finds the common prefix. */
  private long findRetryIndex() {
    if (rejectedIndex > log.getLastIndex()) {
      return log.getLastIndex() + 1;
    }
    long index = rejectedIndex;
    while (index > log.getCommitIndex() + 1 && log.getTerm(index - 1) == log.getTerm(index)) {
      index--;
    }
    return index;
  }
}
