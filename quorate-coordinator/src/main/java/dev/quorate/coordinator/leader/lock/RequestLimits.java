package dev.quorate.coordinator.leader.lock;

import com.google.protobuf.ByteString;
import dev.quorate.coordinator.leader.session.Request;
import dev.quorate.coordinator.resource.Resource;
import dev.quorate.protocol.Limits;
import dev.quorate.protocol.wire.Read;
import dev.quorate.protocol.wire.Status;
import java.util.List;

/**
 * The limits that acquires and checks share. A method that returns false has refused the request.
 */
final class RequestLimits {
  static final String WAITER_LIMIT_DETAIL =
      "A resource has at most " + Resource.MAX_WAITER_COUNT + " waiting requests";

  private RequestLimits() {}

  static boolean checkSize(
      Request request,
      List<ByteString> keys,
      List<ByteString> reservationKeys,
      int markCount,
      List<Read> reads) {
    String violation = Limits.findSizeViolation(keys, reservationKeys, markCount, reads);
    if (violation != null) {
      request.refuse(Status.LIMIT_EXCEEDED, violation);
    }
    return violation == null;
  }

  /** Checks that one more request may wait for dependencies. */
  static boolean checkWaitCount(
      Request request, AttachedResource resource, ReadValidation validation) {
    boolean hasCapacity = resource.dependencies.getWaitCount() < Resource.MAX_WAITER_COUNT;
    if (!hasCapacity) {
      request.refuse(Status.LOCK_QUEUE_FULL, WAITER_LIMIT_DETAIL);
    }
    return hasCapacity
        && resource.dependencies.checkMemory(request, validation.estimateWaitBytes());
  }
}
