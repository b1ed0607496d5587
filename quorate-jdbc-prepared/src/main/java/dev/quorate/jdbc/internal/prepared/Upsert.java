package dev.quorate.jdbc.internal.prepared;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows of an {@code INSERT} with {@code ON CONFLICT DO UPDATE} or {@code ON DUPLICATE KEY
 * UPDATE}, or of a {@code REPLACE}.
 *
 * @param insertedColumns empty if the statement has no column list
 * @param rows the constants of each row, by index in {@code insertedColumns}
 * @param conflictKey empty if any unique key can select the existing row
 * @param sourcesByColumn for each replaced column, the inserted column whose value it gets, or ""
 *     for a constant. It is empty for a {@code REPLACE}, which replaces all inserted columns
 */
record Upsert(
    List<String> insertedColumns,
    List<Map<Integer, RowStatement.Constant>> rows,
    List<String> conflictKey,
    Map<String, String> sourcesByColumn) {

  /** The quoted columns of a table in their order, and those of each unique key. */
  record TableDefinition(List<String> columns, List<List<String>> uniqueKeys) {}

  /** Returns an equivalent update for each row and each key that has only constants in that row. */
  List<RowStatement> listUpdates(String table, TableDefinition definition) {
    List<String> columns = insertedColumns.isEmpty() ? definition.columns() : insertedColumns;
    List<String> names = columns.stream().map(RowStatement::normalizeName).toList();
    List<List<String>> keys =
        conflictKey.isEmpty() ? definition.uniqueKeys() : List.of(conflictKey);
    List<RowStatement> updates = new ArrayList<>();
    for (Map<Integer, RowStatement.Constant> row : rows) {
      List<String> replacedColumns = new ArrayList<>();
      for (String column : sourcesByColumn.isEmpty() ? columns : sourcesByColumn.keySet()) {
        String source = RowStatement.normalizeName(sourcesByColumn.getOrDefault(column, column));
        if (source.isEmpty() || row.containsKey(names.indexOf(source))) {
          replacedColumns.add(column);
        }
      }
      for (List<String> key : keys) {
        Map<String, RowStatement.Constant> conditions = new LinkedHashMap<>();
        for (String column : key) {
          RowStatement.Constant value = row.get(names.indexOf(RowStatement.normalizeName(column)));
          if (value != null && value.parameterIndex() > 0) {
            conditions.put(column, value);
          }
        }
        if (conditions.size() == key.size()) {
          updates.add(RowStatement.createUpdate(table, replacedColumns, conditions));
        }
      }
    }
    return List.copyOf(updates);
  }
}
