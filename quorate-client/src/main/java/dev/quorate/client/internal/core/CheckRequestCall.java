package dev.quorate.client.internal.core;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.LockRequest;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.CheckLocksRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;

/** An unlogged, linearizable query for the result that a {@link LockRequest} would get. */
final class CheckRequestCall extends FutureCall<AcquireResult> {
  private final ResourceRoute resource;
  private final CheckLocksRequest.Builder message = CheckLocksRequest.newBuilder();

  CheckRequestCall(ResourceRoute resource, LockRequest request, long requestTimeoutNanos) {
    super(resource.groupId(), requestTimeoutNanos);
    this.resource = resource;
    message.setResourceId(resource.id());
    request.writeKeys().forEach(key -> message.addKeys(key.encoded()));
    request.reservationKeys().forEach(key -> message.addReservationKeys(key.encoded()));
    request.amounts().forEach(amount -> message.addAmounts(LockConversions.convertAmount(amount)));
    message.addAllReads(LockConversions.convertReads(request.reads()));
  }

  /** Throws if the request exceeds a limit. */
  CheckRequestCall checkSize() {
    String violation =
        Limits.findSizeViolation(
            message.getKeysList(),
            message.getReservationKeysList(),
            Limits.MARKS_PER_AMOUNT * message.getAmountsCount(),
            message.getReadsList());
    if (violation != null) {
      throw new QuorateException(ErrorCode.LIMIT_EXCEEDED, violation);
    }
    return this;
  }

  @Override
  ResourceRoute getResource() {
    return resource;
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    frame.addRequest(
        RequestBatch.LOCK_CHECKS_FIELD_NUMBER, message.setRequestId(requestId).build());
  }

  @Override
  AcquireResult convertReply(Reply reply) {
    if (reply.getStatus() != Status.OK && reply.getStatus() != Status.LOCK_CONFLICT) {
      throw WireConversions.convertRefusal("A lock check in " + resource.name(), reply);
    }
    return new AcquireResult(
        reply.getStatus() == Status.OK,
        LockConversions.convertReadResults(reply, message.getReadsCount()),
        reply.getEscrowMarginsList(),
        LockConversions.convertRanges(reply));
  }
}
