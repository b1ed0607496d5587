package dev.quorate.testkit.participant.memory;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.RecordWriter;
import dev.quorate.testkit.history.RowValues;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.workload.Table;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Rows, undo records, barriers and the fencing term. Each method is one local transaction. */
final class MemoryDatabase {
  private final Catalog catalog;
  private final ParticipantSettings settings;
  private final List<RowValues> tables;
  private final RecordWriter<DatabaseEntry> entryWriter;
  private final Long2ObjectOpenHashMap<MemoryUndoRecord> lastUndoRecords =
      new Long2ObjectOpenHashMap<>();
  private final Set<PhaseTwoBatch.EndedBranch> barriers = new HashSet<>();
  private long term;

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

  /** Writes all rows of {@code call} together with its undo record, or nothing. */
  synchronized BranchResult commitBranch(BranchCall call, long branchId) {
    if (!barriers.isEmpty()
        && barriers.contains(new PhaseTwoBatch.EndedBranch(call.transactionId(), branchId))) {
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
    MemoryUndoRecord record =
        new MemoryUndoRecord(branchId, write, lastUndoRecords.get(call.transactionId()));
    lastUndoRecords.put(call.transactionId(), record);
    if (settings.defersWrite(write)) {
      record.deferredPositions = new BitSet();
      record.deferredPositions.set(0, rows.size());
      return BranchResult.SUCCEEDED;
    }
    for (int position = 0; position < rows.size(); position++) {
      long row = rows.getLong(position);
      if (!settings.takesReservations(write)) {
        applyOwnCredits(call, record.previous, row);
      }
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

  synchronized PhaseTwoReport applyBatch(PhaseTwoBatch batch) {
    if (batch.term() < term) {
      return new PhaseTwoReport.Fenced(term);
    }
    term = batch.term();
    List<Long> missingRecordIds = new ArrayList<>();
    List<PhaseTwoReport.Conflict> conflicts = new ArrayList<>();
    for (long transactionId : batch.cleanupTransactionIds()) {
      if (!deleteRecords(transactionId)) {
        missingRecordIds.add(transactionId);
      }
    }
    for (long transactionId : batch.confirmTransactionIds()) {
      applyCredits(transactionId);
      if (!deleteRecords(transactionId)) {
        missingRecordIds.add(transactionId);
      }
    }
    for (PhaseTwoBatch.Undo undo : batch.undos()) {
      if (writeBarriers(undo) < undo.preparedBranchCount()) {
        missingRecordIds.add(undo.transactionId());
      }
      if (undo.mode() == PhaseTwoBatch.UndoMode.VERIFY
          && !matchesAfterImages(undo.transactionId())) {
        conflicts.add(
            new PhaseTwoReport.Conflict(
                undo.transactionId(), "A row differs from its after image"));
        continue;
      }
      if (undo.mode() != PhaseTwoBatch.UndoMode.KEEP) {
        restoreRows(undo.transactionId());
      }
      deleteRecords(undo.transactionId());
    }
    batch.endedBranches().forEach(barriers::remove);
    return new PhaseTwoReport.Applied(
        List.of(), conflicts, batch.isFirstDelivery() ? missingRecordIds : List.of());
  }

  synchronized long getTerm() {
    return term;
  }

  synchronized int countUnsettledTransactions() {
    return lastUndoRecords.size();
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
    lastUndoRecords
        .keySet()
        .forEach(id -> entryWriter.writeRecord(new DatabaseEntry.UndoRecord(id)));
    entryWriter.flush();
  }

  synchronized void close() {
    entryWriter.close();
  }

  /** A write lock first turns the transaction's own deferred credits into ordinary writes. */
  private void applyOwnCredits(BranchCall call, @Nullable MemoryUndoRecord lastRecord, long row) {
    for (MemoryUndoRecord record = lastRecord; record != null; record = record.previous) {
      if (record.deferredPositions != null
          && record.write.tableIndex() == call.write().tableIndex()) {
        int position = record.write.rows().indexOf(row);
        if (position >= 0 && record.isDeferred(position)) {
          requireNonNull(record.deferredPositions).clear(position);
          addDelta(
              call.transactionId(), call.branchIndex(), record.write, row, record.write.operand());
        }
      }
    }
  }

  private void applyCredits(long transactionId) {
    for (MemoryUndoRecord record = lastUndoRecords.get(transactionId);
        record != null;
        record = record.previous) {
      BranchWrite write = record.write;
      for (int position = 0; position < write.rows().size(); position++) {
        if (record.isDeferred(position)) {
          addDelta(
              transactionId,
              DatabaseEntry.PHASE_TWO,
              write,
              write.rows().getLong(position),
              write.operand());
        }
      }
    }
  }

  /** Blocks the unvoted branches that have no undo record, and returns the number of records. */
  private int writeBarriers(PhaseTwoBatch.Undo undo) {
    LongList recordedBranchIds = new LongArrayList();
    for (MemoryUndoRecord record = lastUndoRecords.get(undo.transactionId());
        record != null;
        record = record.previous) {
      recordedBranchIds.add(record.branchId);
    }
    for (long branchId : undo.unvotedBranchIds()) {
      if (!recordedBranchIds.contains(branchId)) {
        barriers.add(new PhaseTwoBatch.EndedBranch(undo.transactionId(), branchId));
      }
    }
    return recordedBranchIds.size();
  }

  /** Compares each write-locked row with the after image of the transaction's last write to it. */
  private boolean matchesAfterImages(long transactionId) {
    record RowKey(int tableIndex, long row) {}
    Set<RowKey> laterRows = new HashSet<>();
    for (MemoryUndoRecord record = lastUndoRecords.get(transactionId);
        record != null;
        record = record.previous) {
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

  private void restoreRows(long transactionId) {
    for (MemoryUndoRecord record = lastUndoRecords.get(transactionId);
        record != null;
        record = record.previous) {
      BranchWrite write = record.write;
      for (int position = 0; position < write.rows().size(); position++) {
        long row = write.rows().getLong(position);
        if (!settings.takesReservations(write)) {
          writeRow(
              transactionId, DatabaseEntry.PHASE_TWO, write, row, record.beforeValues[position]);
        } else if (!record.isDeferred(position)) {
          addDelta(transactionId, DatabaseEntry.PHASE_TWO, write, row, -write.operand());
        }
      }
    }
  }

  private boolean deleteRecords(long transactionId) {
    boolean hadRecords = lastUndoRecords.remove(transactionId) != null;
    if (hadRecords && settings.audited()) {
      entryWriter.writeRecord(new DatabaseEntry.AuditedOrder(transactionId, term));
    }
    return hadRecords;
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
