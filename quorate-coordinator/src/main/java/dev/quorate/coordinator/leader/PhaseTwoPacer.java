package dev.quorate.coordinator.leader;

import java.util.random.RandomGenerator;

/**
 * Congestion control for one database's phase two.
 *
 * <p>A batch may cover what arrived since the last one, so phase two keeps up, plus a credit for
 * the backlog. The credit starts small and grows while it adds little to the latency of a batch. A
 * backlog usually follows a failover or an outage, when the services have other work to catch up
 * on, so its first batches are also far apart. After a failure a single small batch probes the
 * database, with jittered exponential backoff.
 */
final class PhaseTwoPacer {
  /** Batch sizes are in units of one record deletion. An undo or a confirm costs this many. */
  static final int ORDER_COST = 8;

  private static final int MIN_CREDIT = 128;
  private static final int MAX_CREDIT = 8_192;
  private static final int MAX_IN_FLIGHT_COUNT = 2;

  /** The latency that the credit may add. It is higher on a slow network, which has more jitter. */
  private static final long MIN_TARGET_LATENCY_MS = 10;

  private static final long MAX_TARGET_LATENCY_MS = 20;

  /** The pauses of a slow start add up to 2.5 s. */
  private static final long SLOW_START_PAUSE_MS = 100;

  private static final long SLOW_START_STEP_MS = 2;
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

  private long slowStartPauseMs = SLOW_START_PAUSE_MS;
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
      long targetMs = Math.clamp(baseLatencyMs, MIN_TARGET_LATENCY_MS, MAX_TARGET_LATENCY_MS);
      long addedLatencyMs = latencyMs - baseLatencyMs;
      int growth = addedLatencyMs <= targetMs / 8 ? credit : credit / 16;
      int change = addedLatencyMs <= targetMs ? growth : -credit / 8;
      credit = Math.clamp(credit + change, MIN_CREDIT, MAX_CREDIT);
      // A backlog leaves the database a third of its time for new branches.
      long pauseMs = Math.min(latencyMs / 2, MAX_TARGET_LATENCY_MS);
      resumeMs = nowMs + Math.max(pauseMs, slowStartPauseMs);
      slowStartPauseMs = Math.max(0, slowStartPauseMs - SLOW_START_STEP_MS);
    }
  }

  void recordFailure(long nowMs) {
    credit = MIN_CREDIT;
    slowStartPauseMs = SLOW_START_PAUSE_MS;
    arrivedCost = 0;
    backoffMs = Math.clamp(2 * backoffMs, MIN_BACKOFF_MS, MAX_BACKOFF_MS);
    resumeMs = nowMs + random.nextLong(backoffMs / 2, backoffMs + 1);
  }

  void recordTimeout(long nowMs) {
    timeoutMs = Math.min(2 * timeoutMs, MAX_TIMEOUT_MS);
    recordFailure(nowMs);
  }
}
