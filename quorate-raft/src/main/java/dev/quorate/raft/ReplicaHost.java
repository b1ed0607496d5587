package dev.quorate.raft;

import dev.quorate.raft.message.Message;

/** What a {@link Replica} needs from the node that hosts it. Calls run on the replica's loop. */
public interface ReplicaHost {
  /** Returns a clock with an arbitrary origin that never decreases and advances during a pause. */
  long getMonotonicTimeMs();

  /**
   * Sends {@code message} to {@link Message#recipientNodeId} without blocking or calling back. It
   * may be lost, duplicated or reordered. A replica has at most {@link
   * RaftSettings#maxInFlightBytes} plus one entry or chunk in flight to each peer.
   */
  void send(Message message);

  /**
   * Signals, at the end of {@link Replica#flush}, that the role, term, leader or membership has
   * changed. The host must react to {@link Role#OBSOLETE}.
   */
  void handleStatusChange(ReplicaStatus status);

  /**
   * Returns the member whose vote {@code learner} is to take, or 0. If that voter is unreachable
   * when the learner has caught up, the leader removes it before it promotes the learner.
   */
  default int findReplacedNodeId(Member learner) {
    return 0;
  }
}
