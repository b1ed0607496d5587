package dev.quorate.raft;

import dev.quorate.raft.message.MessageBody.TimeoutNow;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * Transfers leadership. The leader keeps serving until the target's disk and state machine are
 * close behind, then sends it the rest of the log and a {@link TimeoutNow} in one turn and steps
 * down, so the group is unavailable for one election round trip only.
 */
final class LeadershipTransfer {
  private final ReplicaContext context;
  private final ReplicatorSet replicators;
  private @Nullable Replicator target;
  private long requiredMatchIndex;
  private long requiredAppliedIndex;
  private long startRound;
  private long startMs;
  private long nextProbeMs = TimeoutClock.NEVER;

  LeadershipTransfer(ReplicaContext context, ReplicatorSet replicators) {
    this.context = context;
    this.replicators = replicators;
  }

  boolean isInProgress() {
    return target != null;
  }

  /**
   * Returns whether {@code replicator} is the target, and needs a request without entries. That
   * shows its progress if it is idle, and makes it apply sooner.
   */
  boolean tryStartProbe(Replicator replicator) {
    if (!replicator.equals(target)
        || !(replicator.isIdle() || context.clock().getNowMs() >= nextProbeMs)) {
      return false;
    }
    nextProbeMs = context.clock().getNowMs() + context.getSettings().getShortBatchIntervalMs() / 2;
    return true;
  }

  /** See {@link Replica#transferLeadership}. */
  boolean startTransfer(int nodeId) {
    if (target != null && (nodeId == 0 ? target.isReachable() : nodeId == target.getNodeId())) {
      return true;
    }
    target =
        replicators.getReachableVoters().stream()
            .filter(voter -> nodeId == 0 || voter.getNodeId() == nodeId)
            .max(
                Comparator.comparingLong(
                    voter -> Math.min(voter.getMatchIndex(), voter.getAppliedIndex())))
            .orElse(null);
    requiredMatchIndex = context.log().getLastIndex();
    requiredAppliedIndex = context.log().getCommitIndex();
    startRound = target == null ? 0 : target.getSentRound();
    startMs = context.clock().getNowMs();
    return target != null;
  }

  /** Returns whether the target was told to campaign, in which case the leader must step down. */
  boolean tryComplete() {
    if (target == null) {
      return false;
    }
    // A target that has just failed still counts as reachable.
    if (target.isVoter()
        && target.getRespondedRound() > startRound
        && target.getMatchIndex() >= requiredMatchIndex
        && target.getAppliedIndex() >= requiredAppliedIndex
        && target.hasSentAllEntries()) {
      context.sendMessage(target.getNodeId(), new TimeoutNow(context.log().getLastPosition()));
      return true;
    }
    if (context.clock().getElapsedMs(startMs) > context.getSettings().getProgressTimeoutMs()) {
      target = null;
    }
    return false;
  }
}
