package dev.quorate.raft.storage;

/**
 * Counters and sizes of a node's storage, for metrics.
 *
 * @param batchCount the batches written since startup; each took one fsync
 * @param writtenBytes the size of those batches, including padding
 * @param writeTimeNs the time spent writing and syncing them; 0 without the writer thread
 * @param logBytes the size of the log that a restart would replay
 * @param pendingBytes the bytes that await fsync
 * @param snapshotBytes the size of the latest snapshots of all groups
 */
public record StorageStatistics(
    long batchCount,
    long writtenBytes,
    long writeTimeNs,
    long logBytes,
    long pendingBytes,
    long snapshotBytes) {}
