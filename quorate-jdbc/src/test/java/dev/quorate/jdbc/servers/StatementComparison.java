package dev.quorate.jdbc.servers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;

/**
 * Compares a statement through the wrapper with the bare driver, on the same initial rows.
 *
 * @param resetStatements precede each run, in its transaction
 * @param observationQueries follow each successful run, in its transaction
 */
public record StatementComparison(
    WrappedDatabase wrapped,
    List<String> tables,
    List<String> resetStatements,
    List<String> observationQueries) {
  private static final List<Object> REFUSAL = List.of("0A000/0");

  /** Asserts the driver's result in a local and a global transaction, and an exact undo. */
  public void assertEquivalent(String sql, boolean mayBeRefused) throws SQLException {
    try (Connection local = wrapped.getInstance().getDataSource().getConnection()) {
      List<Object> expected = runStatement(wrapped.getDatabase().getConnection(), sql, false);
      assertThat(runStatement(local, sql, false)).as("local: %s", sql).isEqualTo(expected);
      List<Object> actual = assertUndone(sql);
      if (!(mayBeRefused && actual.equals(REFUSAL))) {
        assertThat(actual).as("global: %s", sql).isEqualTo(expected);
      }
    }
  }

  /** Asserts that a global rollback restores the tables, and returns the statement's result. */
  public List<Object> assertUndone(String sql) throws SQLException {
    List<List<String>> initialRows = wrapped.getDatabase().dumpTables(tables);
    List<Object> result = new ArrayList<>();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction, connection -> result.addAll(runStatement(connection, sql, true)));
    try {
      wrapped.rollBack(transaction);
    } catch (RuntimeException | AssertionError conflict) {
      throw new AssertionError("undo: " + sql, conflict);
    }
    assertThat(wrapped.getDatabase().dumpTables(tables)).as("undo: %s", sql).isEqualTo(initialRows);
    return result;
  }

  private List<Object> runStatement(Connection connection, String sql, boolean commits)
      throws SQLException {
    List<Object> result = new ArrayList<>();
    connection.setAutoCommit(false);
    for (String reset : resetStatements) {
      Queries.executeSql(connection, reset);
    }
    try (Statement statement = connection.createStatement()) {
      if (sql.startsWith("SELECT")) {
        result.add(Queries.queryRows(connection, sql, ScratchDatabase::formatRow));
      } else {
        result.add(statement.executeUpdate(sql));
      }
      for (String query : observationQueries) {
        result.add(
            Queries.queryRows(connection, query, ScratchDatabase::formatRow).stream()
                .sorted()
                .toList());
      }
      if (commits) {
        connection.commit();
      }
    } catch (SQLException failure) {
      result.add(failure.getSQLState() + "/" + failure.getErrorCode());
    }
    connection.rollback();
    connection.setAutoCommit(true);
    return result;
  }
}
