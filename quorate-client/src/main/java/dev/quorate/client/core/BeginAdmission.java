package dev.quorate.client.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.quorate.protocol.LoadShedder;

/**
 * Sheds begins while they queue where no leader sees it: in the client's event loop or in sockets.
 * It is thread-safe, so that a refusal costs that loop nothing. See journal/overload.md.
 */
final class BeginAdmission {
  private static final double MIN_BEGINS_PER_S = 50;

  /** A busy machine or a slow disk causes such a delay at any load, and an overload exceeds it. */
  private static final long EXEMPT_DELAY_MS = 200;

  /**
   * A new leader may run in a cold JVM, which is slow at any load. Shedding then only starves some
   * of the callers that retry. See journal/restart-time.md.
   */
  private static final long FAILOVER_EXEMPT_DELAY_MS = 1_000;

  private static final long FAILOVER_GRACE_NANOS = SECONDS.toNanos(10);

  private final LoadShedder shedder = new LoadShedder(MIN_BEGINS_PER_S);
  private long graceEndNanos = Long.MIN_VALUE;
  private long latestCheckNanos = Long.MIN_VALUE;

  synchronized boolean tryAdmit(long nowNanos) {
    // Callers read the clock before they take the monitor, so nowNanos can decrease.
    latestCheckNanos = Math.max(latestCheckNanos, nowNanos);
    return shedder.tryAdmit(NANOSECONDS.toMillis(latestCheckNanos));
  }

  synchronized void recordReply(long submitNanos, long nowNanos) {
    long delayMs = NANOSECONDS.toMillis(nowNanos - submitNanos);
    shedder.setExemptDelayMs(nowNanos < graceEndNanos ? FAILOVER_EXEMPT_DELAY_MS : EXEMPT_DELAY_MS);
    shedder.recordDelay(delayMs, NANOSECONDS.toMillis(nowNanos));
  }

  synchronized void recordFailover(long nowNanos) {
    graceEndNanos = nowNanos + FAILOVER_GRACE_NANOS;
  }
}
