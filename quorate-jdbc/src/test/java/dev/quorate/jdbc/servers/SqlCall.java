package dev.quorate.jdbc.servers;

import dev.quorate.jdbc.internal.session.Parameters;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * A statement with its parameters.
 *
 * @param maxRowCount how many rows of its result the application reads
 */
public record SqlCall(String sql, List<Object> values, int maxRowCount) {
  public static final List<String> VIOLATION = List.of("constraint violation");

  public static SqlCall of(String sql, Object... values) {
    return new SqlCall(sql, Arrays.asList(values), Integer.MAX_VALUE);
  }

  public boolean isWrite() {
    return sql.matches("(?is)(INSERT|UPDATE|DELETE|MERGE).*");
  }

  public Parameters getParameters() {
    List<Parameters.Argument> arguments = new ArrayList<>();
    for (Object value : values) {
      arguments.add(
          new Parameters.Argument(
              Parameters.normalizeValue(value),
              (statement, index) -> statement.setObject(index, value)));
    }
    return new Parameters(arguments);
  }

  /** Returns the sorted rows that the application reads, or the update count. */
  public List<String> execute(Connection connection) throws SQLException {
    return executeObserved(connection, row -> {}, () -> {});
  }

  /** Like {@link #execute}, but returns {@link #VIOLATION} for a constraint error. */
  public List<String> executeUnlessViolating(Connection connection) throws SQLException {
    try {
      return execute(connection);
    } catch (SQLException failure) {
      if (WrappedDatabase.isConstraintViolation(failure)) {
        return VIOLATION;
      }
      throw failure;
    }
  }

  public List<String> executeObserved(
      Connection connection, Consumer<ResultSet> rowListener, Runnable endListener)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      getParameters().bindAll(statement);
      if (!statement.execute()) {
        return List.of("update count " + statement.getUpdateCount());
      }
      List<String> rows = new ArrayList<>();
      ResultSet result = statement.getResultSet();
      while (rows.size() < maxRowCount) {
        if (!result.next()) {
          endListener.run();
          break;
        }
        rowListener.accept(result);
        rows.add(ScratchDatabase.formatRow(result));
      }
      return rows.stream().sorted().toList();
    }
  }

  @Override
  public String toString() {
    return sql
        + " "
        + Arrays.deepToString(values.toArray())
        + (maxRowCount == Integer.MAX_VALUE ? "" : ", first " + maxRowCount + " rows");
  }
}
