package dev.quorate.raft;

import dev.quorate.raft.message.Acknowledgement;
import dev.quorate.raft.message.ClockOffset;
import dev.quorate.raft.message.LocalTime;
import dev.quorate.raft.message.MessageBody;
import dev.quorate.raft.message.MessageBody.AppendRejection;
import dev.quorate.raft.message.MessageBody.AppendRequest;
import dev.quorate.raft.message.MessageBody.AppendResponse;
import dev.quorate.raft.message.MessageBody.SnapshotResponse;
import dev.quorate.raft.storage.LogEntry;
import java.util.List;

/**
 * Sends the leader's log to one member, and tracks what that member has confirmed.
 *
 * <p>Entries are pipelined within a window of bytes. There is no retransmission timer: a heartbeat
 * follows the last entry sent, so the member rejects it if an entry was lost. The exception is a
 * {@linkplain MessageBody#isBulk bulk} entry, which heartbeats may overtake.
 */
final class Replicator {
  /** How many progress timeouts an unreachable member keeps the log pinned. */
  private static final int PIN_TIMEOUT_FACTOR = 10;

  /** A bulk entry is first repeated after a link of this rate, 32 Mbit/s, would have sent it. */
  private static final int BULK_BYTES_PER_MS = 4_000;

  private enum Mode {
    PIPELINE,
    /** The log in memory starts too late for the member; it is pinned until the snapshot is in. */
    SNAPSHOT,
    /** The member receives the entries after the snapshot, which are still pinned. */
    CATCH_UP
  }

  private final ReplicaContext context;
  private final RaftSettings settings;
  private final RaftLog log;
  private final TimeoutClock clock;
  private final Applier applier;
  private final int nodeId;
  private final SnapshotSender snapshotSender;

  private Mode mode = Mode.PIPELINE;
  private long incarnation = Member.NO_INCARNATION;
  private long matchIndex;
  private long appliedIndex;
  private long nextIndex;

  /** Entries after this index and before {@link #nextIndex} are in flight. */
  private long windowBaseIndex;

  /** The leader's last index when it first heard from this incarnation. */
  private long admissionIndex;

  private long sentRound;
  private long respondedRound;

  /** Rejections of requests up to this round are outdated. */
  private long rewindRound;

  /** While the member is silent, only the entries after this index are kept for it. */
  private long retentionBaseIndex;

  /** The index of the bulk entry that is in flight, or 0. */
  private long bulkIndex;

  private long bulkSendMs;
  private long bulkTimeoutMs;

  private long lastSendMs = TimeoutClock.NEVER;
  private long lastResponseMs = TimeoutClock.NEVER;
  private ClockOffset clockOffset = ClockOffset.NONE;
  private List<Acknowledgement> unsentAcknowledgements = List.of();

  Replicator(ReplicaContext context, Applier applier, int nodeId) {
    this.context = context;
    this.settings = context.getSettings();
    this.log = context.log();
    this.clock = context.clock();
    this.applier = applier;
    this.nodeId = nodeId;
    this.snapshotSender = new SnapshotSender(context, applier, nodeId);
    restartFrom(log.getLastIndex());
  }

  int getNodeId() {
    return nodeId;
  }

  /** Returns {@link Member#NO_INCARNATION} until the member responds. */
  long getIncarnation() {
    return incarnation;
  }

  long getMatchIndex() {
    return matchIndex;
  }

  long getAppliedIndex() {
    return appliedIndex;
  }

  long getSentRound() {
    return sentRound;
  }

  long getRespondedRound() {
    return respondedRound;
  }

  long getLastResponseMs() {
    return lastResponseMs;
  }

  /** Returns whether the incarnation that responds is the one that the membership lists. */
  boolean isVoter() {
    return log.getMembership().isVoter(nodeId, incarnation);
  }

  boolean isReachable() {
    return clock.getElapsedMs(lastResponseMs) <= settings.electionTimeoutMs();
  }

  boolean isSendingSnapshot() {
    return mode == Mode.SNAPSHOT;
  }

  boolean hasSentAllEntries() {
    return nextIndex > log.getLastIndex();
  }

  /** Returns whether every request is answered, and none was sent in this millisecond. */
  boolean isIdle() {
    return respondedRound == sentRound && clock.getElapsedMs(lastSendMs) > 0;
  }

  private boolean isHeartbeatDue() {
    return clock.getElapsedMs(lastSendMs) >= settings.heartbeatIntervalMs();
  }

  /** Returns whether the member has all that its predecessor can have had, and keeps up. */
  boolean isCaughtUp() {
    return isReachable()
        && matchIndex >= Math.max(admissionIndex, log.getBaseIndex())
        && log.countBytes(matchIndex, log.getCommitIndex()) <= settings.maxInFlightBytes();
  }

  /** Returns the index after which entries must stay in memory, whatever the retention limit. */
  long getPinnedIndex() {
    return mode == Mode.PIPELINE ? Long.MAX_VALUE : matchIndex;
  }

  /**
   * Returns the index up to which no entries are kept for the member. For a silent one they are no
   * larger than a snapshot, so the heaps of the other replicas do not grow while it is down.
   */
  long computeReleasableIndex() {
    if (clock.getElapsedMs(lastResponseMs) <= settings.getProgressTimeoutMs()) {
      return matchIndex;
    }
    long maxMissedBytes =
        Math.max(settings.maxInFlightBytes(), context.storage().getSnapshotSizeBytes());
    retentionBaseIndex = Math.max(retentionBaseIndex, log.getBaseIndex());
    while (log.countBytes(retentionBaseIndex, applier.getAppliedIndex()) > maxMissedBytes) {
      retentionBaseIndex++;
    }
    return Math.max(matchIndex, retentionBaseIndex);
  }

  /** Includes {@code acknowledgements} in the next request. */
  void publishAcknowledgements(List<Acknowledgement> acknowledgements) {
    unsentAcknowledgements = acknowledgements;
  }

  /**
   * Records any response to a request, and returns false if its incarnation is a superseded one.
   */
  boolean recordResponse(long senderIncarnation, long round) {
    if (senderIncarnation != incarnation) {
      if (round <= respondedRound) {
        return false;
      }
      incarnation = senderIncarnation;
      admissionIndex = log.getLastIndex();
      matchIndex = 0;
      endSnapshotTransfer(Mode.PIPELINE);
    }
    respondedRound = Math.max(respondedRound, round);
    lastResponseMs = clock.getNowMs();
    return true;
  }

  void handleResponse(AppendResponse response) {
    appliedIndex = response.appliedIndex();
    recordMatch(response.matchIndex());
    recordClockReading(response.sendTime());
  }

  void handleRejection(AppendRejection rejection) {
    if (rejection.round() <= rewindRound || mode == Mode.SNAPSHOT) {
      return;
    }
    // The retry index may be too low, so a heartbeat at the base index is tried before a snapshot.
    boolean wasBehindBase = nextIndex <= log.getBaseIndex();
    restartFrom(Math.max(matchIndex + 1, Math.min(rejection.retryIndex(), nextIndex)));
    if (wasBehindBase) {
      mode = Mode.SNAPSHOT;
    }
  }

  void handleSnapshotResponse(long senderIncarnation, SnapshotResponse response) {
    if (senderIncarnation == incarnation) {
      lastResponseMs = clock.getNowMs();
      snapshotSender.handleResponse(response);
    }
  }

  /** Sends what the window allows, or a heartbeat if one is due or a linearizable read needs it. */
  void sendRequests(long round, long readRound, long releasableIndex) {
    if (mode != Mode.PIPELINE) {
      unpinLogIfDue();
    }
    if (mode == Mode.SNAPSHOT && isReachable()) {
      snapshotSender.sendChunks(round);
    }
    while (nextIndex > log.getBaseIndex()
        && !hasSentAllEntries()
        && log.countBytes(windowBaseIndex, nextIndex - 1) < settings.maxInFlightBytes()) {
      List<LogEntry> entries = log.getEntries(nextIndex, settings.maxBatchBytes());
      if (MessageBody.isBulkBatch(entries)) {
        sendBulkEntry(round, entries.getFirst(), releasableIndex);
        break;
      }
      sendRequest(round, entries, releasableIndex);
      nextIndex += entries.size();
    }
    if (isHeartbeatDue() || (sentRound < readRound && isReachable() && isVoter())) {
      sendHeartbeat(round, releasableIndex);
    }
  }

  void sendHeartbeat(long round, long releasableIndex) {
    sendRequest(round, List.of(), releasableIndex);
  }

  void close() {
    snapshotSender.close();
  }

  /**
   * Sends {@code entry} once all earlier ones are acknowledged. Only its acknowledgement advances
   * {@link #nextIndex}, so the member rejects neither it nor a heartbeat, in any order of arrival.
   */
  private void sendBulkEntry(long round, LogEntry entry, long releasableIndex) {
    if (!isReachable() || matchIndex < nextIndex - 1) {
      bulkIndex = 0; // The failure that causes this may have lost the entry too.
      return;
    }
    if (bulkIndex != nextIndex) {
      bulkIndex = nextIndex;
      bulkTimeoutMs = settings.getProgressTimeoutMs() + entry.payload().length / BULK_BYTES_PER_MS;
    } else if (clock.getElapsedMs(bulkSendMs) >= bulkTimeoutMs) {
      bulkTimeoutMs *= 2;
    } else {
      return;
    }
    bulkSendMs = clock.getNowMs();
    sendRequest(round, List.of(entry), releasableIndex);
    // This request is too slow to confirm the round, so a heartbeat follows.
    lastSendMs = TimeoutClock.NEVER;
  }

  private void recordMatch(long index) {
    if (index > log.getLastIndex()) {
      throw new IllegalStateException(
          "node %d acknowledged index %d after last index %d"
              .formatted(nodeId, index, log.getLastIndex()));
    }
    matchIndex = Math.max(matchIndex, index);
    windowBaseIndex = Math.max(windowBaseIndex, matchIndex);
    nextIndex = Math.max(nextIndex, matchIndex + 1);
    if (mode == Mode.SNAPSHOT && matchIndex >= log.getBaseIndex()) {
      endSnapshotTransfer(Mode.CATCH_UP);
    }
  }

  /** Keeps the tightest bound, but lets it rise slowly to follow a clock that drifts. */
  private void recordClockReading(LocalTime sendTime) {
    ClockOffset sample = context.groupClock().measureOffset(sendTime);
    long limitMs =
        sample.clockId() == clockOffset.clockId() ? clockOffset.offsetMs() + 1 : Long.MAX_VALUE;
    clockOffset =
        new ClockOffset(sample.clockId(), sample.term(), Math.min(sample.offsetMs(), limitMs));
  }

  private void sendRequest(long round, List<LogEntry> entries, long releasableIndex) {
    context.sendMessage(
        nodeId,
        new AppendRequest(
            round,
            clockOffset,
            log.getPosition(Math.max(nextIndex - 1, log.getBaseIndex())),
            entries,
            log.getCommitIndex(),
            releasableIndex,
            unsentAcknowledgements));
    unsentAcknowledgements = List.of();
    sentRound = round;
    lastSendMs = clock.getNowMs();
  }

  /**
   * The limit grows with the snapshot, so every member that takes in bytes at least half as fast as
   * the log grows completes the transfer.
   */
  private void unpinLogIfDue() {
    long pinnedBytes = log.countBytes(matchIndex, applier.getAppliedIndex());
    boolean hasCaughtUp = mode == Mode.CATCH_UP && pinnedBytes <= settings.maxRetainedBytes() / 2;
    if (hasCaughtUp
        || pinnedBytes > settings.maxCatchUpBytes() + 2 * context.storage().getSnapshotSizeBytes()
        || clock.getElapsedMs(lastResponseMs)
            > PIN_TIMEOUT_FACTOR * settings.getProgressTimeoutMs()) {
      endSnapshotTransfer(Mode.PIPELINE);
    }
  }

  private void endSnapshotTransfer(Mode nextMode) {
    snapshotSender.close();
    mode = nextMode;
  }

  private void restartFrom(long index) {
    nextIndex = index;
    windowBaseIndex = index - 1;
    rewindRound = sentRound;
    bulkIndex = 0;
    lastSendMs = TimeoutClock.NEVER;
  }
}
