package dev.quorate.protocol;

/**
 * Refuses a share of new transactions while requests queue, so that those in progress finish. A
 * transaction crosses each queue several times, so without shedding all of them would time out.
 *
 * <p>As in CoDel, a pause or a burst is not congestion, and a delay that never falls to the target
 * is. The target is relative to the lowest delay seen, so a slow network or disk is not congestion
 * either. An instance belongs to one thread, and its times are from any one monotonic clock. See
 * journal/overload.md.
 */
public final class LoadShedder {
  private static final long MIN_TARGET_DELAY_MS = 40;

  /** Batching and jitter grow with the round trip. See journal/network-batching.md. */
  private static final long TARGET_PER_BASE_DELAY = 10;

  private static final long MAX_TARGET_DELAY_MS = 80;
  private static final long WINDOW_MS = 100;
  private static final int ONSET_WINDOW_COUNT = 3;

  /** The share follows the delay expected this many windows ahead. Otherwise it oscillates. */
  private static final int PREDICTION_WINDOW_COUNT = 6;

  /** The relative change of the share in one window, per millisecond of expected excess. */
  private static final double GAIN_PER_MS = 0.0015;

  private static final double IDLE_STEP = 0.03;

  /** Longer than a turn of an overloaded loop or a collection pause, which do not end the load. */
  private static final long IDLE_RESET_MS = 900;

  private static final double MAX_STEP = 0.5;
  private static final double MIN_SHARE = 0.02;

  /** A delay that does not fall in this many windows at the minimum share is not due to load. */
  private static final int BASE_RESET_WINDOW_COUNT = 100;

  private static final long MAX_BASE_DELAY_MS = 250;

  /** A cold process is overloaded from its first request, so its delays cannot set the base. */
  private static final long INITIAL_BASE_DELAY_MS = 8;

  private final double minRatePerS;
  private long baseDelayMs = INITIAL_BASE_DELAY_MS;
  private long exemptDelayMs;
  private long windowMinDelayMs;
  private long previousMinDelayMs;
  private long windowEndMs = Long.MIN_VALUE;
  private int congestedWindowCount;
  private int idleWindowCount;
  private int stalledWindowCount;
  private double admittedShare = 1;
  private double credit;
  private long lastAdmissionCheckMs;

  /** Creates a shedder that admits {@code minRatePerS} transactions whatever the delay. */
  public LoadShedder(double minRatePerS) {
    this.minRatePerS = minRatePerS;
    this.credit = minRatePerS;
  }

  /** Records the time that one request took. */
  public void recordDelay(long delayMs, long nowMs) {
    if (nowMs >= windowEndMs) {
      adjustShare();
      windowMinDelayMs = delayMs;
      windowEndMs = nowMs + WINDOW_MS;
    }
    windowMinDelayMs = Math.min(windowMinDelayMs, delayMs);
    baseDelayMs = Math.min(baseDelayMs, delayMs);
  }

  /** Raises the target by a delay that may have another cause than load. The default is 0. */
  public void setExemptDelayMs(long exemptDelayMs) {
    this.exemptDelayMs = exemptDelayMs;
  }

  /** Returns whether a new transaction may start now. */
  public boolean tryAdmit(long nowMs) {
    if (nowMs - lastAdmissionCheckMs > IDLE_RESET_MS) {
      // The load that the share was fitted to has ended.
      admittedShare = 1;
      congestedWindowCount = 0;
    }
    double minRateCredit = Math.max(0, nowMs - lastAdmissionCheckMs) * minRatePerS / 1_000;
    lastAdmissionCheckMs = nowMs;
    credit = Math.min(credit + admittedShare + minRateCredit, minRatePerS + 1);
    if (credit < 1) {
      return false;
    }
    credit--;
    return true;
  }

  private void adjustShare() {
    long queueTargetMs =
        Math.max(
            MIN_TARGET_DELAY_MS,
            Math.min(TARGET_PER_BASE_DELAY * baseDelayMs, MAX_TARGET_DELAY_MS));
    long targetMs = queueTargetMs + exemptDelayMs;
    long queueDelayMs = windowMinDelayMs - baseDelayMs;
    long growthMs = windowMinDelayMs - previousMinDelayMs;
    previousMinDelayMs = windowMinDelayMs;
    congestedWindowCount = queueDelayMs > targetMs ? congestedWindowCount + 1 : 0;
    if (admittedShare == 1 && congestedWindowCount < ONSET_WINDOW_COUNT) {
      return;
    }

    // The longer the queue stays empty, the faster the share returns.
    idleWindowCount = queueDelayMs < targetMs / 2 ? idleWindowCount + 1 : 0;
    double expectedDelayMs = queueDelayMs + (double) PREDICTION_WINDOW_COUNT * growthMs;
    double headroomMs = targetMs - expectedDelayMs;
    if (headroomMs > 0) {
      // A raised target must not make the share grow faster.
      headroomMs *= (double) queueTargetMs / targetMs;
    }
    double step = GAIN_PER_MS * headroomMs + IDLE_STEP * idleWindowCount;
    admittedShare *= 1 + Math.max(-MAX_STEP, Math.min(MAX_STEP, step));
    admittedShare = Math.max(MIN_SHARE, Math.min(1, admittedShare));

    if (admittedShare > MIN_SHARE) {
      stalledWindowCount = 0;
    } else if (growthMs > -targetMs && ++stalledWindowCount >= BASE_RESET_WINDOW_COUNT) {
      baseDelayMs = Math.min(windowMinDelayMs, MAX_BASE_DELAY_MS);
    }
  }
}
