package dev.quorate.server.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.protocol.Batching;
import dev.quorate.server.core.LoopCore;
import java.util.Arrays;

/**
 * The shortest round trip of a connection's recent pings. A standing queue raises it, and the
 * random delays of a busy machine do not.
 */
final class RoundTripEstimator {
  private static final int SAMPLE_COUNT = 16;

  private final int[] samplesUs = new int[SAMPLE_COUNT];
  private int nextSampleIndex;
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
    samplesUs[nextSampleIndex] =
        Math.clamp(NANOSECONDS.toMicros(nowNanos - pingNanos), 1, Batching.MAX_ROUND_TRIP_US);
    nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
    roundTripUs = Arrays.stream(samplesUs).min().orElseThrow();
  }

  int getRoundTripUs() {
    return roundTripUs;
  }
}
