package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** DDL that bypasses the wrapper while it has a table cached applies to the very next write. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class DefinitionChangeTest extends EngineTest {
  private static final String UPDATE = "UPDATE stock SET quantity = 1 WHERE id = 1";
  private static final String DELETE = "DELETE FROM stock WHERE id = 1";

  @BeforeEach
  void cacheDefinition() throws Exception {
    createStock();
    database.execute(
        "CREATE TABLE ledger (stock_id INT)",
        "ALTER TABLE stock ADD code INT UNIQUE",
        "UPDATE stock SET code = id");
    wrapped.assertUndone("stock", UPDATE, DELETE);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        UPDATE,
        DELETE,
        "UPDATE stock SET quantity = 10 WHERE id = 1",
        "INSERT INTO stock VALUES (4, 0, 0, 4)"
      })
  void newTriggerIsRefused(String sql) throws Exception {
    createTrigger("stock", sql.substring(0, sql.indexOf(' ')));
    wrapped.assertRefused("ledger", sql, "audit_stock");
  }

  @Test
  void triggerCreatedAfterSnapshotIsRefused() throws Exception {
    assertTransactionRefused(
        "audit_stock",
        connection -> {
          connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          executeSql(connection, "SELECT * FROM ledger");
          createTrigger("stock", "UPDATE");
          executeSql(connection, UPDATE);
        });
  }

  /** MySQL's undo procedure runs only the first 32 probes of a connection. */
  @Test
  void newTriggerIsRefusedOnConnectionWithManyTables() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          for (int index = 0; index < 34; index++) {
            database.execute("CREATE TABLE part_" + index + " (id INT PRIMARY KEY)");
            executeSql(connection, "INSERT INTO part_" + index + " VALUES (1)");
          }
          createTrigger("part_33", "INSERT");
          assertThatThrownBy(() -> executeSql(connection, "INSERT INTO part_33 VALUES (2)"))
              .hasMessageContaining("audit_part_33");
        });
    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("ledger")).isEmpty();
  }

  @Test
  void newTriggerOfCascadeTargetIsRefused() throws Exception {
    createLine("id", "ON DELETE CASCADE");
    assertDeleteIsUndone();
    createTrigger("line", "DELETE");
    wrapped.assertRefused("line", DELETE, "audit_line");
  }

  @Test
  void newCascadeIsUndone() throws Exception {
    createLine("id", "ON DELETE CASCADE");
    assertDeleteIsUndone();
  }

  @Test
  void changedActionOfForeignKeyIsUndone() throws Exception {
    createLine("id", "ON DELETE SET NULL");
    database.execute(
        "CREATE TABLE line_option (id INT PRIMARY KEY, line_id INT,"
            + " FOREIGN KEY (line_id) REFERENCES line (id) ON DELETE CASCADE)",
        "INSERT INTO line_option VALUES (1, 1)");
    assertDeleteIsUndone();
    database.execute(
        "ALTER TABLE line DROP CONSTRAINT line_stock",
        "ALTER TABLE line ADD " + formatForeignKey("id", "ON DELETE CASCADE"));
    wrapped.assertUndone(
        List.of("stock", "line", "line_option"), connection -> executeSql(connection, DELETE));
  }

  @Test
  void newUpdateCascadeIsRefused() throws Exception {
    createLine("code", "ON UPDATE CASCADE");
    wrapped.assertRefused("line", "UPDATE stock SET code = 9 WHERE id = 1", "cascades");
  }

  @Test
  void undoDoesNotFireNewCascade() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "INSERT INTO stock VALUES (4, 0, 0, 4)");
    createLine("id", "ON DELETE CASCADE");
    database.execute("INSERT INTO line VALUES (2, 4)");
    transaction.rollback();
    assertThat(wrapped.waitForConflict()).contains("line was written outside");
  }

  @Test
  void newUniqueIndexIsLocked() throws Exception {
    database.execute("CREATE UNIQUE INDEX stock_quantity ON stock (quantity)");
    wrapped.assertWaits(DELETE, "INSERT INTO stock VALUES (4, 10, 0, 4)");
  }

  @Test
  void newForeignKeyIsLocked() throws Exception {
    createLine("id", "");
    wrapped.assertWaits("INSERT INTO stock VALUES (4, 0, 0, 4)", "INSERT INTO line VALUES (2, 4)");
  }

  @Test
  void changedDefinitionReplaysOpenTransaction() throws Exception {
    createLine("id", "ON DELETE CASCADE");
    wrapped.assertUndone(
        List.of("stock", "line"),
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, "UPDATE stock SET quantity = quantity + 1 WHERE id = 2");
          executeSql(connection, DELETE);
          connection.commit();
          assertThat(database.queryRows("SELECT quantity FROM stock ORDER BY id"))
              .containsExactly("21", "30");
        });
  }

  @Test
  void irrelevantDdlNeedsNoReplay() throws Exception {
    database.execute(chooseSql("ANALYZE stock", "FLUSH TABLES stock"));
    wrapped.assertUndone(
        List.of("stock"),
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, "UPDATE stock SET depot = 7 WHERE id = 2");
          // A replay would fail, because this value would differ.
          assertThat(
                  queryString(connection, chooseSql("SELECT gen_random_uuid()", "SELECT UUID()")))
              .isNotEmpty();
          connection.commit();
        });
  }

  /** The branch needs a catalog connection while phase two, which has it, waits for the branch. */
  @Test
  void verificationSurvivesBlockedUndoAndExhaustedPool() throws Exception {
    database.execute("CREATE TABLE part (id INT PRIMARY KEY)");
    GlobalTransaction undone = wrapped.beginTransaction();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(undone, UPDATE);
    HikariDataSource pool = wrapped.getInstance().getPool();
    List<Connection> borrowed = new ArrayList<>();
    try (Connection blocker = DriverManager.getConnection(database.getUrl())) {
      blocker.setAutoCommit(false);
      executeSql(blocker, "SELECT * FROM stock WHERE id = 1 FOR UPDATE");
      wrapped.runInTransaction(
          transaction,
          connection -> {
            connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            connection.setAutoCommit(false);
            executeSql(connection, "SELECT * FROM ledger");
            executeSql(connection, "INSERT INTO part VALUES (1)");
            while (pool.getHikariPoolMXBean().getActiveConnections() < pool.getMaximumPoolSize()) {
              borrowed.add(pool.getConnection());
            }
            undone.rollback();
            connection.commit();
          });
    } finally {
      for (Connection connection : borrowed) {
        connection.close();
      }
    }
    assertThat(database.queryRows("SELECT id FROM part")).containsExactly("1");
    wrapped.rollBack(transaction);
  }

  @Test
  void localTransactionCommitsItsOwnDdl() throws Exception {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      executeSql(connection, UPDATE);
      executeSql(connection, "DELETE FROM stock WHERE id = 9");
      executeSql(connection, "ALTER TABLE stock ADD note INT DEFAULT 5");
      connection.commit();
    }
    assertThat(database.queryRows("SELECT quantity, note FROM stock WHERE id = 1"))
        .containsExactly("1,5");
  }

  @Test
  void branchKeepsItsUndoRecordAfterRefusedDdl() throws Exception {
    List<String> initialRows = database.dumpTable("stock");
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      try (TransactionContext.Scope ignored = transaction.getContext().bind()) {
        executeSql(connection, UPDATE);
      }
      assertThatThrownBy(() -> executeSql(connection, "CREATE TABLE part (id INT)"))
          .hasMessageContaining("spans the start or the end");
      connection.commit();
    }
    transaction.rollback();
    wrapped.waitUntilSettled();
    assertThat(database.dumpTable("stock")).isEqualTo(initialRows);
  }

  private void assertDeleteIsUndone() throws SQLException {
    wrapped.assertUndone(List.of("stock", "line"), connection -> executeSql(connection, DELETE));
  }

  private void assertTransactionRefused(String construct, ConnectionAction action)
      throws SQLException {
    List<List<String>> initialRows = database.dumpTables(List.of("stock", "ledger"));
    GlobalTransaction transaction = wrapped.beginTransaction();
    assertThatThrownBy(
            () ->
                wrapped.runInTransaction(
                    transaction,
                    connection -> {
                      connection.setAutoCommit(false);
                      action.runAction(connection);
                      connection.commit();
                    }))
        .isInstanceOf(SQLFeatureNotSupportedException.class)
        .hasMessageContaining(construct);
    assertThat(database.dumpTables(List.of("stock", "ledger"))).isEqualTo(initialRows);
    wrapped.rollBack(transaction);
  }

  private void createLine(String parentColumn, String action) throws SQLException {
    database.execute(
        "CREATE TABLE line (id INT PRIMARY KEY, stock_id INT, %s)"
            .formatted(formatForeignKey(parentColumn, action)),
        "INSERT INTO line VALUES (1, 1)");
  }

  private static String formatForeignKey(String parentColumn, String action) {
    return "CONSTRAINT line_stock FOREIGN KEY (stock_id) REFERENCES stock (%s) %s"
        .formatted(parentColumn, action);
  }

  /** On PostgreSQL the trigger also skips the row, so that the write returns nothing. */
  private void createTrigger(String table, String event) throws SQLException {
    String insert = "INSERT INTO ledger VALUES (0)";
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE FUNCTION record() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN %s; RETURN NULL; END'"
              .formatted(insert));
    }
    database.execute(
        "CREATE TRIGGER audit_%s BEFORE %s ON %s FOR EACH ROW %s"
            .formatted(table, event, table, chooseSql("EXECUTE FUNCTION record()", insert)));
  }
}
