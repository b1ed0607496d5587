package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.leader.channel.GroupChannel;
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

  /** Each client's latest report by its token, oldest first. */
  private final SequencedMap<Long, Report> reports = new LinkedHashMap<>();

  private final CongestionMeter meter = new CongestionMeter(GroupChannel.MAX_TARGET_DELAY_MS);
  private long totalCount;
  private long limit = AdmissionWindow.IDLE_LIMIT;

  void recordReport(long initiatorToken, int beginCount, long nowMs) {
    Report previous = reports.putLast(initiatorToken, new Report(beginCount, nowMs));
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
