package dev.quorate.jdbc.internal.dialect;

import java.sql.SQLException;

/** Runs SQL that can wait for DDL, subject to the application's query timeout and cancellation. */
public interface SqlExecutor {
  /** Returns whether the last result of {@code sql} has a row. */
  boolean executeSql(String sql, String... parameters) throws SQLException;

  boolean hasQueryTimeout();
}
