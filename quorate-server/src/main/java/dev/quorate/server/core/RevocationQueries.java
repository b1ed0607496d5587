package dev.quorate.server.core;

import dev.quorate.protocol.Timeouts;
import dev.quorate.server.wire.Directory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Fetches the revocations of a majority of the nodes before an operator's change, because this node
 * may have been cut off while that operator's certificate was revoked.
 */
final class RevocationQueries {
  private static final long TIMEOUT_MS = Timeouts.HANDSHAKE_MS;

  private final int nodeId;
  private final ClusterDirectory directory;
  private final MessageRouter router;
  private final Supplier<List<Integer>> leaderNodeIds;
  private final List<Query> queries = new ArrayList<>();
  private long nextRepetitionMs;

  private record Query(
      long id,
      long startMs,
      boolean requiresMajority,
      Set<Integer> sourceNodeIds,
      CompletableFuture<Boolean> result) {}

  RevocationQueries(
      int nodeId,
      ClusterDirectory directory,
      MessageRouter router,
      Supplier<List<Integer>> leaderNodeIds) {
    this.nodeId = nodeId;
    this.directory = directory;
    this.router = router;
    this.leaderNodeIds = leaderNodeIds;
  }

  CompletableFuture<Boolean> startQuery(long queryId, boolean requiresMajority, long nowMs) {
    Query query =
        new Query(
            queryId,
            nowMs,
            requiresMajority,
            new HashSet<>(Set.of(nodeId)),
            new CompletableFuture<>());
    queries.add(query);
    sendQuery(query);
    continueQueries(nowMs);
    return query.result();
  }

  /** Follows the merge of the revocations in the reply of {@code peerId}. */
  void recordReply(long queryId, int peerId, long nowMs) {
    queries.stream()
        .filter(query -> query.id() == queryId)
        .forEach(query -> query.sourceNodeIds().add(peerId));
    continueQueries(nowMs);
  }

  void continueQueries(long nowMs) {
    queries.removeIf(query -> tryFinishQuery(query, nowMs));
    if (nowMs >= nextRepetitionMs) {
      nextRepetitionMs = nowMs + Timeouts.PROBE_MS;
      queries.forEach(this::sendQuery);
    }
  }

  private boolean tryFinishQuery(Query query, long nowMs) {
    long elapsedMs = nowMs - query.startMs();
    boolean isAnswered =
        2 * query.sourceNodeIds().size() > directory.listPeerIds().size() + 1
            || (!query.requiresMajority()
                && elapsedMs >= Timeouts.FAILOVER_MS
                && leaderNodeIds.get().stream().anyMatch(query.sourceNodeIds()::contains));
    return (isAnswered || elapsedMs >= TIMEOUT_MS) && query.result().complete(isAnswered);
  }

  private void sendQuery(Query query) {
    PeerMessage message =
        new PeerMessage.Gossip(
            nodeId, Directory.newBuilder().setRevocationQueryId(query.id()).build());
    for (int peerId : directory.listPeerIds()) {
      if (!query.sourceNodeIds().contains(peerId)) {
        router.sendToNode(peerId, message);
      }
    }
  }
}
