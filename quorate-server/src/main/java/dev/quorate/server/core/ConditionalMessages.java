package dev.quorate.server.core;

import dev.quorate.raft.CommitCondition;
import dev.quorate.raft.Replica;
import java.util.ArrayDeque;

/**
 * One group's messages to other leaders that may arrive only once an entry is committed (M6). The
 * leader sends such a message when it has synced the entry. The follower on the recipient's node
 * forwards it when it has synced the entry too. Like any message, it may be lost.
 */
final class ConditionalMessages {
  /** A follower that lags by more messages is later than the leader's own answer anyway. */
  private static final int MAX_QUEUED_COUNT = 256;

  private record Unsent(long term, long index, PeerMessage.ToLeader message) {}

  private final int groupId;
  private final int nodeId;
  private final Replica replica;
  private final MessageRouter router;
  private final ArrayDeque<Unsent> unsent = new ArrayDeque<>();
  private final ArrayDeque<PeerMessage.Conditional> received = new ArrayDeque<>();

  ConditionalMessages(int groupId, int nodeId, Replica replica, MessageRouter router) {
    this.groupId = groupId;
    this.nodeId = nodeId;
    this.replica = replica;
    this.router = router;
  }

  boolean canSendTo(int targetGroupId) {
    return replica.formsQuorumWith(router.getRoute(targetGroupId).getLeaderNodeId());
  }

  void addUnsent(int targetGroupId, long index, byte[] payload) {
    unsent.add(
        new Unsent(
            replica.getTerm(), index, new PeerMessage.ToLeader(nodeId, targetGroupId, payload)));
  }

  void addReceived(PeerMessage.Conditional message) {
    if (received.size() == MAX_QUEUED_COUNT) {
      received.remove();
    }
    received.add(message);
  }

  /** Follows {@link Replica#flush}. */
  void flush() {
    while (unsent.peek() instanceof Unsent next) {
      boolean isOutdated =
          next.term() != replica.getTerm() || next.index() <= replica.getAppliedIndex();
      if (!isOutdated && next.index() > replica.getDurableIndex()) {
        break;
      }
      unsent.remove();
      if (!isOutdated) {
        sendMessage(next);
      }
    }
    while (received.peek() instanceof PeerMessage.Conditional next) {
      if (replica.meetsCommitCondition(next.condition())) {
        router.forwardToLeader(next.message());
      } else if (next.condition().term() == replica.getTerm()
          && next.condition().index() > replica.getAppliedIndex()) {
        break;
      }
      received.remove();
    }
  }

  private void sendMessage(Unsent next) {
    int recipientNodeId = router.getRoute(next.message().groupId()).getLeaderNodeId();
    if (replica.createCommitCondition(recipientNodeId, next.index())
        instanceof CommitCondition condition) {
      router.sendToNode(
          recipientNodeId, new PeerMessage.Conditional(groupId, condition, next.message()));
    }
  }
}
