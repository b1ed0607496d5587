package dev.quorate.client.internal.core;

import dev.quorate.client.DuplicateTransactionException;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.TransactionHeader;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.BusinessKeyHash;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A begin with a business key (K1). It goes to the key's group, and is repeated while an earlier
 * transaction of the key is undecided, or has just rolled back. The transaction's timeout counts
 * from the last request.
 */
final class KeyedBegin {
  /** By default, Linux retransmits the data of a closed connection for about 100 s. */
  private static final long RETRANSMISSION_NANOS = TimeUnit.MINUTES.toNanos(2);

  private final Dispatcher dispatcher;
  private final BusinessKey key;
  private final BusinessKeyHash hash;
  private final int groupId;
  private final int timeoutMs;
  private final long waitEndNanos;
  private final CompletableFuture<GlobalTransaction> result = new CompletableFuture<>();

  /** Lets a request that is repeated after a failover find its own transaction (R15). */
  private long token;

  KeyedBegin(Dispatcher dispatcher, BusinessKey key, int timeoutMs) {
    this.dispatcher = dispatcher;
    this.key = key;
    this.timeoutMs = timeoutMs;
    hash = key.computeHash();
    groupId = BusinessKey.computeGroupId(hash, dispatcher.getFoundingGroupCount());
    waitEndNanos = getTimeNanos() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
  }

  /**
   * Returns whether {@code call} is a keyed begin that has waited for {@code timeoutNanos}. It may
   * fail even if it was logged, because its failure rolls that transaction back.
   */
  static boolean isOverdueBegin(Call call, long timeoutNanos, long nowNanos) {
    return call instanceof KeyCall && nowNanos - call.getStartNanos() >= timeoutNanos;
  }

  /** A transaction that begins after the result was cancelled is rolled back. */
  CompletableFuture<GlobalTransaction> startAsync() {
    if (dispatcher.getFormatVersion() >= FormatVersions.V4) {
      submitBegin();
      return result;
    }
    // A node of release 0.3 would ignore the key. Any reply has the current format version.
    var unused =
        new OutcomeCall(TransactionIds.create(groupId, 1), dispatcher.getRequestTimeoutNanos())
            .submitTo(dispatcher)
            .whenComplete((outcome, failure) -> handleVersionReply(failure));
    return result;
  }

  GlobalTransaction awaitTransaction() {
    try {
      return dispatcher.awaitResult(this::startAsync);
    } catch (QuorateException failure) {
      result.cancel(false);
      var unused = result.thenAccept(GlobalTransaction::close);
      throw failure;
    }
  }

  private void handleVersionReply(@Nullable Throwable failure) {
    if (failure != null) {
      result.completeExceptionally(failure);
    } else if (dispatcher.getFormatVersion() >= FormatVersions.V4) {
      submitBegin();
    } else {
      result.completeExceptionally(
          new QuorateException(
              ErrorCode.INVALID_REQUEST,
              "A business key needs format version 4, and the cluster has version 3. Finish its upgrade"));
    }
  }

  private void submitBegin() {
    QuorateException refusal = dispatcher.getBeginThrottle().tryStartBegin(getTimeNanos());
    if (refusal == null) {
      dispatcher.submit(new KeyCall());
    } else {
      result.completeExceptionally(refusal);
    }
  }

  private long getTimeNanos() {
    return dispatcher.getEnvironment().getTimeNanos();
  }

  private BeginRequest.Builder createRequest(long requestId) {
    return BeginRequest.newBuilder()
        .setRequestId(requestId)
        .setInitiatorToken(dispatcher.getInitiatorToken())
        .setConnectionEpoch(dispatcher.getSession(groupId).getConnectionEpoch())
        .setTransactionToken(token);
  }

  private GlobalTransaction createTransaction(Reply reply, long sendNanos) {
    var header =
        new TransactionHeader(
            reply.getTransactionId(),
            reply.getTransactionSignature(),
            Duration.ofMillis(timeoutMs));
    var transaction =
        new TransactionHandle(
            dispatcher,
            TransactionContext.fromHeader(header),
            sendNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMs));
    transaction.setCommitToken(token);
    return transaction;
  }

  private final class KeyCall extends Call {
    private boolean isSent;
    private long firstSendNanos;

    KeyCall() {
      super(
          groupId,
          dispatcher.getRequestTimeoutNanos()
              + TimeUnit.MILLISECONDS.toNanos(BusinessKey.MAX_LEADER_WAIT_MS));
    }

    @Override
    boolean isAwaited() {
      return true;
    }

    @Override
    void addTo(RequestFrame frame, long requestId, long nowNanos) {
      if (token == 0) {
        token = dispatcher.getEnvironment().nextRandomLong() | 1;
      }
      if (!isSent) {
        isSent = true;
        firstSendNanos = nowNanos;
      }
      long elapsedMs = TimeUnit.NANOSECONDS.toMillis(nowNanos - firstSendNanos);
      frame.addRequest(
          RequestBatch.BEGINS_FIELD_NUMBER,
          createRequest(requestId)
              .setTimeoutMs((int) Math.max(1, timeoutMs - elapsedMs))
              .setBusinessKey(hash)
              .build());
    }

    @Override
    void handleReply(Reply reply) {
      switch (reply.getStatus()) {
        case OK -> {
          GlobalTransaction transaction = createTransaction(reply, firstSendNanos);
          if (!result.complete(transaction)) {
            transaction.close();
          }
        }
        case COMMITTED ->
            dispatcher
                .getCommitVisibility()
                .awaitVisibility(
                    dispatcher,
                    reply.getTransactionId(),
                    () ->
                        result.completeExceptionally(
                            new DuplicateTransactionException(
                                key.value(), reply.getTransactionId())),
                    result::completeExceptionally);
        case UNDECIDED, ROLLED_BACK, EXPIRED -> repeatBegin(reply);
        default -> {
          handleFailure(WireConversions.convertRefusal("Begin in group " + groupId, reply));
          return;
        }
      }
      dispatcher.getBeginThrottle().recordSuccess(getTimeNanos());
    }

    @Override
    public void handleFailure(QuorateException failure) {
      dispatcher.getBeginThrottle().recordFailure(failure, getTimeNanos());
      if (isSent && failure.getCode() == ErrorCode.UNAVAILABLE) {
        dispatcher.submit(new ReleaseCall());
      }
      result.completeExceptionally(failure);
    }

    private void repeatBegin(Reply reply) {
      if (reply.getStatus() == Status.UNDECIDED && getTimeNanos() >= waitEndNanos) {
        result.completeExceptionally(
            new QuorateException(
                ErrorCode.LOCK_WAIT_TIMEOUT,
                "Transaction %s has the same business key, and is undecided after %d ms. Retry later"
                    .formatted(TransactionIds.format(reply.getTransactionId()), timeoutMs)));
      } else if (!result.isDone()) {
        submitBegin();
      }
    }
  }

  /**
   * Rolls back the transaction of an unanswered begin, which would otherwise delay its own retry
   * until its timeout. If the token has none, the request begins an empty one without the key. Its
   * connection epoch also makes the leader refuse a copy of the begin that arrives later.
   */
  private final class ReleaseCall extends Call {
    ReleaseCall() {
      super(groupId, TimeUnit.MILLISECONDS.toNanos(timeoutMs) + RETRANSMISSION_NANOS);
    }

    @Override
    void addTo(RequestFrame frame, long requestId, long nowNanos) {
      frame.addRequest(
          RequestBatch.BEGINS_FIELD_NUMBER,
          createRequest(requestId).setTimeoutMs(timeoutMs).build());
    }

    @Override
    void handleReply(Reply reply) {
      if (reply.getStatus() == Status.OK) {
        createTransaction(reply, getTimeNanos()).close();
      }
    }
  }
}
