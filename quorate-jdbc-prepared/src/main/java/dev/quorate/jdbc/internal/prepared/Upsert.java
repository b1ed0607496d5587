package dev.quorate.jdbc.internal.prepared;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The rows of an {@code INSERT} with {@code ON CONFLICT DO UPDATE} or {@code ON DUPLICATE KEY
 * UPDATE}, of a {@code REPLACE}, or of a {@code MERGE}.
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

  /**
   * Returns one row that replaces the columns of {@code update}, with its conditions as the key.
   */
  static Upsert createFromUpdate(RowStatement update) {
    Map<String, String> sourcesByColumn = new HashMap<>();
    update.columns().forEach(column -> sourcesByColumn.put(column, ""));
    return new Upsert(List.of(), List.of(Map.of()), List.of(), sourcesByColumn)
        .replaceKey(Map.of(), update.conditions());
  }

  /**
   * Returns a copy whose key columns get their values from inserted columns, or from constants. The
   * inserted columns are renamed, because their names need not be those of the table.
   */
  Upsert replaceKey(
      Map<String, String> sourcesByKey, Map<String, RowStatement.Constant> constantsByKey) {
    List<String> names = insertedColumns.stream().map(RowStatement::normalizeName).toList();
    List<String> key = new ArrayList<>(sourcesByKey.keySet());
    key.addAll(constantsByKey.keySet());
    List<Map<Integer, RowStatement.Constant>> keyedRows = new ArrayList<>();
    for (Map<Integer, RowStatement.Constant> row : rows) {
      Map<Integer, RowStatement.Constant> keyedRow = new HashMap<>(row);
      for (int index = 0; index < key.size(); index++) {
        String source = sourcesByKey.get(key.get(index));
        RowStatement.Constant value =
            source == null
                ? constantsByKey.get(key.get(index))
                : row.get(names.indexOf(RowStatement.normalizeName(source)));
        if (value != null) {
          keyedRow.put(names.size() + index, value);
        }
      }
      keyedRows.add(keyedRow);
    }
    List<String> columns = new ArrayList<>();
    names.forEach(name -> columns.add("source." + name));
    columns.addAll(key);
    Map<String, String> renamedSources = new HashMap<>();
    sourcesByColumn.forEach(
        (column, source) -> renamedSources.put(column, source.isEmpty() ? "" : "source." + source));
    return new Upsert(columns, keyedRows, key, renamedSources);
  }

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
