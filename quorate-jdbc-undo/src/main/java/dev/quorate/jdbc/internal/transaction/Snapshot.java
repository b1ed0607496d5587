package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.jdbc.internal.undo.UndoEpoch;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * An instant before the database took the snapshot that a statement reads.
 *
 * @param position the resource's read position at that instant, or 0 on a replica
 * @param server the server that takes the snapshot, if known
 * @param replicaCheckpoint a checkpoint that the replica had stored by then, or 0 on the primary
 * @param epoch was read from {@code server} before that instant
 * @param firstKeys those of the first {@link #createReadSet}
 */
record Snapshot(
    long position,
    long timeNanos,
    @Nullable ServerState server,
    long replicaCheckpoint,
    @Nullable UndoEpoch epoch,
    AtomicReference<@Nullable List<ReadKey>> firstKeys) {
  Snapshot(
      long position,
      long timeNanos,
      @Nullable ServerState server,
      long replicaCheckpoint,
      @Nullable UndoEpoch epoch) {
    this(position, timeNanos, server, replicaCheckpoint, epoch, new AtomicReference<>());
  }

  Snapshot(long position, long timeNanos) {
    this(position, timeNanos, null, 0, null);
  }

  Snapshot selectEarlier(Snapshot other) {
    return timeNanos - other.timeNanos <= 0 ? this : other;
  }

  /** Keys beyond those of the first call are a continuation (V11). */
  ReadSet createReadSet(Collection<ReadKey> keys) {
    List<ReadKey> keyList = List.copyOf(keys);
    List<ReadKey> earlierKeys = firstKeys.compareAndExchange(null, keyList);
    boolean isContinuation =
        earlierKeys != null
            && !earlierKeys.equals(keyList)
            && !new HashSet<>(earlierKeys).containsAll(keyList);
    return new ReadSet(position, replicaCheckpoint, keyList, isContinuation);
  }
}
