package dev.quorate.jdbc.internal.dialect;

import java.sql.PreparedStatement;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** Prepares statements on the server, for one connection whose driver would send them as text. */
public interface StatementPreparer {
  /** Returns how many statements the connection may keep prepared. */
  int getMaxStatementCount();

  /** Returns the driver's current database, without a round trip. */
  @Nullable String getCatalog() throws SQLException;

  /** Returns null if the server does not prepare {@code sql}. */
  @Nullable PreparedStatement tryPrepare(String sql) throws SQLException;

  /** Returns whether a statement did not run because it is no longer prepared. */
  boolean isStatementLost(SQLException failure);
}
