package dev.quorate.server.core;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What the loops of a node share for changes of membership. It is thread-safe. */
final class NodeRepairState {
  /** Runs {@link LoopCore#fetchExclusions} on the first loop, for a caller on any thread. */
  @FunctionalInterface
  interface QuorumQuery {
    CompletableFuture<Boolean> queryQuorum(List<Integer> voterNodeIds, int newMemberNodeId);
  }

  final PeerContacts contacts = new PeerContacts();
  final NodeFences fences = new NodeFences();
  private volatile @Nullable QuorumQuery quorumQuery;

  void setQuorumQuery(QuorumQuery query) {
    quorumQuery = query;
  }

  /** Completes with whether this node now has a quorum's exclusions and repair epoch. */
  CompletableFuture<Boolean> queryQuorum(List<Integer> voterNodeIds, int newMemberNodeId) {
    return quorumQuery instanceof QuorumQuery query
        ? query.queryQuorum(voterNodeIds, newMemberNodeId)
        : CompletableFuture.completedFuture(false);
  }
}
