package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.AdmissionWindow;
import dev.quorate.protocol.Timeouts;
import org.jspecify.annotations.Nullable;

/**
 * A client's part in the admission of its begins. It is thread-safe. See
 * journal/decisions/runtime/overload.md.
 *
 * <p>While the home group refuses some, it bounds the unanswered ones and refuses the excess in the
 * calling thread. Otherwise waking the callers that retry would saturate the event loop, whose
 * delay would keep the admission window closed. It does the same while the loop itself falls behind
 * the callers, which no leader can see.
 *
 * <p>It also counts the backlog: the begins that an outage or a pause of this process has delayed.
 * To a leader they look like an overload, and only the client knows that their rate was accepted
 * before.
 */
final class BeginThrottle {
  /** The time constant of the backlog's decay. Services drain it with their spare capacity only. */
  private static final double BACKLOG_LIFETIME_MS = 10_000;

  private static final String LOOP_OVERLOAD_MESSAGE =
      "The client's event loop cannot keep up with its begins; give the process more processor"
          + " time, or spread the load over more clients";

  private int inFlightCount;
  private long lastActivityMs;
  private long intervalIndex;
  private int successCount;
  private int previousSuccessCount;
  private long overloadEndMs = Long.MIN_VALUE;
  private long loopOverloadEndMs = Long.MIN_VALUE;
  private long failureEndMs = Long.MIN_VALUE;

  // The first and the latest of the consecutive begins that were late at the event loop.
  private long firstLateMs;
  private long lastLateMs = Long.MIN_VALUE;

  private String refusalMessage = "";
  private boolean isRateAccepted;
  private boolean isOutageEnding;
  private double backlogCount;

  /** Counts a new begin, or returns the group's latest refusal instead. */
  synchronized @Nullable QuorateException tryStartBegin(long nowNanos) {
    long nowMs = NANOSECONDS.toMillis(nowNanos);
    recordActivity(nowNanos);
    // A window at most doubles in an interval, so it could not admit more begins than these.
    if (nowMs < overloadEndMs
        && inFlightCount >= AdmissionWindow.MIN_LIMIT + 2 * previousSuccessCount + backlogCount) {
      return new RefusalException(ErrorCode.OVERLOADED, refusalMessage);
    }
    inFlightCount++;
    return null;
  }

  /**
   * Records a begin that waited {@code waitMs} for a leader; the oldest comes first. Shorter waits
   * than a failover are no outage, because an overloaded leader is often suspected for a moment.
   */
  synchronized void recordDelayedBegin(long waitMs, long nowNanos) {
    recordActivity(nowNanos);
    isOutageEnding |= waitMs >= Timeouts.FAILOVER_MS;
    if (isOutageEnding && isRateAccepted) {
      backlogCount++;
    }
  }

  /**
   * Records that the event loop has taken a begin {@code waitMs} after its call. Begins that stay
   * late are an overload, whereas those of a pause all arrive together.
   */
  synchronized void recordLoopWait(long waitMs, long nowNanos) {
    long nowMs = NANOSECONDS.toMillis(nowNanos);
    boolean isOverloaded = nowMs < loopOverloadEndMs;
    if (waitMs < (isOverloaded ? AdmissionWindow.INTERVAL_MS : AdmissionWindow.HISTORY_MS)) {
      lastLateMs = Long.MIN_VALUE;
      return;
    }
    if (lastLateMs < nowMs - waitMs) {
      firstLateMs = nowMs; // It was called after the previous late one had left the queue.
    }
    lastLateMs = nowMs;
    if (isOverloaded || nowMs - firstLateMs >= AdmissionWindow.HISTORY_MS) {
      startOverload(LOOP_OVERLOAD_MESSAGE, nowMs);
      loopOverloadEndMs = overloadEndMs;
    }
  }

  /** Every tick calls this, so a long gap is a pause, in which begins arrived at the usual rate. */
  synchronized void recordActivity(long nowNanos) {
    long nowMs = NANOSECONDS.toMillis(nowNanos);
    double pauseMs = Math.min((double) (nowMs - lastActivityMs), BACKLOG_LIFETIME_MS);
    double delayedCount = previousSuccessCount * pauseMs / AdmissionWindow.INTERVAL_MS;
    lastActivityMs = Math.max(lastActivityMs, nowMs);
    advanceInterval(nowMs);
    if (pauseMs >= Timeouts.FAILOVER_MS && isRateAccepted) {
      backlogCount += delayedCount;
    }
  }

  /** Returns whether a begin has failed recently, so that the next should precede its work. */
  synchronized boolean hasRecentFailure(long nowNanos) {
    return NANOSECONDS.toMillis(nowNanos) < failureEndMs;
  }

  synchronized int getBacklogCount() {
    return (int) backlogCount;
  }

  synchronized void recordSuccess(long nowNanos) {
    recordActivity(nowNanos);
    inFlightCount--;
    successCount++;
    isOutageEnding = false;
    isRateAccepted = NANOSECONDS.toMillis(nowNanos) >= overloadEndMs;
  }

  synchronized void recordFailure(QuorateException failure, long nowNanos) {
    inFlightCount--;
    failureEndMs = NANOSECONDS.toMillis(nowNanos) + AdmissionWindow.HISTORY_MS;
    if (failure.getCode() == ErrorCode.OVERLOADED) {
      startOverload(String.valueOf(failure.getMessage()), NANOSECONDS.toMillis(nowNanos));
    }
  }

  private void startOverload(String message, long nowMs) {
    overloadEndMs = nowMs + AdmissionWindow.HISTORY_MS;
    refusalMessage = message;
    isRateAccepted = false;
  }

  private void advanceInterval(long nowMs) {
    long nextIndex = nowMs / AdmissionWindow.INTERVAL_MS;
    if (nextIndex <= intervalIndex) {
      return;
    }
    long elapsedMs = (nextIndex - intervalIndex) * AdmissionWindow.INTERVAL_MS;
    backlogCount *= StrictMath.exp(-elapsedMs / BACKLOG_LIFETIME_MS);
    intervalIndex = nextIndex;
    previousSuccessCount = successCount;
    successCount = 0;
  }
}
