package dev.quorate.client;

import java.util.Collection;
import java.util.List;

/**
 * The keys of one or more reads, which get one {@link ReadStatus}.
 *
 * @param position {@link Resource#getReadPosition} from before the database took the snapshot of
 *     the earliest of the reads (V4)
 * @param replicaCheckpoint if not 0, replaces {@code position} by the checkpoint that a read
 *     replica had stored before that snapshot (V10)
 * @param isContinuation whether other keys of the same snapshot are validated separately (V11)
 */
public record ReadSet(
    long position, long replicaCheckpoint, Collection<ReadKey> keys, boolean isContinuation) {
  public ReadSet {
    keys = List.copyOf(keys);
  }

  /** Describes all reads of one snapshot. */
  public ReadSet(long position, long replicaCheckpoint, Collection<ReadKey> keys) {
    this(position, replicaCheckpoint, keys, /* isContinuation= */ false);
  }

  /** Describes reads of the primary. */
  public ReadSet(long position, Collection<ReadKey> keys) {
    this(position, /* replicaCheckpoint= */ 0, keys);
  }
}
