package dev.quorate.client.internal.core;

import static dev.quorate.client.internal.core.LockConversions.NO_WAIT;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.client.AcquireResult;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A branch's request for keys. */
final class AcquireCall<T extends @Nullable Object> extends FutureCall<T> {
  private final BranchHandle branch;
  private final AcquireRequest.Builder request;
  private final int waitMs;
  private final Function<AcquireResult, T> resultConverter;

  /** The session that has admitted the call. */
  private @Nullable GroupSession session;

  /** Whether the last request named its transaction by the token of a {@link DeferredBegin}. */
  private boolean isSentWithToken;

  /** The reply to such a request, while that of the begin is outstanding. */
  private @Nullable Reply earlyReply;

  /** {@code request} has the keys, marks and reads; the call sets the other fields. */
  AcquireCall(
      BranchHandle branch,
      AcquireRequest.Builder request,
      int waitMs,
      long requestTimeoutNanos,
      Function<AcquireResult, T> resultConverter) {
    super(branch.getResource().groupId(), MILLISECONDS.toNanos(waitMs) + requestTimeoutNanos);
    this.branch = branch;
    this.request = waitMs == NO_WAIT ? request.clearAdditionColumn() : request;
    this.waitMs = waitMs;
    this.resultConverter = resultConverter;
  }

  @Nullable QuorateException findLimitViolation() {
    String violation =
        Limits.findSizeViolation(
            request.getWriteKeysList(),
            request.getReservationKeysList(),
            request.getMarksCount() + Limits.MARKS_PER_AMOUNT * request.getAmountsCount(),
            request.getReadsList());
    return violation == null ? null : new QuorateException(ErrorCode.LIMIT_EXCEEDED, violation);
  }

  BranchHandle getBranch() {
    return branch;
  }

  @Override
  int getHighestGroupId() {
    return TransactionIds.getGroupId(getTransactionId());
  }

  @Override
  void routeToGroup(Dispatcher dispatcher, long nowNanos) {
    if (getHighestGroupId() >= dispatcher.getGroupCount()) {
      handleFailure(
          new QuorateException(
              ErrorCode.INVALID_REQUEST, "This cluster did not issue the id of " + branch));
    } else if (branch.isAdmitted()) {
      super.routeToGroup(dispatcher, nowNanos);
    } else {
      dispatcher
          .getSession(getResource().groupId())
          .getBranchWindow()
          .addFirstAcquire(this, nowNanos);
    }
  }

  /** Follows the admission of the branch. */
  void submitToSession(GroupSession admittingSession, long nowNanos) {
    session = admittingSession;
    DeferredBegin begin = branch.findPendingBegin();
    if (begin == null) {
      admittingSession.submit(this, nowNanos);
    } else {
      begin.submitAcquire(this, admittingSession, nowNanos);
    }
  }

  /** Sends the call with its transaction's id, or fails it with {@code beginFailure}. */
  void submitAfterBegin(@Nullable QuorateException beginFailure) {
    if (getResult().isDone()) {
      return;
    } else if (beginFailure != null) {
      branch.releaseAdmission(branch.getTimeNanos());
      handleFailure(beginFailure);
    } else if (branch.isEnded()) {
      handleFailure(new QuorateException(ErrorCode.CLOSED, "The acquire outlived " + branch));
    } else {
      requireNonNull(session).submit(this, branch.getTimeNanos());
    }
  }

  @Override
  void handleReply(Reply reply) {
    if (isSentWithToken && branch.findPendingBegin() != null) {
      earlyReply = reply;
    } else if (isSentWithToken && reply.getStatus() == Status.INVALID_REQUEST) {
      submitAfterBegin(null);
    } else {
      super.handleReply(reply);
    }
  }

  /** The begin that has carried this call stays in its group, so the call must wait for the id. */
  @Override
  boolean tryHandleMove() {
    if (isSentWithToken) {
      handleReply(Reply.newBuilder().setStatus(Status.INVALID_REQUEST).build());
    }
    return isSentWithToken;
  }

  @Override
  void repeatInSession(GroupSession owner, long nowNanos) {
    session = owner;
    submitAfterBegin(null);
  }

  /** Follows the reply to the begin that has carried this call. */
  void handleEarlyReply() {
    Reply reply = earlyReply;
    earlyReply = null;
    if (reply != null) {
      handleReply(reply);
    }
  }

  /** Precedes a repetition of this call in another transaction. */
  void discardEarlyReply() {
    earlyReply = null;
    setFirstArrivalIndex(0);
  }

  @Override
  ResourceRoute getResource() {
    return branch.getResource();
  }

  @Override
  long getTransactionId() {
    return branch.findPendingBegin() == null ? branch.getTransactionId() : 0;
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    branch.handleAcquireSent();
    DeferredBegin begin = branch.findPendingBegin();
    isSentWithToken = begin != null;
    request
        .setRequestId(requestId)
        .setFirstArrivalIndex(getFirstArrivalIndex())
        .setResourceId(getResource().id())
        .setTransactionToken(begin == null ? 0 : begin.getToken())
        .setTransactionId(getTransactionId())
        .setTransactionSignature(begin == null ? branch.getSignature() : 0)
        .setBranchId(branch.getBranchId())
        .setPreparedBranchCount(branch.countKnownBranches())
        .setWaitMs(LockConversions.computeRemainingWaitMs(waitMs, nowNanos - getStartNanos()));
    frame.addRequest(RequestBatch.ACQUIRES_FIELD_NUMBER, request.build());
  }

  @Override
  T convertReply(Reply reply) {
    if (reply.getStatus() == Status.BACKLOG_FULL || reply.getStatus() == Status.WRONG_DATABASE) {
      branch.handleBacklogRefusal();
    }
    boolean isGranted = reply.getStatus() == Status.OK;
    // A request with a stale read, or of other declarations, is declined without a wait.
    boolean mayBeDeclined =
        waitMs == NO_WAIT || request.getReadsCount() > 0 || request.hasDeclarationsVersion();
    if (!isGranted && (!mayBeDeclined || reply.getStatus() != Status.LOCK_CONFLICT)) {
      throw WireConversions.convertRefusal("An acquire of " + branch, reply);
    }
    branch.handleAcquireAnswered(isGranted);
    return resultConverter.apply(
        new AcquireResult(
            isGranted,
            LockConversions.convertReadResults(reply, request.getReadsCount()),
            reply.getEscrowMarginsList(),
            LockConversions.convertRanges(reply)));
  }

  @Override
  public void handleFailure(QuorateException failure) {
    branch.handleAcquireFailed(failure.getCode(), () -> super.handleFailure(failure));
  }
}
