package dev.quorate.server.core;

import dev.quorate.coordinator.MemoryBudget;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.raft.RaftSettings;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import java.time.InstantSource;

/**
 * Divides a node's heap: nearly half for the replicated state, a sixth for log entries, and up to
 * 1/32 for diagnoses. The rest is the young generation and the collector's working space. See
 * journal/memory-budget.md.
 */
public final class HeapLayout {
  /** Code, connections and queued requests, which do not shrink with the heap. */
  private static final long FIXED_BYTES = 128 << 20;

  private final MemoryBudget memoryBudget;
  private final DiagnosticLog diagnosticLog;
  private final long logBytesPerGroup;

  public HeapLayout(NodeConfig config, long heapBytes) {
    ClusterConfig cluster = config.cluster();
    int hostedGroupCount =
        Math.ceilDiv(
            cluster.groupCount() * cluster.replicasPerGroup(),
            Math.max(cluster.replicasPerGroup(), cluster.nodes().size()));
    long stateBytes = Math.max((heapBytes - FIXED_BYTES) / 2, heapBytes / 4);
    memoryBudget =
        new MemoryBudget(config.nodeId(), stateBytes, stateBytes / 16 / hostedGroupCount);
    diagnosticLog = new DiagnosticLog(heapBytes / 32, InstantSource.system());
    logBytesPerGroup = heapBytes / 6 / hostedGroupCount;
  }

  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  public DiagnosticLog getDiagnosticLog() {
    return diagnosticLog;
  }

  /** Lowers the limits of {@code settings} that would keep too many log entries in the heap. */
  RaftSettings limitLogSizes(RaftSettings settings) {
    return new RaftSettings(
        settings.heartbeatIntervalMs(),
        settings.electionTimeoutMs(),
        settings.maxBatchBytes(),
        settings.maxInFlightBytes(),
        Math.min(settings.maxUnappliedBytes(), logBytesPerGroup),
        Math.min(settings.maxRetainedBytes(), logBytesPerGroup),
        // A node leads at most about a third of its groups while one of their replicas catches up.
        Math.min(settings.maxCatchUpBytes(), 3 * logBytesPerGroup),
        Math.min(settings.snapshotThresholdBytes(), logBytesPerGroup));
  }
}
