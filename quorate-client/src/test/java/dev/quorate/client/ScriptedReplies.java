package dev.quorate.client;

import dev.quorate.protocol.Batching;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.ArrivalIndex;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** The replies of a mock leader. A null status leaves that kind of request unanswered. */
public final class ScriptedReplies {
  public volatile Status attachStatus;
  public volatile Status pollStatus;
  public volatile Status beginStatus = Status.OK;
  public volatile Status acquireStatus = Status.OK;
  public volatile Status voteStatus = Status.OK;
  public volatile Status commitStatus = Status.COMMITTED;
  public volatile Status rollbackStatus = Status.ROLLED_BACK;
  public volatile Status outcomeStatus = Status.UNDECIDED;
  public volatile Status lockCheckStatus = Status.OK;

  public volatile List<Long> urgentTransactionIds = List.of();
  public volatile int queueDelayMs;
  public volatile int clusterFormatVersion;
  public volatile int batchLevel = Batching.FULL_LEVEL;
  public volatile boolean reportsOutcomeQueriesAsWaiting;

  public volatile long arrivalIndex;
  private final AtomicLong lastSequence = new AtomicLong();

  /** Returns the reply frame for {@code requests}, or null if there is none. */
  public ReplyBatch createReplies(int groupId, long term, RequestBatch requests) {
    ReplyBatch.Builder batch =
        ReplyBatch.newBuilder().setPosition(LogPosition.newBuilder().setTerm(term).setIndex(7));
    batch.addAllUrgentTransactionIds(urgentTransactionIds).setQueueDelayMs(queueDelayMs);
    batch.setClusterFormatVersion(clusterFormatVersion);
    if (batchLevel < Batching.FULL_LEVEL) {
      batch.setBatchLevel(batchLevel);
    }
    if (beginStatus != null) {
      requests
          .getBeginsList()
          .forEach(
              begin ->
                  batch.addReplies(
                      Reply.newBuilder()
                          .setRequestId(begin.getRequestId())
                          .setStatus(beginStatus)
                          .setTransactionId(
                              TransactionIds.create(groupId, lastSequence.incrementAndGet()))));
    }
    requests.getAttachesList().forEach(call -> add(batch, call.getRequestId(), attachStatus));
    requests.getAcquiresList().forEach(call -> add(batch, call.getRequestId(), acquireStatus));
    requests.getLeaderChecksList().forEach(call -> add(batch, call.getRequestId(), Status.OK));
    requests.getPollsList().forEach(call -> add(batch, call.getRequestId(), pollStatus));
    requests.getVotesList().forEach(call -> add(batch, call.getRequestId(), voteStatus));
    requests.getLockChecksList().forEach(call -> add(batch, call.getRequestId(), lockCheckStatus));
    requests
        .getOutcomeQueriesList()
        .forEach(call -> add(batch, call.getRequestId(), outcomeStatus));
    for (var decide : requests.getDecidesList()) {
      add(batch, decide.getRequestId(), decide.hasRollbackCause() ? rollbackStatus : commitStatus);
    }
    if (reportsOutcomeQueriesAsWaiting && requests.getOutcomeQueriesCount() > 0) {
      return batch.addWaitingRequestIds(requests.getOutcomeQueries(0).getRequestId()).build();
    }
    if (arrivalIndex != 0 && requests.getAcquiresCount() > 0) {
      return batch
          .addArrivalIndexes(
              ArrivalIndex.newBuilder()
                  .setRequestId(requests.getAcquires(0).getRequestId())
                  .setIndex(arrivalIndex))
          .build();
    }
    boolean isPing = requests.getSerializedSize() == 0;
    return isPing || batch.getRepliesCount() + batch.getSucceededRequestIdsCount() > 0
        ? batch.build()
        : null;
  }

  private static void add(ReplyBatch.Builder batch, long requestId, Status status) {
    if (status == Status.OK) {
      batch.addSucceededRequestIds(requestId);
    } else if (status != null) {
      batch.addReplies(Reply.newBuilder().setRequestId(requestId).setStatus(status));
    }
  }
}
