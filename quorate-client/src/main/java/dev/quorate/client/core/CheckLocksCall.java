package dev.quorate.client.core;

import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;

/** A linearizable read of whether keys are free. */
final class CheckLocksCall extends FutureCall<Boolean> {
  private final ResourceRoute resource;
  private final EncodedKeys keys;

  CheckLocksCall(ResourceRoute resource, EncodedKeys keys, long timeoutNanos) {
    super(resource.groupId(), timeoutNanos);
    this.resource = resource;
    this.keys = keys;
  }

  @Override
  ResourceRoute getResource() {
    return resource;
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    frame.addRequest(
        RequestBatch.LOCK_CHECKS_FIELD_NUMBER,
        CheckLocksRequest.newBuilder()
            .setRequestId(requestId)
            .setResourceId(resource.id())
            .addAllKeys(keys.values())
            .build());
  }

  @Override
  Boolean convertReply(Reply reply) {
    return switch (reply.getStatus()) {
      case OK -> true;
      case LOCK_CONFLICT -> false;
      default -> throw WireConversions.convertRefusal("A lock check in " + resource.name(), reply);
    };
  }
}
