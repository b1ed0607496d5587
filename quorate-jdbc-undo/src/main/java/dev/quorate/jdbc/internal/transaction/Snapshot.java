package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.jdbc.internal.undo.UndoEpoch;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * An instant before the database took the snapshot that a statement reads.
 *
 * @param position the resource's read position at that instant, or 0 on a replica
 * @param server the server that takes the snapshot, if known
 * @param replicaCheckpoint a checkpoint that the replica had stored by then, or 0 on the primary
 * @param epoch was read from {@code server} before that instant
 * @param usedKeys the keys that have been read from the snapshot
 */
record Snapshot(
    long position,
    long timeNanos,
    @Nullable ServerState server,
    long replicaCheckpoint,
    @Nullable UndoEpoch epoch,
    SnapshotKeys usedKeys) {
  Snapshot(
      long position,
      long timeNanos,
      @Nullable ServerState server,
      long replicaCheckpoint,
      @Nullable UndoEpoch epoch) {
    this(position, timeNanos, server, replicaCheckpoint, epoch, new SnapshotKeys());
  }

  Snapshot(long position, long timeNanos) {
    this(position, timeNanos, null, 0, null);
  }

  /** Returns another instance that shares {@link #usedKeys}. */
  Snapshot createCopy() {
    return new Snapshot(position, timeNanos, server, replicaCheckpoint, epoch, usedKeys);
  }

  Snapshot selectEarlier(Snapshot other) {
    return timeNanos - other.timeNanos <= 0 ? this : other;
  }

  ReadSet createReadSet(Collection<ReadKey> keys) {
    return createReadSet(keys, /* maxGrantIndex= */ 0);
  }

  /** {@code maxGrantIndex} belongs to one read, because a locking read sees later writes. */
  ReadSet createReadSet(Collection<ReadKey> keys, long maxGrantIndex) {
    return usedKeys.createReadSet(position, replicaCheckpoint, maxGrantIndex, keys);
  }
}
