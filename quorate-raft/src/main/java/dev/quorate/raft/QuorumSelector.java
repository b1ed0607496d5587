package dev.quorate.raft;

import dev.quorate.raft.storage.StorageSettings;
import java.util.ArrayList;
import java.util.List;

/**
 * Selects the voters that get each entry at once: the fastest quorum. The others are deferred and
 * get the log in batches, which saves them a message and an fsync per entry.
 *
 * <p>A selection ends when a deferred voter is due a heartbeat or a full block, or the quorum
 * stalls. The next entry then goes to every voter, and those that commit it are the next selection.
 * See journal/fastest-quorum.md.
 */
final class QuorumSelector {
  private final ReplicaContext context;
  private final ReplicatorSet replicators;
  private final List<Replicator> deferredVoters = new ArrayList<>();

  /** The entries up to this index did not leave for all voters together. */
  private long lastDeferredIndex;

  private long lastProgressMs;

  QuorumSelector(ReplicaContext context, ReplicatorSet replicators) {
    this.context = context;
    this.replicators = replicators;
  }

  boolean isDeferred(Replicator replicator) {
    return deferredVoters.contains(replicator);
  }

  /** Reports that the commit index has risen to {@code index}. */
  void recordCommit(long index) {
    lastProgressMs = context.clock().getNowMs();
    if (deferredVoters.isEmpty() && index > lastDeferredIndex) {
      selectQuorum(index);
    }
  }

  /**
   * Precedes the requests of a turn.
   *
   * @param isAwaitingQuorum whether an entry is uncommitted or a read is unconfirmed
   */
  void updateSelection(boolean isAwaitingQuorum) {
    if (!isAwaitingQuorum) {
      lastProgressMs = context.clock().getNowMs();
    }
    if (isQuorumStalled() || isAnyBatchDue()) {
      endSelection();
    } else if (!deferredVoters.isEmpty()) {
      lastDeferredIndex = context.log().getLastIndex();
    }
  }

  void endSelection() {
    deferredVoters.clear();
  }

  private void selectQuorum(long index) {
    RaftLog log = context.log();
    int missingCount =
        log.getMembership().getQuorumSize() - (log.getDurableIndex() >= index ? 1 : 0);
    // A selected voter is likely to win the next election, so groups break ties differently.
    List<Replicator> voters = replicators.getReachableVoters();
    for (Replicator replicator : context.getGroupId() % 2 == 0 ? voters : voters.reversed()) {
      if (missingCount > 0 && replicator.getMatchIndex() >= index) {
        missingCount -= context.host().isNodeSlow(replicator.getNodeId()) ? 0 : 1;
      } else {
        deferredVoters.add(replicator);
      }
    }
    if (missingCount > 0) {
      endSelection();
    }
  }

  private boolean isQuorumStalled() {
    return context.clock().getElapsedMs(lastProgressMs)
        > context.getSettings().getFollowerBatchIntervalMs();
  }

  private boolean isAnyBatchDue() {
    for (Replicator voter : deferredVoters) {
      if (voter.isHeartbeatDue() || voter.countUnsentBytes() >= StorageSettings.BLOCK_BYTES) {
        return true;
      }
    }
    return false;
  }
}
