package dev.quorate.testkit.participant.memory;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.internal.participant.BatchExecution;
import dev.quorate.client.internal.participant.BranchStoreException;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.RecordWriter;
import dev.quorate.testkit.history.RowValues;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.InMemoryBranchStore;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.workload.Table;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Rows, undo records, barriers and the fencing term. Each synchronized method is one local
 * transaction.
 */
final class MemoryDatabase implements InMemoryBranchStore.Rows<MemoryUndoRecord> {
  private final Catalog catalog;
  private final ParticipantSettings settings;
  private final List<RowValues> tables;
  private final RecordWriter<DatabaseEntry> entryWriter;
  private final InMemoryBranchStore<MemoryUndoRecord> store = new InMemoryBranchStore<>(this);

  MemoryDatabase(
      Catalog catalog,
      Catalog.Database database,
      ParticipantSettings settings,
      Path historyDirectory) {
    this.catalog = catalog;
    this.settings = settings;
    tables = RowValues.createAll(catalog, database);
    entryWriter =
        new RecordWriter<>(DatabaseEntry.FORMAT, historyDirectory, database.name().value());
  }

  /**
   * Returns the position of a row of {@code write} that fits its lower bound but not its margin
   * (C2), or -1. The caller must hold this monitor until {@link #commitBranch}.
   */
  synchronized int findMarginConflict(BranchWrite write, List<Long> margins) {
    Table table = catalog.getTable(write.tableIndex());
    for (int position = 0;
        position < margins.size() && table.lowerBound().isPresent();
        position++) {
      long value = tables.get(write.tableIndex()).getValue(write.rows().getLong(position));
      long fall = margins.get(position) / TableLocks.UNITS_PER_VALUE - Math.max(0, write.operand());
      if (margins.get(position) != 0
          && write.checkPrecondition(table, value) == BranchResult.SUCCEEDED
          && value - fall < table.lowerBound().getAsLong()) {
        return position;
      }
    }
    return -1;
  }

  /** Writes all rows of {@code call} together with its undo record, or nothing. */
  synchronized BranchResult commitBranch(BranchCall call, long branchId) {
    if (store.hasBarrier(call.transactionId(), branchId)) {
      return BranchResult.FAILED;
    }
    BranchWrite write = call.write();
    LongList rows = write.rows();
    RowValues values = tables.get(write.tableIndex());
    for (int position = 0; position < rows.size(); position++) {
      BranchResult result =
          write.checkPrecondition(
              catalog.getTable(write.tableIndex()), values.getValue(rows.getLong(position)));
      if (result != BranchResult.SUCCEEDED) {
        return result;
      }
    }
    MemoryUndoRecord record = new MemoryUndoRecord(branchId, write);
    store.addRecord(call.transactionId(), record);
    for (int position = 0; position < rows.size(); position++) {
      long row = rows.getLong(position);
      record.beforeValues[position] = values.getValue(row);
      writeRow(
          call.transactionId(),
          call.branchIndex(),
          write,
          row,
          write.computeValue(record.beforeValues[position]));
    }
    return BranchResult.SUCCEEDED;
  }

  /** Like the wrapper, it stores a record without changes for a branch that only locks rows. */
  synchronized BranchResult commitLockingBranch(BranchCall call, long branchId) {
    if (store.hasBarrier(call.transactionId(), branchId)) {
      return BranchResult.FAILED;
    }
    BranchWrite write = call.write();
    store.addRecord(
        call.transactionId(),
        new MemoryUndoRecord(
            branchId,
            new BranchWrite(
                write.databaseIndex(), write.tableIndex(), write.statement(), 0, LongList.of())));
    return BranchResult.SUCCEEDED;
  }

  synchronized PhaseTwoReport applyBatch(PhaseTwoBatch batch) {
    return BatchExecution.applyBatch(store, batch, System::nanoTime);
  }

  synchronized long getTerm() {
    return store.getTerm();
  }

  synchronized int countUnsettledTransactions() {
    return store.getUnsettledIds().size();
  }

  @Override
  public long getBranchId(MemoryUndoRecord record) {
    return record.branchId;
  }

  @Override
  public void undoRecords(PhaseTwoBatch.Undo undo, List<MemoryUndoRecord> records) {
    if (undo.mode() == PhaseTwoBatch.UndoMode.VERIFY && !matchesAfterImages(records)) {
      throw new BranchStoreException(
          BranchStoreException.Kind.CONFLICT, "A row differs from its after image", null);
    }
    restoreRows(undo.transactionId(), records);
    auditOrder(undo.transactionId());
  }

  @Override
  public void confirmRecords(long transactionId, List<MemoryUndoRecord> records) {
    throw new IllegalStateException(
        "Transaction " + TransactionIds.format(transactionId) + " has no deferred work to confirm");
  }

  @Override
  public void onRecordsDeleted(long transactionId, List<MemoryUndoRecord> records) {
    auditOrder(transactionId);
  }

  /** Appends the changed rows and the remaining undo records to the audit entries. */
  synchronized void exportContent() {
    for (Table table : catalog.getWorkload().tables()) {
      tables
          .get(table.index())
          .visitChangedRows(
              (row, value) ->
                  entryWriter.writeRecord(new DatabaseEntry.Row(table.index(), row, value)));
    }
    store
        .getUnsettledIds()
        .forEach(id -> entryWriter.writeRecord(new DatabaseEntry.UndoRecord(id)));
    entryWriter.flush();
  }

  synchronized void close() {
    entryWriter.close();
  }

  /** Compares each write-locked row with the after image of the transaction's last write to it. */
  private boolean matchesAfterImages(List<MemoryUndoRecord> records) {
    record RowKey(int tableIndex, long row) {}
    Set<RowKey> laterRows = new HashSet<>();
    for (MemoryUndoRecord record : records.reversed()) {
      BranchWrite write = record.write;
      for (int position = 0; position < write.rows().size(); position++) {
        long row = write.rows().getLong(position);
        if (laterRows.add(new RowKey(write.tableIndex(), row))
            && !settings.takesReservations(write)
            && tables.get(write.tableIndex()).getValue(row)
                != write.computeValue(record.beforeValues[position])) {
          return false;
        }
      }
    }
    return true;
  }

  private void restoreRows(long transactionId, List<MemoryUndoRecord> records) {
    for (MemoryUndoRecord record : records.reversed()) {
      BranchWrite write = record.write;
      for (int position = 0; position < write.rows().size(); position++) {
        long row = write.rows().getLong(position);
        if (!settings.takesReservations(write)) {
          writeRow(
              transactionId, DatabaseEntry.PHASE_TWO, write, row, record.beforeValues[position]);
        } else {
          addDelta(transactionId, DatabaseEntry.PHASE_TWO, write, row, -write.operand());
        }
      }
    }
  }

  private void auditOrder(long transactionId) {
    if (settings.audited()) {
      entryWriter.writeRecord(new DatabaseEntry.AuditedOrder(transactionId, store.getTerm()));
    }
  }

  private void addDelta(
      long transactionId, int branchIndex, BranchWrite write, long row, long delta) {
    writeRow(
        transactionId,
        branchIndex,
        write,
        row,
        tables.get(write.tableIndex()).getValue(row) + delta);
  }

  private void writeRow(
      long transactionId, int branchIndex, BranchWrite write, long row, long value) {
    RowValues values = tables.get(write.tableIndex());
    if (settings.audited()) {
      entryWriter.writeRecord(
          new DatabaseEntry.AuditedWrite(
              transactionId,
              branchIndex,
              HistoryClock.getTimeUs(),
              write.tableIndex(),
              row,
              values.getValue(row),
              value));
    }
    values.setValue(row, value);
  }
}
