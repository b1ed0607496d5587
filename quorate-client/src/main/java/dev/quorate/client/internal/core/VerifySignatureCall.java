package dev.quorate.client.internal.core;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.VerifySignatureRequest;

/** Asks a leader whether a context has the signature of its transaction. */
final class VerifySignatureCall extends FutureCall<Void> {
  private final TransactionContext context;

  VerifySignatureCall(TransactionContext context, long timeoutNanos) {
    super(TransactionIds.getGroupId(context.getTransactionId()), timeoutNanos);
    this.context = context;
  }

  /** Any group can answer, so it prefers an existing connection to one to the home group. */
  @Override
  void routeToGroup(Dispatcher dispatcher, long nowNanos) {
    if (TransactionIds.getGroupId(getTransactionId()) >= dispatcher.getGroupCount()) {
      handleFailure(
          new QuorateException(
              ErrorCode.PERMISSION_DENIED,
              "This cluster did not issue the transaction id " + context));
      return;
    }
    GroupSession session = dispatcher.getHomeGroupSelector().selectSession(nowNanos);
    if (session.getTracker().isAvailable()) {
      session.submit(this, nowNanos);
    } else {
      super.routeToGroup(dispatcher, nowNanos);
    }
  }

  @Override
  long getTransactionId() {
    return context.getTransactionId();
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    frame.addRequest(
        RequestBatch.SIGNATURE_CHECKS_FIELD_NUMBER,
        VerifySignatureRequest.newBuilder()
            .setRequestId(requestId)
            .setTransactionId(getTransactionId())
            .setTransactionSignature(context.getSignature())
            .build());
  }

  @Override
  @SuppressWarnings("NullAway") // Null is the only value of Void.
  Void convertReply(Reply reply) {
    if (reply.getStatus() != Status.OK) {
      throw WireConversions.convertRefusal("The header of transaction " + context, reply);
    }
    return null;
  }
}
