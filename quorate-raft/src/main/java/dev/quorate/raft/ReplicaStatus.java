package dev.quorate.raft;

import java.util.List;
import java.util.Optional;

/**
 * An immutable view of a replica, for routing, operators and metrics.
 *
 * @param leaderNodeId 0 if no leader is known
 * @param logBytes the size of the entries in memory
 * @param membership the latest one in the log, which is the one in effect
 * @param followers empty unless this replica leads
 * @param isDiskStalled whether a write has awaited its fsync for four election timeouts
 * @param haltReason present if the role is {@link Role#HALTED}
 */
public record ReplicaStatus(
    int groupId,
    Role role,
    long incarnation,
    long term,
    int leaderNodeId,
    long lastIndex,
    long commitIndex,
    long appliedIndex,
    long snapshotIndex,
    long logBytes,
    Membership membership,
    Membership committedMembership,
    List<Follower> followers,
    boolean isDiskStalled,
    Optional<String> haltReason) {

  /**
   * The leader's view of another member.
   *
   * @param matchIndex the last index known to be durable on the member
   * @param isReachable whether it has responded within the election timeout
   */
  public record Follower(
      int nodeId, long matchIndex, boolean isReachable, boolean isReceivingSnapshot) {}
}
