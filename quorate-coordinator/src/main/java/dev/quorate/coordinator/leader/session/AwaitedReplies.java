package dev.quorate.coordinator.leader.session;

import dev.quorate.protocol.wire.RequestBatch;

/** The begins, acquires, decisions and leader checks of one request batch that await replies. */
final class AwaitedReplies {
  private long minRequestId = Long.MAX_VALUE;
  private long maxRequestId = Long.MIN_VALUE;
  private int remainingCount;

  AwaitedReplies(RequestBatch batch) {
    for (int index = 0; index < batch.getBeginsCount(); index++) {
      addRequest(batch.getBegins(index).getRequestId());
    }
    for (int index = 0; index < batch.getAcquiresCount(); index++) {
      addRequest(batch.getAcquires(index).getRequestId());
    }
    for (int index = 0; index < batch.getDecidesCount(); index++) {
      addRequest(batch.getDecides(index).getRequestId());
    }
    for (int index = 0; index < batch.getLeaderChecksCount(); index++) {
      addRequest(batch.getLeaderChecks(index).getRequestId());
    }
  }

  int getRemainingCount() {
    return remainingCount;
  }

  /** Counts a reply if it belongs to the batch. Clients number their requests in order. */
  boolean tryCountReply(long requestId) {
    boolean isInBatch = requestId >= minRequestId && requestId <= maxRequestId;
    remainingCount -= isInBatch ? 1 : 0;
    return isInBatch;
  }

  private void addRequest(long requestId) {
    minRequestId = Math.min(minRequestId, requestId);
    maxRequestId = Math.max(maxRequestId, requestId);
    remainingCount++;
  }
}
