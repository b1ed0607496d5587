package dev.quorate.coordinator.leader.phasetwo;

import dev.quorate.protocol.Timeouts;

/**
 * Limits the size of one database's batches. A batch covers what arrived since the last one, so
 * phase two keeps up with a slow database, plus a window of the backlog. The window grows while it
 * adds little to the latency of a batch.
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
  private static final long TARGET_LATENCY_MS = 15;

  private int size = MIN_SIZE;
  private int arrivedCost;

  /** The latency of a batch with the smallest window, which includes the network's. */
  private long baseLatencyMs;

  private long slowStartPauseMs = SLOW_START_PAUSE_MS;
  private long resumeMs;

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

  /** {@code wasFull} is true if the limit, and not the amount of work, ended the batch. */
  void recordReport(boolean wasFull, int appliedCost, long latencyMs, long nowMs) {
    baseLatencyMs = wasFull && size > MIN_SIZE ? Math.min(baseLatencyMs, latencyMs) : latencyMs;
    if (wasFull) {
      int change = latencyMs - baseLatencyMs <= TARGET_LATENCY_MS ? size / 4 : -size / 4;
      size = Math.clamp(Math.min(size, appliedCost) + change, MIN_SIZE, MAX_SIZE);
      // A backlog leaves the database a third of its time for new branches.
      resumeMs = nowMs + Math.max(slowStartPauseMs, Math.min(latencyMs / 2, TARGET_LATENCY_MS));
      slowStartPauseMs = slowStartPauseMs * 31 / 32;
    }
  }

  void recordFailure() {
    size = MIN_SIZE;
    arrivedCost = 0;
    slowStartPauseMs = SLOW_START_PAUSE_MS;
  }
}
