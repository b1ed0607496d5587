package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.undo.UndoEpoch;
import org.jspecify.annotations.Nullable;

/**
 * An instant before the database took the snapshot that a statement reads.
 *
 * @param position the resource's read position at that instant, or 0 on a replica
 * @param server the server that takes the snapshot, if known
 * @param replicaCheckpoint a checkpoint that the replica had stored by then, or 0 on the primary
 * @param epoch was read from {@code server} before that instant
 */
record Snapshot(
    long position,
    long timeNanos,
    @Nullable ServerState server,
    long replicaCheckpoint,
    @Nullable UndoEpoch epoch) {
  Snapshot(long position, long timeNanos) {
    this(position, timeNanos, null, 0, null);
  }

  Snapshot selectEarlier(Snapshot other) {
    return timeNanos - other.timeNanos <= 0 ? this : other;
  }
}
