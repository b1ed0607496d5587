package dev.quorate.jdbc.servers.drivers;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The conditions of a failed statement outlast the wrapper's rollback and its queries. */
@MethodSource("listEngines")
final class FailureDiagnosticsTest extends UndecidedWriteTest {
  private static final List<String> FAILING_STATEMENTS =
      List.of(
          "INSERT INTO stock VALUES (1, 0, 0)",
          "INSERT INTO stock VALUES (7, 0, 0), (1, 0, 0)",
          "INSERT INTO price VALUES (1, 1.234)",
          "UPDATE stock SET id = 2 WHERE id = 1",
          "UPDATE stock SET quantity = 'none' WHERE depot = 2",
          "SELECT (SELECT id FROM stock)");

  private static final List<String> QUERIES =
      List.of(
          "SHOW WARNINGS",
          "SHOW COUNT(*) WARNINGS",
          "SHOW ERRORS",
          "SHOW COUNT(*) ERRORS",
          "SHOW WARNINGS LIMIT 1",
          "SELECT @@warning_count, @@error_count");

  static Stream<Engine> listEngines() {
    return Engine.listAll().filter(Engine::isMysqlFamily);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void conditionsEqualThoseOfBareDriver(boolean isAutoCommit) throws Exception {
    createStock();
    database.execute(
        "CREATE TABLE price (id INT PRIMARY KEY, amount DECIMAL(6, 2))",
        "INSERT INTO price VALUES (1, 0)");
    SoftAssertions assertions = new SoftAssertions();
    for (String sql : FAILING_STATEMENTS) {
      try (Connection bare = database.createDataSource("").getConnection();
          Connection local = wrapped.getInstance().getDataSource().getConnection()) {
        List<List<String>> expected = readConditions(bare, sql, isAutoCommit);
        assertThat(expected.get(0)).isNotEmpty();
        assertions
            .assertThat(readConditions(local, sql, isAutoCommit))
            .as("local: " + sql)
            .isEqualTo(expected);
        GlobalTransaction transaction = wrapped.beginTransaction();
        wrapped.runInTransaction(
            transaction,
            connection ->
                assertions
                    .assertThat(readConditions(connection, sql, isAutoCommit))
                    .as("global: " + sql)
                    .isEqualTo(expected));
        wrapped.rollBack(transaction);
      }
    }
    assertions.assertAll();
  }

  @ParameterizedTest
  @CsvSource({"1, 64", "0, 0"})
  void limitsDoNotHideTheError(int maxRowCount, int maxErrorCount) throws Exception {
    createStock();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("SET max_error_count = " + maxErrorCount);
      connection.setAutoCommit(false);
      statement.setMaxRows(maxRowCount);
      var unused =
          catchSqlFailure(
              () -> statement.execute("SELECT CAST('x' AS SIGNED), (SELECT id FROM stock)"));
      ResultSet rows = statement.executeQuery("SELECT @@error_count");
      assertThat(rows.next()).isTrue();
      assertThat(rows.getInt(1)).isOne();
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"statement", "maxRows", "batch"})
  void errorOfAutoCommitWriteIsReportedOrItsQueryIsRefused(String writeKind) throws Exception {
    createStock();
    for (String query :
        List.of(
            "GET DIAGNOSTICS @count = NUMBER",
            "/* note */ get current diagnostics @count = NUMBER",
            "SHOW WARNINGS",
            "SHOW ERRORS LIMIT 0, 1",
            "SHOW COUNT(*) ERRORS",
            "SELECT @@error_count")) {
      WrappedDatabase.ConnectionAction action =
          connection -> assertErrorIsNotHidden(connection, writeKind, query);
      try (Connection local = wrapped.getInstance().getDataSource().getConnection()) {
        action.runAction(local);
      }
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.runInTransaction(transaction, action);
      wrapped.rollBack(transaction);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "GET DIAGNOSTICS @count = ROW_COUNT",
        "/* note */ get current diagnostics @count = NUMBER"
      })
  void getDiagnosticsIsRefused(String sql) throws Exception {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertThat(catchSqlFailure(() -> executeSql(connection, sql)).getSQLState())
          .isEqualTo("0A000");
    }
  }

  private static void assertErrorIsNotHidden(Connection connection, String writeKind, String query)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setMaxRows(writeKind.equals("maxRows") ? 5 : 0);
      if (writeKind.equals("batch")) {
        statement.addBatch("UPDATE stock SET depot = 3 WHERE id = 3");
        statement.addBatch(FAILING_STATEMENTS.get(0));
        var unused = catchSqlFailure(statement::executeBatch);
      } else {
        var unused = catchSqlFailure(() -> statement.execute(FAILING_STATEMENTS.get(0)));
      }
      try {
        ResultSet rows =
            statement.execute(query)
                ? statement.getResultSet()
                : statement.executeQuery("SELECT @count");
        assertThat(rows.next()).as(query).isTrue();
        assertThat(rows.getString(1)).as(query).isIn("1", "Error");
      } catch (SQLFeatureNotSupportedException refusal) {
        assertThat(refusal.getMessage()).contains("Quorate refuses");
        statement.execute("SELECT 1");
        assertThat(statement.execute("SHOW WARNINGS")).isTrue();
      }
    }
  }

  private static List<List<String>> readConditions(
      Connection connection, String sql, boolean isAutoCommit) throws SQLException {
    connection.setAutoCommit(isAutoCommit);
    var unused = catchSqlFailure(() -> executeSql(connection, sql));
    List<List<String>> results = new ArrayList<>();
    for (String query : QUERIES) {
      results.add(Queries.queryRows(connection, query, ScratchDatabase::formatRow));
    }
    if (!isAutoCommit) {
      connection.rollback();
    }
    return results;
  }
}
