package dev.quorate.jdbc.internal.product;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/** Runs catalog and session statements, whose parameters are all text. */
public final class Queries {
  private Queries() {}

  /** Converts the current row. */
  @FunctionalInterface
  public interface RowMapper<T> {
    T mapRow(ResultSet row) throws SQLException;
  }

  public static <T> List<T> queryRows(
      Connection connection, String sql, RowMapper<T> mapper, String... parameters)
      throws SQLException {
    return queryScript(connection, sql, 0, mapper, parameters);
  }

  /** Runs the queries of {@code sql}, and maps the rows of the one at {@code queryIndex}. */
  public static <T> List<T> queryScript(
      Connection connection, String sql, int queryIndex, RowMapper<T> mapper, String... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setString(index + 1, parameters[index]);
      }
      boolean isScript = queryIndex > 0 && statement.execute();
      for (int index = 0; index < queryIndex; index++) {
        statement.getMoreResults();
      }
      try (ResultSet rows = isScript ? statement.getResultSet() : statement.executeQuery()) {
        List<T> results = new ArrayList<>();
        while (rows.next()) {
          results.add(mapper.mapRow(rows));
        }
        return results;
      }
    }
  }

  /** Returns the first column of every row; it must not be NULL. */
  public static List<String> queryStrings(Connection connection, String sql, String... parameters)
      throws SQLException {
    return queryRows(connection, sql, row -> row.getString(1), parameters);
  }

  /** Returns the first column of a query that yields one row; it must not be NULL. */
  public static String queryString(Connection connection, String sql, String... parameters)
      throws SQLException {
    return queryStrings(connection, sql, parameters).get(0);
  }

  public static void executeSql(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
