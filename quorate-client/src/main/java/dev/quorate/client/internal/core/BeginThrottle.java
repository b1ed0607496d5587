package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.AdmissionWindow;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the unanswered begins while the home group refuses some, and refuses the excess in the
 * calling thread. Otherwise waking the callers that retry would saturate the event loop, whose
 * delay would keep the admission window closed. It is thread-safe. See journal/overload.md.
 */
final class BeginThrottle {
  private int inFlightCount;
  private long intervalIndex;
  private int successCount;
  private int previousSuccessCount;
  private long overloadEndMs = Long.MIN_VALUE;
  private String refusalMessage = "";

  /** Counts a new begin, or returns the group's latest refusal instead. */
  synchronized @Nullable QuorateException tryStartBegin(long nowNanos) {
    long nowMs = NANOSECONDS.toMillis(nowNanos);
    if (nowMs / AdmissionWindow.INTERVAL_MS > intervalIndex) {
      intervalIndex = nowMs / AdmissionWindow.INTERVAL_MS;
      previousSuccessCount = successCount;
      successCount = 0;
    }
    // A window at most doubles in an interval, so it could not admit more begins than these.
    if (nowMs < overloadEndMs
        && inFlightCount >= AdmissionWindow.MIN_LIMIT + 2 * previousSuccessCount) {
      return new RefusalException(ErrorCode.OVERLOADED, refusalMessage);
    }
    inFlightCount++;
    return null;
  }

  synchronized void recordSuccess() {
    inFlightCount--;
    successCount++;
  }

  synchronized void recordFailure(QuorateException failure, long nowNanos) {
    inFlightCount--;
    if (failure.getCode() == ErrorCode.OVERLOADED) {
      overloadEndMs = NANOSECONDS.toMillis(nowNanos) + AdmissionWindow.HISTORY_MS;
      refusalMessage = String.valueOf(failure.getMessage());
    }
  }
}
