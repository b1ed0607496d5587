package dev.quorate.client.tcc;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.internal.participant.BranchStore;
import dev.quorate.client.internal.participant.BranchStoreException;
import java.util.ArrayList;
import java.util.List;

/** A {@link TccStore} and its actions, for the orders of one {@code term}. */
record TccBranchStore(TccStore store, BranchFinisher finisher, long term)
    implements BranchStore<BranchRecord> {
  /** The store has no transactions. It compares the term whenever it leases a callback. */
  @Override
  public long beginTransaction(long batchTerm, boolean isLastAttempt) {
    return batchTerm;
  }

  @Override
  public void insertBarrier(long transactionId, long branchId) {
    store.insertRecord(BranchRecord.createBarrier(transactionId, branchId));
  }

  @Override
  public List<StoredBranch<BranchRecord>> claimBranches(long transactionId) {
    return store.readRecords(transactionId).stream()
        .map(
            record ->
                new StoredBranch<BranchRecord>(
                    record.branchId(), record.isBarrier() ? null : record))
        .toList();
  }

  @Override
  public void undoRecords(Undo undo, List<BranchRecord> records) {
    for (int index = records.size() - 1; index >= 0; index--) {
      BranchRecord record = records.get(index);
      if (record.progress().cancelCount() == 0 && !finisher.cancelBranch(record, term)) {
        throw createBlockedFailure(record);
      }
    }
  }

  @Override
  public void confirmRecords(long transactionId, List<BranchRecord> records) {
    List<BranchRecord> lostRecords = confirmIntactRecords(records);
    if (!lostRecords.isEmpty()) {
      throw new BranchStoreException(
          BranchStoreException.Kind.CONFLICT,
          "The store has lost the result of the tries %s. Confirm them by hand, and choose keep"
              .formatted(lostRecords.stream().map(ActionRegistry::formatIdempotencyKey).toList()),
          null);
    }
  }

  @Override
  public void confirmRecordsSkippingConflicts(long transactionId, List<BranchRecord> records) {
    for (BranchRecord lost : confirmIntactRecords(records)) {
      if (!store.replaceRecord(lost.toBarrier(), term)) {
        throw createBlockedFailure(lost);
      }
    }
  }

  /** Returns the other records. A try's result precedes its vote, so only a restore can lose it. */
  private List<BranchRecord> confirmIntactRecords(List<BranchRecord> records) {
    List<BranchRecord> lostRecords = new ArrayList<>();
    for (BranchRecord record : records) {
      if (record.tryState() == BranchRecord.TryState.RUNNING) {
        lostRecords.add(record);
      } else if (!finisher.confirmBranch(record, term)) {
        throw createBlockedFailure(record);
      }
    }
    return lostRecords;
  }

  @Override
  public void deleteRecords(List<Long> transactionIds) {
    for (long transactionId : transactionIds) {
      for (BranchRecord record : store.readRecords(transactionId)) {
        if (!record.isBarrier()) {
          store.deleteRecord(record);
        }
      }
    }
  }

  @Override
  public void deleteBarriers(List<EndedBranch> branches) {
    store.deleteBarriers(branches);
  }

  private static BranchStoreException createBlockedFailure(BranchRecord record) {
    return new BranchStoreException(
        BranchStoreException.Kind.BLOCKED,
        "A callback of " + record.actionName() + " has failed or is running",
        null);
  }
}
