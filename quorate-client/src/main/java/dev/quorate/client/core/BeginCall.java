package dev.quorate.client.core;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.util.concurrent.TimeUnit;

/** A begin. Any group can serve it; a repetition may leave an empty transaction that times out. */
final class BeginCall extends FutureCall<GlobalTransaction> {
  private static final int ANY_GROUP = -1;
  private static final int MAX_OVERLOAD_RETRY_COUNT = 2;

  private final Dispatcher dispatcher;
  private final int timeoutMs;
  private int currentGroupId = ANY_GROUP;
  private int overloadCount;

  BeginCall(Dispatcher dispatcher, int timeoutMs) {
    super(
        ANY_GROUP,
        Math.max(
            dispatcher.getRequestTimeoutNanos(), dispatcher.getConfig().beginTimeout().toNanos()));
    this.dispatcher = dispatcher;
    this.timeoutMs = timeoutMs;
  }

  @Override
  void route(Dispatcher dispatcher, long nowNanos) {
    moveTo(dispatcher.getHomeGroupSelector().selectSession(nowNanos), nowNanos);
  }

  void moveTo(GroupSession session, long nowNanos) {
    currentGroupId = session.getGroupId();
    session.submit(this, nowNanos);
  }

  /** The timeout counts from the caller's begin, so a delayed request does not extend it. */
  @Override
  void addTo(RequestBatch.Builder batch, long requestId, long nowNanos) {
    long remainingMs = timeoutMs - TimeUnit.NANOSECONDS.toMillis(nowNanos - getStartNanos());
    batch.addBegins(
        BeginRequest.newBuilder()
            .setRequestId(requestId)
            .setTimeoutMs((int) Math.max(1, remainingMs)));
  }

  @Override
  void handleReply(Reply reply) {
    if (reply.getStatus() == Status.OVERLOADED && ++overloadCount <= MAX_OVERLOAD_RETRY_COUNT) {
      long nowNanos = dispatcher.getEnvironment().getTimeNanos();
      if (dispatcher.getHomeGroupSelector().leaveGroup(currentGroupId, nowNanos)) {
        route(dispatcher, nowNanos);
        return;
      }
    }
    super.handleReply(reply);
  }

  @Override
  GlobalTransaction convertReply(Reply reply) {
    if (reply.getStatus() != Status.OK) {
      throw WireConversions.convertRefusal("Begin in group " + currentGroupId, reply);
    }
    return new TransactionHandle(dispatcher, reply.getTransactionId());
  }
}
