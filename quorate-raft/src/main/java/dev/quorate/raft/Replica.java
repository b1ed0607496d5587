package dev.quorate.raft;

import com.google.protobuf.ByteString;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.storage.LogChannel;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One node's replica of one Raft group. It is confined to one event loop, whose turn is:
 *
 * <ol>
 *   <li>input: {@link #step} for each message, storage callbacks, and {@link #tick};
 *   <li>{@link #applyCommittedEntries};
 *   <li>the application's {@link #append} and {@link #runLinearizableRead} calls;
 *   <li>{@link #flush}, then {@link LogChannel#flush} once for all groups, then the socket writes.
 * </ol>
 *
 * <p>Every step is cheap when it has nothing to do. An exception from any method means that an
 * invariant is violated, and the node must stop.
 */
public interface Replica {
  /** The largest payload that {@link #append} accepts. */
  int MAX_PAYLOAD_BYTES = 32 << 20;

  /**
   * Opens the group's storage on {@code channel} and resumes from it. A snapshot is loaded in the
   * background, so the replica can vote at once.
   *
   * @param stateMachine in its initial state
   * @param random draws timeouts and incarnations, so it must not repeat after a restart
   */
  static Replica open(
      ReplicaOptions options,
      LogChannel channel,
      StateMachine stateMachine,
      ReplicaHost host,
      RandomGenerator random) {
    return new RaftReplica(ReplicaContext.open(options, channel, host, random), stateMachine);
  }

  /** Handles a message from a peer. */
  void step(Message message);

  /** Checks the timeouts. Call it at least every 10 ms. */
  void tick();

  /**
   * Applies up to {@link RaftSettings#maxBatchBytes} of committed entries and runs the confirmed
   * reads.
   *
   * @return whether entries remain, in which case the next turn must start without waiting
   */
  boolean applyCommittedEntries();

  /**
   * Sends this turn's entries and acknowledgements.
   *
   * @return whether the next turn must start without waiting
   */
  boolean flush();

  /**
   * Sends every member a heartbeat if this replica leads. Call it between the steps of a long turn,
   * and write the sockets then, so that an overloaded leader is not taken for a failed one.
   */
  void sendHeartbeats();

  /** Returns whether {@link StateMachine#startLeading} is in effect. */
  boolean isLeading();

  /**
   * Appends {@code payload}, which is not copied and must not be modified, and returns its index.
   * Requires {@link #isLeading}. It does not refuse when {@link #hasAppendCapacity} is false.
   */
  long append(byte[] payload);

  /** Returns false while replication or the disk lags; the host must then stop reading requests. */
  boolean hasAppendCapacity();

  /**
   * Runs {@code action} once a quorum round that starts after this call has confirmed leadership
   * and every entry committed before this call is applied. Drops it if leadership ends first.
   * Requires {@link #isLeading}.
   */
  void runLinearizableRead(Runnable action);

  /** Returns the index of the last entry that this replica has synced. */
  long getDurableIndex();

  /** Returns whether this replica leads, and forms a quorum with the voter {@code nodeId} alone. */
  boolean formsQuorumWith(int nodeId);

  /**
   * Returns what {@code nodeId} must meet to commit the entry of this leader at {@code index}. That
   * is null unless the entry is synced here and {@link #formsQuorumWith} holds.
   */
  @Nullable CommitCondition createCommitCondition(int nodeId, long index);

  /** Returns whether this follower has met {@code condition}, as of its last {@link #flush}. */
  boolean meetsCommitCondition(CommitCondition condition);

  /** Returns the group time, which never decreases. Requires {@link #isLeading}. */
  long getTimeMs();

  /**
   * Checks the highest position that a client or database has seen from a leader of this group, and
   * halts the group if that proves that committed entries were lost. The caller must have verified
   * that a leader reported it. Requires {@link #isLeading}.
   *
   * @param term the term of a replica that was leading when it reported it
   * @param index that leader's applied index, or 0 if only the term is known
   * @return false if this replica must not serve the witness: it is a replaced leader, or the group
   *     halts, possibly during this call
   */
  boolean checkWitnessedPosition(long term, long index);

  /** Halts the group, because a witness proves that this log lacks a committed position. */
  void haltForWitness(long term, long index);

  /** Reports that the connection from {@code nodeId} was closed, to elect sooner if it led. */
  void handlePeerDisconnected(int nodeId);

  /** Asks {@code nodeId}, which need not be a member, whether this replica is obsolete. */
  void queryMembership(int nodeId);

  /** Reports that this node has left the cluster. Repeat it until {@link Role#OBSOLETE}. */
  void handleNodeRemoved();

  /**
   * Starts to transfer leadership to the voter {@code nodeId}, or to the most up-to-date voter if
   * it is 0. The attempt is abandoned if the target does not catch up within about a second.
   *
   * @return false if this replica does not lead or the target is not a reachable voter
   */
  boolean transferLeadership(int nodeId);

  /**
   * Adds {@code nodeId} as a learner, or replaces its metadata. The leader promotes every learner
   * to a voter once it has caught up.
   */
  MembershipChangeResult addMember(int nodeId, ByteString metadata);

  /** Removes {@code nodeId}. If that is this leader, it transfers leadership instead. */
  MembershipChangeResult removeMember(int nodeId);

  long getTerm();

  /** Returns the term of the last forced recovery, or 0. */
  long getEpoch();

  long getAppliedIndex();

  /** Returns 0 if no leader is known. */
  int getLeaderNodeId();

  /** Returns whether this replica follows a leader that has received one of its responses. */
  boolean hasReachedLeader();

  ReplicaStatus getStatus();

  /**
   * Ends this replica and deletes its storage, after archiving a superseded log. The group can be
   * opened again once {@code onDeleted} has run.
   */
  void delete(Runnable onDeleted);
}
