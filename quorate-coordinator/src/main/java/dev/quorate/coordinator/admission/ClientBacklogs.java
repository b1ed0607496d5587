package dev.quorate.coordinator.admission;

import dev.quorate.protocol.AdmissionWindow;
import dev.quorate.protocol.CongestionMeter;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * The backlogs that clients have recently reported with their begins. They are admitted although
 * the services are congested, which then refuse their own excess branches. A leader cannot do that,
 * so its own congestion limits them.
 */
final class ClientBacklogs {
  private record Report(int beginCount, long timeMs) {}

  /** Each client's latest report by its connection, oldest first. */
  private final SequencedMap<Object, Report> reports = new LinkedHashMap<>();

  private final CongestionMeter meter = new CongestionMeter(LoopAdmission.MAX_TARGET_DELAY_MS);
  private long totalCount;
  private long limit = AdmissionWindow.IDLE_LIMIT;

  void recordReport(Object client, int beginCount, long nowMs) {
    Report previous = reports.putLast(client, new Report(beginCount, nowMs));
    totalCount += beginCount - (previous == null ? 0 : previous.beginCount());
  }

  void recordLeaderDelay(long delayMs) {
    meter.recordDelay(delayMs, 1);
  }

  void adjustLimit() {
    double factor = AdmissionWindow.computeGrowthFactor(meter.takeLevel());
    limit = Math.max(AdmissionWindow.IDLE_LIMIT, (long) (factor * Math.min(limit, totalCount)));
  }

  long countAdmissibleBegins(long nowMs) {
    while (!reports.isEmpty()
        && nowMs - reports.firstEntry().getValue().timeMs() > AdmissionWindow.HISTORY_MS) {
      totalCount -= reports.pollFirstEntry().getValue().beginCount();
    }
    return Math.min(limit, totalCount);
  }
}
