package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.proxy.MigrationConnection;
import dev.quorate.jdbc.internal.proxy.MigrationTarget;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.undo.MigrationGuard;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.protocol.FormatVersions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import javax.sql.DataSource;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** DDL and backfills between a branch's local commit and its rollback. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class MigrationTest extends EngineTest {
  private static final Duration TIMEOUT = Duration.ofMillis(100);
  private static final String DELETE = "DELETE FROM stock WHERE id = 1";
  private static final String CREATE_INDEX = "CREATE UNIQUE INDEX by_quantity ON stock (quantity)";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().setLockWaitTimeout(TIMEOUT);
  }

  @Test
  void ddlThatCouldInvalidateUndoFailsUntilWriterEnds() throws SQLException {
    createStock();
    List<String> statements =
        List.of(
            CREATE_INDEX,
            "CREATE TABLE line (stock_id INT, FOREIGN KEY (stock_id) REFERENCES stock (id))",
            "ALTER TABLE stock DROP COLUMN depot",
            chooseSql("ALTER TABLE stock RENAME TO item", "RENAME TABLE stock TO item"));
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, DELETE);
    for (boolean isAutoCommit : List.of(true, false)) {
      for (String sql : statements) {
        assertTimesOut(() -> executeLocally(sql, isAutoCommit));
      }
    }
    executeLocally("ALTER TABLE stock ADD COLUMN weight INT NOT NULL DEFAULT 5", true);
    executeLocally("CREATE INDEX by_weight ON stock (weight)", true);
    wrapped.rollBack(transaction);

    for (String sql : statements) {
      executeLocally(sql, statements.indexOf(sql) % 2 == 1);
    }
    assertThat(database.queryRows("SELECT * FROM item WHERE id = 1")).containsExactly("1,10,5");
  }

  @Test
  void schemaScriptDoesNotWaitIfItsTableExists() throws SQLException {
    createStock();
    String format =
        "CREATE TABLE IF NOT EXISTS %s (stock_id INT, FOREIGN KEY (stock_id) REFERENCES stock (id))";
    executeLocally(format.formatted("line"), true);
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 7 WHERE id = 1");

    for (boolean isAutoCommit : List.of(true, false)) {
      executeLocally(format.formatted("line"), isAutoCommit);
      assertTimesOut(() -> executeLocally(format.formatted("other_line"), isAutoCommit));
    }
    try (Connection connection = openMigrationConnection(TIMEOUT)) {
      executeSql(connection, format.formatted("line"));
      assertTimesOut(() -> executeSql(connection, format.formatted("other_line")));
    }
    wrapped.rollBack(transaction);
  }

  @Test
  void schemaScriptDoesNotCreateForeignKeyAfterConcurrentDrop() throws SQLException {
    createStock();
    String sql =
        "CREATE TABLE IF NOT EXISTS line (stock_id INT, FOREIGN KEY (stock_id) REFERENCES stock (id))";
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "INSERT INTO stock VALUES (4, 40, 1)");
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    pausePoint.setExecutionListener(
        sentSql -> {
          if (sentSql.startsWith("CREATE TABLE IF NOT EXISTS line")) {
            assertThatCode(() -> database.execute("DROP TABLE line")).doesNotThrowAnyException();
          }
        });
    DataSource pool = pausePoint.wrapDataSource(database.createDataSource(""));

    try (Connection application = wrapped.getInstance().getDataSource().getConnection();
        Connection migration =
            MigrationConnection.wrapConnection(
                pool,
                pool.getConnection(),
                MigrationConnection.findResourceDialect(pool),
                TIMEOUT)) {
      for (Connection connection : List.of(application, migration)) {
        database.execute("CREATE TABLE line (stock_id INT)");
        assertThatThrownBy(() -> executeSql(connection, sql))
            .hasMessageContaining("table_was_dropped");
      }
    }
    wrapped.rollBack(transaction);
  }

  @Test
  void backfillOfMigrationToolDoesNotCopyUndoneValue() throws SQLException {
    createStock();
    String backfill = "UPDATE stock SET depot = quantity";
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 7 WHERE id = 1");
    try (Connection connection = openMigrationConnection(TIMEOUT)) {
      assertTimesOut(() -> executeSql(connection, backfill));
      assertTimesOut(() -> executeSql(connection, CREATE_INDEX));
    }
    transaction.rollback();
    try (Connection connection = openMigrationConnection(TestCluster.TIMEOUT)) {
      executeSql(connection, backfill);
      connection.setAutoCommit(false);
      executeSql(connection, CREATE_INDEX);
      executeSql(connection, "UPDATE stock SET depot = depot + 1");
      connection.commit();
    }
    assertThat(database.queryRows("SELECT * FROM stock WHERE id = 1")).containsExactly("1,10,11");
  }

  @Test
  void queryOfMigrationToolDoesNotReturnUndoneValue() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE note (id INT PRIMARY KEY)", "CREATE VIEW stock_view AS SELECT * FROM stock");
    String query = "SELECT quantity FROM stock WHERE id = 1";
    List<String> queries = new ArrayList<>(List.of(query, query.replace("stock", "stock_view")));
    if (engine != Engine.SQLITE) {
      database.execute(
          "CREATE FUNCTION get_quantity() RETURNS INT %s RETURN (%s)"
              .formatted(chooseSql("", "READS SQL DATA"), query));
      queries.add("SELECT get_quantity()");
    }
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 7 WHERE id = 1");

    try (Connection connection = openMigrationConnection(TIMEOUT)) {
      connection.setAutoCommit(engine == Engine.SQLITE);
      executeSql(connection, "SELECT count(*) FROM note"); // It would take InnoDB's snapshot.
      executeSql(
          connection,
          "SELECT count(*) FROM "
              + (engine == Engine.SQLITE ? "sqlite_master" : "information_schema.schemata"));
      for (String sql : queries) {
        assertTimesOut(() -> executeSql(connection, sql));
      }
      wrapped.rollBack(transaction);

      for (String sql : queries) {
        assertThat(Queries.queryString(connection, sql)).isEqualTo("10");
      }
    }
  }

  @Test
  void checkpointAfterCatalogQueryDoesNotFailMigration() throws SQLException {
    try (Connection connection = openMigrationConnection(TestCluster.TIMEOUT)) {
      connection.setAutoCommit(false);
      connection.getMetaData().getTables(null, null, "note", null).close();
      database.execute("INSERT INTO quorate_checkpoint VALUES ('other', 'other', 1)");

      executeSql(connection, "CREATE TABLE note (id INT PRIMARY KEY)");
      connection.commit();
    }

    assertThat(database.dumpTable("note")).isEmpty();
  }

  @Test
  void waitingMigrationTransactionLetsPhaseTwoWrite() throws Exception {
    createStock();
    String backfill = "UPDATE stock SET depot = quantity";
    for (String firstSql :
        List.of(
            backfill, "SELECT quantity FROM stock", "ALTER TABLE stock ADD COLUMN weight INT")) {
      database.execute("UPDATE stock SET depot = 0");
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "UPDATE stock SET quantity = 7 WHERE id = 1");
      try (Connection connection = openMigrationConnection(TestCluster.TIMEOUT)) {
        connection.setAutoCommit(false);
        FutureTask<Boolean> migration =
            new FutureTask<>(
                () -> {
                  executeSql(connection, firstSql);
                  executeSql(connection, backfill);
                  connection.commit();
                  return true;
                });
        Thread thread = new Thread(migration);
        thread.start();
        WrappedDatabase.createWait()
            .until(() -> migration.isDone() || thread.getState() == Thread.State.TIMED_WAITING);

        transaction.rollback();
        migration.get();
      }
      assertThat(database.queryRows("SELECT depot FROM stock WHERE id = 1")).containsExactly("10");
    }
  }

  /** The record commits after the wait that precedes the DDL. */
  @Test
  void ddlOfMigrationDoesNotBlockTheUndoThatItsBackfillAwaits() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "The test uses PostgreSQL's lock queue");
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection connection = openMigrationConnection(Duration.ofSeconds(2))) {
      connection.setAutoCommit(false);
      FutureTask<Boolean> ddl =
          new FutureTask<>(
              () ->
                  connection.createStatement().execute("ALTER TABLE stock ADD COLUMN weight INT"));
      wrapped
          .runAsync(
              transaction,
              branch -> {
                branch.setAutoCommit(false);
                executeSql(branch, "UPDATE stock SET quantity = 7 WHERE id = 1");
                new Thread(ddl).start();
                WrappedDatabase.createWait()
                    .until(
                        () ->
                            !database
                                .queryRows(
                                    "SELECT 1 FROM pg_locks WHERE relation = 'stock'::regclass AND NOT granted")
                                .isEmpty());
                branch.commit();
              })
          .join();
      ddl.get();
      transaction.rollback();

      assertThatCode(() -> executeSql(connection, "UPDATE stock SET weight = quantity"))
          .doesNotThrowAnyException();
      connection.commit();
    }
    assertThat(database.queryRows("SELECT weight FROM stock WHERE id = 1")).containsExactly("10");
  }

  @Test
  void backfillAfterAddedColumnAwaitsWriterThatBeganDuringTheInitialWait() throws Exception {
    createStock();
    GlobalTransaction first = wrapped.beginTransaction();
    wrapped.execute(first, "UPDATE stock SET quantity = 7 WHERE id = 2");
    try (Connection connection = openMigrationConnection(TestCluster.TIMEOUT)) {
      connection.setAutoCommit(false);
      FutureTask<Boolean> migration =
          new FutureTask<>(
              () -> {
                executeSql(connection, "ALTER TABLE stock ADD COLUMN weight INT");
                executeSql(connection, "UPDATE stock SET weight = quantity");
                connection.commit();
                return true;
              });
      Thread thread = new Thread(migration);
      thread.start();
      WrappedDatabase.createWait().until(() -> thread.getState() == Thread.State.TIMED_WAITING);
      GlobalTransaction second = wrapped.beginTransaction();
      wrapped.execute(second, "UPDATE stock SET quantity = 7 WHERE id = 1");

      first.commit();
      WrappedDatabase.createWait()
          .during(Duration.ofMillis(200))
          .until(() -> database.queryRows("SELECT 1 FROM quorate_undo").size() == 1);
      second.rollback();
      migration.get();
    }
    assertThat(database.queryRows("SELECT weight FROM stock WHERE id = 1")).containsExactly("10");
  }

  @Test
  void additiveDdlInTransactionRunsDespiteUndecidedWriter() throws SQLException {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, DELETE);
    try (Connection connection = openMigrationConnection(TIMEOUT)) {
      connection.setAutoCommit(false);
      executeSql(connection, "ALTER TABLE stock ADD COLUMN weight INT DEFAULT 5");
      executeSql(connection, "CREATE INDEX by_weight ON stock (weight)");
      connection.commit();
    }
    wrapped.rollBack(transaction);

    assertThat(database.queryRows("SELECT weight FROM stock WHERE id = 1")).containsExactly("5");
  }

  @Test
  void newColumnOfKeylessTableWaitsForItsWriter() throws SQLException {
    assumeTrue(engine != Engine.SQLITE, "SQLite identifies a row by its row id");
    database.execute("CREATE TABLE tag (purchase_id INT, name VARCHAR(9))");
    String ddl = "ALTER TABLE tag ADD weight INT DEFAULT 10";
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "INSERT INTO tag VALUES (5, 'gift')");
    for (boolean isAutoCommit : List.of(true, false)) {
      assertTimesOut(() -> executeLocally(ddl, isAutoCommit));
      try (Connection connection = openMigrationConnection(TIMEOUT)) {
        connection.setAutoCommit(isAutoCommit);
        assertTimesOut(() -> executeSql(connection, ddl));
      }
    }
    try (Connection connection = openMigrationConnection(TIMEOUT)) {
      database.execute("CREATE TABLE region (id INT PRIMARY KEY, code INT)");
      connection.setAutoCommit(false);
      executeSql(connection, "ALTER TABLE region DROP COLUMN code");
      assertTimesOut(() -> executeSql(connection, ddl));
    }
    executeLocally(
        chooseSql("CREATE INDEX ON tag (name)", "ALTER TABLE tag ADD INDEX (name)"), true);
    wrapped.rollBack(transaction);

    executeLocally(ddl, true);
    assertThat(database.queryRows("SELECT weight FROM tag")).isEmpty();
  }

  @Test
  @ExpectedToFail(value = "The DDL waits for the writer", withExceptions = AssertionError.class)
  void undoKeepsCommittedKeylessRowThatDiffersInAddedColumn() throws SQLException {
    assumeTrue(engine.isMysqlFamily(), "The undo must find the row through the index");
    database.execute(
        "CREATE TABLE tag (purchase_id INT)",
        "INSERT INTO tag VALUES (1), (2), (3), (4), (6), (7), (8), (9)");
    GlobalTransaction writer = wrapped.beginTransaction();
    wrapped.execute(writer, "INSERT INTO tag VALUES (5)");
    assertThatCode(() -> executeLocally("ALTER TABLE tag ADD weight INT DEFAULT 10", true))
        .doesNotThrowAnyException();
    executeLocally("CREATE INDEX tag_weight ON tag (purchase_id, weight)", true);
    executeLocally("INSERT INTO tag VALUES (5, 3)", true);
    wrapped.rollBack(writer);
    assertThat(database.queryRows("SELECT weight FROM tag WHERE purchase_id = 5"))
        .containsExactly("3");
  }

  /** Each writer begins before the previous one ends, so some record always names the table. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void sqliteBackfillExcludesNewWriters() throws Exception {
    assumeTrue(engine == Engine.SQLITE, "The servers have advisory locks");
    createStock();
    GlobalTransaction previous = wrapped.beginTransaction();
    wrapped.execute(previous, DELETE);
    try (Connection connection = openMigrationConnection(Duration.ofSeconds(1))) {
      FutureTask<Integer> migration =
          new FutureTask<>(
              () -> connection.createStatement().executeUpdate("UPDATE stock SET depot = 0"));
      new Thread(migration).start();
      for (int id = 10; !migration.isDone(); id++) {
        GlobalTransaction next = wrapped.beginTransaction();
        CompletableFuture<Void> write =
            wrapped.executeAsync(next, "INSERT INTO stock (id) VALUES (" + id + ")");
        Throwable failure = catchThrowable(write::join);
        if (failure == null || String.valueOf(failure.getMessage()).contains("migration")) {
          previous.commit();
          previous = next;
        }
      }

      assertThatCode(migration::get).doesNotThrowAnyException();
    }
  }

  /** Release 0.1 had no checkpoint table, and Liquibase's dropFirst drops all tables. */
  @Test
  void migrationContinuesWithoutTheTablesOfQuorate() throws SQLException {
    createStock();
    wrapped.getInstance().stopClusterDeliveries();
    try (Connection connection = openMigrationConnection(TestCluster.TIMEOUT)) {
      for (String table : List.of("quorate_checkpoint", "quorate_undo")) {
        executeSql(connection, "DROP TABLE " + table);
        executeSql(connection, "UPDATE stock SET quantity = quantity + 1");
      }
      connection.setAutoCommit(false);
      executeSql(connection, "UPDATE stock SET quantity = quantity + 1");
      connection.commit();
    }

    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1")).containsExactly("13");
  }

  @Test
  void additiveDdlNeedsNoPrivilegeOnUndoTable() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "The test uses a predefined role of PostgreSQL");
    database.execute("GRANT ALL ON SCHEMA " + database.getName() + " TO pg_monitor");
    try (Connection connection = openMigrationConnection(TIMEOUT)) {
      connection.setAutoCommit(false);
      executeSql(connection, "SET LOCAL ROLE pg_monitor");

      assertThatCode(() -> executeSql(connection, "CREATE TABLE coupon (id INT PRIMARY KEY)"))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void backfillAfterSetRoleIsGuarded() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "The test uses a predefined role of PostgreSQL");
    createStock();
    database.execute(
        "GRANT ALL ON SCHEMA " + database.getName() + " TO pg_monitor",
        "GRANT ALL ON stock TO pg_monitor");
    String backfill = "UPDATE stock SET depot = quantity";
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 7 WHERE id = 1");
    try (Connection connection = openMigrationConnection(TIMEOUT)) {
      executeSql(connection, "SET ROLE pg_monitor");
      assertTimesOut(() -> executeSql(connection, backfill));
      wrapped.rollBack(transaction);

      executeSql(connection, backfill);
    }
    assertThat(database.queryRows("SELECT depot FROM stock WHERE id = 1")).containsExactly("10");
  }

  @Test
  void migrationKeepsDeferredForeignKeys() throws SQLException {
    assumeTrue(engine == Engine.SQLITE, "Only SQLite has this pragma");
    createStock();
    database.execute(
        "CREATE TABLE line (stock_id INT REFERENCES stock (id))", "INSERT INTO line VALUES (1)");
    try (Connection connection = openMigrationConnection(TIMEOUT)) {
      executeSql(connection, "PRAGMA foreign_keys = ON");
      connection.setAutoCommit(false);
      executeSql(connection, "PRAGMA defer_foreign_keys = ON");

      assertThatCode(() -> executeSql(connection, "UPDATE stock SET id = 100 WHERE id = 1"))
          .doesNotThrowAnyException();
    }
  }

  @Test
  void migrationAccountNeedsNoPrivilegeOnAnotherResource() throws Exception {
    assumeTrue(engine == Engine.MARIADB, "The test uses MariaDB's accounts");
    try (WrappedDatabase other = new WrappedDatabase(engine)) {
      createStock();
      String account = database.getName();
      database.execute(
          "CREATE TABLE line (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES stock (id))",
          "CREATE USER " + account + " IDENTIFIED BY 'secret'",
          "GRANT ALL ON %1$s.* TO %1$s".formatted(account));
      try (HikariDataSource pool = new HikariDataSource()) {
        pool.setJdbcUrl(
            database
                .getUrl()
                .replaceFirst("user=[^&]+(&password=[^&]+)?", "password=secret&user=" + account));
        MigrationTarget target = MigrationTarget.findTarget(pool);
        target.tryAddResource(database.createDataSource(""));
        target.tryAddResource(other.getDatabase().createDataSource(""));
        try (Connection connection = target.openConnection(TIMEOUT, FormatVersions.V4)) {
          assertThatCode(() -> executeSql(connection, "INSERT INTO line VALUES (1)"))
              .doesNotThrowAnyException();

          // The other undo table is invisible to the account, but has not been dropped.
          executeSql(connection, "DROP TABLE IF EXISTS note");
          other.getDatabase().execute("CREATE TABLE wallet (id INT PRIMARY KEY)");
          GlobalTransaction transaction = other.beginTransaction();
          other.execute(transaction, "INSERT INTO wallet VALUES (1)");
          assertTimesOut(() -> executeSql(connection, "DELETE FROM line"));
          other.rollBack(transaction);
        }
      }
    }
  }

  @Test
  void writerThatFollowsUnlockedWaitIsNoticed() throws SQLException {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection connection = database.createDataSource("").getConnection()) {
      Dialect dialect = MigrationConnection.findResourceDialect(database.createDataSource(""));
      MigrationEffects effects = MigrationEffects.findEffects(CREATE_INDEX, dialect.getSyntax());
      MigrationGuard guard =
          new MigrationGuard(
              connection,
              database.createDataSource(""),
              dialect,
              this::readRecords,
              effects,
              TIMEOUT);
      guard.awaitCurrentWriters();
      wrapped.execute(transaction, DELETE);

      assertTimesOut(() -> guard.runStatement(false, () -> executeSql(connection, CREATE_INDEX)));

      wrapped.rollBack(transaction); // It needs the lock that the guard has released.
    }
  }

  private <T> T readRecords(CatalogReader.CatalogQuery<T> query) throws SQLException {
    return query.runQuery(database.getConnection());
  }

  private Connection openMigrationConnection(Duration timeout) throws SQLException {
    DataSource pool = database.createDataSource("");
    return MigrationConnection.wrapConnection(
        pool, pool.getConnection(), MigrationConnection.findResourceDialect(pool), timeout);
  }

  private void executeLocally(String sql, boolean isAutoCommit) throws SQLException {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(isAutoCommit);
      executeSql(connection, sql);
      connection.setAutoCommit(true);
    }
  }

  private static void assertTimesOut(ThrowingCallable statement) {
    assertThatThrownBy(statement).hasMessageContaining("could invalidate the undo");
  }
}
