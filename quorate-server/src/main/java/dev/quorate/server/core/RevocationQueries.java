package dev.quorate.server.core;

import dev.quorate.protocol.Timeouts;
import dev.quorate.server.wire.Directory;
import dev.quorate.server.wire.VoterSet;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Fetches the revocations that this node may have missed while it was down or cut off. A confirmed
 * revocation is stored by a majority of the nodes and by a member of every quorum of every group,
 * so either kind of set has it, if only {@linkplain RevocationSync#isIntactSource intact} nodes
 * count. The replies also have the excluded nodes.
 */
final class RevocationQueries {
  /** Below the timeout of an operator's request, so that the refusal reaches the operator. */
  private static final long TIMEOUT_MS = 1_500;

  private final int nodeId;
  private final ClusterDirectory directory;
  private final MessageRouter router;
  private final RevocationSync sync;
  private final List<Query> queries = new ArrayList<>();
  private long nextRepetitionMs;

  private record Query(
      long id,
      long startMs,
      Predicate<Query> isAnswered,
      Set<Integer> sourceNodeIds,
      Set<VoterSet> groups,
      CompletableFuture<Boolean> result) {}

  RevocationQueries(
      int nodeId, ClusterDirectory directory, MessageRouter router, RevocationSync sync) {
    this.nodeId = nodeId;
    this.directory = directory;
    this.router = router;
    this.sync = sync;
  }

  CompletableFuture<Boolean> startQuery(long queryId, boolean requiresMajority, long nowMs) {
    return startQueryUntil(
        query ->
            2 * query.sourceNodeIds().size() > directory.listPeerIds().size() + 1
                || (!requiresMajority
                    && query.groups().stream().anyMatch(voters -> hasQuorum(query, voters))),
        queryId,
        nowMs);
  }

  CompletableFuture<Boolean> startQuorumQuery(long queryId, VoterSet voters, long nowMs) {
    return startQueryUntil(query -> hasQuorum(query, voters), queryId, nowMs);
  }

  private CompletableFuture<Boolean> startQueryUntil(
      Predicate<Query> isAnswered, long queryId, long nowMs) {
    Query query =
        new Query(
            queryId,
            nowMs,
            isAnswered,
            new HashSet<>(),
            new HashSet<>(sync.listLedGroups()),
            new CompletableFuture<>());
    queries.add(query);
    sendQuery(query);
    continueQueries(nowMs);
    return query.result();
  }

  /** Follows the merge of the revocations in the reply of {@code peerId}. */
  void recordReply(Directory reply, int peerId, long nowMs) {
    queries.stream()
        .filter(query -> query.id() == reply.getRevocationReplyId())
        .forEach(
            query -> {
              query.sourceNodeIds().add(peerId);
              query.groups().addAll(reply.getLedGroupsList());
            });
    continueQueries(nowMs);
  }

  void continueQueries(long nowMs) {
    queries.removeIf(query -> tryFinishQuery(query, nowMs));
    if (nowMs >= nextRepetitionMs) {
      nextRepetitionMs = nowMs + Timeouts.PROBE_MS;
      repeatQueries();
    }
  }

  void repeatQueries() {
    queries.forEach(this::sendQuery);
  }

  private boolean tryFinishQuery(Query query, long nowMs) {
    long elapsedMs = nowMs - query.startMs();
    if (sync.isIntactSource() || directory.listPeerIds().isEmpty()) {
      query.sourceNodeIds().add(nodeId);
    }
    boolean isAnswered = query.isAnswered().test(query);
    return (isAnswered || elapsedMs >= TIMEOUT_MS) && query.result().complete(isAnswered);
  }

  private static boolean hasQuorum(Query query, VoterSet voters) {
    return 2 * voters.getNodeIdsList().stream().filter(query.sourceNodeIds()::contains).count()
        > voters.getNodeIdsCount();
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
