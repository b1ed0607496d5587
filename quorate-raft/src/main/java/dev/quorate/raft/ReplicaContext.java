package dev.quorate.raft;

import com.google.protobuf.ByteString;
import dev.quorate.raft.message.Acknowledgement;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import dev.quorate.raft.storage.GroupStorage;
import dev.quorate.raft.storage.LogChannel;
import dev.quorate.raft.storage.RecoveredState;
import java.util.List;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state and the services that all roles of one replica share. */
record ReplicaContext(
    ReplicaOptions options,
    ReplicaHost host,
    RandomGenerator random,
    LogChannel channel,
    GroupStorage storage,
    RaftLog log,
    HardState hardState,
    TimeoutClock clock,
    GroupClock groupClock) {

  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  /** Resumes from storage, founds the group, or starts a new incarnation. */
  static ReplicaContext open(
      ReplicaOptions options, LogChannel channel, ReplicaHost host, RandomGenerator random) {
    GroupStorage storage = channel.openGroup(options.groupId());
    RecoveredState state = storage.takeRecoveredState();
    RaftLog log = new RaftLog(storage, state);
    HardState hardState = new HardState(storage, state, log);
    boolean isEmpty = hardState.getIncarnation() == Member.NO_INCARNATION;
    if (isEmpty && options.firstTerm() != 0) {
      hardState.startNewIncarnation(random);
      hardState.advanceTerm(options.firstTerm());
      Member founder = new Member(options.nodeId(), hardState.getIncarnation(), ByteString.EMPTY);
      log.appendMembership(options.firstTerm(), 0, new Membership(List.of(founder)));
    } else if (state.recoveryReason().isPresent()) {
      LOGGER.info(
          "Group {} does not vote until a leader has caught it up: {}",
          options.groupId(),
          state.recoveryReason().get());
      hardState.startNewIncarnation(random);
    } else if (isEmpty && options.foundingMembership().findMember(options.nodeId()).isPresent()) {
      // Every founder writes the same first entry, so their logs match from the start.
      hardState.startFoundingIncarnation();
      log.appendMembership(hardState.getTerm(), 0, options.foundingMembership());
    } else if (isEmpty) {
      hardState.startNewIncarnation(random);
    }
    TimeoutClock clock = new TimeoutClock(host, options.settings().heartbeatIntervalMs());
    GroupClock groupClock = new GroupClock(host, random.nextLong());
    return new ReplicaContext(
        options, host, random, channel, storage, log, hardState, clock, groupClock);
  }

  int getGroupId() {
    return options.groupId();
  }

  int getNodeId() {
    return options.nodeId();
  }

  RaftSettings getSettings() {
    return options.settings();
  }

  long getTerm() {
    return hardState.getTerm();
  }

  /** Returns whether this incarnation is a voter in the membership of its own log. */
  boolean isVoter() {
    return log.getMembership().isVoter(getNodeId(), hardState.getIncarnation());
  }

  boolean isDiskStalled() {
    return log.getWriteDelayMs(clock.getNowMs()) > getSettings().getProgressTimeoutMs();
  }

  /** Returns whether this replica has less state than a peer has seen from its node. */
  boolean isOutdated(Acknowledgement remembered) {
    if (remembered.incarnation() != hardState.getIncarnation()) {
      // Another incarnation on this node received entries after this one became a voter.
      return remembered.committedIndex() >= log.getMembershipIndex() && isVoter();
    }
    return getTerm() < remembered.term()
        || (getTerm() == remembered.term() && log.getLastIndex() < remembered.index())
        || log.getLastIndex() < remembered.committedIndex();
  }

  Message createMessage(int recipientNodeId, MessageBody body) {
    return new Message(
        getGroupId(),
        getNodeId(),
        recipientNodeId,
        hardState.getIncarnation(),
        hardState.getEpoch(),
        hardState.getConfirmedEpoch(),
        getTerm(),
        hardState.getAcknowledgements().getAcknowledgement(recipientNodeId),
        body);
  }

  void sendMessage(int recipientNodeId, MessageBody body) {
    host.send(createMessage(recipientNodeId, body));
  }

  void broadcastMessage(Membership recipients, MessageBody body) {
    for (Member member : recipients.members()) {
      if (member.nodeId() != getNodeId()) {
        sendMessage(member.nodeId(), body);
      }
    }
  }
}
