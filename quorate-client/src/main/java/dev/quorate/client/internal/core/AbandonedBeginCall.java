package dev.quorate.client.internal.core;

import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.TransactionHeader;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Repeats an unanswered begin that has carried an acquire, to learn its id and roll it back.
 * Otherwise its locks would block their own initiator until the transaction's timeout (R15).
 */
final class AbandonedBeginCall extends Call {
  private final Dispatcher dispatcher;
  private final BranchHandle branch;
  private final long token;
  private final int timeoutMs;

  AbandonedBeginCall(
      Dispatcher dispatcher, int groupId, BranchHandle branch, long token, int timeoutMs) {
    super(groupId, TimeUnit.MILLISECONDS.toNanos((long) timeoutMs + Timeouts.SILENCE_MS));
    this.dispatcher = dispatcher;
    this.branch = branch;
    this.token = token;
    this.timeoutMs = timeoutMs;
  }

  /** Its attach keeps a delayed copy of the acquire from taking effect afterwards. */
  @Override
  ResourceRoute getResource() {
    return branch.getResource();
  }

  @Override
  boolean isAlwaysAdmitted() {
    return true;
  }

  @Override
  boolean isAwaitedOnClose() {
    return true;
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    frame.addRequest(
        RequestBatch.BEGINS_FIELD_NUMBER,
        BeginRequest.newBuilder()
            .setRequestId(requestId)
            .setInitiatorToken(dispatcher.getInitiatorToken())
            .setTransactionToken(token)
            .setTimeoutMs(timeoutMs)
            .build());
  }

  /** A group refuses no begin whose token it knows. */
  @Override
  void handleReply(Reply reply) {
    if (reply.getStatus() == Status.OK) {
      branch.failInTransaction(
          TransactionContext.fromHeader(
              new TransactionHeader(
                  reply.getTransactionId(),
                  reply.getTransactionSignature(),
                  Duration.ofMillis(timeoutMs))));
    }
  }
}
