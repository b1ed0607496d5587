package dev.quorate.jdbc.internal.core;

import dev.quorate.jdbc.internal.product.StandbyWaits;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;

/** A connection whose owner may delay or cache statements. A parameter is a String or a Long. */
public interface CoreSession {
  /** Returns the connection, after any delayed statement has been sent. */
  Connection getConnection() throws SQLException;

  /** Returns the connection for a call that runs no statement. */
  default Connection getConnectionForSettings() throws SQLException {
    return getConnection();
  }

  /** Returns whether a query may miss rows that were committed before it began. */
  default boolean mayHaveOldSnapshot() throws SQLException {
    Connection connection = getConnectionForSettings();
    return !connection.getAutoCommit()
        && connection.getTransactionIsolation() > Connection.TRANSACTION_READ_COMMITTED;
  }

  default <T> T queryRows(String sql, ResultReader<T> reader, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = getConnection().prepareStatement(sql)) {
      bindParameters(statement, parameters);
      try (ResultSet rows = statement.executeQuery()) {
        return reader.readResult(rows);
      }
    }
  }

  /** Returns the update count. */
  default long updateRows(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = getConnection().prepareStatement(sql)) {
      bindParameters(statement, parameters);
      long updateCount = statement.executeUpdate();
      StandbyWaits.checkStatement(statement);
      return updateCount;
    }
  }

  private static void bindParameters(PreparedStatement statement, Object[] parameters)
      throws SQLException {
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
  }
}
