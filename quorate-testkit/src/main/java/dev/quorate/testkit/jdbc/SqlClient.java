package dev.quorate.testkit.jdbc;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Objects;
import java.util.function.IntFunction;

/** Runs statements as an application does, and hashes everything that they return. */
final class SqlClient {
  private final Connection connection;
  private long resultHash;

  SqlClient(Connection connection) {
    this.connection = connection;
  }

  long getResultHash() {
    return resultHash;
  }

  boolean isPostgresql() throws SQLException {
    return connection.getMetaData().getDatabaseProductName().equals("PostgreSQL");
  }

  /** Reads every value, and returns the first column of the last row, which must be an integer. */
  long executeQuery(String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindValues(statement, values);
      ResultSet rows = statement.executeQuery();
      int columnCount = rows.getMetaData().getColumnCount();
      long firstValue = 0;
      while (rows.next()) {
        firstValue = rows.getLong(1);
        addResult(firstValue);
        for (int index = 2; index <= columnCount; index++) {
          addResult(Objects.hashCode(rows.getString(index)));
        }
      }
      return firstValue;
    }
  }

  void executeUpdate(String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      bindValues(statement, values);
      addResult(statement.executeUpdate());
    }
  }

  /** Every entry must write one row. */
  void executeBatch(String sql, int entryCount, IntFunction<Object[]> values) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < entryCount; index++) {
        bindValues(statement, values.apply(index));
        statement.addBatch();
      }
      for (int count : statement.executeBatch()) {
        addResult(count == Statement.SUCCESS_NO_INFO ? 1 : count);
      }
    }
  }

  private void addResult(long value) {
    resultHash = 31 * resultHash + value;
  }

  private static void bindValues(PreparedStatement statement, Object[] values) throws SQLException {
    for (int index = 0; index < values.length; index++) {
      statement.setObject(index + 1, values[index]);
    }
  }
}
