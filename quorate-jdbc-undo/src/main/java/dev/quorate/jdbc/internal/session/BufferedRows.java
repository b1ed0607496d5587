package dev.quorate.jdbc.internal.session;

import java.sql.Blob;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The result of RETURNING or the generated keys of a write. They are read in full, because the
 * local commit may precede the application's reads, and a replay must compare them.
 */
public record BufferedRows(List<ColumnDescription> columns, List<List<Cell>> rows) {
  public static final BufferedRows EMPTY = new BufferedRows(List.of(), List.of());

  /** The result-set metadata of one column. */
  public record ColumnDescription(
      String label, int jdbcType, String typeName, int precision, int scale) {}

  /**
   * One value as the driver's {@code getObject} and {@code getString} return it.
   *
   * @param exactText differs from {@code text} where the driver's conversion loses information
   */
  public record Cell(@Nullable Object value, @Nullable String text, @Nullable String exactText) {
    public Cell(@Nullable Object value, @Nullable String text) {
      this(value, text, text);
    }

    public boolean isNull() {
      return value == null && text == null;
    }
  }

  /** Returns an empty buffer for the columns of {@code source} from {@code firstIndex} on. */
  public static BufferedRows describeColumns(ResultSet source, int firstIndex) throws SQLException {
    ResultSetMetaData metadata = source.getMetaData();
    List<ColumnDescription> columns = new ArrayList<>();
    for (int index = firstIndex; index <= metadata.getColumnCount(); index++) {
      columns.add(
          new ColumnDescription(
              metadata.getColumnLabel(index),
              metadata.getColumnType(index),
              metadata.getColumnTypeName(index),
              metadata.getPrecision(index),
              metadata.getScale(index)));
    }
    return new BufferedRows(columns, new ArrayList<>());
  }

  public static BufferedRows readAll(ResultSet source) throws SQLException {
    BufferedRows buffer = describeColumns(source, 1);
    while (source.next()) {
      buffer.addCurrentRow(source, 1);
    }
    return buffer;
  }

  /** Returns the rows of all {@code parts}, which have the same columns unless they are empty. */
  public static BufferedRows concatenate(List<BufferedRows> parts) {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    List<ColumnDescription> columns = List.of();
    List<List<Cell>> rows = new ArrayList<>();
    for (BufferedRows part : parts) {
      columns = columns.isEmpty() ? part.columns : columns;
      rows.addAll(part.rows);
    }
    return new BufferedRows(columns, rows);
  }

  /** Returns one row for each of the generated {@code values}. */
  public static BufferedRows createKeys(String label, List<?> values) {
    return new BufferedRows(
        List.of(new ColumnDescription(label, Types.BIGINT, "BIGINT", 20, 0)),
        values.stream().map(value -> List.of(new Cell(value, String.valueOf(value)))).toList());
  }

  public BufferedRows selectRows(int firstIndex, long maxRowCount) {
    int startIndex = Math.min(firstIndex, rows.size());
    int rowCount = (int) Math.min(rows.size() - startIndex, maxRowCount);
    return rowCount == rows.size()
        ? this
        : new BufferedRows(columns, List.copyOf(rows.subList(startIndex, startIndex + rowCount)));
  }

  public void addCurrentRow(ResultSet source, int firstIndex) throws SQLException {
    List<Cell> cells = new ArrayList<>(columns.size());
    for (int index = firstIndex; index < firstIndex + columns.size(); index++) {
      Object value;
      try {
        value = source.getObject(index);
      } catch (SQLException unconvertible) {
        value = null; // As for a money value of 1,000. Only a getter of this column fails.
      }
      String text = source.getString(index);
      String typeName = columns.get(index - firstIndex).typeName();
      if (value instanceof Blob) { // Its text omits bytes, and the application can change it.
        cells.add(
            new Cell(value, text, Base64.getEncoder().encodeToString(source.getBytes(index))));
        continue;
      }
      // MariaDB's driver moves a time out of a gap of the JVM's time zone, in the text too.
      boolean mayBeShifted = value instanceof Timestamp && typeName.matches("DATETIME|TIMESTAMP");
      cells.add(
          new Cell(
              value,
              text,
              mayBeShifted ? source.getObject(index, LocalDateTime.class).toString() : text));
    }
    rows.add(cells);
  }

  /** Compares by text, and binary values by content, since drivers' own classes lack equality. */
  public boolean hasSameValues(BufferedRows other) {
    if (rows.size() != other.rows.size() || columns.size() != other.columns.size()) {
      return false;
    }
    for (int rowIndex = 0; rowIndex < rows.size(); rowIndex++) {
      for (int columnIndex = 0; columnIndex < columns.size(); columnIndex++) {
        Cell left = rows.get(rowIndex).get(columnIndex);
        Cell right = other.rows.get(rowIndex).get(columnIndex);
        boolean isEqual =
            left.value instanceof byte[]
                ? Objects.deepEquals(left.value, right.value)
                : Objects.equals(left.exactText, right.exactText);
        if (!isEqual) {
          return false;
        }
      }
    }
    return true;
  }
}
