package dev.quorate.raft.storage;

import com.google.protobuf.ByteString;

/**
 * The log position that a snapshot covers.
 *
 * @param index the index of the last entry applied to the snapshot's state
 * @param term the term of that entry
 * @param timeMs the group time of that entry
 * @param metadata bytes that storage does not interpret, such as the membership at {@code index}
 */
public record SnapshotDescriptor(long index, long term, long timeMs, ByteString metadata) {
  /** The position before the first entry, for a group without a snapshot. */
  public static final SnapshotDescriptor NONE = new SnapshotDescriptor(0, 0, 0, ByteString.EMPTY);

  /** The largest {@code metadata} that storage accepts. */
  public static final int MAX_METADATA_BYTES = 1 << 20;

  public SnapshotDescriptor {
    if (index < 0 || metadata.size() > MAX_METADATA_BYTES) {
      throw new IllegalArgumentException(
          "expected index >= 0 and at most %d metadata bytes, got %d and %d"
              .formatted(MAX_METADATA_BYTES, index, metadata.size()));
    }
  }
}
