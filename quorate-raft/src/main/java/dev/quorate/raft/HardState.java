package dev.quorate.raft;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.quorate.raft.format.StoredAcknowledgement;
import dev.quorate.raft.format.StoredHardState;
import dev.quorate.raft.message.Acknowledgement;
import dev.quorate.raft.storage.GroupStorage;
import dev.quorate.raft.storage.RecoveredState;
import java.util.random.RandomGenerator;

/**
 * A replica's durable state other than its log. Every change is written at once, and a vote or an
 * acknowledgement may be sent only while {@link #isDurable}.
 */
final class HardState {
  private static final int FORMAT_VERSION = 1;

  private final GroupStorage storage;
  private final RaftLog log;
  private final AcknowledgementTable acknowledgements = new AcknowledgementTable();
  private long incarnation;
  private long epoch;
  private long confirmedEpoch;
  private long term;
  private int votedNodeId;
  private String haltReason;
  private ByteString savedBytes;
  private int pendingWriteCount;

  /** Decodes {@code state}, and restores the commit index of {@code log} if it is trustworthy. */
  HardState(GroupStorage storage, RecoveredState state, RaftLog log) {
    this.storage = storage;
    this.log = log;
    savedBytes = state.hardState();
    StoredHardState stored = decodeState(savedBytes);
    incarnation = stored.getIncarnation();
    epoch = stored.getEpoch();
    confirmedEpoch = stored.getConfirmedEpoch();
    // After damage, the hard state and the log may be from different times.
    term = Math.max(stored.getTerm(), log.getLastPosition().term());
    votedNodeId = term == stored.getTerm() ? stored.getVotedNodeId() : 0;
    haltReason = stored.getHaltReason();
    if (state.recoveryReason().isEmpty()) {
      log.advanceCommitIndex(stored.getCommitIndex());
    }
    for (StoredAcknowledgement each : stored.getAcknowledgementsList()) {
      acknowledgements.mergeAcknowledgement(
          new Acknowledgement(
              each.getNodeId(),
              each.getIncarnation(),
              each.getTerm(),
              each.getIndex(),
              each.getCommittedIndex()));
    }
  }

  /** Returns {@link Member#NO_INCARNATION} if nothing was ever stored. */
  long getIncarnation() {
    return incarnation;
  }

  long getEpoch() {
    return epoch;
  }

  long getConfirmedEpoch() {
    return confirmedEpoch;
  }

  long getTerm() {
    return term;
  }

  /** Returns 0 if the replica has not voted in this term. */
  int getVotedNodeId() {
    return votedNodeId;
  }

  boolean isHalted() {
    return !haltReason.isEmpty();
  }

  String getHaltReason() {
    return haltReason;
  }

  AcknowledgementTable getAcknowledgements() {
    return acknowledgements;
  }

  boolean isDurable() {
    return pendingWriteCount == 0;
  }

  void startFoundingIncarnation() {
    incarnation = Member.FOUNDING_INCARNATION;
    advanceTerm(1);
  }

  /**
   * Becomes a server that no membership lists, so that the state it may have lost is irrelevant.
   */
  void startNewIncarnation(RandomGenerator random) {
    incarnation = random.nextLong(Member.FOUNDING_INCARNATION + 1, Long.MAX_VALUE);
    saveState();
    storage.clearRecovering();
  }

  void startEpoch(long newEpoch, long newConfirmedEpoch) {
    confirmedEpoch = newConfirmedEpoch;
    epoch = newEpoch;
    haltReason = "";
    acknowledgements.clear();
    saveState();
  }

  /** Confirms the epoch once its log has a second voter. Its first entry is a membership. */
  void confirmEpochIfReplicated() {
    if (confirmedEpoch < epoch
        && log.getMembership().getQuorumSize() > 1
        && log.getLastPosition().term() >= epoch) {
      confirmedEpoch = epoch;
      saveState();
    }
  }

  /** Confirms the epoch if its only voter may have committed a client's command in it. */
  void confirmEpochIfServed() {
    if (confirmedEpoch < epoch && log.mayContainCommandSince(epoch)) {
      confirmedEpoch = epoch;
      saveState();
    }
  }

  void advanceTerm(long newTerm) {
    if (newTerm <= term) {
      throw new IllegalStateException("term %d does not follow term %d".formatted(newTerm, term));
    }
    term = newTerm;
    votedNodeId = 0;
    saveState();
  }

  void recordVote(int nodeId) {
    votedNodeId = nodeId;
    saveState();
  }

  void recordHalt(String reason) {
    haltReason = reason;
    saveState();
  }

  /** Writes the commit index and the acknowledgements, for which nothing has to wait. */
  void saveEvidence() {
    acknowledgements.retainMembers(log.getMembership());
    writeIfChanged();
  }

  private void saveState() {
    if (writeIfChanged()) {
      pendingWriteCount++;
      storage.runWhenDurable(() -> pendingWriteCount--);
    }
  }

  private boolean writeIfChanged() {
    ByteString bytes = encodeState();
    if (bytes.equals(savedBytes)) {
      return false;
    }
    savedBytes = bytes;
    storage.saveHardState(bytes);
    return true;
  }

  private ByteString encodeState() {
    StoredHardState.Builder stored =
        StoredHardState.newBuilder()
            .setVersion(FORMAT_VERSION)
            .setIncarnation(incarnation)
            .setEpoch(epoch)
            .setConfirmedEpoch(confirmedEpoch)
            .setTerm(term)
            .setVotedNodeId(votedNodeId)
            .setCommitIndex(log.getCommitIndex())
            .setHaltReason(haltReason);
    for (Acknowledgement each : acknowledgements.getAcknowledgements()) {
      stored.addAcknowledgements(
          StoredAcknowledgement.newBuilder()
              .setNodeId(each.nodeId())
              .setIncarnation(each.incarnation())
              .setTerm(each.term())
              .setIndex(each.index())
              .setCommittedIndex(each.committedIndex()));
    }
    return stored.build().toByteString();
  }

  private static StoredHardState decodeState(ByteString bytes) {
    StoredHardState stored;
    try {
      stored = StoredHardState.parseFrom(bytes);
    } catch (InvalidProtocolBufferException exception) {
      throw new IllegalStateException("hard state is malformed", exception);
    }
    if (!bytes.isEmpty() && stored.getVersion() != FORMAT_VERSION) {
      throw new IllegalStateException(
          "hard state has format version %d, expected %d"
              .formatted(stored.getVersion(), FORMAT_VERSION));
    }
    return stored;
  }
}
