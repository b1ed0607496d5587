package dev.quorate.testkit.participant;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.internal.participant.BranchStore;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;

/**
 * The records, barriers and term of a stand-in for a database. Each method takes effect at once or
 * fails without an effect. It is not thread-safe.
 */
public final class InMemoryBranchStore<R> implements BranchStore<R> {
  /** The rows that the records describe. */
  public interface Rows<R> {
    long getBranchId(R record);

    void undoRecords(Undo undo, List<R> records);

    void confirmRecords(long transactionId, List<R> records);

    /** Follows the deletion of records that were not applied. */
    void onRecordsDeleted(long transactionId, List<R> records);
  }

  private final Rows<R> rows;
  private final Long2ObjectMap<List<R>> records = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<LongSet> barriers = new Long2ObjectOpenHashMap<>();
  private long term;

  public InMemoryBranchStore(Rows<R> rows) {
    this.rows = rows;
  }

  public long getTerm() {
    return term;
  }

  /** Returns a live view of the transactions that have a record. */
  public LongSet getUnsettledIds() {
    return records.keySet();
  }

  /** Returns a transaction's records in the sequence of their local commits. */
  public List<R> getRecords(long transactionId) {
    return records.getOrDefault(transactionId, List.of());
  }

  public boolean hasBarrier(long transactionId, long branchId) {
    return getBarriers(transactionId).contains(branchId);
  }

  public void addRecord(long transactionId, R record) {
    records.computeIfAbsent(transactionId, _ -> new ArrayList<>(1)).add(record);
  }

  /** Reverts the latest {@link #addRecord} of a transaction, and returns its record. */
  public R removeLastRecord(long transactionId) {
    R record = getRecords(transactionId).removeLast();
    if (getRecords(transactionId).isEmpty()) {
      records.remove(transactionId);
    }
    return record;
  }

  @Override
  public long beginTransaction(long batchTerm, boolean isLastAttempt) {
    term = Math.max(term, batchTerm);
    return term;
  }

  @Override
  public void insertBarrier(long transactionId, long branchId) {
    if (getRecords(transactionId).stream().noneMatch(each -> rows.getBranchId(each) == branchId)) {
      barriers.computeIfAbsent(transactionId, _ -> new LongArraySet(1)).add(branchId);
    }
  }

  @Override
  public List<StoredBranch<R>> claimBranches(long transactionId) {
    List<StoredBranch<R>> branches = new ArrayList<>();
    getRecords(transactionId)
        .forEach(each -> branches.add(new StoredBranch<>(rows.getBranchId(each), each)));
    getBarriers(transactionId)
        .forEach(branchId -> branches.add(new StoredBranch<>(branchId, null)));
    return branches;
  }

  @Override
  public void undoRecords(Undo undo, List<R> claimed) {
    rows.undoRecords(undo, claimed);
    replaceByBarriers(undo.transactionId(), claimed);
  }

  @Override
  public void confirmRecords(long transactionId, List<R> claimed) {
    rows.confirmRecords(transactionId, claimed);
    replaceByBarriers(transactionId, claimed);
  }

  /** Deferred work has no lasting conflict here, so none is dropped. */
  @Override
  public void confirmRecordsSkippingConflicts(long transactionId, List<R> claimed) {
    confirmRecords(transactionId, claimed);
  }

  @Override
  public void deleteRecords(List<Long> transactionIds) {
    for (long transactionId : transactionIds) {
      if (records.remove(transactionId) instanceof List<R> deleted) {
        rows.onRecordsDeleted(transactionId, deleted);
      }
    }
  }

  @Override
  public void deleteBarriers(List<EndedBranch> branches) {
    for (EndedBranch branch : branches) {
      if (barriers.get(branch.transactionId()) instanceof LongSet branchIds
          && branchIds.remove(branch.branchId())
          && branchIds.isEmpty()) {
        barriers.remove(branch.transactionId());
      }
    }
  }

  private LongSet getBarriers(long transactionId) {
    return barriers.getOrDefault(transactionId, LongSet.of());
  }

  private void replaceByBarriers(long transactionId, List<R> applied) {
    records.remove(transactionId);
    applied.forEach(record -> insertBarrier(transactionId, rows.getBranchId(record)));
  }
}
