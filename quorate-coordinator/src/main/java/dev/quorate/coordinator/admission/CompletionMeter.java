package dev.quorate.coordinator.admission;

import static dev.quorate.coordinator.admission.LoopAdmission.MAX_TARGET_DELAY_MS;

import dev.quorate.protocol.CongestionMeter;

/**
 * Derives a congestion level from how transactions finish. That reveals the queues that no event
 * loop measures, such as a web server's.
 *
 * <p>It watches the fastest commit of each interval, which slow transactions and one slow database
 * do not affect. A queue lengthens that gradually. A jump means that the work itself has changed,
 * and becomes part of the base. The time that a slow log adds is no queue either. Work that slows
 * down gradually looks exactly like a queue, so the tolerance grows with the timeouts. See
 * journal/decisions/runtime/overload.md.
 */
final class CompletionMeter {
  private static final int TARGET_EXCESS_MS = 500;

  /** The queue of a tenfold overload is ten times the wait that its commits show. */
  private static final int TIMEOUT_TO_EXCESS_RATIO = 10;

  /** The begin, and the two entries of a commit. */
  private static final int WRITES_BESIDE_BRANCHES = 3;

  private static final int NO_BEGIN = Integer.MAX_VALUE;
  private static final long NO_COMMIT = Long.MAX_VALUE;

  private final CongestionMeter meter = new CongestionMeter(TARGET_EXCESS_MS);
  private long minDurationMs = NO_COMMIT;
  private int minTimeoutMs = NO_BEGIN;
  private int logWriteCount;
  private int baseLogWriteCount;
  private long previousMinDurationMs;
  private long baseDurationMs = NO_COMMIT;

  /** The part of the log's latency that the base includes. A slow log varies, so it is capped. */
  private long baseLogLatencyMs = MAX_TARGET_DELAY_MS;

  private long lateDecisionCount;
  private long commitCount;
  private boolean hasTimelyCommit;

  void recordBegin(int timeoutMs) {
    minTimeoutMs = Math.min(minTimeoutMs, timeoutMs);
  }

  void recordCommit(long durationMs, long remainingMs, int branchCount) {
    if (durationMs < minDurationMs) {
      minDurationMs = durationMs;
      logWriteCount = branchCount + WRITES_BESIDE_BRANCHES;
    }
    commitCount++;
    hasTimelyCommit |= durationMs < remainingMs;
  }

  /** Records an initiator that finished after its timeout. An abandoned transaction has none. */
  void recordLateDecision() {
    lateDecisionCount++;
  }

  /** Attributes a little of the excess to the work itself, because less load has not removed it. */
  void raiseBase() {
    if (baseDurationMs != NO_COMMIT) {
      baseDurationMs += TARGET_EXCESS_MS / 50;
    }
  }

  /** Returns the level since the previous call. */
  double takeLevel(long logLatencyMs) {
    if (minTimeoutMs != NO_BEGIN) {
      // Each branch adds the waits for event loops, which the other meters bound.
      double weight = TransactionSize.computeWeight(logWriteCount - WRITES_BESIDE_BRANCHES);
      double excessMs = minTimeoutMs * Math.min(weight / TIMEOUT_TO_EXCESS_RATIO, 0.5);
      meter.setTargetDelayMs(Math.max(TARGET_EXCESS_MS, (int) excessMs));
      minTimeoutMs = NO_BEGIN;
    }
    if (minDurationMs != NO_COMMIT) {
      long increaseMs = minDurationMs - previousMinDurationMs;
      baseDurationMs =
          increaseMs > TARGET_EXCESS_MS ? minDurationMs : Math.min(baseDurationMs, minDurationMs);
      if (baseDurationMs == minDurationMs) {
        baseLogWriteCount = logWriteCount;
      }
      int includedCount = Math.min(baseLogWriteCount, logWriteCount);
      baseLogLatencyMs = Math.min(baseLogLatencyMs, logLatencyMs);
      // A write may wait for the previous one. The excuse is bounded, as a saturated log is a
      // queue.
      long logMs =
          includedCount * Math.min(2 * (logLatencyMs - baseLogLatencyMs), TARGET_EXCESS_MS)
              + (logWriteCount - includedCount) * Math.min(2 * logLatencyMs, TARGET_EXCESS_MS);
      meter.recordDelay(Math.max(0, minDurationMs - baseDurationMs - logMs), 1);
      previousMinDurationMs = minDurationMs;
    }
    boolean areMostLate = lateDecisionCount > commitCount && !hasTimelyCommit;
    minDurationMs = NO_COMMIT;
    lateDecisionCount = 0;
    commitCount = 0;
    hasTimelyCommit = false;
    return Math.max(meter.takeLevel(), areMostLate ? 1 : 0);
  }
}
