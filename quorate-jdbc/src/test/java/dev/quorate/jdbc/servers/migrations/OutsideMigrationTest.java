package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.fail;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.RowKey;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.migration.OutsideMigration;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.undo.MigrationKeys;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import javax.sql.DataSource;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What {@code quorate migrate} does around a migration that bypasses the wrapper. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class OutsideMigrationTest extends EngineTest {
  private static final String UPDATE_SQL = "UPDATE stock SET quantity = 7 WHERE id = 1";
  private static final String BACKFILL_SQL = "UPDATE stock SET depot = quantity";
  private static final String FENCE_NAME = "quorate_migrate_has_not_finished";

  @BeforeEach
  void createTable() throws SQLException {
    createStock();
  }

  @Test
  void backfillCopiesNoUndoneValue() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE_SQL);
    FutureTask<Boolean> migration =
        new FutureTask<>(
            () -> {
              runMigration(TestCluster.TIMEOUT, () -> database.execute(BACKFILL_SQL));
              return true;
            });
    Thread thread = new Thread(migration);
    thread.start();
    createWait().until(() -> migration.isDone() || thread.getState() == Thread.State.TIMED_WAITING);

    wrapped.execute(transaction, "UPDATE stock SET quantity = 8 WHERE id = 2");
    transaction.rollback();
    migration.get();

    assertThat(database.queryRows("SELECT depot FROM stock ORDER BY id"))
        .containsExactly("10", "20", "30");
    wrapped.assertUndone("stock", UPDATE_SQL);
  }

  @Test
  void noBranchCommitsDuringTheMigration() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    CompletableFuture<Thread> writerThread = new CompletableFuture<>();
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    int idleConnectionCount = countActiveConnections(); // Those that the wrapper retains.

    runMigration(
        TestCluster.TIMEOUT,
        () -> {
          writes.add(
              wrapped.runAsync(
                  transaction,
                  connection -> {
                    writerThread.complete(Thread.currentThread());
                    connection.createStatement().execute(UPDATE_SQL);
                  }));
          createWait().until(() -> writes.get(0).isDone() || awaitsMigration(writerThread.join()));
          if (engine != Engine.SQLITE) { // The waiting branch has returned its connection.
            createWait().until(() -> countActiveConnections() <= idleConnectionCount);
          }
          database.execute(BACKFILL_SQL);
        });

    if (engine == Engine.SQLITE) {
      assertThatThrownBy(writes.get(0)::join).hasMessageContaining(FENCE_NAME);
    } else {
      writes.get(0).join();
    }
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT * FROM stock WHERE id = 1")).containsExactly("1,10,10");
  }

  @Test
  void timeoutRunsNothingAndReleasesTheDatabase() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE_SQL);

    assertThatThrownBy(() -> runMigration(Duration.ofMillis(100), () -> fail("The migration ran")))
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));

    wrapped.rollBack(transaction);
    wrapped.assertUndone("stock", UPDATE_SQL);
  }

  @Test
  void lostSessionsLetNoBranchCommitUntilALaterRunEnds() throws Exception {
    List<Connection> connections = new ArrayList<>();
    DataSource failingSource =
        (DataSource)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {DataSource.class},
                (proxy, method, arguments) -> {
                  if (!connections.isEmpty() && connections.get(0).isClosed()) {
                    throw new SQLException("The database is unreachable", "08001");
                  }
                  connections.add(DriverManager.getConnection(database.getUrl()));
                  return connections.get(connections.size() - 1);
                });

    assertThatThrownBy(
            () ->
                OutsideMigration.runMigration(
                    failingSource,
                    TestCluster.TIMEOUT,
                    () -> assertThatCode(connections.get(0)::close).doesNotThrowAnyException()))
        .hasMessageContaining("cannot write until");

    GlobalTransaction transaction = wrapped.beginTransaction();
    assertThatThrownBy(() -> wrapped.execute(transaction, UPDATE_SQL))
        .hasMessageContaining(FENCE_NAME)
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("55000"));
    assertThat(
            QuorateSchema.findProblems(
                database.getConnection(), DataSourceOptions.builder().build()))
        .anyMatch(problem -> problem.reason().contains("quorate migrate"));
    createWait()
        .until(() -> String.valueOf(wrapped.readStatus().writeObstacle()).contains(FENCE_NAME));
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("10");
    wrapped.rollBack(transaction);

    runMigration(TestCluster.TIMEOUT, () -> {});
    wrapped.assertUndone("stock", UPDATE_SQL);
  }

  @Test
  void migrationWaitsForALockHolderThatHasNotWritten() throws Exception {
    List<ConnectionAction> lockActions =
        List.of(
            connection ->
                Queries.queryString(connection, "SELECT id FROM stock WHERE id = 1 FOR UPDATE"),
            connection ->
                connection.unwrap(QuorateConnection.class).lockRows(List.of(RowKey.of("stock", 1))),
            connection ->
                Queries.executeSql(connection, "UPDATE stock SET depot = 1 WHERE id = 1"));
    for (ConnectionAction lockAction : lockActions) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.runInTransaction(transaction, lockAction);

      assertThatThrownBy(
              () -> runMigration(Duration.ofMillis(100), () -> fail("The migration ran")))
          .hasMessageContaining("could invalidate the undo");

      wrapped.rollBack(transaction);
    }
    runMigration(TestCluster.TIMEOUT, () -> {});
  }

  @Test
  void migrationWaitsForALockHolderAfterALocalRollback() throws Exception {
    String lockSql = "SELECT quantity FROM stock WHERE id = 1 FOR UPDATE";
    List<ConnectionAction> lockActions =
        List.of(
            connection -> Queries.queryString(connection, lockSql), // The close rolls back.
            connection -> {
              Queries.queryString(connection, "SELECT quantity FROM stock WHERE id = 2");
              connection.unwrap(QuorateConnection.class).lockRows(List.of(RowKey.of("stock", 1)));
              connection.rollback();
            },
            connection -> {
              Queries.queryString(connection, lockSql);
              assertThatThrownBy(() -> Queries.queryString(connection, "SELECT missing FROM stock"))
                  .isInstanceOf(SQLException.class);
              connection.rollback();
            });
    for (ConnectionAction lockAction : lockActions) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.runInTransaction(
          transaction,
          connection -> {
            connection.setAutoCommit(false);
            lockAction.runAction(connection);
          });

      assertThatThrownBy(
              () -> runMigration(Duration.ofMillis(100), () -> fail("The migration ran")))
          .hasMessageContaining("could invalidate the undo");

      wrapped.execute(transaction, UPDATE_SQL);
      transaction.commit();
      wrapped.waitUntilSettled();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void migrationWaitsForALockHolderOnAReadOnlyConnection(boolean commits) throws Exception {
    assumeTrue(engine != Engine.SQLITE, "SQLite cannot change that flag");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setReadOnly(true);
          // PostgreSQL locks no row in a read-only transaction.
          connection.setAutoCommit(engine == Engine.POSTGRESQL);
          Queries.queryString(
              connection,
              "SELECT id FROM stock WHERE id = 1 " + chooseSql("FOR SHARE", "LOCK IN SHARE MODE"));
          if (commits) {
            connection.setAutoCommit(true);
          } else if (!connection.getAutoCommit()) {
            connection.rollback();
          }
          if (engine.isMysql()) {
            assertThat(Queries.queryString(connection, "SELECT @@transaction_read_only"))
                .isEqualTo("1");
          }
        });

    assertMigrationWaits(transaction);
  }

  @Test
  void migrationWaitsForALockHolderThatRollsBackOutsideItsScope() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      transaction
          .getContext()
          .callBound(
              () ->
                  Queries.queryString(connection, "SELECT id FROM stock WHERE id = 1 FOR UPDATE"));
      connection.rollback();
    }

    assertMigrationWaits(transaction);
  }

  /** A migration could change the row between a rollback and the insert of the record. */
  @Test
  void lockHolderThatCannotBeReplayedKeepsItsRowLockUntilItsRecord() throws Exception {
    assumeTrue(engine.isMysqlFamily());
    GlobalTransaction transaction = wrapped.beginTransaction();
    List<Throwable> lockFailures = new ArrayList<>();
    String lockSql = "SELECT id FROM stock WHERE id = 1 FOR UPDATE";
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          Queries.queryString(connection, lockSql);
          Queries.queryString(connection, "SELECT GET_LOCK('report', 0) + RELEASE_LOCK('report')");
          wrapped
              .getInstance()
              .getPausePoint()
              .setExecutionListener(
                  sql -> {
                    if (sql.contains("quorate_") && !sql.startsWith("SELECT")) {
                      lockFailures.add(
                          catchThrowable(() -> database.queryRows(lockSql + " NOWAIT")));
                    }
                  });
          connection.rollback();
          wrapped.getInstance().getPausePoint().setExecutionListener(sql -> {});
        });

    assertThat(lockFailures).first().isInstanceOf(SQLException.class);
    assertMigrationWaits(transaction);
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void backfillWithoutTheCommandKeepsNoUndoneValue() throws SQLException {
    GlobalTransaction writer = wrapped.beginTransaction();
    wrapped.execute(writer, "UPDATE stock SET quantity = 7 WHERE id = 1");
    database.execute("UPDATE stock SET depot = quantity WHERE id = 1");

    wrapped.rollBack(writer);

    assertThat(database.queryRows("SELECT depot FROM stock WHERE id = 1")).doesNotContain("7");
  }

  private void assertMigrationWaits(GlobalTransaction transaction) {
    assertThatThrownBy(() -> runMigration(Duration.ofMillis(100), () -> fail("The migration ran")))
        .hasMessageContaining("could invalidate the undo");
    transaction.commit();
    wrapped.waitUntilSettled();
  }

  @Test
  void localRollbackOfALockHolderRevertsItsSettings() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has transactional settings");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          Queries.executeSql(connection, "SET application_name = 'reverted'");
          Queries.queryString(connection, "SELECT id FROM stock WHERE id = 1 FOR UPDATE");
          connection.rollback();
          assertThat(Queries.queryString(connection, "SHOW application_name"))
              .isNotEqualTo("reverted");
        });

    assertThatThrownBy(() -> runMigration(Duration.ofMillis(100), () -> fail("The migration ran")))
        .hasMessageContaining("could invalidate the undo");
    transaction.commit();
  }

  @Test
  void laterCallOfATransactionWithARecordPassesTheWaitingMigration() throws Exception {
    assumeTrue(engine != Engine.SQLITE, "SQLite has no advisory locks");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE_SQL);
    DataSource otherInstance = wrapped.startInstance().getDataSource();

    try (Connection lockConnection = DriverManager.getConnection(database.getUrl())) {
      Dialect dialect =
          Dialects.findProvider(lockConnection.getMetaData()).createDialect(lockConnection);
      long key = new MigrationKeys(dialect, List.of(), true).listKeys().get(0);
      Queries.queryString(
          lockConnection,
          chooseSql("SELECT pg_advisory_lock(%s)", "SELECT GET_LOCK('quorate_%s', 1)")
              .formatted(key));
      transaction
          .getContext()
          .callBound(
              () -> {
                try (Connection connection = otherInstance.getConnection()) {
                  Queries.executeSql(connection, "UPDATE stock SET quantity = 8 WHERE id = 2");
                  return true;
                }
              });
    }

    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT quantity FROM stock ORDER BY id"))
        .containsExactly("10", "20", "30");
  }

  @Test
  void fenceRemainsWhileTheServerRunsAStatementOfTheProgram() throws Exception {
    assumeTrue(engine != Engine.SQLITE, "A statement ends with its process");
    FutureTask<Boolean> backfill =
        new FutureTask<>(
            () -> {
              try (Connection connection = DriverManager.getConnection(database.getUrl())) {
                Queries.executeSql(connection, BACKFILL_SQL);
                return true;
              }
            });
    String runningSql =
        chooseSql(
            "SELECT 1 FROM pg_stat_activity WHERE wait_event_type = 'Lock' AND query = '%s'",
            "SELECT 1 FROM information_schema.processlist WHERE db = DATABASE() AND info = '%s'");
    try (Connection blocker = DriverManager.getConnection(database.getUrl())) {
      blocker.setAutoCommit(false);
      Queries.executeSql(blocker, "SELECT id FROM stock WHERE id = 1 FOR UPDATE");

      assertThatThrownBy(
              () ->
                  runMigration(
                      Duration.ofMillis(200),
                      () -> {
                        new Thread(backfill).start();
                        createWait()
                            .until(
                                () ->
                                    !database
                                        .queryRows(runningSql.formatted(BACKFILL_SQL))
                                        .isEmpty());
                      }))
          .isInstanceOf(CancellationException.class);
      GlobalTransaction transaction = wrapped.beginTransaction();
      assertThatThrownBy(() -> wrapped.execute(transaction, "DELETE FROM stock WHERE id = 3"))
          .hasMessageContaining(FENCE_NAME);
      wrapped.rollBack(transaction);
    }

    backfill.get();
    runMigration(TestCluster.TIMEOUT, () -> {});
    wrapped.assertUndone("stock", UPDATE_SQL);
  }

  @Test
  void runningQueryDoesNotKeepTheFence() throws Exception {
    assumeTrue(engine.isMysqlFamily(), "Only there the text of a statement decides");
    String querySql = "SELECT SLEEP(60) FROM stock";
    for (String sql :
        List.of(
            "/* quorate:provisional */ " + querySql,
            "-- report\n(" + querySql + ")",
            "WITH unused AS (SELECT 1) " + querySql,
            "SELECT /*!40001 SQL_NO_CACHE */ SLEEP(60) FROM stock")) {
      runMigrationWithRunningStatement(sql);
    }
    wrapped.assertUndone("stock", UPDATE_SQL);
  }

  @Test
  void runningWriteWithAPrefixKeepsTheFence() throws Exception {
    assumeTrue(engine.isMysqlFamily(), "Only there the text of a statement decides");
    String writeSql = "UPDATE stock SET depot = SLEEP(60)";
    String prefix = engine == Engine.MYSQL ? "WITH unused AS (SELECT 1) " : "/* SELECT */ ";

    assertThatThrownBy(() -> runMigrationWithRunningStatement(prefix + writeSql))
        .isInstanceOf(CancellationException.class);

    runMigration(TestCluster.TIMEOUT, () -> {});
  }

  /** Runs a migration whose program returns while the server executes {@code sql}. */
  private void runMigrationWithRunningStatement(String sql) throws Exception {
    try (Connection connection = DriverManager.getConnection(database.getUrl())) {
      String sessionId = Queries.queryString(connection, "SELECT CONNECTION_ID()");
      String runningSql =
          "SELECT 1 FROM information_schema.processlist WHERE state = 'User sleep' AND id = "
              + sessionId;
      FutureTask<Boolean> statement =
          new FutureTask<>(() -> connection.createStatement().execute(sql));
      try {
        runMigration(
            Duration.ofMillis(200),
            () -> {
              new Thread(statement).start();
              createWait().until(() -> !database.queryRows(runningSql).isEmpty());
            });
      } finally {
        database.execute("KILL QUERY " + sessionId);
        createWait().until(statement::isDone);
      }
    }
  }

  private int countActiveConnections() {
    return wrapped.getInstance().getPool().getHikariPoolMXBean().getActiveConnections();
  }

  private static boolean awaitsMigration(Thread thread) {
    return List.of(thread.getStackTrace()).stream()
        .anyMatch(frame -> frame.getMethodName().equals("awaitMigration"));
  }

  private void runMigration(Duration timeout, ThrowingCallable migration)
      throws SQLException, IOException {
    OutsideMigration.runMigration(
        database.createDataSource(""),
        timeout,
        () -> assertThatCode(migration).doesNotThrowAnyException());
  }
}
