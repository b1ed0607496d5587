package dev.quorate.client.internal.core;

import dev.quorate.client.Outcome;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.OutcomeRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import org.jspecify.annotations.Nullable;

/** A linearizable read of a transaction's outcome. */
final class OutcomeCall extends FutureCall<Outcome> {
  private final long transactionId;
  private @Nullable Dispatcher dispatcher;

  OutcomeCall(long transactionId, long timeoutNanos) {
    super(TransactionIds.getGroupId(transactionId), timeoutNanos);
    this.transactionId = transactionId;
  }

  @Override
  void routeToGroup(Dispatcher dispatcher, long nowNanos) {
    this.dispatcher = dispatcher;
    if (TransactionIds.getGroupId(transactionId) < dispatcher.getGroupCount()) {
      super.routeToGroup(dispatcher, nowNanos);
    } else {
      getResult().complete(Outcome.EXPIRED);
    }
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    frame.addRequest(
        RequestBatch.OUTCOME_QUERIES_FIELD_NUMBER,
        OutcomeRequest.newBuilder()
            .setRequestId(requestId)
            .setTransactionId(transactionId)
            .build());
  }

  @Override
  void handleReply(Reply reply) {
    if (dispatcher != null && reply.getStatus() == Status.COMMITTED) {
      dispatcher
          .getCommitVisibility()
          .awaitVisibility(
              dispatcher,
              transactionId,
              () -> getResult().complete(Outcome.COMMITTED),
              this::handleFailure);
    } else {
      super.handleReply(reply);
    }
  }

  @Override
  Outcome convertReply(Reply reply) {
    return switch (reply.getStatus()) {
      case COMMITTED -> Outcome.COMMITTED;
      case ROLLED_BACK -> Outcome.ROLLED_BACK;
      case UNDECIDED -> Outcome.UNDECIDED;
      case EXPIRED -> Outcome.EXPIRED;
      default -> throw WireConversions.convertRefusal("The outcome query", reply);
    };
  }
}
