package dev.quorate.client.internal.core;

import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.AwaitPhaseTwoRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Waits until a resource has applied a commit, so that its prepared writes are visible (P6). */
final class AwaitPhaseTwoCall extends FutureCall<Boolean> {
  private final long transactionId;
  private final long signature;
  private final ResourceRoute resource;
  private final int waitMs;

  private AwaitPhaseTwoCall(
      Dispatcher dispatcher, long transactionId, long signature, ResourceRoute resource) {
    super(resource.groupId(), dispatcher.getRequestTimeoutNanos());
    this.transactionId = transactionId;
    this.signature = signature;
    this.resource = resource;
    waitMs = (int) TimeUnit.NANOSECONDS.toMillis(dispatcher.getRequestTimeoutNanos());
  }

  /** Returns whether all of {@code names} have applied it in time. The future never fails. */
  static CompletableFuture<Boolean> awaitResources(
      Dispatcher dispatcher, long transactionId, long signature, List<ResourceName> names) {
    CompletableFuture<Boolean> result = CompletableFuture.completedFuture(true);
    for (ResourceName name : names) {
      result =
          result.thenCombine(
              new AwaitPhaseTwoCall(dispatcher, transactionId, signature, dispatcher.getRoute(name))
                  .submitTo(dispatcher)
                  .exceptionally(failure -> false),
              Boolean::logicalAnd);
    }
    return result;
  }

  @Override
  ResourceRoute getRoutedResource() {
    return resource;
  }

  /** It follows a commit, which would otherwise fail for its caller in an overload. */
  @Override
  boolean isAlwaysAdmitted() {
    return true;
  }

  @Override
  long getTransactionId() {
    return transactionId;
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    frame.addRequest(
        RequestBatch.PHASE_TWO_WAITS_FIELD_NUMBER,
        AwaitPhaseTwoRequest.newBuilder()
            .setRequestId(requestId)
            .setResourceId(resource.id())
            .setTransactionId(getTransactionId())
            .setTransactionSignature(signature)
            .setWaitMs(LockConversions.computeRemainingWaitMs(waitMs, nowNanos - getStartNanos()))
            .build());
  }

  @Override
  Boolean convertReply(Reply reply) {
    return reply.getStatus() == Status.OK;
  }
}
