package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.protocol.AdmissionWindow;
import dev.quorate.protocol.CongestionMeter;
import java.util.List;

/**
 * Limits the branches that a client runs in one group, from the first acquire to the vote, while
 * that client or that leader is overloaded. Refusing begins instead would also refuse the
 * transactions that use neither. See journal/decisions/runtime/overload.md.
 */
final class BranchWindow implements AdmissionWindow.Listener<AcquireCall<?>> {
  /** Above the home leaders' target, because a refused branch wastes the branches before it. */
  private static final int TARGET_QUEUE_DELAY_MS = 80;

  private final GroupSession session;
  private final CongestionMeter meter = new CongestionMeter(TARGET_QUEUE_DELAY_MS);
  private final AdmissionWindow<AcquireCall<?>> window;
  private long nowNanos;
  private long slowLogLatencyMs;

  /**
   * A delay counts for as long again, and diminishes meanwhile. An overloaded loop alternates
   * between long turns and idle moments, in which the window would otherwise grow.
   */
  private long delayEndMs;

  BranchWindow(GroupSession session, long nowNanos) {
    this.session = session;
    this.nowNanos = nowNanos;
    window = new AdmissionWindow<>(this, NANOSECONDS.toMillis(nowNanos));
  }

  void addFirstAcquire(AcquireCall<?> call, long timeNanos) {
    window.addRequest(call, NANOSECONDS.toMillis(timeNanos));
    serveCalls(timeNanos);
  }

  void recordBranchEnd(long admissionNanos, long timeNanos) {
    window.recordEnd(NANOSECONDS.toMillis(admissionNanos));
    serveCalls(timeNanos);
  }

  /** The replies of one slow write arrive together, so an own delay as long is no congestion. */
  void setSlowLogLatencyMs(long slowLogLatencyMs) {
    this.slowLogLatencyMs = slowLogLatencyMs;
  }

  void recordQueueDelay(long clientDelayMs, long leaderDelayMs, int requestCount, long timeNanos) {
    long delayMs = Math.max(0, clientDelayMs - slowLogLatencyMs) + leaderDelayMs;
    extendDelay(delayMs, timeNanos);
    meter.recordDelay(delayMs, requestCount);
  }

  void serveCalls(long timeNanos) {
    // Every tick calls this, so a longer gap is a long turn, in which no frame may have been sent.
    extendDelay(
        NANOSECONDS.toMillis(timeNanos - nowNanos) - Dispatcher.TICK_INTERVAL_MS - slowLogLatencyMs,
        timeNanos);
    nowNanos = timeNanos;
    window.serveRequests(NANOSECONDS.toMillis(timeNanos));
  }

  List<AcquireCall<?>> removeCalls() {
    return window.removeRequests();
  }

  @Override
  public double takeCongestionLevel() {
    double meanLevel = meter.takeLevel();
    meter.recordDelay(delayEndMs - NANOSECONDS.toMillis(nowNanos), 1);
    return Math.max(meanLevel, meter.takeLevel());
  }

  @Override
  public void startRequest(AcquireCall<?> call, long waitMs) {
    if (call.getBranch().tryAdmit(this, nowNanos)) {
      call.submitToSession(session, nowNanos);
    } else {
      call.handleFailure(
          new QuorateException(ErrorCode.CLOSED, "The acquire outlived " + call.getBranch()));
    }
  }

  @Override
  public void refuseRequest(AcquireCall<?> call) {
    call.handleFailure(
        new RefusalException(
            ErrorCode.OVERLOADED,
            "The admission window of "
                + window.getLimit()
                + " branches is full for "
                + call.getResource().name()));
  }

  private void extendDelay(long delayMs, long timeNanos) {
    long endMs = NANOSECONDS.toMillis(timeNanos) + Math.min(delayMs, AdmissionWindow.HISTORY_MS);
    delayEndMs = Math.max(delayEndMs, endMs);
  }
}
