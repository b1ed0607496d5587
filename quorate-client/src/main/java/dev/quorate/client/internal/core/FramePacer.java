package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.protocol.Batching;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Decides when a connection sends its open request frame: at once if no reply is due, and otherwise
 * one <em>frame interval</em> after the previous frame.
 *
 * <p>The interval grows with the {@link PathDelayEstimator queue on the path}. So neither distance
 * nor a slow log holds a request, and a congested path has one frame in flight. The leader's {@link
 * Batching batch level} scales the interval, because under a light load frames do not cause that
 * queue. See journal/decisions/runtime/path-delay.md.
 */
final class FramePacer {
  /** The gain of TCP's smoothed round-trip time. */
  private static final double SMOOTHING_GAIN = 1.0 / 8;

  /** The waits for turns of the two event loops add up to this, at any frame rate. */
  private static final long TOLERATED_QUEUE_DELAY_NANOS = MICROSECONDS.toNanos(700);

  /** The interval is this multiple of a short queueing delay. */
  private static final int INTERVAL_PER_QUEUE_DELAY = 4;

  /** Each such part of the delay raises that multiple by one. */
  private static final long QUEUE_DELAY_STEP_NANOS = MICROSECONDS.toNanos(500);

  /** A vote that follows its outcome costs some log commands, which is less than a frame costs. */
  private static final long DEFERRAL_NANOS = MILLISECONDS.toNanos(12);

  /** On a sparser connection, most deferrals would cost a timer and save no frame. */
  private static final long MAX_DEFERRING_GAP_NANOS = MILLISECONDS.toNanos(15);

  private static final long MAX_GAP_SAMPLE_NANOS = 4 * MAX_DEFERRING_GAP_NANOS;

  private static final long NOT_OPEN = Long.MAX_VALUE;
  private static final long NO_REQUEST = -1;

  /** Only requests whose callers wait count; a frame without any gets no reply frame. */
  private record SentFrame(long firstRequestId, long sendNanos) {}

  private final long maxHoldNanos;
  private final Queue<SentFrame> unansweredFrames = new ArrayDeque<>();
  private final PathDelayEstimator pathDelay = new PathDelayEstimator();
  private long openFirstRequestId = NO_REQUEST;
  private long openNanos = NOT_OPEN;
  private double requiredFrameGapNanos = MAX_GAP_SAMPLE_NANOS;
  private long requiredFrameNanos;
  private int batchLevel;
  private boolean isRequired;
  private boolean isUrgent;

  FramePacer(long maxHoldNanos) {
    this.maxHoldNanos = maxHoldNanos;
  }

  /** Returns the time at which to send the open frame. Call it again after each reply. */
  long computeReleaseNanos(long nowNanos) {
    openNanos = Math.min(openNanos, nowNanos);
    if (isUrgent) {
      return nowNanos;
    }
    long intervalEndNanos =
        Math.min(requiredFrameNanos + computeIntervalNanos(), openNanos + maxHoldNanos);
    if (!isRequired && requiredFrameGapNanos < MAX_DEFERRING_GAP_NANOS) {
      return Math.max(intervalEndNanos, openNanos + Math.min(maxHoldNanos, DEFERRAL_NANOS));
    }
    return unansweredFrames.isEmpty() ? nowNanos : intervalEndNanos;
  }

  /** A path without samples counts as congested. */
  private long computeIntervalNanos() {
    if (!pathDelay.hasSample()) {
      return Batching.scaleLimit(maxHoldNanos, batchLevel);
    }
    long excessNanos = Math.max(0, pathDelay.getQueueDelayNanos() - TOLERATED_QUEUE_DELAY_NANOS);
    return Batching.scaleLimit(
        INTERVAL_PER_QUEUE_DELAY * excessNanos + excessNanos * excessNanos / QUEUE_DELAY_STEP_NANOS,
        batchLevel);
  }

  /** Records the time that a frame and a reply frame took, without the time between them. */
  void recordRoundTrip(int roundTripUs) {
    pathDelay.recordRoundTrip(roundTripUs);
  }

  /** Returns the age of the oldest frame whose reply is due, or 0 if there is none. */
  long measureReplyDelayNanos(long nowNanos) {
    SentFrame oldest = unansweredFrames.peek();
    return oldest == null ? 0 : nowNanos - oldest.sendNanos();
  }

  void setBatchLevel(int level) {
    batchLevel = level;
  }

  /** Lets the open frame be sent at once. */
  void markUrgent() {
    isUrgent = true;
  }

  /** Records that the open frame has a request that is not {@link Call#isDeferrable deferrable}. */
  void recordRequiredRequest() {
    isRequired = true;
  }

  /** Records that the open frame has a request whose caller waits for the reply. */
  void recordAwaitedRequest(long requestId) {
    if (openFirstRequestId == NO_REQUEST) {
      openFirstRequestId = requestId;
    }
  }

  void recordSend(long nowNanos) {
    if (openFirstRequestId != NO_REQUEST) {
      unansweredFrames.add(new SentFrame(openFirstRequestId, nowNanos));
    }
    if (isRequired) {
      long gapNanos = Math.min(nowNanos - requiredFrameNanos, MAX_GAP_SAMPLE_NANOS);
      requiredFrameGapNanos += SMOOTHING_GAIN * ((double) gapNanos - requiredFrameGapNanos);
      requiredFrameNanos = nowNanos;
    }
    openFirstRequestId = NO_REQUEST;
    isRequired = false;
    openNanos = NOT_OPEN;
    isUrgent = false;
  }

  /**
   * Records that an awaited request was answered, or waits for another transaction. That ends its
   * frame and the earlier ones.
   */
  void recordReply(long requestId) {
    while (!unansweredFrames.isEmpty()
        && unansweredFrames.element().firstRequestId() <= requestId) {
      unansweredFrames.remove();
    }
  }
}
