package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.ConstraintControl;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.StringJoiner;

/**
 * Reads the rows of a small batch of inserts with one index lookup for each key. For a list of
 * keys, PostgreSQL scans a new table, and keeps that plan while the table grows until its next
 * ANALYZE.
 */
final class KeyLookups {
  private static final int MAX_KEY_COUNT = 64;

  private KeyLookups() {}

  /** Like {@link Table#lockRows}, for distinct {@code keys}. */
  static List<Tuple> lockRows(Session session, Table table, List<Tuple> keys) throws SQLException {
    if (session.getDialect().getConstraintControl() != ConstraintControl.POSTGRESQL
        || keys.size() < 2
        || keys.size() > MAX_KEY_COUNT) {
      return table.lockRows(session, keys);
    }
    ColumnList key = table.getKey();
    StringJoiner placeholders = new StringJoiner(", ", "(", ")");
    StringJoiner predicate = new StringJoiner(" AND ");
    for (int position = 0; position < key.size(); position++) {
      placeholders.add(key.getColumn(position).codec().getPlaceholder());
      predicate.add(key.getColumnSql(position) + " = quorate_key.column" + (position + 1));
    }
    // The locking clause keeps the planner from turning the subquery into a join.
    SqlBuilder query =
        new SqlBuilder(
            "SELECT quorate_row.* FROM (VALUES "
                + String.join(", ", Collections.nCopies(keys.size(), placeholders.toString()))
                + ") AS quorate_key, LATERAL ("
                + table.getImageQueryPrefix()
                + predicate
                + session.getDialect().getLockingClause(null)
                + ") AS quorate_row");
    keys.forEach(values -> key.bindValues(query, values));
    return session.executeSelect(query, table.getImageFormat()::readImages);
  }
}
