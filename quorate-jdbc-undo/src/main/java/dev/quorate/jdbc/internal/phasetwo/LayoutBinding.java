package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.session.Parameters;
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
  int getCounterIndex() {
    return columnIndexes.get(columnIndexes.size() - 1);
  }

  /** Returns the layout's columns of {@code row}, with NULL for a dropped or unknown one. */
  Tuple selectLayout(Tuple row) {
    return new Tuple(
        columnIndexes.stream()
            .map(
                index ->
                    index < 0 || Parameters.UNKNOWN_VALUE.equals(row.getValue(index))
                        ? null
                        : row.getValue(index))
            .toArray());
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
