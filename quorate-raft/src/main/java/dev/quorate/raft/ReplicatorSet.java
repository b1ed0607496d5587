package dev.quorate.raft;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The leader's replicators, one for every other member, and the quorums among them. */
final class ReplicatorSet {
  private final ReplicaContext context;
  private final Applier applier;
  private final List<Replicator> replicators = new ArrayList<>();
  private final long[] voterValues = new long[Membership.MAX_MEMBER_COUNT];

  ReplicatorSet(ReplicaContext context, Applier applier) {
    this.context = context;
    this.applier = applier;
  }

  List<Replicator> getReplicators() {
    return replicators;
  }

  @Nullable Replicator findReplicator(int nodeId) {
    for (Replicator replicator : replicators) {
      if (replicator.getNodeId() == nodeId) {
        return replicator;
      }
    }
    return null;
  }

  /**
   * Follows the membership in effect. A removed member is not sent its own removal: with that entry
   * uncommitted it could neither campaign nor vote for a shorter log.
   */
  void updateMembers() {
    Membership membership = context.log().getMembership();
    for (Replicator replicator : List.copyOf(replicators)) {
      if (membership.findMember(replicator.getNodeId()).isEmpty()) {
        replicator.close();
        replicators.remove(replicator);
      }
    }
    for (Member member : membership.members()) {
      if (member.nodeId() != context.getNodeId() && findReplicator(member.nodeId()) == null) {
        replicators.add(new Replicator(context, applier, member.nodeId()));
      }
    }
  }

  /**
   * Returns the highest value that a quorum of voters has reached, or {@link Long#MIN_VALUE} if too
   * few have responded with their listed incarnation.
   */
  long getQuorumValue(long leaderValue, ToLongFunction<Replicator> valueFunction) {
    int voterCount = 0;
    voterValues[voterCount++] = leaderValue;
    for (Replicator replicator : replicators) {
      if (replicator.isVoter()) {
        voterValues[voterCount++] = valueFunction.applyAsLong(replicator);
      }
    }
    int quorumSize = context.log().getMembership().getQuorumSize();
    if (voterCount < quorumSize) {
      return Long.MIN_VALUE;
    }
    Arrays.sort(voterValues, 0, voterCount);
    return voterValues[voterCount - quorumSize];
  }

  /** Returns the lowest value of the leader and all other members. */
  long getMinimumValue(long leaderValue, ToLongFunction<Replicator> valueFunction) {
    long minimum = leaderValue;
    for (Replicator replicator : replicators) {
      minimum = Math.min(minimum, valueFunction.applyAsLong(replicator));
    }
    return minimum;
  }

  List<Replicator> getReachableVoters() {
    return replicators.stream().filter(each -> each.isVoter() && each.isReachable()).toList();
  }
}
