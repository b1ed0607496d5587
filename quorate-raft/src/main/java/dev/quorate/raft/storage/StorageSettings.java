package dev.quorate.raft.storage;

/**
 * Sizes that trade disk space and replay time against snapshot cost. They may change between
 * restarts.
 *
 * @param minSegmentBytes the size of the first segments; each next one doubles
 * @param maxSegmentBytes the size at which segments stop growing
 * @param minLogBytes the lower bound of the log size that triggers snapshots, which is otherwise
 *     eight times the size of all snapshots
 * @param maxLogBytes the upper bound of that trigger; at 1.5 times this size the node is overloaded
 * @param maxPendingBytes the bytes awaiting fsync above which the node is overloaded
 * @param snapshotChunkBytes the unit of snapshot I/O and transfer, at most 1 MiB
 */
public record StorageSettings(
    int minSegmentBytes,
    int maxSegmentBytes,
    long minLogBytes,
    long maxLogBytes,
    long maxPendingBytes,
    int snapshotChunkBytes) {

  /** The alignment of log batches and the size of snapshot blocks. It is part of the format. */
  public static final int BLOCK_BYTES = 4096;

  /** The production settings. A restart holds up to 1.5 times maxLogBytes in the heap. */
  public static final StorageSettings DEFAULTS =
      new StorageSettings(1 << 20, 16 << 20, 64 << 20, 512 << 20, 64 << 20, 512 << 10);

  /** Settings for simulations, which recycle segments and take snapshots every few batches. */
  public static final StorageSettings SMALL =
      new StorageSettings(16 << 10, 64 << 10, 256 << 10, 16 << 20, 16 << 20, 4 << 10);

  public StorageSettings {
    requireRange("maxSegmentBytes", maxSegmentBytes, BLOCK_BYTES, 256 << 20);
    requireRange("minSegmentBytes", minSegmentBytes, BLOCK_BYTES, maxSegmentBytes);
    requireRange("maxLogBytes", maxLogBytes, 2L * maxSegmentBytes, 1L << 40);
    requireRange("minLogBytes", minLogBytes, 1, maxLogBytes);
    requireRange("maxPendingBytes", maxPendingBytes, 1, 1 << 30);
    requireRange("snapshotChunkBytes", snapshotChunkBytes, BLOCK_BYTES, 1 << 20);
    if (snapshotChunkBytes % BLOCK_BYTES != 0) {
      throw new IllegalArgumentException(
          "snapshotChunkBytes must be a multiple of %d, got %d"
              .formatted(BLOCK_BYTES, snapshotChunkBytes));
    }
  }

  private static void requireRange(String name, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw new IllegalArgumentException(
          "%s must be in %d..%d, got %d".formatted(name, minimum, maximum, value));
    }
  }
}
