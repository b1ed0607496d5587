package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.product.TableName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** The columns that a query may use, and those that it certainly returns, without row keys. */
final class ColumnUsage {
  private final Map<TableName, Set<String>> usedColumns = new HashMap<>();
  private final Map<TableName, Set<String>> returnedColumns = new HashMap<>();
  private boolean omitsColumn;

  void addUsedColumn(Table table, int columnIndex) {
    addColumn(usedColumns, table, columnIndex);
  }

  void addReturnedColumn(Table table, int columnIndex) {
    addColumn(returnedColumns, table, columnIndex);
  }

  /** Returns whether it returns all that {@code earlier} uses of the tables that it reads too. */
  boolean returnsColumnsOf(ColumnUsage earlier) {
    return earlier.usedColumns.entrySet().stream()
        .filter(entry -> usedColumns.containsKey(entry.getKey()))
        .allMatch(
            entry ->
                returnedColumns
                    .getOrDefault(entry.getKey(), Set.of())
                    .containsAll(entry.getValue()));
  }

  private static void addColumn(Map<TableName, Set<String>> columns, Table table, int index) {
    Set<String> names = columns.computeIfAbsent(table.getName(), absent -> new HashSet<>());
    String name = table.getColumn(index).name();
    if (!table.getKey().getNames().contains(name)) {
      names.add(name);
    }
  }

  /** Makes {@code table} count as read, even if the query names none of its columns. */
  void addTable(Table table) {
    usedColumns.computeIfAbsent(table.getName(), absent -> new HashSet<>());
  }

  /** Notes a visible column that the query does not return. */
  void recordOmittedColumn() {
    omitsColumn = true;
  }

  boolean returnsAllColumns() {
    return !omitsColumn && !returnedColumns.isEmpty();
  }
}
