package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.protocol.Batching;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Decides when a connection sends its open request frame: at once if no reply is due, and otherwise
 * one <em>frame interval</em> after the previous frame.
 *
 * <p>The <em>queueing delay</em> is the part of the response time above the shortest one. The
 * interval is twice that delay, times its share of the response time. So distance alone holds
 * nothing back, and a connection has one frame in flight once that share exceeds 70%. The leader's
 * {@link Batching batch level} scales the interval, because under a light load that delay is only
 * the leader's syncs. The size of a frame has no influence, because it grows with the interval. See
 * journal/decisions/runtime/frame-interval.md.
 */
final class FramePacer {
  /** The gain of TCP's smoothed round-trip time. */
  private static final double SMOOTHING_GAIN = 1.0 / 8;

  private static final long MIN_DEFERRAL_NANOS = MILLISECONDS.toNanos(2);

  /** On a sparser connection, most deferrals would cost a timer and save no frame. */
  private static final long MAX_DEFERRING_GAP_NANOS = MILLISECONDS.toNanos(5);

  private static final long MAX_GAP_SAMPLE_NANOS = 4 * MAX_DEFERRING_GAP_NANOS;
  private static final long NOT_OPEN = Long.MAX_VALUE;
  private static final long NO_REQUEST = -1;

  /** Only requests whose callers wait count; a frame without any gets no reply frame. */
  private record SentFrame(long firstRequestId, long sendNanos) {}

  private final long maxHoldNanos;
  private final Queue<SentFrame> unansweredFrames = new ArrayDeque<>();
  private long minResponseNanos = Long.MAX_VALUE;
  private double queueDelayNanos;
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
    if (!isRequired && requiredFrameGapNanos < MAX_DEFERRING_GAP_NANOS) {
      // A vote that follows its outcome costs more messages, and a commit meets this delay too.
      return openNanos + Math.min(maxHoldNanos, MIN_DEFERRAL_NANOS + (long) queueDelayNanos);
    }
    if (unansweredFrames.isEmpty()) {
      return nowNanos;
    }
    double queueShare = queueDelayNanos / Math.max(1, (double) minResponseNanos + queueDelayNanos);
    long intervalNanos = Batching.scaleLimit((long) (2 * queueShare * queueDelayNanos), batchLevel);
    return requiredFrameNanos + Math.min(maxHoldNanos, intervalNanos);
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

  /** Records that a request waits for another transaction, which is not congestion. */
  void recordWait(long requestId) {
    unansweredFrames.removeIf(frame -> frame.firstRequestId() <= requestId);
  }

  /** Records the reply to an awaited request. It ends the earlier frames too. */
  void recordReply(long requestId, long nowNanos) {
    SentFrame answered = null;
    while (!unansweredFrames.isEmpty()
        && unansweredFrames.element().firstRequestId() <= requestId) {
      answered = unansweredFrames.remove();
    }
    if (answered != null) {
      long responseNanos = nowNanos - answered.sendNanos();
      minResponseNanos = Math.min(minResponseNanos, responseNanos);
      long delayNanos = Math.min(maxHoldNanos, responseNanos - minResponseNanos);
      queueDelayNanos += SMOOTHING_GAIN * ((double) delayNanos - queueDelayNanos);
    }
  }
}
