package dev.quorate.jdbc.internal.undo;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.WriteKind;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The values of {@code ON UPDATE CURRENT_TIMESTAMP} columns. An update whose other values are known
 * and that could not assign the time itself records the old one, and one query per table reads the
 * new ones before the commit.
 */
final class UpdateTimes {
  private UpdateTimes() {}

  /**
   * Corrects the last change of each row. An undo does not compare a time that is left unchanged.
   */
  static void readTimes(Session session, Schema schema, UndoRecord record) throws SQLException {
    if (session.getDialect().supportsReturning(WriteKind.UPDATE)) {
      return;
    }
    List<WrittenRow> writtenRows = WrittenRow.listRows(session, schema, record);
    if (!hasUnreadTime(writtenRows)) {
      return;
    }
    Map<Table, Map<Tuple, WrittenRow>> lastChanges = new LinkedHashMap<>();
    for (WrittenRow row : writtenRows) {
      lastChanges
          .computeIfAbsent(row.table(), table -> new LinkedHashMap<>())
          .put(row.change().getKey(), row);
    }
    IdentityHashMap<Change, Change> corrections = new IdentityHashMap<>();
    for (Map.Entry<Table, Map<Tuple, WrittenRow>> entry : lastChanges.entrySet()) {
      Table table = entry.getKey();
      Map<Tuple, WrittenRow> rows = entry.getValue();
      rows.values().removeIf(row -> listUnreadPositions(row).isEmpty());
      if (rows.isEmpty()) {
        continue;
      }
      ColumnList columns = table.getUpdateTimeColumns();
      int[] keyPositions = IntStream.range(0, table.getKey().size()).toArray();
      for (Tuple values : table.lockValues(session, columns, List.copyOf(rows.keySet()))) {
        WrittenRow row = requireNonNull(rows.get(values.selectValues(keyPositions)));
        RowChange change = row.change();
        @Nullable Object[] after = requireNonNull(change.after()).copyValues();
        for (int position : listUnreadPositions(row)) {
          after[position] =
              values.getValue(columns.getNames().indexOf(change.layout().columns().get(position)));
        }
        corrections.put(change, new RowChange(change.layout(), change.before(), new Tuple(after)));
      }
    }
    if (!corrections.isEmpty()) {
      record
          .statements()
          .replaceAll(
              changes ->
                  changes.stream()
                      .map(change -> corrections.getOrDefault(change, change))
                      .toList());
    }
  }

  private static boolean hasUnreadTime(List<WrittenRow> rows) {
    for (WrittenRow row : rows) {
      if (row.table().findColumnWith(Trait.AUTO_UPDATED) >= 0
          && !listUnreadPositions(row).isEmpty()) {
        return true;
      }
    }
    return false;
  }

  private static List<Integer> listUnreadPositions(WrittenRow row) {
    Tuple before = row.change().before();
    Tuple after = row.change().after();
    List<Integer> positions = new ArrayList<>(0);
    for (int position = 0; before != null && after != null && position < after.size(); position++) {
      int columnIndex = before.hasSameValue(after, position) ? findColumn(row, position) : -1;
      if (columnIndex >= 0 && row.table().getColumn(columnIndex).hasTrait(Trait.AUTO_UPDATED)) {
        positions.add(position);
      }
    }
    return positions;
  }

  private static int findColumn(WrittenRow row, int position) {
    return row.table()
        .findColumn(new Identifier(row.change().layout().columns().get(position), true));
  }
}
