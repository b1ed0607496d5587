package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.session.Diagnostics;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.sql.SQLException;

/**
 * Counts the executions of an upsert's conflict clause on MariaDB and MySQL. Their update count is
 * 1 for an inserted row and for an unchanged one, so it does not give the number of inserted rows.
 */
final class ConflictCounter {
  /** A conjunct that is always true. */
  static final String INCREMENT_SQL =
      " AND (%1$s := %1$s + 1)".formatted(Diagnostics.COUNTER_VARIABLE);

  private ConflictCounter() {}

  static void resetCount(Session session) throws SQLException {
    session.executeUpdate(new SqlBuilder("SET " + Diagnostics.COUNTER_VARIABLE + " = 0"));
  }

  static long readCount(Session session) throws SQLException {
    return Long.parseLong(
        Queries.queryString(session.getConnection(), "SELECT " + Diagnostics.COUNTER_VARIABLE));
  }
}
