package dev.quorate.server.core;

import dev.quorate.server.wire.LatencyReport;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which nodes are slow, by the latency with which each would commit as a leader. It
 * compares the members of a group with each other, so a slowdown of all of them has no effect. See
 * journal/decisions/operations/gray-failures.md.
 */
final class SlowNodeDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(SlowNodeDetector.class);

  /** A leader's threads wake up about this often between a request and its reply. */
  private static final int WAKE_UPS_PER_COMMIT = 4;

  private static final int SLOW_FACTOR = 2;

  /** Exceeds the differences between the zones of a region, and the error of the measurement. */
  private static final int TOLERANCE_US = 4_000;

  /** Each interval adds its excess latency, up to this. So a verdict takes at least ten. */
  private static final int MAX_EVIDENCE_PER_INTERVAL_US = 10_000;

  private static final int REQUIRED_EVIDENCE_US = 10 * MAX_EVIDENCE_PER_INTERVAL_US;
  private static final int EVIDENCE_DECAY_PER_INTERVAL_US = 3_000;

  /**
   * A node whose link has too little bandwidth is fast while it leads nothing, so only its return
   * can show whether it has recovered. The quarantine makes failed returns ever rarer.
   */
  private static final long MIN_QUARANTINE_MS = TimeUnit.MINUTES.toMillis(1);

  private static final long MAX_QUARANTINE_MS = TimeUnit.HOURS.toMillis(1);
  private static final int QUARANTINE_GROWTH_FACTOR = 4;

  /** A node that has not been slow for this long after its quarantine starts at the minimum. */
  private static final long PROBATION_MS = TimeUnit.MINUTES.toMillis(10);

  private static final class NodeState {
    long evidenceUs;
    boolean isSlow;
    long lastSlowMs;

    /** Counts from {@link #lastSlowMs}. It is 0 if the node has never been slow. */
    long quarantineMs;
  }

  private final Map<Integer, NodeState> statesByNodeId = new HashMap<>();

  /**
   * Judges one interval.
   *
   * @param memberLists the members of this node's groups
   * @param reports the current report of this node and of each peer that has one, by node id
   */
  void recordInterval(
      Collection<List<Integer>> memberLists, Map<Integer, LatencyReport> reports, long nowMs) {
    Map<Integer, Long> excessesUs = new HashMap<>();
    for (List<Integer> memberIds : memberLists) {
      Map<Integer, Long> latenciesUs = new HashMap<>();
      for (int memberId : memberIds) {
        estimateCommitLatencyUs(memberId, memberIds, reports)
            .ifPresent(latencyUs -> latenciesUs.put(memberId, latencyUs));
      }
      List<Long> sortedUs = latenciesUs.values().stream().sorted().toList();
      latenciesUs.forEach(
          (memberId, latencyUs) -> {
            long limitUs = SLOW_FACTOR * sortedUs.get((sortedUs.size() - 1) / 2) + TOLERANCE_US;
            excessesUs.merge(memberId, latencyUs - limitUs, Math::max);
          });
    }
    excessesUs.keySet().forEach(id -> statesByNodeId.computeIfAbsent(id, _ -> new NodeState()));
    // A starting node runs cold code, and its restart may have been the repair.
    statesByNodeId
        .keySet()
        .removeIf(id -> reports.get(id) instanceof LatencyReport report && report.getIsStarting());
    statesByNodeId.forEach(
        (id, state) -> recordExcess(id, state, excessesUs.getOrDefault(id, 0L), nowMs));
  }

  /** Returns the time since each node in quarantine was last slow, by node id. */
  Map<Integer, Integer> listSlowAgesMs(long nowMs) {
    Map<Integer, Integer> agesMs = new HashMap<>();
    statesByNodeId.forEach(
        (id, state) -> {
          if (state.quarantineMs > 0 && nowMs - state.lastSlowMs < state.quarantineMs) {
            agesMs.put(id, (int) (nowMs - state.lastSlowMs));
          }
        });
    return agesMs;
  }

  /** Returns nothing unless the node and a quorum with it are reporting. */
  private static OptionalLong estimateCommitLatencyUs(
      int leaderId, List<Integer> memberIds, Map<Integer, LatencyReport> reports) {
    LatencyReport leaderReport = reports.get(leaderId);
    if (leaderReport == null || memberIds.size() < 2) {
      return OptionalLong.empty();
    }
    long wakeUpUs = (long) WAKE_UPS_PER_COMMIT * leaderReport.getSchedulingDelayUs();
    return memberIds.stream()
        .map(id -> reports.getOrDefault(id, LatencyReport.getDefaultInstance()))
        .filter(report -> report.containsRoundTripsUs(leaderId))
        .mapToLong(report -> wakeUpUs + report.getRoundTripsUsOrThrow(leaderId))
        .sorted()
        .skip(memberIds.size() / 2 - 1)
        .findFirst();
  }

  private static void recordExcess(int nodeId, NodeState state, long excessUs, long nowMs) {
    long changeUs =
        excessUs > 0
            ? Math.min(excessUs, MAX_EVIDENCE_PER_INTERVAL_US)
            : -EVIDENCE_DECAY_PER_INTERVAL_US;
    state.evidenceUs = Math.clamp(state.evidenceUs + changeUs, 0, REQUIRED_EVIDENCE_US);
    if (!state.isSlow && state.evidenceUs == REQUIRED_EVIDENCE_US) {
      state.isSlow = true;
      state.quarantineMs = computeQuarantineMs(state, nowMs);
      LOGGER.warn(
          "Node {} commits much more slowly than its peers; check its network and its CPU."
              + " It gets no group to lead until {} s after it has recovered",
          nodeId,
          TimeUnit.MILLISECONDS.toSeconds(state.quarantineMs));
    }
    state.isSlow &= state.evidenceUs > 0;
    if (state.isSlow) {
      state.lastSlowMs = nowMs;
    }
  }

  private static long computeQuarantineMs(NodeState state, long nowMs) {
    long sinceQuarantineMs = nowMs - state.lastSlowMs - state.quarantineMs;
    if (state.quarantineMs == 0 || sinceQuarantineMs > PROBATION_MS) {
      return MIN_QUARANTINE_MS;
    }
    return sinceQuarantineMs < 0
        ? state.quarantineMs
        : Math.min(QUARANTINE_GROWTH_FACTOR * state.quarantineMs, MAX_QUARANTINE_MS);
  }
}
