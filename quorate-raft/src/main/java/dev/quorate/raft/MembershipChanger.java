package dev.quorate.raft;

import com.google.protobuf.ByteString;
import dev.quorate.raft.message.MessageBody.RemovalNotice;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's membership changes: those that an operator requests, and the admission of learners
 * and new incarnations.
 *
 * <p>Changes are safe because every quorum of a membership intersects every quorum of the next, and
 * because a change starts only when the previous one and an entry of this term are committed.
 */
final class MembershipChanger {
  private static final Logger LOGGER = LoggerFactory.getLogger(MembershipChanger.class);

  private final ReplicaContext context;
  private final RaftLog log;
  private final ReplicatorSet replicators;
  private final LeadershipTransfer transfer;
  private int removedNodeId;

  MembershipChanger(
      ReplicaContext context, ReplicatorSet replicators, LeadershipTransfer transfer) {
    this.context = context;
    this.log = context.log();
    this.replicators = replicators;
    this.transfer = transfer;
  }

  MembershipChangeResult addMember(int nodeId, ByteString metadata) {
    Membership membership = log.getMembership();
    Optional<Member> existing = membership.findMember(nodeId);
    long incarnation = existing.map(Member::voterIncarnation).orElse(Member.NO_INCARNATION);
    Member requested = new Member(nodeId, incarnation, metadata);
    if (existing.isEmpty() && membership.members().size() == Membership.MAX_MEMBER_COUNT) {
      return MembershipChangeResult.TOO_MANY_MEMBERS;
    }
    if (!canChange()) {
      return MembershipChangeResult.IN_PROGRESS;
    }
    if (!existing.equals(Optional.of(requested))) {
      appendMembership(membership.withMember(requested));
      return MembershipChangeResult.IN_PROGRESS;
    }
    Replicator replicator = replicators.findReplicator(nodeId);
    boolean isRecovering = replicator != null && replicator.isReachable() && !replicator.isVoter();
    return requested.isVoter() && !isRecovering
        ? MembershipChangeResult.COMPLETE
        : MembershipChangeResult.IN_PROGRESS;
  }

  MembershipChangeResult removeMember(int nodeId) {
    if (!canChange()) {
      return MembershipChangeResult.IN_PROGRESS;
    }
    if (log.getMembership().findMember(nodeId).isEmpty()) {
      return MembershipChangeResult.COMPLETE;
    }
    if (!hasReachableQuorumWithout(nodeId)) {
      return MembershipChangeResult.QUORUM_AT_RISK;
    }
    if (nodeId == context.getNodeId()) {
      transfer.startTransfer(0);
    } else {
      removedNodeId = nodeId;
      appendMembership(log.getMembership().withoutMember(nodeId));
    }
    return MembershipChangeResult.IN_PROGRESS;
  }

  /** Notifies a removed member, and takes the next step to admit one that has caught up. */
  void continueChanges() {
    if (!canChange()) {
      return;
    }
    if (removedNodeId != 0 && log.getMembership().findMember(removedNodeId).isEmpty()) {
      context.sendMessage(removedNodeId, new RemovalNotice(log.getPosition(log.getCommitIndex())));
    }
    removedNodeId = 0;
    for (Replicator replicator : replicators.getReplicators()) {
      if (!replicator.isVoter() && replicator.isCaughtUp()) {
        if (!tryRemoveReplacedVoter(replicator.getNodeId())) {
          admitIncarnation(replicator);
        }
        return;
      }
    }
  }

  /**
   * A promotion that preceded the removal would raise the quorum of an odd number of voters, which
   * would then need the new voter in addition to all that it needs now.
   */
  private boolean tryRemoveReplacedVoter(int learnerNodeId) {
    Membership membership = log.getMembership();
    Member learner = membership.findMember(learnerNodeId).orElseThrow();
    int nodeId = learner.isVoter() ? 0 : context.host().findReplacedNodeId(learner);
    Replicator replaced = replicators.findReplicator(nodeId);
    if (replaced == null
        || replaced.isReachable()
        || membership.findMember(nodeId).filter(Member::isVoter).isEmpty()
        || membership.getVoters().size() % 2 == 0) {
      return false;
    }
    removedNodeId = nodeId;
    appendMembership(membership.withoutMember(nodeId));
    return true;
  }

  /**
   * Replacing one of an odd number of voters in one step would allow disjoint quorums, so the lost
   * incarnation is removed first. With an even number the quorums always intersect. Neither step
   * lowers the quorum size, so no entry commits with fewer copies than before.
   */
  private void admitIncarnation(Replicator replicator) {
    Membership membership = log.getMembership();
    Member member = membership.findMember(replicator.getNodeId()).orElseThrow();
    boolean needsRemoval = member.isVoter() && membership.getVoters().size() % 2 == 1;
    if (needsRemoval && !hasReachableQuorumWithout(member.nodeId())) {
      return; // The change could not commit, and would exclude the previous disk if it returned.
    }
    long incarnation = needsRemoval ? Member.NO_INCARNATION : replicator.getIncarnation();
    appendMembership(membership.withMember(member.withVoterIncarnation(incarnation)));
  }

  private boolean hasReachableQuorumWithout(int nodeId) {
    long reachableCount =
        replicators.getReachableVoters().stream()
            .filter(each -> each.getNodeId() != nodeId)
            .count();
    return reachableCount + (nodeId == context.getNodeId() ? 0 : 1)
        >= log.getMembership().withoutMember(nodeId).getQuorumSize();
  }

  private boolean canChange() {
    return log.isMembershipCommitted()
        && log.getTerm(log.getCommitIndex()) == context.getTerm()
        && !transfer.isInProgress();
  }

  private void appendMembership(Membership membership) {
    LOGGER.info(
        "Group {} changes to members {} with voters {}",
        context.getGroupId(),
        membership.members().stream().map(Member::nodeId).toList(),
        membership.getVoters().stream().map(Member::nodeId).toList());
    log.appendMembership(context.getTerm(), context.groupClock().getTimeMs(), membership);
    replicators.updateMembers();
  }
}
