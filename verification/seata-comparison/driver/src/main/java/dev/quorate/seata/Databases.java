package dev.quorate.seata;

import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.RowValues;
import java.util.List;

/** The databases of a workload, which all clients share. */
public sealed interface Databases permits MemoryDatabases, MariadbDatabases {
  /** Returns the rows of {@code database} by table index. Call it after the drain. */
  List<RowValues> readRows(Catalog.Database database);

  /** Counts the undo records that phase two did not delete. Call it after the drain. */
  long countRemainingUndoRecords();

  /** Returns the CPU time of the database processes. */
  long measureCpuTimeUs();
}
