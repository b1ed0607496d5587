package dev.quorate.client.internal.core;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.TransactionHeader;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A begin. Any group can serve it; a repetition may leave an empty transaction that times out. */
class BeginCall extends FutureCall<GlobalTransaction> {
  private static final int ANY_GROUP = -1;

  private final Dispatcher dispatcher;

  private final int timeoutMs;
  private @Nullable ResourceName hotResource;
  private int currentGroupId = ANY_GROUP;
  private long submitNanos;
  private boolean isQueued;
  private boolean isSent;
  private int sentTimeoutMs;

  BeginCall(Dispatcher dispatcher, int timeoutMs) {
    super(
        ANY_GROUP,
        Math.max(
            dispatcher.getRequestTimeoutNanos(), dispatcher.getConfig().beginTimeout().toNanos()));
    this.dispatcher = dispatcher;
    this.timeoutMs = timeoutMs;
  }

  /** Makes the call prefer the group of {@code name}. */
  BeginCall setHotResource(ResourceName name) {
    hotResource = name;
    return this;
  }

  /** Hands the call to the event loop, or refuses it in the calling thread. */
  CompletableFuture<GlobalTransaction> submitUnlessThrottled() {
    submitNanos = dispatcher.getEnvironment().getTimeNanos();
    isQueued = true;
    QuorateException refusal = dispatcher.getBeginThrottle().tryStartBegin(submitNanos);
    return refusal == null ? submitTo(dispatcher) : CompletableFuture.failedFuture(refusal);
  }

  @Override
  public void handleFailure(QuorateException failure) {
    dispatcher
        .getBeginThrottle()
        .recordFailure(failure, dispatcher.getEnvironment().getTimeNanos());
    super.handleFailure(failure);
  }

  @Override
  void routeToGroup(Dispatcher dispatcher, long nowNanos) {
    if (isQueued) {
      isQueued = false;
      dispatcher
          .getBeginThrottle()
          .recordLoopWait(TimeUnit.NANOSECONDS.toMillis(nowNanos - submitNanos), nowNanos);
    }
    HomeGroupSelector selector = dispatcher.getHomeGroupSelector();
    moveTo(
        hotResource == null
            ? selector.selectSession(nowNanos)
            : selector.selectSessionOf(hotResource, nowNanos),
        nowNanos);
  }

  /**
   * Returns whether the call must stop waiting for a leader. One that an outage has cost half of
   * its transaction's timeout would only add doomed work to the recovery.
   */
  boolean isOverdue(long beginTimeoutNanos, long nowNanos) {
    long usefulNanos = TimeUnit.MILLISECONDS.toNanos(Math.max(Timeouts.OUTAGE_MS, timeoutMs / 2));
    return nowNanos - getStartNanos() >= Math.min(beginTimeoutNanos, usefulNanos);
  }

  void moveTo(GroupSession session, long nowNanos) {
    currentGroupId = session.getGroupId();
    session.submit(this, nowNanos);
  }

  /** The timeout counts from the caller's begin, so a delayed request does not extend it. */
  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    BeginThrottle throttle = dispatcher.getBeginThrottle();
    if (!isSent && nowNanos > getStartNanos()) {
      throttle.recordDelayedBegin(
          TimeUnit.NANOSECONDS.toMillis(nowNanos - getStartNanos()), nowNanos);
    }
    isSent = true;
    sentTimeoutMs = computeRemainingMs(nowNanos);
    frame.addRequest(
        RequestBatch.BEGINS_FIELD_NUMBER,
        BeginRequest.newBuilder()
            .setRequestId(requestId)
            .setInitiatorToken(getInitiatorToken())
            .setTransactionToken(getTransactionToken())
            .setTimeoutMs(sentTimeoutMs)
            .setBacklogCount(throttle.getBacklogCount())
            .build());
  }

  @Override
  GlobalTransaction convertReply(Reply reply) {
    if (reply.getStatus() != Status.OK) {
      throw WireConversions.convertRefusal("Begin in group " + currentGroupId, reply);
    }

    long nowNanos = dispatcher.getEnvironment().getTimeNanos();
    dispatcher.getBeginThrottle().recordSuccess(nowNanos);
    long id = reply.getTransactionId();
    // The leader started sentTimeoutMs at some time before its reply, so that is an upper bound.
    return createTransaction(
        new TransactionHeader(
            id, reply.getTransactionSignature(), Duration.ofMillis(sentTimeoutMs)),
        nowNanos + TimeUnit.MILLISECONDS.toNanos(computeRemainingMs(nowNanos)));
  }

  long getInitiatorToken() {
    return dispatcher.getInitiatorToken();
  }

  /** See {@link DeferredBegin}. */
  long getTransactionToken() {
    return 0;
  }

  GlobalTransaction createTransaction(TransactionHeader header, long deadlineNanos) {
    return new TransactionHandle(dispatcher, TransactionContext.fromHeader(header), deadlineNanos);
  }

  private int computeRemainingMs(long nowNanos) {
    return (int) Math.max(1, timeoutMs - TimeUnit.NANOSECONDS.toMillis(nowNanos - getStartNanos()));
  }
}
