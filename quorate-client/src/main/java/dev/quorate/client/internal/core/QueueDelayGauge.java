package dev.quorate.client.internal.core;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

/**
 * Measures how long work waits for a thread in the client's process. Unlike the duration of a
 * transaction, that wait includes no think time, disk or network.
 */
final class QueueDelayGauge {
  private long nextTickNanos = Long.MAX_VALUE;
  private long tickDelayNanos;

  /**
   * Records that a periodic task of the event loop runs now, and is next due at {@code dueNanos}.
   */
  void recordTick(long nowNanos, long dueNanos) {
    tickDelayNanos = Math.max(0, nowNanos - nextTickNanos);
    nextTickNanos = dueNanos;
  }

  int getDelayMs(long nowNanos) {
    return (int) NANOSECONDS.toMillis(Math.max(tickDelayNanos, nowNanos - nextTickNanos));
  }
}
