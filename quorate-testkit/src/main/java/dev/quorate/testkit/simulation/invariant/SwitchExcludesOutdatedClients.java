package dev.quorate.testkit.simulation.invariant;

import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.OrderReport;
import dev.quorate.protocol.wire.PollRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Once any node has announced the latest format version, no request of an outdated client is
 * served, and every undo that such a client may start is applied. Only a replaced leader can still
 * refuse a request for its own load, or answer a poll with a batch whose leader check then fails
 * (R8).
 */
final class SwitchExcludesOutdatedClients implements Invariant {
  /** A leader sends these without a log entry or a quorum round, and they have no effect. */
  private static final Set<Status> LOAD_REFUSAL_STATUSES =
      Set.of(Status.LOCK_QUEUE_FULL, Status.BACKLOG_FULL, Status.OVERLOADED);

  private record RequestKey(int connectionId, long requestId) {}

  private record BatchKey(int connectionId, long resourceId, long batchId) {}

  private record UndoKey(long resourceId, long transactionId) {}

  private final Set<Integer> outdatedConnectionIds = new HashSet<>();
  private final Set<RequestKey> forbiddenRequests = new HashSet<>();
  private final Map<RequestKey, Long> resourceIdsByPoll = new HashMap<>();
  private final Map<BatchKey, List<UndoKey>> undosByBatch = new HashMap<>();
  private final Set<UndoKey> appliedUndos = new HashSet<>();
  private final Set<UndoKey> outdatedClientUndos = new HashSet<>();
  private final Set<RequestKey> leaderChecks = new HashSet<>();
  private final Map<Integer, List<UndoKey>> uncheckedUndosByConnectionId = new HashMap<>();
  private final Map<Integer, Long> electedTermsByGroupId = new HashMap<>();
  private boolean isAnnounced;

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    switch (observation) {
      case Observation.OutdatedClientConnected connected ->
          outdatedConnectionIds.add(connected.connectionId());
      case Observation.RequestsArrived arrived ->
          recordRequests(arrived.connectionId(), arrived.requests());
      case Observation.RepliesSent sent -> checkReplies(sent);
      case Observation.RaftMessageSent(Message message)
          when message.body() instanceof MessageBody.AppendRequest ->
          electedTermsByGroupId.merge(message.groupId(), message.term(), Math::max);
      default -> {}
    }
  }

  private void recordRequests(int connectionId, RequestBatch requests) {
    for (PollRequest poll : requests.getPollsList()) {
      resourceIdsByPoll.put(
          new RequestKey(connectionId, poll.getRequestId()), poll.getResourceId());
    }
    requests
        .getLeaderChecksList()
        .forEach(check -> leaderChecks.add(new RequestKey(connectionId, check.getRequestId())));
    requests.getOrderReportsList().forEach(report -> recordReport(connectionId, report));
    if (isAnnounced && outdatedConnectionIds.contains(connectionId)) {
      LongConsumer forbid = id -> forbiddenRequests.add(new RequestKey(connectionId, id));
      requests.getBeginsList().forEach(each -> forbid.accept(each.getRequestId()));
      requests.getAcquiresList().forEach(each -> forbid.accept(each.getRequestId()));
      requests.getVotesList().forEach(each -> forbid.accept(each.getRequestId()));
      requests.getDecidesList().forEach(each -> forbid.accept(each.getRequestId()));
      requests.getPollsList().forEach(each -> forbid.accept(each.getRequestId()));
      requests.getLeaderChecksList().forEach(each -> forbid.accept(each.getRequestId()));
    }
  }

  private void recordReport(int connectionId, OrderReport report) {
    List<UndoKey> undos =
        undosByBatch.remove(
            new BatchKey(connectionId, report.getResourceId(), report.getBatchId()));
    if (undos != null && report.getFailure().isEmpty() && report.getFencingTerm() == 0) {
      Set<Long> unappliedIds = new HashSet<>(report.getBlockedTransactionIdsList());
      report.getConflictsList().forEach(conflict -> unappliedIds.add(conflict.getTransactionId()));
      undos.stream()
          .filter(undo -> !unappliedIds.contains(undo.transactionId()))
          .forEach(appliedUndos::add);
    }
  }

  private void checkReplies(Observation.RepliesSent sent) {
    int connectionId = sent.connectionId();
    ReplyBatch replies = sent.replies();
    boolean isLeaderReplaced =
        replies.hasPosition()
            && replies.getPosition().getTerm()
                < electedTermsByGroupId.getOrDefault(sent.groupId(), 0L);
    isAnnounced |= replies.getClusterFormatVersion() >= FormatVersions.LATEST;
    for (long requestId : replies.getSucceededRequestIdsList()) {
      RequestKey request = new RequestKey(connectionId, requestId);
      checkPermitted(request, Status.OK);
      if (leaderChecks.remove(request)
          && uncheckedUndosByConnectionId.remove(connectionId) instanceof List<UndoKey> undos) {
        outdatedClientUndos.addAll(undos);
      }
    }
    for (Reply reply : replies.getRepliesList()) {
      RequestKey request = new RequestKey(connectionId, reply.getRequestId());
      boolean hasNoEffect = reply.hasOrders() || LOAD_REFUSAL_STATUSES.contains(reply.getStatus());
      if (!isLeaderReplaced || !hasNoEffect) {
        checkPermitted(request, reply.getStatus());
      }
      if (resourceIdsByPoll.remove(request) instanceof Long resourceId) {
        List<UndoKey> undos =
            reply.getOrders().getUndosList().stream()
                .map(undo -> new UndoKey(resourceId, undo.getTransactionId()))
                .toList();
        undosByBatch.put(
            new BatchKey(connectionId, resourceId, reply.getOrders().getBatchId()), undos);
        if (outdatedConnectionIds.contains(connectionId)) {
          uncheckedUndosByConnectionId.put(connectionId, undos);
        }
      }
    }
    if (isAnnounced) {
      outdatedClientUndos.removeIf(appliedUndos::contains);
      if (!outdatedClientUndos.isEmpty()) {
        throw new InvariantViolation(
            getClass().getSimpleName(),
            "outdated clients hold the unapplied undos " + outdatedClientUndos);
      }
    }
  }

  private void checkPermitted(RequestKey request, Status status) {
    if (forbiddenRequests.contains(request)) {
      throw new InvariantViolation(
          getClass().getSimpleName(),
          request + " of an outdated client was answered with " + status + " after the switch");
    }
  }
}
