package dev.quorate.client.internal.core;

import dev.quorate.protocol.Timeouts;
import dev.quorate.protocol.wire.Reply;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.protocol.wire.Status;
import dev.quorate.protocol.wire.Vote;
import dev.quorate.protocol.wire.VoteRequest;
import java.util.concurrent.TimeUnit;

/** A branch's last message. It has no deadline, because a barrier is deleted only after it (R3). */
final class VoteCall extends Call {
  private static final long OVERLOAD_BACKOFF_NANOS =
      TimeUnit.MILLISECONDS.toNanos(Timeouts.RETRY_MS);

  private final Dispatcher dispatcher;
  private final BranchHandle branch;
  private final Vote vote;

  VoteCall(Dispatcher dispatcher, BranchHandle branch, Vote vote) {
    super(branch.getResource().groupId(), NO_TIMEOUT);
    this.dispatcher = dispatcher;
    this.branch = branch;
    this.vote = vote;
  }

  @Override
  void routeToGroup(Dispatcher unused, long nowNanos) {
    DeferredBegin begin = branch.findPendingBegin();
    if (begin == null) {
      super.routeToGroup(dispatcher, nowNanos);
    } else {
      begin.runAfterBegin(
          failure -> {
            if (failure == null) {
              dispatcher.submit(this);
            }
          });
    }
    branch.releaseAdmission(nowNanos);
  }

  @Override
  ResourceRoute getResource() {
    return branch.getResource();
  }

  @Override
  boolean isAwaitedOnClose() {
    return true;
  }

  /** The commit request stands for an implied vote (M4). */
  @Override
  boolean isDeferrable() {
    return vote == Vote.PREPARED_IMPLIED;
  }

  @Override
  long getTransactionId() {
    return branch.getTransactionId();
  }

  @Override
  void addTo(RequestFrame frame, long requestId, long nowNanos) {
    frame.addRequest(
        RequestBatch.VOTES_FIELD_NUMBER,
        VoteRequest.newBuilder()
            .setRequestId(requestId)
            .setResourceId(getResource().id())
            .setTransactionId(branch.getTransactionId())
            .setTransactionSignature(branch.getSignature())
            .setBranchId(branch.getBranchId())
            .setVote(vote)
            .build());
  }

  @Override
  void handleReply(Reply reply) {
    if (reply.getStatus() == Status.OVERLOADED) {
      dispatcher.getEnvironment().schedule(OVERLOAD_BACKOFF_NANOS, () -> dispatcher.submit(this));
    }
  }
}
