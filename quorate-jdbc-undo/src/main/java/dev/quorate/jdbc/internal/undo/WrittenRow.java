package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.Schema;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.undo.Change.RowChange;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row change with the definition of its table. */
public record WrittenRow(Table table, RowChange change, int statementIndex) {
  /** Returns the row changes of {@code record} in execution order, except in dropped tables. */
  static List<WrittenRow> listRows(Session session, Schema schema, UndoRecord record)
      throws SQLException {
    List<WrittenRow> rows = new ArrayList<>(record.statements().size());
    for (int index = 0; index < record.statements().size(); index++) {
      for (Change change : record.statements().get(index)) {
        if (change instanceof RowChange row) {
          Table table = schema.findTable(() -> session, row.layout().table()).orElse(null);
          if (table != null) {
            rows.add(new WrittenRow(table, row, index));
          }
        }
      }
    }
    return rows;
  }

  /** Returns the values of {@code columns} in an image, or null if one is omitted or NULL. */
  @Nullable Tuple findValues(@Nullable Tuple image, List<String> columns) {
    List<String> recorded = change.layout().columns();
    int[] positions = new int[columns.size()];
    for (int index = 0; index < positions.length; index++) {
      positions[index] = recorded.indexOf(columns.get(index));
      if (positions[index] < 0) {
        return null;
      }
    }
    if (image == null) {
      return null;
    }
    Tuple values = image.selectValues(positions);
    return values.containsNull() ? null : values;
  }
}
