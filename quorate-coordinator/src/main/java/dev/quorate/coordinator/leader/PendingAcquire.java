package dev.quorate.coordinator.leader;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.leader.QueueAdmission.HotKey;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.coordinator.resource.Waiter;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.Status;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An acquire request between its append and its reply. It succeeds once this group's log has
 * granted the keys and the home group's log has accepted the branch, in either order.
 */
final class PendingAcquire {
  final AttachedResource resource;
  final AcquireRequest message;
  final long arrivalMs;

  /** See {@link PriorityQueries}. It is final before the request joins a queue. */
  int priority;

  /** Set once the request is queued in the lock table. */
  @Nullable Waiter waiter;

  /** The queue in which {@link QueueAdmission} counts this request. */
  @Nullable HotKey hotKey;

  private final Request request;
  private boolean isGranted;
  private boolean isAccepted;
  private boolean isAnswered;

  PendingAcquire(
      Request request, AttachedResource resource, AcquireRequest message, long arrivalMs) {
    this.request = request;
    this.resource = resource;
    this.message = message;
    this.arrivalMs = arrivalMs;
  }

  long getDeadlineMs() {
    return arrivalMs + Integer.toUnsignedLong(message.getWaitMs());
  }

  boolean isAnswered() {
    return isAnswered;
  }

  /** Returns whether the request is queued, and its home group could route a probe to it. */
  boolean isWaitingMember() {
    return waiter != null && isAccepted && !isAnswered;
  }

  void markGranted() {
    isGranted = true;
    leaveQueue();
    if (isAccepted) {
      answer(Status.OK);
    }
  }

  void markAccepted() {
    isAccepted = true;
    if (isGranted) {
      answer(Status.OK);
    }
  }

  /** Replies, unless the request was answered before. */
  void answer(Status status) {
    if (!isAnswered) {
      isAnswered = true;
      leaveQueue();
      request.reply(status);
    }
  }

  /** Returns the first key of that mode which {@code queued} cannot have now. */
  @Nullable ByteString findBlockedKey(LockTable locks, Waiter queued, boolean isWrite) {
    List<ByteString> keys = isWrite ? message.getWriteKeysList() : message.getReservationKeysList();
    for (ByteString key : keys) {
      if (locks.isBlockedOn(queued, KeyHashes.hash(key), isWrite)) {
        return key;
      }
    }
    return null;
  }

  private void leaveQueue() {
    if (waiter != null) {
      resource.waiting.remove(waiter.id());
      waiter = null;
    }
    if (hotKey != null) {
      resource.admission.leave(hotKey, priority);
      hotKey = null;
    }
  }
}
