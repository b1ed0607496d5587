package dev.quorate.testkit.participant.memory;

import dev.quorate.testkit.history.BranchWrite;

/** What one locally committed branch needs for its phase two. Its database's monitor guards it. */
final class MemoryUndoRecord {
  final long branchId;
  final BranchWrite write;

  /** By position in the write's rows: the before images, for a write that holds write locks. */
  final long[] beforeValues;

  MemoryUndoRecord(long branchId, BranchWrite write) {
    this.branchId = branchId;
    this.write = write;

    beforeValues = new long[write.rows().size()];
  }
}
