package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.reads.ValueSource.ResultColumn;
import dev.quorate.jdbc.internal.session.Parameters;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The distinct values of some columns in the rows of a result that the application has seen. */
final class ReturnedValues {
  /** A column is absent if its values are unknown. NULL is omitted. */
  private final Map<ResultColumn, Set<Object>> valuesByColumn = new HashMap<>();

  private final List<ResultColumn> columns;
  private boolean hasRow;
  private boolean isFinished;

  ReturnedValues(List<ResultColumn> columns) {
    this.columns = columns;
    columns.forEach(column -> valuesByColumn.put(column, new LinkedHashSet<>()));
  }

  void addRow(ResultSet row) {
    for (ResultColumn column : columns) {
      Set<Object> values = valuesByColumn.get(column);
      if (values != null && !addValue(row, column, values)) {
        valuesByColumn.remove(column);
      }
    }
    hasRow = true;
  }

  void finishRows() {
    isFinished = true;
  }

  /** Returns whether some values are known, and further rows may add to them. */
  boolean isPartial() {
    return !isFinished && !valuesByColumn.isEmpty();
  }

  void discardValues() {
    valuesByColumn.clear();
  }

  /** Returns null if the values are unknown. */
  @Nullable Collection<Object> findValues(ResultColumn column, boolean needsAllRows) {
    return needsAllRows && !isFinished ? null : valuesByColumn.get(column);
  }

  private boolean addValue(ResultSet row, ResultColumn column, Set<Object> values) {
    try {
      String label = column.expectedLabel();
      if (!hasRow
          && label != null
          && !label.equals(row.getMetaData().getColumnLabel(column.index()))) {
        return false;
      }
      Object value = Parameters.normalizeValue(row.getObject(column.index()));
      if (value != null) {
        values.add(value);
      }
      // The MySQL drivers return true for every TINYINT(1) but 0.
      return !(value instanceof Boolean) && values.size() <= KeyComputation.MAX_TUPLE_COUNT;
    } catch (SQLException unreadable) {
      return false; // The application may never read this column, so it must not get the error.
    }
  }
}
