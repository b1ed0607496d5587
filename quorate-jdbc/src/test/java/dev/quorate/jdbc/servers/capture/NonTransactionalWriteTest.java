package dev.quorate.jdbc.servers.capture;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * DDL is noticed before it can cause a write that no rollback would revert. That write goes to
 * {@code ledger}: a MyISAM table, or a sequence on PostgreSQL.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class NonTransactionalWriteTest extends EngineTest {
  private static final String UPDATE = "UPDATE stock SET depot = 7 WHERE id = 1";
  private static final String WRITING_VIEW =
      "CREATE OR REPLACE VIEW rate AS SELECT take_number() AS n";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return DataSourceOptions.builder().addReservableColumn("stock", "quantity", 0);
  }

  @BeforeEach
  void cacheDefinition() throws SQLException {
    createStock();
    database.execute(
        chooseSql("CREATE SEQUENCE ledger", "CREATE TABLE ledger (n INT) ENGINE = MyISAM"),
        formatWritingFunction("take_number"));
    wrapped.assertUndone("stock", UPDATE);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | UPDATE stock SET depot = 7 WHERE id = 1
          false | UPDATE stock SET depot = 7 WHERE id = 1
          false | UPDATE stock SET depot = 7 WHERE depot = 2
          true  | UPDATE stock SET quantity = quantity - 1 WHERE id = 1
          false | UPDATE stock SET quantity = quantity - 1 WHERE id = 1
          true  | INSERT INTO stock VALUES (4, 0, 0)
          false | INSERT INTO stock VALUES (4, 0, 0)
          false | INSERT INTO stock VALUES (1, 0, 0) ON DUPLICATE KEY UPDATE depot = 7
          true  | DELETE FROM stock WHERE id IN (1, 2)
          """)
  void newTriggerDoesNotFire(boolean isAutoCommit, String sql) throws SQLException {
    createTrigger("stock", sql.substring(0, sql.indexOf(' ')));
    GlobalTransaction transaction = wrapped.beginTransaction();
    assertThatThrownBy(
            () ->
                wrapped.runInTransaction(
                    transaction,
                    connection -> {
                      connection.setAutoCommit(isAutoCommit);
                      executeSql(
                          connection,
                          chooseSql(
                              sql.replace("DUPLICATE KEY UPDATE", "CONFLICT (id) DO UPDATE SET"),
                              sql));
                      connection.setAutoCommit(true);
                    }))
        .isInstanceOf(SQLFeatureNotSupportedException.class)
        .hasMessageContaining("audit_stock");
    wrapped.rollBack(transaction);
    assertLedgerIsUnchanged();
  }

  /** After five executions, pgJDBC keeps the plan whose stamp lets the check skip the catalog. */
  @ParameterizedTest
  @ValueSource(
      ints = {Connection.TRANSACTION_READ_COMMITTED, Connection.TRANSACTION_REPEATABLE_READ})
  void newTriggerDoesNotFireForPreparedStatement(int isolationLevel) throws SQLException {
    // The refusal starts the undo of the earlier updates, which fires the trigger.
    wrapped.getInstance().stopClusterDeliveries();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setTransactionIsolation(isolationLevel);
          for (int index = 0; index < 9; index++) {
            executeSql(connection, UPDATE);
          }
          createTrigger("stock", "UPDATE");
          assertThatThrownBy(() -> executeSql(connection, UPDATE))
              .hasMessageContaining("audit_stock");
        });
    assertLedgerIsUnchanged();
    wrapped.getInstance().resumeClusterDeliveries();
    wrapped.rollBack(transaction);
  }

  /** The probe of an insert takes a round trip of its own, and its lock must outlast that. */
  @Test
  void probeBlocksDdlUntilCommit() throws Exception {
    assumeTrue(engine.isMysqlFamily());

    GlobalTransaction transaction = wrapped.beginTransaction();
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    CompletableFuture<Void> armed = new CompletableFuture<>();
    CompletableFuture<Void> work =
        wrapped.runAsync(
            transaction,
            connection -> {
              connection.setAutoCommit(false);
              executeSql(connection, "INSERT INTO stock VALUES (4, 0, 0)");
              connection.commit();
              pausePoint.pauseAfter(1);
              armed.complete(null);
              executeSql(connection, "INSERT INTO stock VALUES (5, 0, 0)");
              connection.commit();
            });
    CompletableFuture.anyOf(armed, work).join();
    assertThat(pausePoint.waitUntilPaused(work)).isTrue();
    try {
      assertThat(attemptDdl(() -> createTrigger("stock", "INSERT")))
          .hasMessageContaining("Lock wait timeout");
    } finally {
      pausePoint.resume();
    }
    work.join();
    wrapped.rollBack(transaction);
  }

  @Test
  void newEngineIsRefusedBeforeWrite() throws SQLException {
    assumeTrue(engine.isMysqlFamily());
    database.execute("ALTER TABLE stock ENGINE = MyISAM");
    wrapped.assertRefused("stock", UPDATE, "MyISAM");
  }

  /** A rollback to a savepoint at the start of the transaction releases its metadata locks. */
  @Test
  void triggerCreatedAfterRollbackToSavepointDoesNotFire() throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    assertThatThrownBy(
            () ->
                wrapped.runInTransaction(
                    transaction,
                    connection -> {
                      connection.setAutoCommit(false);
                      Savepoint savepoint = connection.setSavepoint();
                      executeSql(connection, UPDATE);
                      connection.rollback(savepoint);
                      createTrigger("stock", "UPDATE");
                      executeSql(connection, UPDATE);
                      connection.commit();
                    }))
        .hasMessageContaining("audit_stock");
    wrapped.rollBack(transaction);
    assertLedgerIsUnchanged();
  }

  @ParameterizedTest
  @ValueSource(strings = {UPDATE, "INSERT INTO stock VALUES (4, 0, 0)"})
  void triggerCreatedAfterSnapshotDoesNotFire(String sql) throws SQLException {
    database.execute("CREATE TABLE rate (n INT PRIMARY KEY)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
          connection.setAutoCommit(false);
          executeSql(connection, "SELECT * FROM rate");
          createTrigger("stock", sql.substring(0, sql.indexOf(' ')));

          assertThatThrownBy(() -> executeSql(connection, sql)).hasMessageContaining("audit_stock");
        });

    wrapped.rollBack(transaction);
    assertLedgerIsUnchanged();
  }

  @Test
  void newTriggerOfCascadeTargetDoesNotFire() throws SQLException {
    String delete = "DELETE FROM stock WHERE id = 1";
    database.execute(
        "CREATE TABLE line (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES stock (id) ON DELETE CASCADE)",
        "INSERT INTO line VALUES (1)");
    wrapped.assertUndone("line", delete);
    createTrigger("line", "DELETE");

    wrapped.assertRefused("line", delete, "audit_line");

    assertLedgerIsUnchanged();
  }

  /** Neither a locking read nor the commit writes a credit again. */
  @Test
  void newTriggerDoesNotFireForPendingCredit() throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = quantity + 1 WHERE id = 1");
    createTrigger("stock", "UPDATE");

    wrapped.execute(transaction, "SELECT * FROM stock WHERE id = 1 FOR UPDATE");

    transaction.commit();
    wrapped.waitUntilSettled();
    assertLedgerIsUnchanged();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          CREATE RULE audit AS ON INSERT TO stock DO ALSO SELECT take_number() | rewrite rules
          ALTER TABLE stock ALTER depot SET DEFAULT take_number()              | a column default
          """)
  void newRuleOrDefaultDoesNotRun(String ddl, String construct) throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL);
    database.execute(ddl);

    wrapped.assertRefused("stock", "INSERT INTO stock (id) VALUES (4)", construct);

    assertLedgerIsUnchanged();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT n FROM rate",
        "SELECT id, (SELECT n FROM rate) FROM stock WHERE id = 1 FOR UPDATE",
        "UPDATE stock SET depot = 8 WHERE depot = (SELECT n FROM rate)",
        "DELETE FROM rate WHERE n < 0"
      })
  void viewThatReplacesTableIsNeverRead(String sql) throws Exception {
    runWithDdlBeforeEachCall(
        sql,
        List.of("CREATE TABLE rate (n INT PRIMARY KEY)"),
        List.of("DROP TABLE rate", WRITING_VIEW),
        List.of("DROP VIEW rate"));
  }

  @Test
  void redefinedViewIsNeverRead() throws Exception {
    runWithDdlBeforeEachCall(
        "SELECT n FROM outer_rate",
        List.of(
            "CREATE VIEW rate AS SELECT 1 AS n", "CREATE VIEW outer_rate AS SELECT n FROM rate"),
        List.of(WRITING_VIEW),
        List.of("DROP VIEW outer_rate, rate"));
  }

  @Test
  void viewThatTakesUnusedNameIsNeverRead() throws Exception {
    assumeTrue(engine.isMysqlFamily(), "PostgreSQL cannot lock an unused name");
    runWithDdlBeforeEachCall(
        "SELECT n FROM rate", List.of(), List.of(WRITING_VIEW), List.of("DROP VIEW rate"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT get_number()",
        "SELECT get_number() FROM stock WHERE id = 1 FOR UPDATE",
        "SELECT n FROM rate",
        "UPDATE stock SET depot = 8 WHERE depot = 9 * get_number()"
      })
  void redefinedFunctionIsNeverCalled(String sql) throws Exception {
    assumeTrue(engine.isMysqlFamily(), "PostgreSQL cannot lock a function");
    runWithDdlBeforeEachCall(
        sql,
        List.of(
            "CREATE FUNCTION get_number() RETURNS INT NO SQL RETURN 1",
            "CREATE OR REPLACE VIEW rate AS SELECT get_number() AS n"),
        List.of("DROP FUNCTION get_number", formatWritingFunction("get_number")),
        List.of("DROP FUNCTION get_number"));
  }

  @Test
  void newFunctionIsNeverCalled() throws Exception {
    assumeTrue(engine.isMysqlFamily(), "PostgreSQL cannot lock a function");
    runWithDdlBeforeEachCall(
        "SELECT " + database.getName() + ".get_number()",
        List.of(),
        List.of(formatWritingFunction("get_number")),
        List.of("DROP FUNCTION get_number"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"SELECT * FROM stock", UPDATE})
  void queryTimeoutEndsWaitForDefinitionLock(String sql) throws SQLException {
    wrapped.assertUndone("stock", sql, UPDATE);
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection migration = DriverManager.getConnection(database.getUrl())) {
      migration.setAutoCommit(false);
      executeSql(migration, chooseSql("LOCK TABLE stock", "LOCK TABLES stock WRITE"));

      assertThat(
              wrapped.runAsync(
                  transaction,
                  connection -> {
                    try (Statement statement = connection.createStatement()) {
                      statement.setQueryTimeout(1);
                      statement.execute(sql);
                    }
                  }))
          .failsWithin(TestCluster.TIMEOUT)
          .withThrowableThat()
          .withCauseInstanceOf(SQLException.class);
    }
    wrapped.rollBack(transaction);
  }

  /**
   * Attempts {@code ddl} before each of the driver calls of {@code sql} in turn. Either its first
   * statement times out, or {@code cleanup} and {@code setup} restore the initial schema.
   */
  private void runWithDdlBeforeEachCall(
      String sql, List<String> setup, List<String> ddl, List<String> cleanup) throws Exception {
    executeAll(setup);
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    for (int callCount = 0; ; callCount++) {
      GlobalTransaction warmup = wrapped.beginTransaction();
      Throwable warmupFailure = catchThrowable(() -> wrapped.execute(warmup, sql));
      assertThat(warmupFailure != null).as("%s", warmupFailure).isEqualTo(setup.isEmpty());
      wrapped.rollBack(warmup);
      GlobalTransaction transaction = wrapped.beginTransaction();
      pausePoint.pauseAfter(callCount);
      CompletableFuture<?> work =
          wrapped.executeAsync(transaction, sql).exceptionally(refusal -> null);
      boolean isPaused = pausePoint.waitUntilPaused(work);

      Throwable ddlFailure = attemptDdl(() -> executeAll(ddl));
      pausePoint.resume();

      work.join();
      wrapped.rollBack(transaction);
      assertLedgerIsUnchanged();
      if (!isPaused) {
        return;
      } else if (ddlFailure == null) {
        executeAll(cleanup);
        executeAll(setup);
      } else {
        assertThat(ddlFailure).hasMessageContaining("timeout");
      }
    }
  }

  /**
   * Returns the failure of {@code ddl} under a short lock timeout, or null. Other DDL must wait,
   * because background work holds metadata locks too.
   */
  private Throwable attemptDdl(ThrowingCallable ddl) throws SQLException {
    // MySQL raises this to its minimum of 1 s.
    database.execute(chooseSql("SET lock_timeout = 200", "SET lock_wait_timeout = 0"));
    Throwable failure = catchThrowable(ddl);
    database.execute(chooseSql("RESET lock_timeout", "SET lock_wait_timeout = DEFAULT"));
    return failure;
  }

  private void executeAll(List<String> statements) throws SQLException {
    database.execute(statements.toArray(String[]::new));
  }

  private void assertLedgerIsUnchanged() throws SQLException {
    assertThat(database.queryRows("SELECT * FROM ledger" + chooseSql(" WHERE is_called", "")))
        .isEmpty();
  }

  private String formatWritingFunction(String name) {
    return "CREATE FUNCTION %s() RETURNS INT %s"
        .formatted(
            name,
            chooseSql(
                "LANGUAGE sql AS $$SELECT nextval('ledger'); SELECT 1$$",
                "DETERMINISTIC MODIFIES SQL DATA BEGIN INSERT INTO ledger VALUES (1); RETURN 1; END"));
  }

  private void createTrigger(String table, String event) throws SQLException {
    if (engine == Engine.POSTGRESQL) {
      database.execute(
          "CREATE FUNCTION audit() RETURNS trigger LANGUAGE plpgsql"
              + " AS 'BEGIN PERFORM take_number(); RETURN NEW; END'");
    }
    database.execute(
        "CREATE TRIGGER audit_%s BEFORE %s ON %1$s FOR EACH ROW %3$s"
            .formatted(
                table,
                event,
                chooseSql("EXECUTE FUNCTION audit()", "INSERT INTO ledger VALUES (1)")));
  }
}
