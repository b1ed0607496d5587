package dev.quorate.client.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.client.QuorateException;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A branch's request for keys. */
final class AcquireCall<T extends @Nullable Object> extends FutureCall<T> {
  static final int NO_WAIT = 0;

  private final BranchHandle branch;
  private final EncodedKeys writeKeys;
  private final EncodedKeys reservationKeys;
  private final int waitMs;
  private final Function<Boolean, T> resultConverter;

  /** {@code resultConverter} maps whether the keys were granted to the result. */
  AcquireCall(
      BranchHandle branch,
      EncodedKeys writeKeys,
      EncodedKeys reservationKeys,
      int waitMs,
      long requestTimeoutNanos,
      Function<Boolean, T> resultConverter) {
    super(branch.getResource().groupId(), MILLISECONDS.toNanos(waitMs) + requestTimeoutNanos);
    this.branch = branch;
    this.writeKeys = writeKeys;
    this.reservationKeys = reservationKeys;
    this.waitMs = waitMs;
    this.resultConverter = resultConverter;
  }

  @Nullable QuorateException findLimitViolation() {
    return EncodedKeys.findLimitViolation(writeKeys, reservationKeys);
  }

  @Override
  ResourceRoute getResource() {
    return branch.getResource();
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    branch.handleAcquireSent();
    AcquireRequest.Builder request =
        AcquireRequest.newBuilder()
            .setRequestId(requestId)
            .setResourceId(getResource().id())
            .setTransactionId(branch.getTransactionId())
            .setBranchId(branch.getBranchId())
            .addAllWriteKeys(writeKeys.values());
    if (!reservationKeys.values().isEmpty()) {
      request.addAllReservationKeys(reservationKeys.values());
    }
    if (waitMs != NO_WAIT) {
      long remainingMs = waitMs - NANOSECONDS.toMillis(nowNanos - getStartNanos());
      request.setWaitMs((int) Math.max(1, remainingMs));
    }
    frame.addRequest(RequestBatch.ACQUIRES_FIELD_NUMBER, request.build());
  }

  @Override
  T convertReply(Reply reply) {
    if (reply.getStatus() == Status.BACKLOG_FULL) {
      branch.handleBacklogRefusal();
    }
    boolean isGranted = reply.getStatus() == Status.OK;
    if (!isGranted && (waitMs != NO_WAIT || reply.getStatus() != Status.LOCK_CONFLICT)) {
      throw WireConversions.convertRefusal("An acquire of " + branch, reply);
    }
    branch.handleAcquireAnswered(isGranted);
    return resultConverter.apply(isGranted);
  }

  @Override
  public void handleFailure(QuorateException failure) {
    branch.handleAcquireFailed(() -> super.handleFailure(failure));
  }
}
