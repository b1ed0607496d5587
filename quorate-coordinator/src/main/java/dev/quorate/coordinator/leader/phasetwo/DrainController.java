package dev.quorate.coordinator.leader.phasetwo;

/**
 * Computes how many new transactions a database may take while its phase two lags. That rate is a
 * fraction of the rate at which phase two finishes transactions, so the backlog shrinks whatever
 * limits the database. See journal/decisions/coordinator/backlog-admission.md.
 */
final class DrainController {
  /** A burst, and the slow start after a failure, end within this lag and limit nothing. */
  private static final long MIN_LAG_MS = 5_000;

  private static final long MAX_LAG_MS = 2 * MIN_LAG_MS;

  /** A limit ends if no batch completes for this long beyond the latency of the last one. */
  private static final long REPORT_EXPIRY_MS = 10_000;

  private static final long TARGET_DRAIN_TIME_MS = 120_000;

  /**
   * A limit that starts this soon after an election continues the drain of the previous leader,
   * whose deadline is not logged. It gets the same time as its target.
   */
  private static final long INHERITED_DRAIN_TIME_MS = 30_000;

  private static final long RATE_TIME_CONSTANT_MS = 2_000;

  /** The bounds of the admitted transactions per finished one. */
  private static final double MIN_ADMISSION_RATIO = 1.0 / 6;

  private static final double MAX_ADMISSION_RATIO = 2.0 / 3;

  private static final double MIN_ADMISSION_RATE_PER_MS = 0.001;

  private final long startMs;

  /** Rises with the time of lagging batches, and falls with all other time. */
  private long lagMs;

  private boolean wasLagging;
  private long lastReportMs;
  private long expiryMs;
  private long drainDeadlineMs;
  private double finishRatePerMs;
  private double admissionRatePerMs = Double.POSITIVE_INFINITY;

  DrainController(long nowMs) {
    startMs = nowMs;
    lastReportMs = nowMs;
  }

  /** Returns infinity while new transactions are not limited. */
  double getAdmissionRatePerMs(long nowMs) {
    return nowMs < expiryMs ? admissionRatePerMs : Double.POSITIVE_INFINITY;
  }

  /**
   * Records a completed batch.
   *
   * @param isLagging true if the database applied the batch, and has too little capacity for them
   * @param finishedCount the transactions whose phase two the batch accounts for
   * @param backlogCount the remaining commands that are neither blocked nor parked
   */
  void recordBatch(
      boolean isLagging, double finishedCount, long backlogCount, long latencyMs, long nowMs) {
    long elapsedMs = nowMs - lastReportMs;
    boolean hasLagged = isLagging && wasLagging && elapsedMs - latencyMs < REPORT_EXPIRY_MS;
    lagMs = Math.clamp(lagMs + (hasLagged ? elapsedMs : -elapsedMs), 0, MAX_LAG_MS);
    finishRatePerMs =
        (finishRatePerMs * RATE_TIME_CONSTANT_MS + finishedCount)
            / (RATE_TIME_CONSTANT_MS + elapsedMs);
    wasLagging = isLagging;
    expiryMs = nowMs + latencyMs + REPORT_EXPIRY_MS;
    lastReportMs = nowMs;
    if (!isLagging || lagMs < MIN_LAG_MS) {
      admissionRatePerMs = Double.POSITIVE_INFINITY;
      return;
    }
    if (Double.isInfinite(admissionRatePerMs)) {
      boolean isInherited = nowMs - startMs < INHERITED_DRAIN_TIME_MS;
      drainDeadlineMs = nowMs + (isInherited ? INHERITED_DRAIN_TIME_MS : TARGET_DRAIN_TIME_MS);
    }
    double drainRatePerMs = (double) backlogCount / Math.max(1, drainDeadlineMs - nowMs);
    admissionRatePerMs =
        Math.max(
            MIN_ADMISSION_RATE_PER_MS,
            Math.clamp(
                finishRatePerMs - drainRatePerMs,
                MIN_ADMISSION_RATIO * finishRatePerMs,
                MAX_ADMISSION_RATIO * finishRatePerMs));
  }

  /** Refusing branches cannot help a phase two that fails. */
  void recordFailure() {
    wasLagging = false;
    admissionRatePerMs = Double.POSITIVE_INFINITY;
  }
}
