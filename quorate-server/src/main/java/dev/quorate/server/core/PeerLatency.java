package dev.quorate.server.core;

import dev.quorate.protocol.Timeouts;
import dev.quorate.server.wire.LatencyReport;
import java.util.Arrays;

/**
 * Measures the mean round trip to one peer by the reports that the two nodes exchange. They share
 * the connection with Raft's messages, so they meet the same queues and retransmissions.
 */
final class PeerLatency {
  /** With this cap and window, one stall of any length is too little evidence of a slow node. */
  private static final int MAX_SAMPLE_MS = 100;

  private static final int WINDOW_INTERVAL_COUNT = 6;
  private static final long NONE = Long.MIN_VALUE;

  /** The longest round trip of each recent interval that had one. */
  private final int[] samplesMs = new int[WINDOW_INTERVAL_COUNT];

  private int nextSampleIndex;
  private long intervalSampleMs = NONE;
  private LatencyReport report = LatencyReport.getDefaultInstance();
  private long reportArrivalMs = NONE;

  /** The send time minus the arrival time of the oldest report that has not been echoed. */
  private long echoOffsetMs = NONE;

  /** {@code arrivalMs} precedes the time for which the report has waited for the event loop. */
  void recordReport(LatencyReport received, long arrivalMs) {
    report = received;
    reportArrivalMs = arrivalMs;
    if (echoOffsetMs == NONE) {
      echoOffsetMs = received.getSendTimeMs() - arrivalMs;
    }
    if (received.hasEchoTimeMs()) {
      intervalSampleMs = Math.max(intervalSampleMs, arrivalMs - received.getEchoTimeMs());
    }
  }

  void finishInterval() {
    if (intervalSampleMs != NONE) {
      samplesMs[nextSampleIndex] = Math.clamp(intervalSampleMs, 0, MAX_SAMPLE_MS);
      nextSampleIndex = (nextSampleIndex + 1) % WINDOW_INTERVAL_COUNT;
      intervalSampleMs = NONE;
    }
  }

  /** Returns {@code ownReport} with the times for this peer. */
  LatencyReport addTimes(LatencyReport ownReport, long nowMs) {
    LatencyReport.Builder builder = ownReport.toBuilder().setSendTimeMs(nowMs);
    if (echoOffsetMs != NONE) {
      builder.setEchoTimeMs(nowMs + echoOffsetMs);
      echoOffsetMs = NONE;
    }
    return builder.build();
  }

  /** Returns false for a peer that is down, cut off or of release 0.3. */
  boolean isReporting(long nowMs) {
    return reportArrivalMs >= nowMs - Timeouts.OUTAGE_MS;
  }

  LatencyReport getReport() {
    return report;
  }

  int getRoundTripUs() {
    return 1_000 * Arrays.stream(samplesMs).sum() / WINDOW_INTERVAL_COUNT;
  }
}
