package dev.quorate.coordinator.leader.phasetwo;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.quorate.protocol.Timeouts;

/**
 * Limits the size of one database's batches. A batch covers what arrived since the last one, so
 * phase two keeps up with a slow database, plus a window of the backlog. New branches can queue
 * behind a batch, so the window takes only as long as it must to outweigh a batch's fixed cost. See
 * journal/decisions/coordinator/phase-two-pacing.md.
 */
final class PhaseTwoWindow {
  /** Batch sizes are in units of one deletion. An undo or a confirm costs this many. */
  static final int ORDER_COST = 8;

  static final int MAX_SIZE = 8_192;

  private static final int MIN_SIZE = 128;

  /**
   * The first pause within a backlog, which follows a failure that the services also recover from.
   * The pauses then shrink, and add up to 2 s.
   */
  private static final long SLOW_START_PAUSE_MS = Timeouts.PROBE_MS;

  // The limits of the time for which the window may occupy the database.
  private static final long MIN_TARGET_TIME_US = 4_000;
  private static final long MAX_TARGET_TIME_US = 15_000;

  /** After this many full batches, one of {@link #MIN_SIZE} measures the fixed cost again. */
  private static final int MEASUREMENT_INTERVAL = 16;

  private int size = MIN_SIZE;
  private int arrivedCost;

  /** Full batches since the last measurement, or since the backlog began. */
  private int fullBatchCount;

  /** The shortest apply time since then, which includes the commits of a batch. */
  private long baseTimeUs = Integer.MAX_VALUE;

  /** The shortest time that the four messages of a batch have taken in this backlog. */
  private long minMessageTimeUs = Integer.MAX_VALUE;

  private long slowStartPauseMs = SLOW_START_PAUSE_MS;
  private long resumeMs;

  boolean isOpen(long nowMs) {
    return nowMs >= resumeMs;
  }

  int getCostLimit() {
    return isMeasurementDue() ? MIN_SIZE : size + arrivedCost;
  }

  void recordArrivals(long cost) {
    arrivedCost = (int) Math.min(arrivedCost + cost, MAX_SIZE);
  }

  void recordClaim(int cost) {
    arrivedCost = Math.max(0, arrivedCost - cost);
  }

  /**
   * Adjusts the window after a batch.
   *
   * @param wasFull true if the limit, and not the amount of work, ended the batch
   * @param applyTimeUs the instance's own measurement
   * @param latencyUs also has the waits of the batch's messages, which vary by more than the target
   *     under load
   */
  void recordReport(
      boolean wasFull, int appliedCost, long applyTimeUs, long latencyUs, long nowMs) {
    long messageTimeUs = Math.max(0, latencyUs - applyTimeUs);
    minMessageTimeUs = wasFull ? Math.min(minMessageTimeUs, messageTimeUs) : messageTimeUs;
    if (!wasFull || isMeasurementDue()) {
      baseTimeUs = applyTimeUs;
      fullBatchCount = 0;
      return;
    }
    fullBatchCount++;
    baseTimeUs = Math.min(baseTimeUs, applyTimeUs);
    long windowTimeUs = (applyTimeUs - baseTimeUs) * size / Math.max(size, appliedCost);
    long targetTimeUs =
        Math.clamp(2 * (baseTimeUs + minMessageTimeUs), MIN_TARGET_TIME_US, MAX_TARGET_TIME_US);
    int change = windowTimeUs <= targetTimeUs ? size / 4 : -size / 4;
    size = Math.clamp(Math.min(size, appliedCost) + change, MIN_SIZE, MAX_SIZE);
    // A backlog leaves the database a third of its time for new branches, messages included.
    long pauseUs = Math.min(applyTimeUs / 2, MAX_TARGET_TIME_US) - messageTimeUs;
    resumeMs = nowMs + Math.max(slowStartPauseMs, MICROSECONDS.toMillis(pauseUs));
    slowStartPauseMs = slowStartPauseMs * 31 / 32;
  }

  void recordFailure() {
    size = MIN_SIZE;
    arrivedCost = 0;
    slowStartPauseMs = SLOW_START_PAUSE_MS;
  }

  private boolean isMeasurementDue() {
    return fullBatchCount >= MEASUREMENT_INTERVAL;
  }
}
