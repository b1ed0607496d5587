package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Some columns of a table, in a fixed order. */
public final class ColumnList {
  private final Table table;
  private final int[] indexes;
  private final List<String> names;

  ColumnList(Table table, int[] indexes) {
    this.table = table;
    this.indexes = indexes;
    names = Arrays.stream(indexes).mapToObj(index -> table.getColumn(index).name()).toList();
  }

  public int size() {
    return indexes.length;
  }

  /** Returns the table's index of the column at {@code position} in this list. */
  public int getIndex(int position) {
    return indexes[position];
  }

  public Column getColumn(int position) {
    return table.getColumn(indexes[position]);
  }

  public String getColumnSql(int position) {
    return table.getImageFormat().getColumnSql(indexes[position]);
  }

  public List<String> getNames() {
    return names;
  }

  public IntStream streamIndexes() {
    return Arrays.stream(indexes);
  }

  public boolean contains(int columnIndex) {
    for (int index : indexes) {
      if (index == columnIndex) {
        return true;
      }
    }
    return false;
  }

  /** Returns the values of these columns in a row image. */
  public Tuple selectValues(Tuple image) {
    return image.selectValues(indexes);
  }

  /** Returns the select list whose result {@link #readRows} reads. */
  String formatSelection() {
    StringJoiner selections = new StringJoiner(", ");
    for (int position = 0; position < indexes.length; position++) {
      selections.add(getColumn(position).codec().formatSelection(getColumnSql(position)));
    }
    return selections.toString();
  }

  List<Tuple> readRows(ResultSet result) throws SQLException {
    List<Tuple> rows = new ArrayList<>();
    while (result.next()) {
      rows.add(readValues(result, 1));
    }
    return rows;
  }

  /** Reads these columns from the current row, in which the first has {@code firstIndex}. */
  public Tuple readValues(ResultSet row, int firstIndex) throws SQLException {
    @Nullable Object[] values = new Object[indexes.length];
    for (int position = 0; position < values.length; position++) {
      values[position] = getColumn(position).codec().readValue(row, firstIndex + position);
    }
    return new Tuple(values);
  }

  /** Binds the leading values of {@code tuple}, one for each of these columns. */
  public SqlBuilder bindValues(SqlBuilder sql, Tuple tuple) {
    for (int position = 0; position < indexes.length; position++) {
      sql.addImageValue(getColumn(position).codec(), tuple.getValue(position));
    }
    return sql;
  }

  /**
   * Returns a predicate that matches {@code tupleCount} tuples, which {@code source} binds.
   *
   * @param qualifier empty, or a table's qualifier with its dot
   */
  public String formatPredicate(
      Dialect dialect, String qualifier, ColumnList source, int tupleCount) {
    return formatPredicate(dialect, index -> qualifier + getColumnSql(index), source, tupleCount);
  }

  /** Likewise, where {@code columnSql} gives the text of the column at each position. */
  public String formatPredicate(
      Dialect dialect, IntFunction<String> columnSql, ColumnList source, int tupleCount) {
    List<String> columns =
        IntStream.range(0, size())
            .mapToObj(
                index ->
                    source
                        .getColumn(index)
                        .codec()
                        .formatReference(columnSql.apply(index), getColumn(index).codec()))
            .toList();
    List<String> placeholders =
        IntStream.range(0, size())
            .mapToObj(index -> source.getColumn(index).codec().getPlaceholder())
            .toList();
    return switch (tupleCount) {
      case 0 -> "1 = 0";
      case 1 ->
          IntStream.range(0, size())
              .mapToObj(index -> columns.get(index) + " = " + placeholders.get(index))
              .collect(Collectors.joining(" AND "));
      default -> dialect.formatTuplePredicate(columns, placeholders, tupleCount);
    };
  }
}
