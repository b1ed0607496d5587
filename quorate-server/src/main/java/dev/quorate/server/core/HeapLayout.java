package dev.quorate.server.core;

import dev.quorate.coordinator.MemoryBudget;
import dev.quorate.coordinator.diagnosis.DiagnosticLog;
import dev.quorate.raft.RaftSettings;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import java.time.InstantSource;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Divides a node's heap: nearly half for the replicated state, a sixth for log entries, and up to
 * 1/32 for diagnoses. The rest is the young generation and the collector's working space. It is
 * thread-safe. See journal/decisions/coordinator/memory-budget.md.
 */
public final class HeapLayout {
  /** Code, connections and queued requests, which do not shrink with the heap. */
  private static final long FIXED_BYTES = 128 << 20;

  /** What a leader keeps for each group: a channel and a signing key. */
  private static final long GROUP_PAIR_BYTES = 2 << 10;

  /** The part of {@link #FIXED_BYTES} for those pairs. The rest reduces the memory budget. */
  private static final long FIXED_GROUP_PAIR_BYTES = 8 << 20;

  private static final Logger LOGGER = LoggerFactory.getLogger(HeapLayout.class);

  private final long heapBytes;
  private final long stateBytes;
  private int groupCount;

  /** An even share for the nodes in the node's file, which may be outdated or incomplete. */
  private final int expectedReplicaCount;

  private final MemoryBudget memoryBudget;
  private final DiagnosticLog diagnosticLog;
  private int replicaCount;
  private boolean hasLoggedRefusal;

  /** Creates the layout of a node without replicas. */
  public HeapLayout(NodeConfig config, long heapBytes) {
    ClusterConfig cluster = config.cluster();
    this.heapBytes = heapBytes;
    stateBytes = Math.max((heapBytes - FIXED_BYTES) / 2, heapBytes / 4);
    groupCount = cluster.groupCount();
    expectedReplicaCount =
        Math.ceilDiv(
            groupCount * cluster.replicasPerGroup(),
            Math.max(cluster.replicasPerGroup(), cluster.nodes().size()));
    memoryBudget = new MemoryBudget(config.nodeId(), 0, 0);
    diagnosticLog = new DiagnosticLog(heapBytes / 32, InstantSource.system());
    setReplicaCount(0);
  }

  /**
   * Counts the replicas that the node opens at its start. Call it once, before any is opened.
   *
   * @throws IllegalArgumentException if the heap is too small for them
   */
  public synchronized void addInitialReplicas(DataDirectory directory) {
    int requiredCount = directory.getRequiredReplicaCount();
    if (!canHostReplicas(requiredCount)) {
      throw new IllegalArgumentException(describeRequiredHeap(requiredCount));
    }
    groupCount = Math.max(groupCount, directory.getGroupCount());
    setReplicaCount(directory.listInitialReplicas().size());
  }

  /** Counts a replica that a leader offers, unless the heap is too small for another one. */
  synchronized boolean tryAddReplica(int currentGroupCount) {
    groupCount = Math.max(groupCount, currentGroupCount);
    if (canHostReplicas(replicaCount + 1)) {
      setReplicaCount(replicaCount + 1);
      return true;
    }
    if (!hasLoggedRefusal) {
      hasLoggedRefusal = true;
      LOGGER.error(
          "This node refuses further replicas, each of which needs {} KiB of heap: {}",
          (4 * GROUP_PAIR_BYTES * groupCount) >> 10,
          describeRequiredHeap(replicaCount + 1));
    }
    return false;
  }

  synchronized void removeReplica() {
    setReplicaCount(replicaCount - 1);
  }

  private void setReplicaCount(int count) {
    replicaCount = count;
    hasLoggedRefusal = false;
    long limitBytes = stateBytes - Math.min(computeLeaderBytes(replicaCount), stateBytes / 2);
    memoryBudget.setLimits(limitBytes, computeBytesPerGroup(limitBytes / 16));
  }

  public MemoryBudget getMemoryBudget() {
    return memoryBudget;
  }

  public DiagnosticLog getDiagnosticLog() {
    return diagnosticLog;
  }

  /** Lowers the limits of {@code settings} that would keep too many log entries in the heap. */
  synchronized RaftSettings limitLogSizes(RaftSettings settings) {
    long logBytesPerGroup = computeBytesPerGroup(heapBytes / 6);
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

  private long computeBytesPerGroup(long totalBytes) {
    return totalBytes / Math.max(replicaCount, expectedReplicaCount);
  }

  private boolean canHostReplicas(int count) {
    return computeLeaderBytes(count) <= stateBytes / 2;
  }

  /** After failures, a node can lead every group that it hosts. */
  private long computeLeaderBytes(int count) {
    return Math.max(0, GROUP_PAIR_BYTES * count * groupCount - FIXED_GROUP_PAIR_BYTES);
  }

  private String describeRequiredHeap(int count) {
    return ("cluster.group_count is %d, so a node with %d replicas needs a heap of at least %d MiB,"
            + " but has %d MiB; raise -Xmx in QUORATE_JAVA_OPTIONS")
        .formatted(
            groupCount,
            count,
            Math.ceilDiv(4 * computeLeaderBytes(count) + FIXED_BYTES, 1 << 20),
            heapBytes >> 20);
  }
}
