package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateException;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** DDL after the wrapper's lookup cannot make a statement commit the write of a function. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class ConcurrentCallChangeTest extends EngineTest {
  private static final String READ = "SELECT n FROM rate";

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE ledger (n INT)",
        "CREATE TABLE rate (n INT PRIMARY KEY)",
        "INSERT INTO rate VALUES (1)",
        formatWritingFunction("take_number"),
        formatReadingFunction("get_number"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        READ,
        "SELECT n FROM stock JOIN rate ON n = id",
        "SELECT id, (SELECT n FROM rate) FROM stock WHERE id = 1 FOR UPDATE",
        "UPDATE stock SET depot = 8 + (SELECT n FROM rate) WHERE id = 1",
        "UPDATE stock SET depot = 8 WHERE depot = (SELECT n FROM rate)",
        "INSERT INTO stock VALUES (4, 0, (SELECT n FROM rate))"
      })
  void viewThatReplacedCachedTableIsRefused(String sql) throws SQLException {
    runAndRollBack(connection -> executeSql(connection, sql));
    replaceTable("take_number()");
    wrapped.assertRefused("ledger", sql, "take_number in the view rate");
  }

  @Test
  void viewThatReplacedTableAfterSnapshotIsRefused() throws SQLException {
    runAndRollBack(connection -> executeSql(connection, READ));
    assertThatThrownBy(
            () ->
                runAndRollBack(
                    connection -> {
                      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
                      connection.setAutoCommit(false);
                      executeSql(connection, "UPDATE stock SET depot = 7 WHERE id = 1");
                      executeSql(connection, "SELECT * FROM stock");
                      replaceTable("take_number()");
                      executeSql(connection, READ);
                      connection.commit();
                    }))
        .isInstanceOf(SQLFeatureNotSupportedException.class)
        .hasMessageContaining("take_number in the view rate");
    assertThat(database.dumpTable("ledger")).isEmpty();
  }

  @Test
  void preliminaryReadOfViewThatReplacedWrittenTableIsRolledBack() throws SQLException {
    String delete = "DELETE FROM rate WHERE n > 0";
    wrapped.assertUndone("rate", delete);
    replaceTable("take_number()");
    assertThatThrownBy(() -> runAndRollBack(connection -> executeSql(connection, delete)))
        .isInstanceOf(SQLException.class);
    assertThat(database.dumpTable("ledger")).isEmpty();
  }

  @Test
  void refusedCommitOfReadPreventsGlobalCommit() throws SQLException {
    runAndRollBack(connection -> executeSql(connection, READ));
    replaceTable("take_number()");
    GlobalTransaction transaction = wrapped.beginTransaction();
    assertThatThrownBy(() -> wrapped.execute(transaction, READ))
        .isInstanceOf(SQLFeatureNotSupportedException.class);
    assertThatThrownBy(transaction::commit).isInstanceOf(QuorateException.class);
    wrapped.waitUntilSettled();
  }

  @Test
  void viewWithoutWriteMayReplaceTable() throws SQLException {
    runAndRollBack(connection -> executeSql(connection, READ));
    replaceTable("get_number() + 1");
    runAndRollBack(connection -> assertThat(queryString(connection, READ)).isEqualTo("2"));
  }

  /**
   * Runs the DDL before each call of the driver in turn, up to the one that runs the statement.
   * MariaDB and MySQL lock the function earlier.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT get_number()",
        "SELECT get_number() FROM stock WHERE id = 1 FOR UPDATE",
        "UPDATE stock SET depot = 8 + get_number() WHERE id = 1"
      })
  void functionRedefinedAfterLookupIsRefused(String sql) throws Exception {
    runAndRollBack(connection -> executeSql(connection, sql));
    int pauseCount = engine.isMysqlFamily() ? 1 : 4;
    for (int callCount = 0; callCount < pauseCount; callCount++) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      PausePoint pausePoint = wrapped.getInstance().getPausePoint();
      pausePoint.pauseAfter(callCount);
      CompletableFuture<Void> work = wrapped.executeAsync(transaction, sql);
      assertThat(pausePoint.waitUntilPaused(work)).isTrue();
      database.execute("DROP FUNCTION get_number", formatWritingFunction("get_number"));
      pausePoint.resume();
      Throwable failure = catchThrowable(work::join);
      wrapped.rollBack(transaction);
      assertThat(database.dumpTable("ledger")).isEmpty();
      assertThat(failure).hasMessageContaining("get_number, which may write");
      database.execute("DROP FUNCTION get_number", formatReadingFunction("get_number"));
    }
  }

  /** No rollback reverts {@code nextval}, which stands for any effect outside the transaction. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void functionRedefinedAfterLastCheckDoesNotRun() throws Exception {
    assumeTrue(!engine.isMysqlFamily(), "MariaDB and MySQL lock the function");
    database.execute(
        "CREATE SEQUENCE call_count",
        "CREATE FUNCTION get_late_number() RETURNS INT LANGUAGE plpgsql STABLE AS 'BEGIN PERFORM FROM ledger; RETURN get_number(); END'",
        "BEGIN",
        "SELECT FROM stock WHERE id = 1 FOR UPDATE");
    GlobalTransaction transaction = wrapped.beginTransaction();
    CompletableFuture<Void> work =
        wrapped.executeAsync(
            transaction, "UPDATE stock SET depot = get_late_number() WHERE id = 1");
    String waiterSql =
        "SELECT 1 FROM pg_locks WHERE NOT granted AND pg_backend_pid() = ANY (pg_blocking_pids(pid))";
    createWait().until(() -> work.isDone() || !database.queryRows(waiterSql).isEmpty());

    database.execute(
        "CREATE OR REPLACE FUNCTION get_number() RETURNS INT LANGUAGE sql AS $$SELECT nextval('call_count')$$",
        "COMMIT");
    var unused = catchThrowable(work::join);
    wrapped.rollBack(transaction);

    assertThat(database.queryRows("SELECT 1 FROM call_count WHERE is_called")).isEmpty();
  }

  /** MariaDB and MySQL lock a called function until the commit; PostgreSQL does not. */
  @Test
  void functionRevertedBeforeCommitIsDetected() throws Exception {
    runAndRollBack(connection -> executeSql(connection, "SELECT get_number()"));
    database.execute(chooseSql("SET lock_timeout = 1000", "SET lock_wait_timeout = 1"));
    GlobalTransaction transaction = wrapped.beginTransaction();
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    CompletableFuture<Void> armed = new CompletableFuture<>();
    CompletableFuture<Void> work =
        wrapped.runAsync(
            transaction,
            connection -> {
              connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
              connection.setAutoCommit(false);
              executeSql(connection, "SELECT 1");
              pausePoint.pauseAfter(engine.isMysqlFamily() ? 2 : 1); // The lookup, and the lock.
              armed.complete(null);
              executeSql(connection, "SELECT get_number()");
              connection.commit();
            });
    CompletableFuture.anyOf(armed, work).join();
    assertThat(pausePoint.waitUntilPaused(work)).isTrue();
    Throwable timeout =
        catchThrowable(
            () ->
                database.execute("DROP FUNCTION get_number", formatWritingFunction("get_number")));
    pausePoint.resumeForOneCall();
    assertThat(pausePoint.waitUntilPaused(work)).isTrue();
    if (timeout == null) {
      database.execute("DROP FUNCTION get_number", formatReadingFunction("get_number"));
    }
    pausePoint.resume();

    Throwable failure = catchThrowable(work::join);
    wrapped.rollBack(transaction);
    if (engine.isMysqlFamily()) {
      assertThat(timeout).hasMessageContaining("Lock wait timeout");
      assertThat(failure).isNull();
    } else {
      assertThat(failure)
          .cause()
          .isInstanceOfSatisfying(
              SQLException.class, cause -> assertThat(cause.getSQLState()).isEqualTo("40001"));
    }
    assertThat(database.dumpTable("ledger")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT id FROM stock", "SELECT id FROM stock FOR UPDATE"})
  void autoCommitResultWithFetchSizeOutlivesVerification(String sql) throws SQLException {
    runAndRollBack(
        connection -> {
          try (Statement statement = connection.createStatement()) {
            statement.setFetchSize(engine.usesConnectorJ() ? Integer.MIN_VALUE : 1);
            int rowCount = 0;
            try (ResultSet rows = statement.executeQuery(sql)) {
              while (rows.next()) {
                rowCount++;
              }
            }
            assertThat(rowCount).isEqualTo(3);
          }
        });
  }

  /** pgJDBC prepares a statement again after DDL only if that fails outside a transaction. */
  @Test
  void autoCommitReadSurvivesChangedResultType() throws SQLException {
    runAndRollBack(
        connection -> {
          for (int index = 0; index < 8; index++) {
            if (index == 7) {
              database.execute("ALTER TABLE rate ADD note INT");
            }
            try (PreparedStatement query = connection.prepareStatement("SELECT * FROM rate");
                ResultSet rows = query.executeQuery()) {
              assertThat(rows.getMetaData().getColumnCount()).isEqualTo(index == 7 ? 2 : 1);
            }
          }
        });
  }

  private void runAndRollBack(ConnectionAction action) throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    try {
      wrapped.runInTransaction(transaction, action);
    } finally {
      wrapped.rollBack(transaction);
    }
  }

  private void replaceTable(String expression) throws SQLException {
    database.execute("DROP TABLE rate", "CREATE VIEW rate AS SELECT " + expression + " AS n");
  }

  private String formatReadingFunction(String name) {
    return "CREATE FUNCTION %s() RETURNS INT %s"
        .formatted(name, chooseSql("LANGUAGE sql STABLE AS 'SELECT 1'", "NO SQL RETURN 1"));
  }

  private String formatWritingFunction(String name) {
    return "CREATE FUNCTION %s() RETURNS INT %s"
        .formatted(
            name,
            chooseSql(
                "LANGUAGE sql AS 'INSERT INTO ledger VALUES (1); SELECT 1'",
                "DETERMINISTIC MODIFIES SQL DATA BEGIN INSERT INTO ledger VALUES (1); RETURN 1; END"));
  }
}
