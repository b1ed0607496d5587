package dev.quorate.coordinator.leader;

import java.util.random.RandomGenerator;

/**
 * Congestion control for one database's phase two.
 *
 * <p>A batch may cover what arrived since the last one, so phase two keeps up, plus a credit for
 * the backlog. The credit starts small and grows while it adds little to the latency of a batch.
 * After a failure a single small batch probes the database, with jittered exponential backoff.
 */
final class PhaseTwoPacer {
  /** Batch sizes are in units of one record deletion. An undo or a confirm costs this many. */
  static final int ORDER_COST = 8;

  private static final int MIN_CREDIT = 128;
  private static final int MAX_CREDIT = 8_192;
  private static final int MAX_IN_FLIGHT_COUNT = 2;
  private static final long TARGET_LATENCY_MS = 20;
  private static final long MIN_BACKOFF_MS = 50;
  private static final long MAX_BACKOFF_MS = 800;
  private static final long MIN_TIMEOUT_MS = 1_000;
  private static final long MAX_TIMEOUT_MS = 60_000;

  private final RandomGenerator random;
  private int credit = MIN_CREDIT;

  /**
   * The latency of a batch without much credit, which is the network's and the instance's queue.
   */
  private long baseLatencyMs;

  private long arrivedCost;
  private long backoffMs;
  private long resumeMs;
  private long timeoutMs = MIN_TIMEOUT_MS;
  private boolean hasBacklog;

  PhaseTwoPacer(RandomGenerator random) {
    this.random = random;
  }

  boolean maySend(int inFlightCount, long nowMs) {
    boolean isSerial = isFailing() || hasBacklog;
    return nowMs >= resumeMs && inFlightCount < (isSerial ? 1 : MAX_IN_FLIGHT_COUNT);
  }

  boolean isFailing() {
    return backoffMs > 0;
  }

  int getBatchLimit() {
    return credit + (int) arrivedCost;
  }

  /** Returns how long an instance may take before its batch goes to another. */
  long getTimeoutMs() {
    return timeoutMs;
  }

  void recordArrivals(long cost) {
    arrivedCost = isFailing() ? 0 : Math.min(arrivedCost + cost, MAX_CREDIT);
  }

  void recordSend(int cost) {
    arrivedCost = Math.max(0, arrivedCost - cost);
  }

  void recordSuccess(boolean wasFull, long latencyMs, long nowMs) {
    backoffMs = 0;
    hasBacklog = wasFull;
    timeoutMs = Math.clamp(4 * latencyMs, MIN_TIMEOUT_MS, MAX_TIMEOUT_MS);
    boolean usedCredit = wasFull && credit > MIN_CREDIT;
    baseLatencyMs = usedCredit ? Math.min(baseLatencyMs, latencyMs) : latencyMs;
    if (wasFull) {
      long addedLatencyMs = latencyMs - baseLatencyMs;
      int growth = addedLatencyMs <= TARGET_LATENCY_MS / 2 ? credit : credit / 8;
      int change = addedLatencyMs <= TARGET_LATENCY_MS ? growth : -credit / 4;
      credit = Math.clamp(credit + change, MIN_CREDIT, MAX_CREDIT);
      // A backlog leaves the database a third of its time for new branches.
      resumeMs = nowMs + Math.min(latencyMs / 2, TARGET_LATENCY_MS);
    }
  }

  void recordFailure(long nowMs) {
    credit = MIN_CREDIT;
    arrivedCost = 0;
    backoffMs = Math.clamp(2 * backoffMs, MIN_BACKOFF_MS, MAX_BACKOFF_MS);
    resumeMs = nowMs + random.nextLong(backoffMs / 2, backoffMs + 1);
  }

  void recordTimeout(long nowMs) {
    timeoutMs = Math.min(2 * timeoutMs, MAX_TIMEOUT_MS);
    recordFailure(nowMs);
  }
}
