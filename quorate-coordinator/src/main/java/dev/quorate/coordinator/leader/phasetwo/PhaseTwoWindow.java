package dev.quorate.coordinator.leader.phasetwo;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import dev.quorate.protocol.Timeouts;

/**
 * Limits the size of one database's batches. A batch covers what arrived since the last one, so
 * phase two keeps up with a slow database, plus a window of the backlog. The window grows while it
 * adds little to the time for which a batch occupies the database. See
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

  /** How long the window may occupy the database, and so delay a new branch. */
  private static final long TARGET_TIME_US = 15_000;

  /** While new branches wait for the backlog, the window's time lies between these two. */
  private static final long MIN_PRIORITY_TIME_US = 2 * TARGET_TIME_US;

  private static final long MAX_PRIORITY_TIME_US = 1_000L * Timeouts.OUTAGE_MS;

  private int size = MIN_SIZE;
  private int arrivedCost;

  /** The apply time of a batch with the smallest window, which includes its commits. */
  private long baseTimeUs;

  private long slowStartPauseMs = SLOW_START_PAUSE_MS;
  private long resumeMs;
  private long priorityEndMs;
  private long messageTimeUs;

  boolean isOpen(long nowMs) {
    return nowMs >= resumeMs;
  }

  int getCostLimit() {
    return size + arrivedCost;
  }

  void recordArrivals(long cost) {
    arrivedCost = (int) Math.min(arrivedCost + cost, MAX_SIZE);
  }

  void recordClaim(int cost) {
    arrivedCost = Math.max(0, arrivedCost - cost);
  }

  /**
   * Follows a branch that was delayed or refused for the backlog. A pause would then leave the
   * database idle, and a small window would spend its time on commits and messages.
   */
  void prioritizeBacklog(long nowMs) {
    priorityEndMs = nowMs + Timeouts.OUTAGE_MS;
  }

  /** Records the part of a batch's latency that the instance did not spend applying it. */
  void recordMessageTime(long timeUs) {
    messageTimeUs += (Math.max(0, timeUs) - messageTimeUs) / 8;
  }

  /**
   * Adjusts the window after a batch.
   *
   * @param wasFull true if the limit, and not the amount of work, ended the batch
   * @param applyTimeUs the instance's own measurement. The batch's latency also has the waits of
   *     its four messages, which vary by more than the target under load.
   */
  void recordReport(boolean wasFull, int appliedCost, long applyTimeUs, long nowMs) {
    baseTimeUs = wasFull && size > MIN_SIZE ? Math.min(baseTimeUs, applyTimeUs) : applyTimeUs;
    if (wasFull) {
      boolean hasPriority = nowMs < priorityEndMs;
      long targetTimeUs =
          hasPriority
              ? Math.clamp(
                  2 * (baseTimeUs + messageTimeUs), MIN_PRIORITY_TIME_US, MAX_PRIORITY_TIME_US)
              : TARGET_TIME_US;
      int change = applyTimeUs - baseTimeUs <= targetTimeUs ? size / 4 : -size / 4;
      size = Math.clamp(Math.min(size, appliedCost) + change, MIN_SIZE, MAX_SIZE);
      // A backlog leaves the database a third of its time for new branches.
      long pauseMs = MICROSECONDS.toMillis(Math.min(applyTimeUs / 2, TARGET_TIME_US));
      resumeMs = hasPriority ? nowMs : nowMs + Math.max(slowStartPauseMs, pauseMs);
      slowStartPauseMs = slowStartPauseMs * 31 / 32;
    }
  }

  void recordFailure() {
    size = MIN_SIZE;
    arrivedCost = 0;
    slowStartPauseMs = SLOW_START_PAUSE_MS;
  }
}
