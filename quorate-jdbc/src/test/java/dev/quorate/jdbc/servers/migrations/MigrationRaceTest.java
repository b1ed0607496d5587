package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.migration.OutsideMigration;
import dev.quorate.jdbc.internal.undo.MigrationGuard;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.FutureTask;
import javax.sql.DataSource;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Migrations beside later branches, other resources, other instances and other migrations. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class MigrationRaceTest extends EngineTest {
  private static final String UPDATE_SQL = "UPDATE stock SET quantity = 7 WHERE id = 1";
  private static final String QUERY_SQL = "SELECT quantity FROM stock WHERE id = 1";
  private static final String SEED_SQL = "INSERT INTO stock VALUES (9, 9, 9)";
  private static final String[] KEY_CHANGE_STATEMENTS = {
    "DROP TABLE stock",
    "CREATE TABLE stock (id INT, quantity INT, depot INT, PRIMARY KEY (id, depot))",
    "INSERT INTO stock VALUES (1, 10, 1)"
  };

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().setLockWaitTimeout(Duration.ofMillis(500));
  }

  @BeforeEach
  void createTable() throws SQLException {
    createStock();
  }

  @Test
  void laterBranchChangesNoKeyDuringASeed() throws Exception {
    assumeTrue(engine != Engine.SQLITE, "A seed holds SQLite's write lock");
    for (String sql : new String[] {SEED_SQL, "DELETE FROM stock WHERE id = 2"}) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, UPDATE_SQL);

      runGuarded(
          SEED_SQL,
          () -> {
            wrapped.execute(transaction, "UPDATE stock SET quantity = 8 WHERE id = 3");
            assertThatThrownBy(() -> wrapped.execute(transaction, sql))
                .hasMessageContaining("migration");
          });

      wrapped.rollBack(transaction);
    }
  }

  @Test
  void statementWaitsForTheWritersOfAnotherResource() throws Exception {
    assumeTrue(engine != Engine.SQLITE, "Two resources cannot share a file");
    try (WrappedDatabase other = new WrappedDatabase(engine)) {
      other.getDatabase().execute("CREATE TABLE price (id INT PRIMARY KEY)");
      String insertSql = "INSERT INTO price VALUES (9)";
      String copySql =
          "INSERT INTO stock SELECT id, 0, 0 FROM " + other.getDatabase().getName() + ".price";
      GlobalTransaction earlier = other.beginTransaction();
      other.execute(earlier, insertSql);

      assertThatThrownBy(() -> runGuarded(copySql, () -> {}))
          .hasMessageContaining("could invalidate the undo");

      other.rollBack(earlier);
      GlobalTransaction later = other.beginTransaction();
      runGuarded(
          copySql,
          () -> {
            var write = other.executeAsync(later, insertSql);
            createWait().until(() -> write.isDone() || hasThreadIn("awaitMigration"));
            assertThat(write).isNotDone();
          });
      createWait().until(() -> !other.getDatabase().queryRows("SELECT id FROM price").isEmpty());
      other.rollBack(later);
    }
  }

  @Test
  void anonymousBlockWaitsForTheWritersOfAnotherResource() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has DO blocks");
    try (WrappedDatabase other = new WrappedDatabase(engine)) {
      other.getDatabase().execute("CREATE TABLE price (id INT PRIMARY KEY)");
      String copySql =
          "DO $$ BEGIN INSERT INTO stock SELECT id, 0, 0 FROM %s.price; END $$"
              .formatted(other.getDatabase().getName());
      GlobalTransaction writer = other.beginTransaction();
      other.execute(writer, "INSERT INTO price VALUES (9)");

      try {
        assertThatThrownBy(() -> runGuarded(copySql, () -> {}))
            .hasMessageContaining("could invalidate the undo");
      } finally {
        other.rollBack(writer);
      }
    }
  }

  @Test
  void indirectCopyWaitsForWriters() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has these forms");
    database.execute(
        "CREATE FUNCTION read_quantity() RETURNS int LANGUAGE sql AS '" + QUERY_SQL + "'",
        "CREATE FUNCTION get_zero() RETURNS int LANGUAGE sql AS 'SELECT 0'",
        "CREATE TABLE copy (id INT, quantity INT DEFAULT read_quantity())",
        "CREATE UNLOGGED TABLE staging (id INT, quantity INT DEFAULT read_quantity())",
        "CREATE TABLE note (id INT, quantity INT DEFAULT get_zero())");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE_SQL);

    for (String sql :
        new String[] {
          "INSERT INTO copy (id) VALUES (1)",
          "INSERT INTO staging (id) VALUES (1)",
          "EXPLAIN ANALYZE CREATE TABLE second AS " + QUERY_SQL,
          "EXPLAIN (ANALYZE) SELECT quantity INTO second FROM stock"
        }) {
      assertThatThrownBy(() -> runGuarded(sql, () -> {}), "%s", sql)
          .hasMessageContaining("could invalidate the undo");
    }
    runGuarded("INSERT INTO note (id) VALUES (1)", () -> {});
    runGuarded("EXPLAIN " + QUERY_SQL, () -> {});
    wrapped.rollBack(transaction);
  }

  @Test
  void migrationReadsNoSnapshotFromBeforeItsWait() throws Exception {
    assumeTrue(engine != Engine.SQLITE, "SQLite has no isolation levels");
    String level = "ISOLATION LEVEL REPEATABLE READ";
    List<ConnectionAction> settings =
        List.of(
            connection ->
                connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ),
            connection ->
                executeSql(
                    connection,
                    chooseSql("SET SESSION CHARACTERISTICS AS", "SET SESSION")
                        + " TRANSACTION "
                        + level),
            connection ->
                executeSql(
                    connection,
                    chooseSql(
                        "SELECT set_config('default_transaction_isolation', 'repeatable read', false)",
                        "SET %s_isolation = 'REPEATABLE-READ'"
                            .formatted(engine.isMysql() ? "transaction" : "tx"))),
            connection -> executeSql(connection, chooseSql("BEGIN ", "SET TRANSACTION ") + level));
    for (ConnectionAction setting : settings) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, UPDATE_SQL);
      try (Connection connection =
          MigrationOverlapTest.openMigrationConnection(wrapped, TestCluster.TIMEOUT)) {
        setting.runAction(connection);
        connection.setAutoCommit(false);
        executeSql(connection, "SELECT count(*) FROM quorate_resource");

        wrapped.rollBack(transaction);

        assertThat(queryString(connection, QUERY_SQL)).isEqualTo("10");
      }
    }
  }

  @Test
  void plainIndexWaitsForALargeValueThatCommitsBeforeItsLock() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL limits an index entry");
    database.execute(
        "CREATE TABLE review (id INT PRIMARY KEY, note TEXT)",
        "INSERT INTO review SELECT 1, string_agg(md5(n::text), '') FROM generate_series(1, 120) n");
    GlobalTransaction transaction = wrapped.beginTransaction();
    FutureTask<Throwable> migration =
        new FutureTask<>(() -> catchThrowable(() -> runScript("CREATE INDEX ON review (note)")));
    String waiterSql = "SELECT 1 FROM pg_locks WHERE relation = 'review'::regclass AND NOT granted";

    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, "UPDATE review SET note = 'short' WHERE id = 1");
          new Thread(migration).start();
          createWait().until(() -> !database.queryRows(waiterSql).isEmpty());
          connection.commit();
        });

    assertThat(migration.get()).isNotNull().hasMessageContaining("could invalidate the undo");
    wrapped.rollBack(transaction);
  }

  @Test
  void versionCommentOfADumpWaitsOnlyForItsTable() throws Exception {
    assumeTrue(engine.isMysqlFamily(), "Only MariaDB and MySQL run comments");
    database.execute("CREATE TABLE note (id INT PRIMARY KEY)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "INSERT INTO note VALUES (1)");

    runScript(
        "LOCK TABLES stock WRITE", "/*!40000 ALTER TABLE stock DISABLE KEYS */", "UNLOCK TABLES");

    assertThatThrownBy(() -> runScript("/*!40000 DROP TABLE note */"))
        .hasMessageContaining("could invalidate the undo");
    wrapped.rollBack(transaction);
  }

  /** Its lock would block their undos, and a later statement would wait for those. */
  @Test
  void tableLockWaitsForWriters() throws Exception {
    assumeTrue(engine != Engine.SQLITE, "SQLite has no table locks");
    String lockSql = chooseSql("LOCK TABLE stock", "LOCK TABLES stock WRITE");
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE_SQL);

    try (Connection connection =
        MigrationOverlapTest.openMigrationConnection(wrapped, TestCluster.TIMEOUT)) {
      connection.setAutoCommit(false);
      FutureTask<Throwable> locking =
          new FutureTask<>(() -> catchThrowable(() -> executeSql(connection, lockSql)));
      new Thread(locking).start();
      createWait().until(() -> locking.isDone() || hasThreadIn("pauseBeforePoll"));
      assertThat(locking).isNotDone();
      wrapped.rollBack(transaction);
      assertThat(locking.get()).isNull();
    }

    runScript(lockSql, SEED_SQL, chooseSql("SELECT 1", "UNLOCK TABLES"));
    wrapped.assertUndone("stock", UPDATE_SQL);
  }

  @Test
  void queryWithACachedKeyReturnsNoUndoneValue() throws Exception {
    assertQueryWaitsAfter(
        () ->
            runMigration(
                database.createDataSource(""), () -> database.execute(KEY_CHANGE_STATEMENTS)));
  }

  @Test
  void queryWithACachedKeyReturnsNoUndoneValueAfterDdlOfAnInstance() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "One server suffices");
    assertQueryWaitsAfter(
        () -> {
          try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
            executeSql(
                connection,
                "ALTER TABLE stock DROP CONSTRAINT stock_pkey, ADD PRIMARY KEY (id, depot)");
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void queryWithACachedParentReturnsNoUndoneRowOfANewChild(boolean isInterrupted) throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only PostgreSQL has inheritance");
    String sumSql = "SELECT sum(quantity) FROM stock";
    DataSource reader = wrapped.startInstance().getDataSource();
    try (Connection connection = reader.getConnection()) {
      queryString(connection, sumSql);
    }
    DataSource source = database.createDataSource("");
    ThrowingCallable addChild =
        () -> database.execute("CREATE TABLE archive (PRIMARY KEY (id)) INHERITS (stock)");
    if (isInterrupted) {
      Runnable interrupted =
          () -> {
            assertThatCode(addChild).doesNotThrowAnyException();
            throw new CancellationException();
          };
      assertThatThrownBy(
              () -> OutsideMigration.runMigration(source, TestCluster.TIMEOUT, interrupted))
          .isInstanceOf(CancellationException.class);
    }
    runMigration(source, isInterrupted ? () -> {} : addChild);
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "INSERT INTO archive VALUES (9, 9, 9)");

    try (Connection connection = reader.getConnection()) {
      Throwable failure = catchThrowable(() -> queryString(connection, sumSql));
      wrapped.rollBack(transaction);
      assertThat(failure).isNotNull().extracting("SQLState").isEqualTo("40001");
    }
  }

  @Test
  void migrationFailsIfAnotherRunHasRemovedItsFence() {
    assumeTrue(engine == Engine.POSTGRESQL, "One server suffices");
    String dropSql = "ALTER TABLE quorate_undo DROP CONSTRAINT quorate_migrate_has_not_finished";
    String killSql =
        "SELECT pg_terminate_backend(pid, 60000) FROM pg_stat_activity WHERE application_name = '%s'"
            .formatted(database.getName());
    DataSource source = database.createDataSource("&ApplicationName=" + database.getName());

    assertThatThrownBy(() -> runMigration(source, () -> database.execute(killSql, dropSql)))
        .hasMessageContaining("may have committed during the migration");
  }

  /** The other session begins later, with the same timeout. */
  @Test
  void lockOutlastsTheIdleTimeoutOfItsSession() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "One server suffices");
    String options = "&options=-c%20idle_session_timeout=5s&ApplicationName=" + database.getName();
    String sessionsSql =
        "SELECT 1 FROM pg_stat_activity WHERE application_name = '" + database.getName() + "'";
    DataSource source = database.createDataSource(options);

    runMigration(
        source,
        () -> {
          try (Connection idle = source.getConnection()) {
            String idleSql = " AND pid = " + queryString(idle, "SELECT pg_backend_pid()");
            createWait().until(() -> database.queryRows(sessionsSql + idleSql).isEmpty());
          }
          assertThat(database.queryRows(sessionsSql)).isNotEmpty();
        });
  }

  private void assertQueryWaitsAfter(ThrowingCallable migration) throws Exception {
    DataSource reader = wrapped.startInstance().getDataSource();
    try (Connection connection = reader.getConnection()) {
      queryString(connection, QUERY_SQL);
    }
    assertThatCode(migration).doesNotThrowAnyException();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE_SQL);

    try (Connection connection = reader.getConnection()) {
      Throwable failure = catchThrowable(() -> queryString(connection, QUERY_SQL));
      wrapped.rollBack(transaction);
      assertThat(failure).isNotNull().extracting("SQLState").isEqualTo("40001");
    }
  }

  private void runScript(String... statements) throws SQLException {
    try (Connection connection =
        MigrationOverlapTest.openMigrationConnection(wrapped, Duration.ZERO)) {
      connection.setAutoCommit(false);
      for (String sql : statements) {
        executeSql(connection, sql);
      }
      connection.commit();
    }
  }

  private static boolean hasThreadIn(String methodName) {
    return Thread.getAllStackTraces().values().stream()
        .flatMap(Arrays::stream)
        .anyMatch(frame -> frame.getMethodName().equals(methodName));
  }

  private static void runMigration(DataSource source, ThrowingCallable program) throws Exception {
    OutsideMigration.runMigration(
        source, TestCluster.TIMEOUT, () -> assertThatCode(program).doesNotThrowAnyException());
  }

  /** Runs {@code statement} instead of {@code sql}, under a guard that waits for no writer. */
  private void runGuarded(String sql, MigrationGuard.GuardedStatement statement)
      throws SQLException {
    MigrationOverlapTest.runGuarded(wrapped, sql, Duration.ZERO, statement);
  }
}
