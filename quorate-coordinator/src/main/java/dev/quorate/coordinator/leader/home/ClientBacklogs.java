package dev.quorate.coordinator.leader.home;

import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.protocol.AdmissionWindow;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The backlogs that clients have recently reported with their begins. */
final class ClientBacklogs {
  private record Report(int beginCount, long timeMs) {}

  /** Each session's latest report, oldest first. */
  private final SequencedMap<ClientSession, Report> reports = new LinkedHashMap<>();

  private long totalCount;

  void recordReport(ClientSession session, int beginCount, long nowMs) {
    Report previous = reports.putLast(session, new Report(beginCount, nowMs));
    totalCount += beginCount - (previous == null ? 0 : previous.beginCount());
  }

  long sumCounts(long nowMs) {
    while (!reports.isEmpty()
        && nowMs - reports.firstEntry().getValue().timeMs() > AdmissionWindow.HISTORY_MS) {
      totalCount -= reports.pollFirstEntry().getValue().beginCount();
    }
    return totalCount;
  }
}
