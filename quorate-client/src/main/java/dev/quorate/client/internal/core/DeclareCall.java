package dev.quorate.client.internal.core;

import dev.quorate.protocol.wire.DeclareRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Proposes declarations. The result is what has prevented a change, if anything. */
final class DeclareCall extends FutureCall<Optional<String>> {
  private final ResourceRoute resource;
  private final DeclareRequest.Builder request;
  private final int waitMs;

  DeclareCall(
      ResourceRoute resource,
      long expectedVersion,
      String content,
      int waitMs,
      long requestTimeoutNanos) {
    super(resource.groupId(), TimeUnit.MILLISECONDS.toNanos(waitMs) + requestTimeoutNanos);
    this.resource = resource;
    this.waitMs = waitMs;
    request =
        DeclareRequest.newBuilder()
            .setResourceId(resource.id())
            .setExpectedVersion(expectedVersion)
            .setContent(content);
  }

  /** Like a poll, it is withdrawn when its resource closes. */
  @Override
  boolean isLongPoll() {
    return true;
  }

  @Override
  ResourceRoute getResource() {
    return resource;
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    request
        .setRequestId(requestId)
        .setWaitMs(LockConversions.computeRemainingWaitMs(waitMs, nowNanos - getStartNanos()));
    frame.addRequest(RequestBatch.DECLARES_FIELD_NUMBER, request.build());
  }

  @Override
  Optional<String> convertReply(Reply reply) {
    return switch (reply.getStatus()) {
      case OK -> Optional.empty();
      case LOCK_CONFLICT -> Optional.of(reply.getDetail());
      default ->
          throw WireConversions.convertRefusal(
              "A change of the declarations of " + resource.name(), reply);
    };
  }
}
