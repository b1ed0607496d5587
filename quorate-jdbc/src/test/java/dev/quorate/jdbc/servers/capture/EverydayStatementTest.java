package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.TestResources;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Statements from {@code everyday-statements.txt} give the same rows as without Quorate, and are
 * undone.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
class EverydayStatementTest extends EngineTest {
  private static final List<String> TABLES = List.of("item", "member");

  @Test
  void statementsMatchReferenceAndAreUndone() throws Exception {
    database.execute(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, name VARCHAR(20), price DECIMAL(8, 2), owner_id INT)",
        "INSERT INTO item VALUES (1, 'lamp', 10, 1), (2, 'mug', 2.5, 1), (3, 'desk', 90, NULL)",
        "CREATE TABLE member (id INTEGER PRIMARY KEY, email VARCHAR(40) UNIQUE, visits INT DEFAULT 0)",
        "INSERT INTO member VALUES (1, 'a@example.com', 1), (2, 'b@example.com', 2)");
    List<String> statements = TestResources.readStatements("everyday-statements.txt", engine);
    assertThat(statements).hasSizeGreaterThan(20);
    assertAll(statements.stream().map(sql -> () -> checkStatement(sql)));
  }

  private void checkStatement(String sql) throws SQLException {
    Connection reference = database.getConnection();
    List<List<String>> expectedRows;
    int expectedCount;
    reference.setAutoCommit(false);
    try {
      expectedCount = executeStatement(reference, sql);
      expectedRows = database.dumpTables(TABLES);
    } finally {
      reference.rollback();
      reference.setAutoCommit(true);
    }
    List<List<String>> initialRows = database.dumpTables(TABLES);
    GlobalTransaction transaction = wrapped.beginTransaction();
    try {
      wrapped.runInTransaction(
          transaction,
          connection ->
              assertThat(executeStatement(connection, sql)).as(sql).isEqualTo(expectedCount));
      assertThat(database.dumpTables(TABLES))
          .as(sql)
          .isEqualTo(expectedRows)
          .isNotEqualTo(initialRows);
    } catch (SQLException failure) {
      throw new AssertionError(sql + ": " + failure.getMessage(), failure);
    } finally {
      wrapped.rollBack(transaction);
    }
    assertThat(database.dumpTables(TABLES)).as(sql).isEqualTo(initialRows);
  }

  private static int executeStatement(Connection connection, String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
      return statement.getUpdateCount();
    }
  }
}
