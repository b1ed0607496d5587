package dev.quorate.jdbc.internal.catalog;

import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ValueCodec;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.SQLException;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Addresses the rows of a table without a key by their values. Equal rows are interchangeable, so
 * such a table is a multiset. See journal/decisions/undo/statement-capture.md.
 */
public record KeylessRows(Table table) {
  private static final int MAX_COLUMN_COUNT = 8;
  private static final int MAX_VALUE_COUNT = 2_000;

  /**
   * Returns a predicate that an index can serve and that matches at least {@code images}, whatever
   * their unknown values are.
   *
   * @param qualifier empty, or a table's qualifier with its dot
   */
  public SqlBuilder composeScope(List<Tuple> images, String qualifier) {
    SqlBuilder scope = new SqlBuilder(images.isEmpty() ? "1 = 0" : "1 = 1");
    int columnCount = 0;
    for (int index = 0; index < table.getColumnCount() && columnCount < MAX_COLUMN_COUNT; index++) {
      Set<Tuple> values = new LinkedHashSet<>();
      for (Tuple image : images) {
        values.add(image.selectValues(new int[] {index}));
      }
      if (table.findComparison(index) != null
          && values.size() <= MAX_VALUE_COUNT
          && !values.contains(new Tuple(new Object[] {Parameters.UNKNOWN_VALUE}))) {
        appendValueList(scope, qualifier, index, values);
        columnCount++;
      }
    }
    return scope;
  }

  /** Reads and locks the rows in the {@linkplain #composeScope scope} of {@code images}. */
  public List<Tuple> lockScope(Session session, List<Tuple> images) throws SQLException {
    if (images.isEmpty()) {
      return List.of();
    }
    SqlBuilder query =
        new SqlBuilder(table.getImageQueryPrefix())
            .appendSql(composeScope(images, ""))
            .appendText(session.getDialect().getLockingClause(null));
    return session.executeSelect(query, table.getImageFormat()::readImages);
  }

  /** Returns a statement that deletes one of the rows that equal {@code image}. */
  public SqlBuilder composeDelete(Tuple image, Dialect dialect) {
    SqlBuilder predicate = composePredicate(image);
    String separator = " ORDER BY ";
    for (int index = 0; index < table.getColumnCount(); index++) {
      if (table.getColumn(index).hasTrait(Trait.ROW_ID)
          && image.getValue(index) instanceof Long rowId) {
        // VACUUM may have changed it, so it only chooses among equal rows.
        predicate.appendText(" ORDER BY _rowid_ <> ?").addLong(rowId);
      } else if (image.getValue(index) instanceof String value) {
        // A record of release 0.2 has fewer details, so this too only chooses among equal rows.
        String difference =
            table
                .getColumn(index)
                .codec()
                .formatRemainingDifference(table.getImageFormat().getColumnSql(index), value);
        if (difference != null) {
          predicate.appendText(separator + difference);
          separator = ", ";
        }
      }
    }
    return new SqlBuilder(dialect.formatSingleRowDelete(table.getSqlName(), predicate.getText()))
        .addBindings(predicate);
  }

  /** Returns a predicate that matches exactly the rows that equal {@code image}. */
  public SqlBuilder composePredicate(Tuple image) {
    SqlBuilder predicate = composeScope(List.of(image), "");
    ColumnList columns = table.getStoredColumns();
    for (int position = 0; position < columns.size(); position++) {
      ValueCodec codec = columns.getColumn(position).codec();
      String columnSql = columns.getColumnSql(position);
      Object value = image.getValue(columns.getIndex(position));
      if (value == null) {
        predicate.appendText(" AND " + codec.formatSelection(columnSql) + " IS NULL");
      } else if (!Parameters.UNKNOWN_VALUE.equals(value)) {
        predicate
            .appendText(" AND " + codec.formatExactComparison(columnSql))
            .addImageValue(codec, value);
      }
    }
    return predicate;
  }

  private void appendValueList(
      SqlBuilder scope, String qualifier, int columnIndex, Set<Tuple> values) {
    ValueCodec codec = table.getColumn(columnIndex).codec();
    String column = qualifier + table.getImageFormat().getColumnSql(columnIndex);
    scope.appendText(
        values.removeIf(Tuple::containsNull) ? " AND (" + column + " IS NULL" : " AND (1 = 0");
    if (!values.isEmpty()) {
      String placeholders =
          String.join(", ", Collections.nCopies(values.size(), codec.getPlaceholder()));
      scope.appendText(" OR " + column + " IN (" + placeholders + ")");
      values.forEach(value -> scope.addImageValue(codec, value.getValue(0)));
    }
    scope.appendText(")");
  }
}
