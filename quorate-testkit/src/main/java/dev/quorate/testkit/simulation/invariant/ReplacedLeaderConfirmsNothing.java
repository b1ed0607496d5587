package dev.quorate.testkit.simulation.invariant;

import dev.quorate.protocol.ResourceEpochs;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import dev.quorate.raft.message.Message;
import dev.quorate.raft.message.MessageBody;
import java.util.HashMap;
import java.util.Map;

/**
 * A leader begins, grants, confirms and reads nothing for a request that arrives after a leader of
 * a later term has answered any client, and its orders carry its term. An instance starts no batch
 * that it received after a later leader's first append request (R8).
 */
final class ReplacedLeaderConfirmsNothing implements Invariant {
  private record RequestKey(int connectionId, long requestId) {}

  private final Map<Integer, Long> latestTermsByGroupId = new HashMap<>();
  private final Map<RequestKey, Long> termsAtArrival = new HashMap<>();

  private final Map<Integer, Long> electedTermsByGroupId = new HashMap<>();
  private final Map<Integer, Observation.BatchReceived> staleBatchesByHostId = new HashMap<>();

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    if (observation instanceof Observation.RaftMessageSent(Message message)
        && message.body() instanceof MessageBody.AppendRequest) {
      electedTermsByGroupId.merge(message.groupId(), message.term(), Math::max);
    } else if (observation instanceof Observation.BatchReceived batch) {
      if (batch.term() < electedTermsByGroupId.getOrDefault(batch.groupId(), 0L)) {
        staleBatchesByHostId.put(batch.hostId(), batch);
      } else {
        staleBatchesByHostId.remove(batch.hostId());
      }
    } else if (observation instanceof Observation.BatchStarted(int hostId)
        && staleBatchesByHostId.get(hostId) instanceof Observation.BatchReceived batch) {
      throw createViolation("%s followed a later election, and was started", batch);
    } else if (observation instanceof Observation.RequestsArrived arrived) {
      RequestBatch requests = arrived.requests();
      requests.getBeginsList().forEach(request -> addRequest(arrived, request.getRequestId()));
      requests.getAcquiresList().forEach(request -> addRequest(arrived, request.getRequestId()));
      requests
          .getLeaderChecksList()
          .forEach(request -> addRequest(arrived, request.getRequestId()));
      requests.getLockChecksList().forEach(request -> addRequest(arrived, request.getRequestId()));
      requests
          .getOutcomeQueriesList()
          .forEach(request -> addRequest(arrived, request.getRequestId()));
    } else if (observation instanceof Observation.RepliesSent sent
        && sent.replies().hasPosition()) {
      ReplyBatch replies = sent.replies();
      latestTermsByGroupId.merge(sent.groupId(), replies.getPosition().getTerm(), Math::max);
      replies.getSucceededRequestIdsList().forEach(id -> checkReply(sent, id, Status.OK));
      for (Reply reply : replies.getRepliesList()) {
        checkReply(sent, reply.getRequestId(), reply.getStatus());
        if (reply.hasOrders()
            && ResourceEpochs.removeEpoch(reply.getOrders().getTerm())
                != replies.getPosition().getTerm()) {
          throw createViolation("orders lack their leader's term as fencing token: %s", sent);
        }
      }
    }
  }

  private void addRequest(Observation.RequestsArrived arrived, long requestId) {
    termsAtArrival.put(
        new RequestKey(arrived.connectionId(), requestId),
        latestTermsByGroupId.getOrDefault(arrived.groupId(), 0L));
  }

  private void checkReply(Observation.RepliesSent sent, long requestId, Status status) {
    Long termAtArrival = termsAtArrival.remove(new RequestKey(sent.connectionId(), requestId));
    long term = sent.replies().getPosition().getTerm();
    if (termAtArrival != null
        && term < termAtArrival
        && (status == Status.OK || status == Status.UNDECIDED || status == Status.EXPIRED)) {
      throw createViolation(
          "group %d answered request %d with %s in term %d, but it arrived in term %d",
          sent.groupId(), requestId, status, term, termAtArrival);
    }
  }
}
