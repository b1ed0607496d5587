package dev.quorate.server.core;

import dev.quorate.raft.Member;
import dev.quorate.raft.Membership;
import dev.quorate.raft.Replica;
import dev.quorate.raft.ReplicaStatus;
import dev.quorate.server.wire.Substitution;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One leader's part of the automatic repair. A move is recorded in the new member's metadata, so
 * the next leader continues it.
 */
final class GroupRepair {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupRepair.class);

  /** How many step timeouts a target is avoided for, after it has not answered. */
  private static final int AVOIDANCE_TIMEOUT_COUNT = 5;

  private final Replica replica;
  private final int replicaCount;
  private final long stepTimeoutMs;
  private final Map<Integer, Long> unreachableSinceMsByNodeId = new HashMap<>();
  private final Map<Integer, Long> avoidanceEndsMsByNodeId = new HashMap<>();
  private int queuePosition = -1;
  private long queuePositionSinceMs;

  GroupRepair(Replica replica, int replicaCount, long stepTimeoutMs) {
    this.replica = replica;
    this.replicaCount = replicaCount;
    this.stepTimeoutMs = stepTimeoutMs;
  }

  void observeFollowers(long nowMs) {
    List<Integer> unreachableIds = listUnreachableIds(replica.getStatus());
    unreachableSinceMsByNodeId.keySet().retainAll(unreachableIds);
    unreachableIds.forEach(nodeId -> unreachableSinceMsByNodeId.putIfAbsent(nodeId, nowMs));
    avoidanceEndsMsByNodeId.values().removeIf(endMs -> nowMs >= endMs);
  }

  /** Returns the nodes that have not taken a replica of this group, as when their heap is full. */
  Set<Integer> listAvoidedNodeIds() {
    return avoidanceEndsMsByNodeId.keySet();
  }

  /**
   * Returns whether this group may start its move. Each earlier move gets one step timeout, since
   * its leader may have another view of the nodes.
   *
   * @param position the number of earlier moves, or -1 if this group has none
   */
  boolean isMoveDue(int position, long nowMs) {
    if (position != queuePosition) {
      queuePosition = position;
      queuePositionSinceMs = nowMs;
    }
    return position >= 0 && nowMs - queuePositionSinceMs >= position * stepTimeoutMs;
  }

  /** The plan follows from gossip, so this checks it against the log and the replication. */
  boolean canStartMove(RepairPlan.Move move, boolean isReplacedNodeLost, long nowMs) {
    ReplicaStatus status = replica.getStatus();
    Membership membership = status.membership();
    int replacedId = move.substitution().getReplacedNodeId();
    return replica.isLeading()
        && membership.equals(status.committedMembership())
        && membership.members().size() == replicaCount
        && membership.findMember(replacedId).isPresent()
        && membership.findMember(move.targetNodeId()).isEmpty()
        && (isReplacedNodeLost
            ? hasTimedOut(replacedId, nowMs)
            : membership.getVoters().size() == replicaCount
                && listUnreachableIds(status).isEmpty());
  }

  void startMove(RepairPlan.Move move) {
    var _ = replica.addMember(move.targetNodeId(), move.substitution().toByteString());
    if (replica.getStatus().membership().findMember(move.targetNodeId()).isPresent()) {
      LOGGER.info(
          "The repair moves a replica of group {} from node {} to node {}",
          move.groupId(),
          move.substitution().getReplacedNodeId(),
          move.targetNodeId());
    }
  }

  /** Takes the next step of a move that has started, and returns whether there is one. */
  boolean continueMove(long nowMs) {
    ReplicaStatus status = replica.getStatus();
    Membership membership = status.membership();
    for (Member member : membership.members()) {
      Substitution substitution = Substitutions.readSubstitution(member);
      int replacedId = substitution.getReplacedNodeId();
      if (replacedId == 0) {
        continue;
      }
      List<Integer> unreachableIds = listUnreachableIds(status);
      if (membership.members().size() <= replicaCount
          || membership.findMember(replacedId).isEmpty()) {
        var _ =
            replica.addMember(
                member.nodeId(),
                substitution.toBuilder().clearReplacedNodeId().build().toByteString());
      } else if (hasTimedOut(member.nodeId(), nowMs)) {
        abandonMove(member.nodeId(), nowMs);
      } else if (member.isVoter()
          && !unreachableIds.contains(member.nodeId())
          && (membership.getVoters().size() > replicaCount
              || unreachableIds.contains(replacedId))) {
        var _ = replica.removeMember(replacedId);
      }
      return true;
    }
    return false;
  }

  /** Removes a lost member for which an interrupted command has already added another. */
  void removeLostSurplus(IntPredicate isLost, long nowMs) {
    List<Member> members = replica.getStatus().membership().members();
    if (members.size() > replicaCount) {
      members.stream()
          .map(Member::nodeId)
          .filter(nodeId -> isLost.test(nodeId) && hasTimedOut(nodeId, nowMs))
          .findFirst()
          .ifPresent(replica::removeMember);
    }
  }

  private void abandonMove(int targetNodeId, long nowMs) {
    long endMs = nowMs + AVOIDANCE_TIMEOUT_COUNT * stepTimeoutMs;
    if (avoidanceEndsMsByNodeId.put(targetNodeId, endMs) == null) {
      LOGGER.warn(
          "Node {} has not answered for its new replica of group {} within {} ms, and loses it",
          targetNodeId,
          replica.getStatus().groupId(),
          stepTimeoutMs);
    }
    var _ = replica.removeMember(targetNodeId);
  }

  private boolean hasTimedOut(int nodeId, long nowMs) {
    return nowMs - unreachableSinceMsByNodeId.getOrDefault(nodeId, nowMs) >= stepTimeoutMs;
  }

  private static List<Integer> listUnreachableIds(ReplicaStatus status) {
    return status.followers().stream()
        .filter(follower -> !follower.isReachable())
        .map(ReplicaStatus.Follower::nodeId)
        .toList();
  }
}
