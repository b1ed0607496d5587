package dev.quorate.client.internal.core;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.util.Collection;
import java.util.List;
import java.util.Optional;

/** An unlogged, linearizable query for the transactions that hold some marks. */
final class MarkHoldersCall extends FutureCall<Optional<List<Long>>> {
  private final ResourceRoute resource;
  private final CheckLocksRequest.Builder request;

  MarkHoldersCall(ResourceRoute resource, Collection<ReadKey> keys, long requestTimeoutNanos) {
    super(resource.groupId(), requestTimeoutNanos);
    this.resource = resource;
    request =
        CheckLocksRequest.newBuilder()
            .setResourceId(resource.id())
            .setListsMarkHolders(true)
            .addAllReads(LockConversions.convertReads(List.of(new ReadSet(0, keys))));
  }

  @Override
  ResourceRoute getResource() {
    return resource;
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    frame.addRequest(
        RequestBatch.LOCK_CHECKS_FIELD_NUMBER, request.setRequestId(requestId).build());
  }

  @Override
  Optional<List<Long>> convertReply(Reply reply) {
    if (reply.getStatus() != Status.OK) {
      throw WireConversions.convertRefusal("A lock check in " + resource.name(), reply);
    }
    return reply.hasMarkHolders()
        ? Optional.of(List.copyOf(reply.getMarkHolders().getTransactionIdsList()))
        : Optional.empty();
  }
}
