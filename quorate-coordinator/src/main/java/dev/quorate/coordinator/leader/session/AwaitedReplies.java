package dev.quorate.coordinator.leader.session;

import dev.quorate.protocol.wire.RequestBatch;
import java.util.Arrays;

/**
 * The begins, acquires, decisions and leader checks of one request batch that await replies. A
 * commit takes two entries, so the decisions are answered apart from the other requests.
 */
final class AwaitedReplies {
  private final long[] decideIds;
  private long minRequestId = Long.MAX_VALUE;
  private long maxRequestId = Long.MIN_VALUE;
  private int remainingDecideCount;
  private int remainingOtherCount;

  AwaitedReplies(RequestBatch batch) {
    for (int index = 0; index < batch.getBeginsCount(); index++) {
      addRequest(batch.getBegins(index).getRequestId());
    }
    for (int index = 0; index < batch.getAcquiresCount(); index++) {
      addRequest(batch.getAcquires(index).getRequestId());
    }
    for (int index = 0; index < batch.getLeaderChecksCount(); index++) {
      addRequest(batch.getLeaderChecks(index).getRequestId());
    }
    decideIds = new long[batch.getDecidesCount()];
    for (int index = 0; index < decideIds.length; index++) {
      decideIds[index] = batch.getDecides(index).getRequestId();
    }
    Arrays.sort(decideIds);
    remainingDecideCount = decideIds.length;
  }

  boolean isComplete() {
    return remainingDecideCount <= 0 && remainingOtherCount <= 0;
  }

  /** Returns whether a request belongs to the batch. Clients number their requests in order. */
  boolean containsRequest(long requestId) {
    return (requestId >= minRequestId && requestId <= maxRequestId) || isDecide(requestId);
  }

  /** Counts the reply to a request of the batch, and returns whether none of its kind remains. */
  boolean countReply(long requestId) {
    if (isDecide(requestId)) {
      remainingDecideCount--;
      return remainingDecideCount <= 0;
    }
    remainingOtherCount--;
    return remainingOtherCount <= 0;
  }

  private boolean isDecide(long requestId) {
    return Arrays.binarySearch(decideIds, requestId) >= 0;
  }

  private void addRequest(long requestId) {
    minRequestId = Math.min(minRequestId, requestId);
    maxRequestId = Math.max(maxRequestId, requestId);
    remainingOtherCount++;
  }
}
