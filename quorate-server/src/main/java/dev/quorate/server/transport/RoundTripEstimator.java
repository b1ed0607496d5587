package dev.quorate.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.protocol.Batching;
import dev.quorate.server.core.LoopCore;

/** Smooths the round trips of a connection's pings as TCP does. One ping is in flight at a time. */
final class RoundTripEstimator {
  private static final int SMOOTHING_SAMPLE_COUNT = 8;

  private long pingNanos = System.nanoTime();
  private boolean isPingInFlight;
  private int roundTripUs;

  /** Returns whether the caller should send a ping now. */
  boolean tryStartPing(long nowNanos) {
    if (isPingInFlight || nowNanos - pingNanos < MILLISECONDS.toNanos(LoopCore.TICK_INTERVAL_MS)) {
      return false;
    }
    isPingInFlight = true;
    pingNanos = nowNanos;
    return true;
  }

  void recordPingResponse(long nowNanos) {
    isPingInFlight = false;
    int sampleUs =
        (int) Math.min(NANOSECONDS.toMicros(nowNanos - pingNanos), Batching.MAX_ROUND_TRIP_US);
    roundTripUs += (sampleUs - roundTripUs) / SMOOTHING_SAMPLE_COUNT;
  }

  int getRoundTripUs() {
    return roundTripUs;
  }
}
