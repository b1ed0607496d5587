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

  /** What a leader keeps for each group: a channel and a signing key. */
  private static final long GROUP_PAIR_BYTES = 2 << 10;

  /** The part of {@link #FIXED_BYTES} for those pairs. The rest reduces the memory budget. */
  private static final long FIXED_GROUP_PAIR_BYTES = 8 << 20;

  private final MemoryBudget memoryBudget;
  private final DiagnosticLog diagnosticLog;
  private final long logBytesPerGroup;

  /** Throws {@link IllegalArgumentException} if the heap is too small for the group count. */
  public HeapLayout(NodeConfig config, long heapBytes) {
    ClusterConfig cluster = config.cluster();
    int hostedGroupCount =
        Math.ceilDiv(
            cluster.groupCount() * cluster.replicasPerGroup(),
            Math.max(cluster.replicasPerGroup(), cluster.nodes().size()));
    long stateBytes = Math.max((heapBytes - FIXED_BYTES) / 2, heapBytes / 4);
    // After failures, a node can lead every group that it hosts.
    long leaderBytes =
        Math.max(
            0, GROUP_PAIR_BYTES * hostedGroupCount * cluster.groupCount() - FIXED_GROUP_PAIR_BYTES);
    if (leaderBytes > stateBytes / 2) {
      throw new IllegalArgumentException(
          ("cluster.group_count is %d, so a node with %d replicas needs a heap of at least %d MiB,"
                  + " but has %d MiB; raise -Xmx in QUORATE_JAVA_OPTIONS")
              .formatted(
                  cluster.groupCount(),
                  hostedGroupCount,
                  Math.ceilDiv(4 * leaderBytes + FIXED_BYTES, 1 << 20),
                  heapBytes >> 20));
    }
    stateBytes -= leaderBytes;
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
