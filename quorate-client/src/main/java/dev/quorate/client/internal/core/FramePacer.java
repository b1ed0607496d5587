package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.quorate.protocol.Batching;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Decides when a connection sends its open request frame. Reply frames are the clock: the frame
 * leaves with the last reply that is due within its <em>hold limit</em>, or at once if none is. So
 * it also carries the votes of the branches that those replies granted.
 *
 * <p>The limit is twice the queueing delay that the requests of one frame meet together, where that
 * delay is the part of the response time above the shortest one. So distance alone holds nothing
 * back, and a busy connection on a congested path has one frame in flight. See
 * journal/decisions/runtime/frame-pacing.md. The leader's {@link Batching batch level} scales the
 * limit, because under a light load that delay is only the leader's syncs.
 */
final class FramePacer {
  /** The gain of TCP's smoothed round-trip time. */
  private static final double SMOOTHING_GAIN = 1.0 / 8;

  /** A vote that waited longer would often arrive after its outcome, which costs more messages. */
  private static final long MAX_DEFERRAL_NANOS = MILLISECONDS.toNanos(2);

  /** On a sparser connection, most deferrals would cost a timer and save no frame. */
  private static final long MAX_DEFERRING_GAP_NANOS = MILLISECONDS.toNanos(5);

  private static final long MAX_GAP_SAMPLE_NANOS = 4 * MAX_DEFERRING_GAP_NANOS;

  private static final long NOT_OPEN = Long.MAX_VALUE;

  /** Only requests whose callers wait count; a frame without any gets no reply frame. */
  private record SentFrame(long firstRequestId, int requestCount, long sendNanos) {}

  private final long maxHoldNanos;
  private final Queue<SentFrame> unansweredFrames = new ArrayDeque<>();
  private double minResponseNanos = Double.POSITIVE_INFINITY;
  private double queueDelayNanos;
  private double requestsPerFrame = 1;
  private long openFirstRequestId;
  private int openRequestCount;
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
    if (!isRequired && !isUrgent && requiredFrameGapNanos < MAX_DEFERRING_GAP_NANOS) {
      return openNanos + Math.min(maxHoldNanos, MAX_DEFERRAL_NANOS);
    }
    SentFrame oldest = unansweredFrames.peek();
    // A request waits for half of the limit on average.
    long limitNanos =
        Batching.scaleLimit((long) (2 * requestsPerFrame * queueDelayNanos), batchLevel);
    if (isUrgent
        || oldest == null
        || minResponseNanos + queueDelayNanos - (openNanos - oldest.sendNanos())
            > (double) limitNanos) {
      return nowNanos;
    }
    return openNanos + Math.min(maxHoldNanos, limitNanos);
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
    if (openRequestCount++ == 0) {
      openFirstRequestId = requestId;
    }
  }

  void recordSend(long nowNanos) {
    if (openRequestCount > 0) {
      unansweredFrames.add(new SentFrame(openFirstRequestId, openRequestCount, nowNanos));
    }
    if (isRequired) {
      long gapNanos = Math.min(nowNanos - requiredFrameNanos, MAX_GAP_SAMPLE_NANOS);
      requiredFrameGapNanos += SMOOTHING_GAIN * ((double) gapNanos - requiredFrameGapNanos);
      requiredFrameNanos = nowNanos;
    }
    openRequestCount = 0;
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
    if (answered == null) {
      return;
    }
    double responseNanos = (double) (nowNanos - answered.sendNanos());
    minResponseNanos = Math.min(minResponseNanos, responseNanos);
    double delayNanos = Math.min((double) maxHoldNanos, responseNanos - minResponseNanos);
    queueDelayNanos += SMOOTHING_GAIN * (delayNanos - queueDelayNanos);
    requestsPerFrame += SMOOTHING_GAIN * (answered.requestCount() - requestsPerFrame);
  }
}
