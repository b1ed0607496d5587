package dev.quorate.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.server.core.LoopCore;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures how late an otherwise idle thread wakes up. Stolen or throttled processor time raises
 * that, and the work of leading groups does not.
 */
final class SchedulingDelayMeter implements Runnable {
  private static final long SLEEP_NANOS = MILLISECONDS.toNanos(2 * LoopCore.TICK_INTERVAL_MS);
  private static final int AVERAGED_SAMPLE_COUNT = 32;

  private volatile int delayUs;
  private volatile boolean isStopped;

  int getDelayUs() {
    return delayUs;
  }

  void stop() {
    isStopped = true;
  }

  @Override
  public void run() {
    long meanNanos = 0;
    while (!isStopped) {
      long dueNanos = System.nanoTime() + SLEEP_NANOS;
      LockSupport.parkNanos(SLEEP_NANOS);
      // The bound keeps one long pause from counting as a lasting delay.
      long delayNanos = Math.clamp(System.nanoTime() - dueNanos, 0, SLEEP_NANOS);
      meanNanos += (delayNanos - meanNanos) / AVERAGED_SAMPLE_COUNT;
      delayUs = (int) NANOSECONDS.toMicros(meanNanos);
    }
  }
}
