package dev.quorate.seata;

import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.RowValues;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Rows and undo records in memory. Only Seata's global locks isolate the transactions. */
public final class MemoryDatabases implements Databases {
  private record BeforeImage(RowValues table, long row, long value) {}

  private final Catalog catalog;
  private final List<List<RowValues>> tablesByDatabase;
  private final Map<TrackedTransaction, List<BeforeImage>> undoRecords = new ConcurrentHashMap<>();

  MemoryDatabases(Catalog catalog) {
    this.catalog = catalog;
    tablesByDatabase =
        catalog.listDatabases().stream()
            .map(database -> RowValues.createAll(catalog, database))
            .toList();
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /** Applies {@code write}, whose locks are granted. After a failure the caller must roll back. */
  public BranchResult applyWrite(TrackedTransaction transaction, BranchWrite write) {
    RowValues table = tablesByDatabase.get(write.databaseIndex()).get(write.tableIndex());
    synchronized (transaction) {
      if (transaction.isUndone()) {
        return BranchResult.FAILED;
      }
      List<BeforeImage> images = undoRecords.computeIfAbsent(transaction, _ -> new ArrayList<>());
      synchronized (table) {
        for (long row : write.rows()) {
          long value = table.getValue(row);
          BranchResult result =
              write.checkPrecondition(catalog.getTable(write.tableIndex()), value);
          if (result != BranchResult.SUCCEEDED) {
            return result;
          }
          images.add(new BeforeImage(table, row, value));
          table.setValue(row, write.computeValue(value));
        }
      }
    }
    return BranchResult.SUCCEEDED;
  }

  public void commitWrites(TrackedTransaction transaction) {
    undoRecords.remove(transaction);
  }

  /** Restores the rows of all branches at the first order, and refuses later writes. */
  public void undoWrites(TrackedTransaction transaction) {
    synchronized (transaction) {
      transaction.markUndone();
      for (BeforeImage image : undoRecords.getOrDefault(transaction, List.of()).reversed()) {
        synchronized (image.table) {
          image.table.setValue(image.row, image.value);
        }
      }
      undoRecords.remove(transaction);
    }
  }

  @Override
  public List<RowValues> readRows(Catalog.Database database) {
    return tablesByDatabase.get(database.index());
  }

  @Override
  public long countRemainingUndoRecords() {
    return undoRecords.size();
  }

  @Override
  public long measureCpuTimeUs() {
    return 0;
  }
}
