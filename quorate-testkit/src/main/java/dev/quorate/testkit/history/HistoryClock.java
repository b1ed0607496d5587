package dev.quorate.testkit.history;

import java.time.Instant;
import java.time.temporal.ChronoUnit;

/**
 * The clock of all records: microseconds since the epoch, read from the wall clock once and then
 * advanced by the monotonic clock. Processes on one machine agree within a few microseconds.
 */
public final class HistoryClock {
  /** The time of an event that did not happen. It compares as later than every other time. */
  public static final long NEVER = Long.MAX_VALUE;

  /** The system property that shifts this process's clock to agree with another machine's. */
  public static final String OFFSET_PROPERTY = "quorate.history.offsetUs";

  /** The difference between this clock and the machine's wall clock. */
  public static final long OFFSET_US = Long.getLong(OFFSET_PROPERTY, 0);

  private static final int CALIBRATION_SAMPLE_COUNT = 200;
  private static final long ORIGIN_NS = measureOriginNs() + 1_000 * OFFSET_US;

  private static volatile long driftCorrectionUs;

  private HistoryClock() {}

  /**
   * Replaces the offset that the process started with, because the clocks of machines drift apart.
   */
  public static void setOffsetUs(long offsetUs) {
    driftCorrectionUs = offsetUs - OFFSET_US;
  }

  public static long getTimeUs() {
    return (ORIGIN_NS + System.nanoTime()) / 1_000 + driftCorrectionUs;
  }

  /** A delay between the two clock readings only lowers a sample, so the highest is the best. */
  private static long measureOriginNs() {
    long originNs = Long.MIN_VALUE;
    for (int sample = 0; sample < CALIBRATION_SAMPLE_COUNT; sample++) {
      Instant wallTime = Instant.now();
      long monotonicNs = System.nanoTime();
      originNs =
          Math.max(originNs, ChronoUnit.NANOS.between(Instant.EPOCH, wallTime) - monotonicNs);
    }
    return originNs;
  }
}
