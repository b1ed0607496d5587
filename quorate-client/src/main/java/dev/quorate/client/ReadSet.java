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
 * @param relatedKeys other keys of the same snapshot, which may match another branch of a writer
 *     (V11)
 * @param isContinuation whether the snapshot has further such keys
 * @param maxGrantIndex if not 0, the {@link CheckResult#logIndex} of a check that began after the
 *     database had taken the snapshots of all these reads (V11)
 */
public record ReadSet(
    long position,
    long replicaCheckpoint,
    Collection<ReadKey> keys,
    List<ReadKey> relatedKeys,
    boolean isContinuation,
    long maxGrantIndex) {
  public ReadSet {
    keys = List.copyOf(keys);
  }

  /** Describes all reads of one snapshot. */
  public ReadSet(long position, long replicaCheckpoint, Collection<ReadKey> keys) {
    this(
        position,
        replicaCheckpoint,
        keys,
        List.of(),
        /* isContinuation= */ false,
        /* maxGrantIndex= */ 0);
  }

  /** Describes reads of the primary. */
  public ReadSet(long position, Collection<ReadKey> keys) {
    this(position, /* replicaCheckpoint= */ 0, keys);
  }
}
