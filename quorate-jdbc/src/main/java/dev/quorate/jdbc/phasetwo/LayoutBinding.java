package dev.quorate.jdbc.phasetwo;

import dev.quorate.jdbc.catalog.Schema;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.dialect.Column.Trait;
import dev.quorate.jdbc.dialect.Identifier;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.undo.Change.Layout;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The columns of a recorded change in the table as it is now.
 *
 * @param columnIndexes the table's index of each column of the layout; -1 if it was dropped
 */
record LayoutBinding(Table table, List<Integer> columnIndexes) {
  /**
   * Resolves the names of {@code layout}.
   *
   * @throws UndoConflictException if the table, its key or a required column no longer exists
   */
  static LayoutBinding bindLayout(
      Session session, Schema schema, Layout layout, boolean requiresAllColumns)
      throws SQLException {
    Table table =
        schema
            .findTable(() -> session, layout.table())
            .orElseThrow(
                () -> new UndoConflictException("Table " + layout.table() + " was dropped"));
    List<Integer> columnIndexes = new ArrayList<>();
    for (String name : layout.columns()) {
      int columnIndex = table.findColumn(new Identifier(name, true));
      if (columnIndex < 0 && requiresAllColumns) {
        throw new UndoConflictException("Column " + name + " of " + table + " was dropped");
      }
      columnIndexes.add(columnIndex);
    }
    List<String> recordedKey = layout.columns().subList(0, layout.keyColumnCount());
    if (!table.getKey().getNames().equals(recordedKey)) {
      throw new UndoConflictException(
          "The key of "
              + table
              + " changed from "
              + recordedKey
              + " to "
              + table.getKey().getNames());
    }
    return new LayoutBinding(table, columnIndexes);
  }

  int getCounterIndex() {
    return columnIndexes.get(columnIndexes.size() - 1);
  }

  /** Returns the values of {@code image} that can be written, by column index. */
  Map<Integer, @Nullable Object> selectWritableValues(Tuple image) {
    Map<Integer, @Nullable Object> values = new LinkedHashMap<>();
    for (int position = 0; position < columnIndexes.size(); position++) {
      int columnIndex = columnIndexes.get(position);
      if (columnIndex >= 0 && !table.getColumn(columnIndex).hasTrait(Trait.GENERATED)) {
        values.put(columnIndex, image.getValue(position));
      }
    }
    return values;
  }
}
