package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.stream.Collectors.toUnmodifiableSet;

import dev.quorate.client.CheckResult;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadSet;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An unlogged, linearizable check of keys and reads. */
final class CheckLocksCall<T> extends FutureCall<T> {
  interface ResultConverter<T> {
    T convertResult(CheckResult result, boolean hasConflict);
  }

  private final Dispatcher dispatcher;
  private final ResourceRoute resource;
  private final CheckLocksRequest.Builder request = CheckLocksRequest.newBuilder();
  private final int waitMs;
  private final ResultConverter<T> resultConverter;
  private @Nullable BranchHandle signingBranch;

  CheckLocksCall(
      Dispatcher dispatcher,
      ResourceRoute resource,
      Collection<LockKey> keys,
      List<ReadSet> reads,
      int waitMs,
      ResultConverter<T> resultConverter) {
    super(resource.groupId(), MILLISECONDS.toNanos(waitMs) + dispatcher.getRequestTimeoutNanos());
    this.dispatcher = dispatcher;
    this.resource = resource;
    this.waitMs = waitMs;
    this.resultConverter = resultConverter;
    keys.forEach(key -> request.addKeys(key.encoded()));
    request.addAllReads(LockConversions.convertReads(reads));
  }

  /** Makes any lock of {@code transactionId} a conflict. */
  CheckLocksCall<T> setHolder(long transactionId) {
    request.setHolderTransactionId(transactionId);
    return this;
  }

  CheckLocksCall<T> setPauseId(long pauseId) {
    request.setPauseId(pauseId);
    return this;
  }

  /** Starts the check for {@code branch}, which is null outside a global transaction. */
  CompletableFuture<T> submit(@Nullable BranchHandle branch) {
    signingBranch = branch;
    if (branch != null) {
      request
          .setTransactionId(branch.getTransactionId())
          .setTransactionSignature(branch.getSignature())
          .setBranchId(branch.getBranchId());
    }
    String violation =
        Limits.findSizeViolation(request.getKeysList(), List.of(), 0, request.getReadsList());
    return violation == null
        ? submitTo(dispatcher)
        : CompletableFuture.failedFuture(new QuorateException(ErrorCode.LIMIT_EXCEEDED, violation));
  }

  @Override
  ResourceRoute getResource() {
    return resource;
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    frame.addRequest(
        RequestBatch.LOCK_CHECKS_FIELD_NUMBER,
        request
            .setRequestId(requestId)
            .setFirstArrivalIndex(getFirstArrivalIndex())
            .setResourceId(resource.id())
            .setWaitMs(LockConversions.computeRemainingWaitMs(waitMs, nowNanos - getStartNanos()))
            .build());
  }

  @Override
  T convertReply(Reply reply) {
    if (reply.getStatus() != Status.OK && reply.getStatus() != Status.LOCK_CONFLICT) {
      throw WireConversions.convertRefusal("A lock check in " + resource.name(), reply);
    }
    if (signingBranch != null) {
      signingBranch.handleSignedReply();
    }
    return resultConverter.convertResult(
        new CheckResult(
            reply.getLockedKeyIndexesList().stream()
                .map(index -> new LockKey(request.getKeys(index)))
                .collect(toUnmodifiableSet()),
            LockConversions.convertReadResults(reply, request.getReadsCount()),
            // The reply's own frame has set it. A later frame of a replaced leader could lower it.
            dispatcher.getAppliedIndex(resource.groupId())),
        reply.getStatus() == Status.LOCK_CONFLICT);
  }
}
