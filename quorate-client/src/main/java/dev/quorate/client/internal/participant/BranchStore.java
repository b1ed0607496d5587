package dev.quorate.client.internal.participant;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A resource's fencing term, and at most one row for each branch: a record or a barrier. Every
 * method reports a failure as a {@link BranchStoreException}.
 *
 * @param <R> what a branch stores for its undo or confirm
 */
public interface BranchStore<R> {
  /** A branch's row. Its {@code record} is null in a barrier. */
  record StoredBranch<R>(long branchId, @Nullable R record) {}

  /**
   * Raises the stored term to {@code term} unless it is higher, begins a local transaction during
   * which it cannot rise, and returns it.
   *
   * @param isLastAttempt true if the transaction's one order has just failed, so that the store
   *     uses no cache and tries its slower methods
   */
  long beginTransaction(long term, boolean isLastAttempt);

  /** Does nothing in a store whose other methods are durable when they return. */
  default void commitTransaction() {}

  /** Ends the local transaction, if one is open. */
  default void rollBackTransaction() {}

  /** Makes a later local commit of the branch fail. Does nothing if the branch has a row. */
  void insertBarrier(long transactionId, long branchId);

  /**
   * Returns a transaction's rows, with the records in the sequence of their local commits. No other
   * instance applies them at the same time (R10).
   */
  List<StoredBranch<R>> claimBranches(long transactionId);

  /** Reverses {@code records}, the last one first, and replaces them by barriers. */
  void undoRecords(Undo undo, List<R> records);

  /** Applies the deferred work of {@code records}, and replaces them by barriers. */
  void confirmRecords(long transactionId, List<R> records);

  /** Like {@link #confirmRecords}, and drops each part of the work that has a conflict. */
  default void confirmRecordsSkippingConflicts(long transactionId, List<R> records) {
    try {
      confirmRecords(transactionId, records);
    } catch (BranchStoreException failure) {
      if (failure.getKind() != BranchStoreException.Kind.CONFLICT) {
        throw failure;
      }
      deleteRecords(List.of(transactionId));
    }
  }

  /** Returns the transaction id of each record of {@code transactionIds}, without barriers. */
  default List<Long> listRecords(List<Long> transactionIds) {
    List<Long> foundIds = new ArrayList<>();
    for (long transactionId : transactionIds) {
      for (StoredBranch<R> branch : claimBranches(transactionId)) {
        if (branch.record() != null) {
          foundIds.add(transactionId);
        }
      }
    }
    return foundIds;
  }

  /** Returns whether {@link #combineUndos} is supported. */
  default boolean canCombineUndos() {
    return false;
  }

  /**
   * Precedes the claims of {@code transactionIds}, and lets the open local transaction apply their
   * undos together, as late as its commit. A failure then belongs to no particular transaction.
   */
  default void combineUndos(List<Long> transactionIds) {
    throw new UnsupportedOperationException("This store applies each undo by itself");
  }

  /** Deletes records and no barrier. */
  void deleteRecords(List<Long> transactionIds);

  /** Deletes the records of a rolled-back transaction without an undo, and returns their number. */
  default int discardRecords(long transactionId) {
    int recordCount = listRecords(List.of(transactionId)).size();
    deleteRecords(List.of(transactionId));
    return recordCount;
  }

  /** Deletes barriers and no record. */
  void deleteBarriers(List<EndedBranch> branches);
}
