package dev.quorate.jdbc.servers.drivers;

import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code FOUND_ROWS()} has the bare driver's value, or is refused. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
final class FoundRowsTest extends UndecidedWriteTest {
  private static final String PLAIN_QUERY = "SELECT id FROM source";
  private static final String COUNTING_QUERY = "SELECT SQL_CALC_FOUND_ROWS id FROM source LIMIT 1";
  private static final String REFUSAL_STATE = "0A000";

  private static final List<String> SIMPLE_STATEMENTS =
      List.of(
          "UPDATE stock SET depot = 2 WHERE id < 3",
          "UPDATE stock SET depot = 2 WHERE id = 99",
          "UPDATE stock SET depot = 2 ORDER BY quantity LIMIT 2",
          "DELETE FROM stock WHERE id < 3",
          "INSERT INTO stock VALUES (8, 0, 0), (9, 0, 0)",
          "REPLACE INTO stock VALUES (1, 0, 0), (9, 0, 0)",
          "INSERT INTO stock VALUES (1, 0, 0), (9, 0, 0) ON DUPLICATE KEY UPDATE depot = 7",
          "SET @amount = 1");

  private static final List<String> PLAN_DEPENDENT_STATEMENTS =
      List.of(
          "UPDATE stock SET depot = (SELECT COUNT(*) FROM source) WHERE id < 3",
          "UPDATE stock JOIN source ON source.id = stock.id + 10 SET depot = 5",
          "DELETE FROM stock WHERE id + 10 IN (SELECT id FROM source)",
          "DELETE stock FROM stock WHERE id < 3",
          "INSERT INTO stock SELECT id, 0, 0 FROM source WHERE id < 13");

  @Test
  void valueAfterAnotherStatementEqualsBareDriverOrIsRefused() throws Exception {
    createTables();
    try (Connection bare = database.createDataSource("").getConnection()) {
      for (String query : List.of(PLAIN_QUERY, COUNTING_QUERY)) {
        for (String sql : SIMPLE_STATEMENTS) {
          boolean isKnown =
              query.equals(COUNTING_QUERY) || (engine.isMysql() && sql.startsWith("UPDATE"));
          assertFoundRows(query, sql, isKnown ? readFoundRows(bare, query, sql) : REFUSAL_STATE);
        }
        for (String sql : PLAN_DEPENDENT_STATEMENTS) {
          assertFoundRows(query, sql, REFUSAL_STATE);
        }
      }
    }
  }

  @Test
  void writeStoresOnlyASavedValue() throws Exception {
    createTables();
    String write = "UPDATE stock SET quantity = FOUND_ROWS() WHERE id = 1";
    try (Connection local = wrapped.getInstance().getDataSource().getConnection();
        Statement statement = local.createStatement()) {
      statement.executeQuery(PLAIN_QUERY).close();
      assertThat(catchSqlFailure(() -> statement.executeUpdate(write)).getSQLState())
          .isEqualTo(REFUSAL_STATE);
      assertThat(readQuantities()).containsExactly("10", "20", "30");

      statement.executeQuery(COUNTING_QUERY).close();
      statement.addBatch(write);
      statement.executeBatch();
      assertThat(readQuantities()).containsExactly("5", "20", "30");
    }
  }

  @Test
  void plainOrStreamedQueryReplacesSavedValue() throws Exception {
    createTables();
    WrappedDatabase.ConnectionAction action =
        connection -> {
          for (int fetchSize : new int[] {0, 10}) {
            try (Statement statement = connection.createStatement()) {
              statement.executeQuery(COUNTING_QUERY).close();
              statement.executeUpdate("UPDATE stock SET depot = 5 WHERE id = 1");
              statement.setFetchSize(fetchSize);
              try (ResultSet rows = statement.executeQuery("SELECT id FROM stock")) {
                assertThat(rows.next()).isTrue();
              }
              assertThat(queryString(connection, "SELECT FOUND_ROWS()")).isEqualTo("3");
            }
          }
        };
    for (Scope scope : Scope.values()) {
      startReader(scope, action).join();
      startReader(scope, inTransaction(action)).join();
    }
  }

  @Test
  void valueOfProcedureOrViewSurvivesTheVerificationOfItsDefinition() throws Exception {
    createTables();
    database.execute(
        "CREATE VIEW source_view AS SELECT id, abs(id) AS size FROM source",
        "CREATE PROCEDURE read_page() READS SQL DATA " + COUNTING_QUERY);
    for (String query : List.of("CALL read_page()", "SELECT id FROM source_view")) {
      WrappedDatabase.ConnectionAction action =
          connection -> {
            Queries.executeSql(connection, query);
            assertThat(queryString(connection, "SELECT FOUND_ROWS()")).as(query).isEqualTo("5");
          };
      for (Scope scope : Scope.values()) {
        startReader(scope, action).join();
        startReader(scope, inTransaction(action)).join();
      }
    }
  }

  @Test
  void queryOfATableReadsOnlyASavedValue() throws Exception {
    createTables();
    String sql = "SELECT FOUND_ROWS(), count(*) FROM stock";
    try (Connection local = wrapped.getInstance().getDataSource().getConnection()) {
      queryString(local, PLAIN_QUERY);
      assertThat(catchSqlFailure(() -> queryString(local, sql)).getSQLState())
          .isEqualTo(REFUSAL_STATE);
      queryString(local, COUNTING_QUERY);
      assertThat(queryString(local, sql)).isEqualTo("5");
    }
  }

  @Test
  void replayKeepsEffectOfEarlierUpdate() throws Exception {
    createTables();
    String delete = "DELETE FROM stock WHERE id = 3";
    runAfterUndo(
        delete,
        Scope.LOCAL,
        inTransaction(
            connection -> {
              queryString(connection, COUNTING_QUERY);
              executeUpdate(connection, "UPDATE stock SET depot = 5 WHERE id IN (1, 2)");
              executeUpdate(connection, delete);
              assertThat(queryString(connection, "SELECT FOUND_ROWS()"))
                  .isEqualTo(engine.isMysql() ? "2" : "5");
            }));
  }

  private void createTables() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE source (id INT PRIMARY KEY)",
        "INSERT INTO source VALUES (11), (12), (13), (14), (15)");
  }

  private void assertFoundRows(String query, String sql, String expected) throws SQLException {
    for (boolean isAutoCommit : List.of(true, false)) {
      try (Connection local = wrapped.getInstance().getDataSource().getConnection()) {
        local.setAutoCommit(isAutoCommit);
        assertThat(readFoundRows(local, query, sql))
            .as("%s; %s; isAutoCommit=%s", query, sql, isAutoCommit)
            .isEqualTo(expected);
      }
    }
  }

  private String readFoundRows(Connection connection, String query, String sql)
      throws SQLException {
    database.execute(
        "DELETE FROM stock", "INSERT INTO stock VALUES (1, 10, 1), (2, 20, 2), (3, 30, 2)");
    try (Statement statement = connection.createStatement()) {
      statement.executeQuery(query).close();
      statement.executeUpdate(sql);
    }
    try {
      return queryString(connection, "SELECT FOUND_ROWS()");
    } catch (SQLFeatureNotSupportedException refusal) {
      return refusal.getSQLState();
    }
  }
}
