package dev.quorate.jdbc.capture;

import dev.quorate.jdbc.catalog.ColumnList;
import dev.quorate.jdbc.catalog.Table;
import dev.quorate.jdbc.catalog.Tuple;
import dev.quorate.jdbc.dialect.ForeignKey;
import dev.quorate.jdbc.sql.SqlErrors;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Set operations on the row images of one table. */
final class RowSets {
  private RowSets() {}

  /** Returns {@code images} without one row for each of {@code removed} that has the same key. */
  static List<Tuple> subtractRows(Table table, List<Tuple> images, List<Tuple> removed) {
    if (removed.isEmpty()) {
      return images;
    }
    Map<Tuple, Integer> removalCounts = new HashMap<>();
    removed.forEach(image -> removalCounts.merge(getIdentity(table, image), 1, Integer::sum));
    List<Tuple> remaining = new ArrayList<>();
    for (Tuple image : images) {
      if (removalCounts.merge(getIdentity(table, image), -1, Integer::sum) < 0) {
        remaining.add(image);
      }
    }
    return remaining;
  }

  private static Tuple getIdentity(Table table, Tuple image) {
    return table.getKey().size() == 0 ? image : table.getKey().selectValues(image);
  }

  /**
   * Refuses an update whose foreign-key action may have changed child rows without their images.
   */
  static void checkCascadingColumns(Table table, Tuple before, Tuple after) throws SQLException {
    for (ForeignKey foreignKey : table.getChildKeys()) {
      if (foreignKey.updateAction() != ForeignKey.Action.RESTRICT) {
        ColumnList columns = table.createColumnList(foreignKey.parentColumns());
        if (!columns.selectValues(before).equals(columns.selectValues(after))) {
          throw SqlErrors.createRefusal(
              "an update of "
                  + table
                  + "."
                  + String.join(", ", columns.getNames())
                  + ", which cascades to a foreign key");
        }
      }
    }
  }
}
