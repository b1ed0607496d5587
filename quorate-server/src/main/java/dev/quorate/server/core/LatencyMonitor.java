package dev.quorate.server.core;

import dev.quorate.protocol.Timeouts;
import dev.quorate.server.wire.Directory;
import dev.quorate.server.wire.LatencyReport;
import dev.quorate.server.wire.RouteRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Exchanges latency reports with the nodes that share a group with this one, and tells every loop
 * which nodes are slow. It runs on a node's first loop.
 *
 * <p>The latencies exclude the wait for an event loop. That wait follows the load, so it would move
 * with the groups, and in an overload it collects at one node even if all are healthy.
 */
final class LatencyMonitor {
  private static final int INTERVAL_MS = Timeouts.PROBE_MS;

  /**
   * Nodes of release 0.3 judge a node only by its scheduling delay. An avoided node reports this
   * one to them, or they would return each group that it transfers.
   */
  static final int AVOIDED_NODE_DELAY_US = 1_000_000;

  /** A node's code counts as cold for this long after its last report of a start. */
  private static final long COLD_MS = 20_000;

  private final int nodeId;
  private final ClusterDirectory directory;
  private final MessageRouter router;
  private final LoopRuntime runtime;
  private final SlowNodeDetector detector = new SlowNodeDetector();
  private final Map<Integer, PeerLatency> peers = new TreeMap<>();
  private final Map<Integer, Long> warmTimesMsByNodeId = new HashMap<>();
  private final TickDelayGauge tickDelay;
  private long nextReportMs;
  private boolean hasPublishedSlowNode;

  LatencyMonitor(
      int nodeId,
      ClusterDirectory directory,
      MessageRouter router,
      LoopRuntime runtime,
      TickDelayGauge tickDelay) {
    this.nodeId = nodeId;
    this.directory = directory;
    this.router = router;
    this.runtime = runtime;
    this.tickDelay = tickDelay;
    nextReportMs = runtime.getMonotonicTimeMs();
  }

  void handleReport(int senderNodeId, LatencyReport report) {
    if (peers.get(senderNodeId) instanceof PeerLatency peer) {
      long nowMs = runtime.getMonotonicTimeMs();
      peer.recordReport(report, nowMs - tickDelay.getDelayMs(nowMs));
    }
  }

  void tick(long nowMs, boolean isStarting) {
    if (nowMs < nextReportMs) {
      return;
    }
    nextReportMs = nowMs + INTERVAL_MS;
    List<List<Integer>> memberLists =
        directory.listRoutes().stream()
            .map(RouteRecord::getMemberNodeIdsList)
            .filter(memberIds -> memberIds.contains(nodeId))
            .distinct()
            .toList();
    List<Integer> peerIds =
        memberLists.stream().flatMap(List::stream).distinct().filter(id -> id != nodeId).toList();
    peers.keySet().retainAll(peerIds);
    peerIds.forEach(id -> peers.computeIfAbsent(id, _ -> new PeerLatency()).finishInterval());

    LatencyReport.Builder ownReport =
        LatencyReport.newBuilder()
            .setSchedulingDelayUs(runtime.getSchedulingDelayUs())
            .setIsStarting(isStarting);
    Map<Integer, LatencyReport> reports = new HashMap<>();
    peers.forEach(
        (id, peer) -> {
          if (peer.isReporting(nowMs)) {
            ownReport.putRoundTripsUs(id, peer.getRoundTripUs());
            reports.put(id, peer.getReport());
          }
        });
    reports.put(nodeId, ownReport.build());
    detector.recordInterval(memberLists, reports, nowMs);
    LatencyReport judgedReport = ownReport.putAllSlowAgesMs(detector.listSlowAgesMs(nowMs)).build();
    reports.put(nodeId, judgedReport);
    SlowNodes slowNodes = suspendQuarantines(mergeVerdicts(reports), memberLists, reports, nowMs);
    boolean isAvoided =
        memberLists.stream().anyMatch(ids -> slowNodes.listAvoidedMembers(ids).contains(nodeId));
    sendReports(
        judgedReport, isAvoided ? AVOIDED_NODE_DELAY_US : judgedReport.getSchedulingDelayUs());
    publishSlowNodes(slowNodes.agesMs());
  }

  /** Writes at once, so that the rest of the turn is no part of the round trip. */
  private void sendReports(LatencyReport report, int schedulingDelayUs) {
    peers.forEach(
        (id, peer) -> {
          Directory records =
              Directory.newBuilder()
                  .setLatencyReport(peer.addTimes(report, runtime.getMonotonicTimeMs()))
                  .putSchedulingDelaysUs(nodeId, schedulingDelayUs)
                  .build();
          router.sendToNode(id, new PeerMessage.Gossip(nodeId, records));
        });
    runtime.flushPeerMessages();
  }

  /** Includes the peers' verdicts, or a node that missed the evidence would return the groups. */
  private static SlowNodes mergeVerdicts(Map<Integer, LatencyReport> reports) {
    Map<Integer, Integer> agesMs = new HashMap<>();
    for (LatencyReport report : reports.values()) {
      report.getSlowAgesMsMap().forEach((id, ageMs) -> agesMs.merge(id, ageMs, Math::min));
    }
    return new SlowNodes(agesMs);
  }

  /**
   * Omits a recovered node while it is the only warm member of a group. A member that has just
   * restarted would otherwise get every group. See journal/decisions/operations/gray-failures.md.
   */
  private SlowNodes suspendQuarantines(
      SlowNodes verdicts,
      List<List<Integer>> memberLists,
      Map<Integer, LatencyReport> reports,
      long nowMs) {
    reports.forEach(
        (id, report) -> {
          if (report.getIsStarting()) {
            warmTimesMsByNodeId.put(id, nowMs + COLD_MS);
          }
        });
    warmTimesMsByNodeId.values().removeIf(warmTimeMs -> warmTimeMs <= nowMs);
    Map<Integer, Integer> agesMs = new HashMap<>(verdicts.agesMs());
    for (List<Integer> memberIds : memberLists) {
      List<Integer> warmIds =
          memberIds.stream()
              .filter(id -> reports.containsKey(id) && !warmTimesMsByNodeId.containsKey(id))
              .toList();
      if (warmIds.size() == 1 && !verdicts.isSlow(warmIds.getFirst())) {
        agesMs.remove(warmIds.getFirst());
      }
    }
    return new SlowNodes(agesMs);
  }

  private void publishSlowNodes(Map<Integer, Integer> agesMs) {
    if (hasPublishedSlowNode || !agesMs.isEmpty()) {
      hasPublishedSlowNode = !agesMs.isEmpty();
      router.sendToLocalLoops(
          Directory.newBuilder()
              .setLatencyReport(LatencyReport.newBuilder().putAllSlowAgesMs(agesMs))
              .build());
    }
  }
}
