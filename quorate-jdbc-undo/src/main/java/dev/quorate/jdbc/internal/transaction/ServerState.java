package dev.quorate.jdbc.internal.transaction;

import dev.quorate.jdbc.internal.undo.UndoEpoch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What was last read from one database server. An outdated value can only make a later query stale.
 * Thread-safe.
 */
final class ServerState {
  private static final long MAX_CHECKPOINT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final boolean isReplica;
  private volatile @Nullable UndoEpoch epoch;
  private volatile long checkpoint;
  private volatile long expiryNanos = System.nanoTime();

  ServerState(boolean isReplica) {
    this.isReplica = isReplica;
  }

  boolean isReplica() {
    return isReplica;
  }

  boolean isCheckpointExpired() {
    return System.nanoTime() - expiryNanos >= 0;
  }

  void recordCheckpoint(long checkpoint) {
    this.checkpoint = checkpoint;
    expiryNanos = System.nanoTime() + MAX_CHECKPOINT_AGE_NANOS;
  }

  void recordEpoch(UndoEpoch epoch) {
    this.epoch = epoch;
    recordCheckpoint(epoch.checkpoint());
  }

  /** A replica may lack undos that precede {@code clientPosition}, so it uses its checkpoint. */
  Snapshot createSnapshot(long clientPosition) {
    return isReplica
        ? new Snapshot(/* position= */ 0, System.nanoTime(), this, checkpoint, epoch)
        : new Snapshot(clientPosition, System.nanoTime(), this, /* replicaCheckpoint= */ 0, epoch);
  }
}
