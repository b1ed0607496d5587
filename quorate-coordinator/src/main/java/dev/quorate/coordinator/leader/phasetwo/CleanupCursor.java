package dev.quorate.coordinator.leader.phasetwo;

import dev.quorate.coordinator.collection.LongQueue;
import dev.quorate.coordinator.format.QueueProgress;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * A leader's position in a replicated queue of deletions or verifications. One range is in flight
 * at a time, so the log records a whole batch as a single position.
 */
final class CleanupCursor {
  private final LongQueue queue;

  /** Elements per deletion, of which the first is the transaction id. */
  private final int stride;

  private long startPosition;
  private long endPosition;

  private long countedPosition;

  /** The elements before this position were queued by {@link #sampleMs}. */
  private long samplePosition;

  private long sampleMs;

  CleanupCursor(LongQueue queue, int stride, long nowMs) {
    this.queue = queue;
    this.stride = stride;
    this.startPosition = queue.getStartPosition();
    this.endPosition = startPosition;

    this.countedPosition = queue.getEndPosition();
    this.samplePosition = queue.getEndPosition();
    this.sampleMs = nowMs;
  }

  /** Returns the number of deletions that {@link #claim} could take now. */
  long getAvailableCount() {
    return endPosition > startPosition ? 0 : (queue.getEndPosition() - startPosition) / stride;
  }

  /** Returns the number of deletions that were queued since the last call. */
  long takeArrivalCount(long nowMs) {
    if (startPosition >= samplePosition) {
      samplePosition = queue.getEndPosition();
      sampleMs = nowMs;
    }
    long count = (queue.getEndPosition() - countedPosition) / stride;
    countedPosition = queue.getEndPosition();
    return count;
  }

  /** Puts up to {@code maxCount} deletions in flight, and returns how many. */
  int claim(int maxCount) {
    int count = (int) Math.min(maxCount, getAvailableCount());
    endPosition += (long) count * stride;
    return count;
  }

  /** Returns element {@code offset} of the deletion at {@code index} of the claimed range. */
  long getClaimed(int index, int offset) {
    return queue.get(startPosition + (long) index * stride + offset);
  }

  /** Ends the claimed range, and returns the command that queues its blocked deletions again. */
  QueueProgress complete(LongSet blockedTransactionIds) {
    QueueProgress.Builder progress = QueueProgress.newBuilder().setEndPosition(endPosition);
    if (!blockedTransactionIds.isEmpty()) {
      for (long position = startPosition; position < endPosition; position += stride) {
        if (blockedTransactionIds.contains(queue.get(position))) {
          for (int offset = 0; offset < stride; offset++) {
            progress.addRequeuedElements(queue.get(position + offset));
          }
        }
      }
    }
    startPosition = endPosition;
    return progress.build();
  }

  /** Returns a time by which the oldest deletion was queued, or {@code nowMs} if there is none. */
  long getOldestArrivalMs(long nowMs) {
    return startPosition < samplePosition ? sampleMs : nowMs;
  }
}
