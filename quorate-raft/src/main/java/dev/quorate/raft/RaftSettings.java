package dev.quorate.raft;

/**
 * Timeouts and size limits of one replica.
 *
 * @param heartbeatIntervalMs the longest time for which a leader sends a member nothing
 * @param electionTimeoutMs a follower that hears no leader for 1 to 1.4 times this long campaigns.
 *     A leader that hears no quorum for 2.5 times this long steps down.
 * @param maxBatchBytes entries per message, and per call of {@link Replica#applyCommittedEntries};
 *     one entry may exceed it
 * @param maxInFlightBytes unacknowledged entries or snapshot chunks per follower
 * @param maxUnappliedBytes the leader's entries that await commit or application, beyond which
 *     {@link Replica#hasAppendCapacity} is false
 * @param maxRetainedBytes applied entries kept in memory for a follower that lags or is unreachable
 * @param maxCatchUpBytes the same limit while a follower catches up by snapshot, to which twice the
 *     snapshot's size is added
 * @param snapshotThresholdBytes applied entries after which a snapshot is saved, or the size of the
 *     previous snapshot if that is larger
 */
public record RaftSettings(
    int heartbeatIntervalMs,
    int electionTimeoutMs,
    int maxBatchBytes,
    int maxInFlightBytes,
    long maxUnappliedBytes,
    long maxRetainedBytes,
    long maxCatchUpBytes,
    long snapshotThresholdBytes) {

  public static final RaftSettings DEFAULTS =
      new RaftSettings(50, 250, 256 << 10, 4 << 20, 32 << 20, 32 << 20, 256 << 20, 32 << 20);

  public RaftSettings {
    if (heartbeatIntervalMs < 1 || electionTimeoutMs < 3L * heartbeatIntervalMs) {
      throw new IllegalArgumentException(
          "expected heartbeatIntervalMs >= 1 and electionTimeoutMs at least 3 times that, got %d and %d"
              .formatted(heartbeatIntervalMs, electionTimeoutMs));
    }
    requirePositive("maxBatchBytes", maxBatchBytes);
    requirePositive("maxInFlightBytes", maxInFlightBytes);
    requirePositive("maxUnappliedBytes", maxUnappliedBytes);
    requirePositive("maxRetainedBytes", maxRetainedBytes);
    requirePositive("maxCatchUpBytes", maxCatchUpBytes);
    requirePositive("snapshotThresholdBytes", snapshotThresholdBytes);
  }

  /** Returns a copy with {@code timeoutMs} as the election timeout and five heartbeats in it. */
  public RaftSettings withElectionTimeoutMs(int timeoutMs) {
    return new RaftSettings(
        timeoutMs / 5,
        timeoutMs,
        maxBatchBytes,
        maxInFlightBytes,
        maxUnappliedBytes,
        maxRetainedBytes,
        maxCatchUpBytes,
        snapshotThresholdBytes);
  }

  /** Returns how long a follower lets committed entries accumulate before it applies them. */
  long getFollowerBatchIntervalMs() {
    return heartbeatIntervalMs / 2;
  }

  /** Returns that interval after a request without entries, which may probe for a transfer. */
  long getShortBatchIntervalMs() {
    return heartbeatIntervalMs / 5;
  }

  /** Returns how long a leader continues without hearing from a quorum. */
  long getQuorumTimeoutMs() {
    return electionTimeoutMs * 5L / 2;
  }

  /** Returns how long a leadership transfer, a snapshot transfer or a disk may make no progress. */
  long getProgressTimeoutMs() {
    return electionTimeoutMs * 4L;
  }

  private static void requirePositive(String name, long value) {
    if (value < 1) {
      throw new IllegalArgumentException("expected " + name + " >= 1, got " + value);
    }
  }
}
