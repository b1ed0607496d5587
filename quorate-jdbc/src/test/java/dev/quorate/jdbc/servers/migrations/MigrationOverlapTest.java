package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.proxy.MigrationConnection;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.undo.MigrationGuard;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Transactions that overlap a guarded statement of a migration. */
final class MigrationOverlapTest {
  private static final String ENGINES =
      "dev.quorate.jdbc.servers.capture.ConcurrentCaptureTest#listEngines";
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(100);
  private static final String UPDATE_SQL = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1";
  private static final String CALL_SQL = "CALL backfill()";

  @ParameterizedTest
  @MethodSource(ENGINES)
  void noBranchCommitsDuringStatementThatCannotHoldTableLock(Engine engine) throws Exception {
    String ddl =
        engine.isMysqlFamily()
            ? "RENAME TABLE stock TO item"
            : "CREATE UNIQUE INDEX CONCURRENTLY by_quantity ON stock (quantity)";
    try (WrappedDatabase wrapped = createDatabase(engine, SHORT_TIMEOUT)) {
      for (String sql : List.of(ddl, CALL_SQL, "SELECT quantity FROM stock")) {
        GlobalTransaction transaction = wrapped.beginTransaction();
        runGuarded(
            wrapped,
            sql,
            TestCluster.TIMEOUT,
            () ->
                assertThatThrownBy(() -> wrapped.execute(transaction, UPDATE_SQL), "%s", sql)
                    .hasMessageContaining("migration"));
        wrapped.rollBack(transaction);
      }
      runGuarded(
          wrapped,
          ddl,
          TestCluster.TIMEOUT,
          () -> wrapped.assertUndone("note", "INSERT INTO note VALUES (1)"));
      wrapped.assertUndone("stock", UPDATE_SQL);
    }
  }

  @ParameterizedTest
  @MethodSource(ENGINES)
  void branchReleasesItsRowAndIsReplayedAfterTheStatement(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = createDatabase(engine, TestCluster.TIMEOUT)) {
      ScratchDatabase database = wrapped.getDatabase();
      GlobalTransaction transaction = wrapped.beginTransaction();
      CompletableFuture<Void> write = new CompletableFuture<>();
      List<CompletableFuture<Void>> commits = new ArrayList<>();
      WrappedDatabase.ConnectionAction branch =
          connection -> {
            connection.setAutoCommit(false);
            executeSql(connection, UPDATE_SQL);
            write.complete(null);
            connection.commit();
          };

      runGuarded(
          wrapped,
          CALL_SQL,
          TestCluster.TIMEOUT,
          () -> {
            commits.add(wrapped.runAsync(transaction, branch));
            CompletableFuture.anyOf(write, commits.get(0)).join();
            database.execute("UPDATE stock SET quantity = quantity * 100");
          });
      commits.get(0).join();

      assertThat(database.queryRows("SELECT quantity FROM stock")).containsExactly("1001");
      wrapped.rollBack(transaction);
      assertThat(database.queryRows("SELECT quantity FROM stock")).containsExactly("1000");
    }
  }

  /** The branch is paused at each call, also between its check of the lock and its commit. */
  @ParameterizedTest
  @MethodSource(ENGINES)
  void pausedBranchDoesNotCommitDuringTheStatement(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = createDatabase(engine, SHORT_TIMEOUT)) {
      wrapped.assertUndone("note", "INSERT INTO note VALUES (0)");
      wrapped.getInstance().stopClusterDeliveries();
      PausePoint pausePoint = wrapped.getInstance().getPausePoint();
      for (int callCount = 0; ; callCount++) {
        pausePoint.pauseAfter(callCount);
        CompletableFuture<Void> commit =
            wrapped.executeAsync(
                wrapped.beginTransaction(), "INSERT INTO note VALUES (" + callCount + ")");
        if (!pausePoint.waitUntilPaused(commit)) {
          break;
        }
        try {
          runGuarded(
              wrapped,
              CALL_SQL,
              SHORT_TIMEOUT,
              () -> {
                pausePoint.resume();
                assertThatThrownBy(commit::join).hasMessageContaining("migration");
              });
        } catch (SQLException timeout) {
          assertThat(timeout.getMessage()).contains("could invalidate the undo");
          pausePoint.resume();
          commit.join();
          wrapped.getDatabase().execute("DELETE FROM quorate_undo");
        }
      }
    }
  }

  /** One statement checks the keys and commits, and its insert waits for a gap lock. */
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
  void migrationWaitsForBranchThatHasFoundItsKeysFree(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = createDatabase(engine, SHORT_TIMEOUT);
        Connection blocker = DriverManager.getConnection(wrapped.getDatabase().getUrl())) {
      blocker.setAutoCommit(false);
      executeSql(blocker, "SELECT * FROM quorate_undo FOR UPDATE");
      GlobalTransaction transaction = wrapped.beginTransaction();
      CompletableFuture<Void> commit = wrapped.executeAsync(transaction, UPDATE_SQL);
      // information_schema.processlist fails while a statement has a binary literal.
      String insertPattern =
          "(?s).*," + wrapped.getDatabase().getName() + ",.*,INSERT INTO \\S*quorate_undo.*";
      createWait()
          .until(
              () ->
                  wrapped.getDatabase().queryRows("SHOW PROCESSLIST").stream()
                      .anyMatch(row -> row.matches(insertPattern)));

      assertThatThrownBy(() -> runGuarded(wrapped, CALL_SQL, SHORT_TIMEOUT, () -> {}))
          .hasMessageContaining("could invalidate the undo");

      blocker.rollback();
      commit.join();
      wrapped.rollBack(transaction);
    }
  }

  @Test
  void readerCanWriteWhileDdlWaitsForIt() throws Exception {
    String waitersSql = "SELECT 1 FROM pg_locks WHERE relation = 'stock'::regclass AND NOT granted";
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, TestCluster.TIMEOUT);
        Connection migrator = wrapped.getInstance().getDataSource().getConnection();
        Connection reader = DriverManager.getConnection(wrapped.getDatabase().getUrl())) {
      reader.setAutoCommit(false);
      executeSql(reader, "SELECT quantity FROM stock");
      FutureTask<Boolean> migration =
          new FutureTask<>(
              () ->
                  migrator
                      .createStatement()
                      .execute("ALTER TABLE stock ALTER quantity SET DEFAULT 1"));
      new Thread(migration).start();
      createWait().until(() -> !wrapped.getDatabase().queryRows(waitersSql).isEmpty());

      Throwable failure = catchThrowable(() -> executeSql(reader, "UPDATE stock SET quantity = 9"));
      reader.rollback();
      migration.get();

      assertThat(failure).isNull();
    }
  }

  /** The foreign key makes the backfill wait for the writers of all tables. */
  @Test
  void backfillSucceedsIfEarlierDdlBlocksTheWriterOfAnotherTable() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, TestCluster.TIMEOUT);
        Connection connection = openMigrationConnection(wrapped, TestCluster.TIMEOUT)) {
      wrapped.getDatabase().execute("CREATE TABLE depot (id INT PRIMARY KEY)");
      connection.setAutoCommit(false);
      executeSql(connection, "ALTER TABLE stock ADD weight INT");
      executeSql(connection, "CREATE INDEX by_weight ON stock (weight)");
      executeSql(connection, "ALTER TABLE stock ADD depot_id INT REFERENCES depot");
      CompletableFuture<Void> writer = startWriterOfBothTables(wrapped);

      executeSql(connection, "UPDATE stock SET weight = quantity");
      executeSql(connection, "DROP INDEX by_weight");
      connection.commit();

      writer.join();
      wrapped.waitUntilSettled();
      assertThat(wrapped.getDatabase().queryRows("SELECT * FROM stock"))
          .containsExactly("1,10,10,null");
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void backfillSucceedsIfEarlierBackfillBlocksTheWriterOfItsTable() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, TestCluster.TIMEOUT);
        Connection connection = openMigrationConnection(wrapped, SHORT_TIMEOUT)) {
      connection.setAutoCommit(false);
      executeSql(connection, "UPDATE stock SET quantity = 20");
      CompletableFuture<Void> writer = startWriterOfBothTables(wrapped);

      Throwable failure = catchThrowable(() -> executeSql(connection, "UPDATE note SET id = -id"));
      connection.rollback();
      writer.join();

      assertThat(failure).isNull();
    }
  }

  /** The DDL copies the child table, and locks each parent on its way. */
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listMysqlFamily")
  void cascadingDeleteDoesNotDeadlockWithCopyOfItsChildTable(Engine engine) throws Exception {
    assertNoDeadlockWithCopyOfChildTable(
        engine, "ON DELETE CASCADE", "DELETE FROM stock WHERE id = 2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "ON DELETE CASCADE | REPLACE INTO stock VALUES (2, 21)",
        "ON DELETE CASCADE | DELETE stock, note FROM stock LEFT JOIN note USING (id) WHERE stock.id = 2",
        "ON DELETE CASCADE | UPDATE stock SET quantity = 21 WHERE id = 2",
        "ON DELETE RESTRICT | UPDATE stock SET quantity = 21 WHERE id = 2",
        "ON UPDATE CASCADE | UPDATE stock SET quantity = 21 WHERE id = 2",
        "ON UPDATE CASCADE | INSERT INTO stock VALUES (2, 0) ON DUPLICATE KEY UPDATE quantity = 21"
      })
  void writeOfParentDoesNotDeadlockWithCopyOfItsChildTable(String action, String writeSql)
      throws Exception {
    assumeTrue(Engine.listProducts().anyMatch(Engine::isMysql), "MySQL is not installed");
    assertNoDeadlockWithCopyOfChildTable(Engine.MYSQL, action, writeSql);
  }

  private static void assertNoDeadlockWithCopyOfChildTable(
      Engine engine, String action, String writeSql) throws Exception {
    try (WrappedDatabase wrapped = createDatabase(engine, TestCluster.TIMEOUT);
        Connection migrator = DriverManager.getConnection(wrapped.getDatabase().getUrl())) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(
          "INSERT INTO stock VALUES (2, 20)",
          "CREATE TABLE line (id INT PRIMARY KEY, FOREIGN KEY (id) REFERENCES stock (id) %s)"
              .formatted(action),
          "INSERT INTO line VALUES (1), (2)");
      wrapped.assertUndone("stock", writeSql); // Loads the definitions.
      String rowWaitersSql =
          engine.isMysql()
              ? "SELECT 1 FROM performance_schema.data_locks WHERE object_schema = database() AND lock_status = 'WAITING'"
              : "SHOW STATUS WHERE variable_name = 'Innodb_row_lock_current_waits' AND value > 0";
      String tableWaitersSql =
          "SELECT 1 FROM information_schema.processlist WHERE db = database() AND state LIKE '%metadata lock'";
      executeSql(migrator, "SET innodb_lock_wait_timeout = 3");
      database.execute("BEGIN", "SELECT * FROM stock WHERE id = 1 FOR UPDATE");
      FutureTask<Boolean> migration =
          new FutureTask<>(
              () ->
                  migrator
                      .createStatement()
                      .execute("ALTER TABLE line ADD n INT, ALGORITHM = COPY"));
      new Thread(migration).start();
      createWait().until(() -> migration.isDone() || !database.queryRows(rowWaitersSql).isEmpty());
      CompletableFuture<Void> write = wrapped.executeAsync(wrapped.beginTransaction(), writeSql);
      createWait()
          .until(
              () ->
                  migration.isDone()
                      || write.isDone()
                      || !database.queryRows(tableWaitersSql).isEmpty());

      database.execute("COMMIT");
      Throwable failure = catchThrowable(migration::get);
      write.join();

      assertThat(failure).isNull();
    }
  }

  @Test
  void newColumnOfKeylessTableFailsIfItsMigrationBlocksTheWriter() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, TestCluster.TIMEOUT);
        Connection connection = openMigrationConnection(wrapped, SHORT_TIMEOUT)) {
      wrapped.getDatabase().execute("CREATE TABLE tag (name TEXT)");
      connection.setAutoCommit(false);
      executeSql(connection, "CREATE TABLE region (id INT PRIMARY KEY)");
      executeSql(connection, "INSERT INTO region VALUES (1)");
      executeSql(connection, "ALTER TABLE stock ADD weight INT");
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, "INSERT INTO tag VALUES ('gift')");
      CompletableFuture<Void> write = wrapped.executeAsync(transaction, UPDATE_SQL);

      assertThatThrownBy(() -> executeSql(connection, "ALTER TABLE tag ADD weight INT"))
          .hasMessageContaining("could invalidate the undo");
      connection.rollback();

      write.join();
      wrapped.rollBack(transaction);
      assertThat(wrapped.getDatabase().dumpTable("tag")).isEmpty();
    }
  }

  @Test
  void timeoutAfterRollbackOfEarlierDdlRollsBackTheTransaction() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, TestCluster.TIMEOUT);
        Connection connection = openMigrationConnection(wrapped, SHORT_TIMEOUT)) {
      connection.setAutoCommit(false);
      executeSql(connection, "ALTER TABLE stock ADD weight INT");
      wrapped.execute(wrapped.beginTransaction(), "INSERT INTO note VALUES (1)");

      assertThatThrownBy(() -> executeSql(connection, "UPDATE note SET id = -id"))
          .isInstanceOf(SQLTransactionRollbackException.class)
          .hasMessageContaining("could invalidate the undo");
      assertThat(wrapped.getDatabase().queryRows("SELECT * FROM stock")).containsExactly("1,10");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"INSERT INTO stock VALUES (2, 20)", "ALTER TABLE stock ADD size INT"})
  void writeThroughDriverConnectionIsNotRolledBackWithEarlierDdl(String sql) throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, TestCluster.TIMEOUT);
        Connection connection = openMigrationConnection(wrapped, SHORT_TIMEOUT)) {
      connection.setAutoCommit(false);
      executeSql(connection, "ALTER TABLE stock ADD weight INT");
      executeSql(connection.getMetaData().getConnection(), sql);
      executeSql(connection, "CREATE INDEX by_weight ON stock (weight)");
      wrapped.execute(wrapped.beginTransaction(), "INSERT INTO note VALUES (1)");

      assertThatThrownBy(() -> executeSql(connection, "UPDATE note SET id = -id"))
          .hasMessageContaining("could invalidate the undo");
      connection.commit();

      assertThat(wrapped.getDatabase().queryRows("SELECT * FROM stock"))
          .isIn(List.of("1,10,null", "2,20,null"), List.of("1,10,null,null"));
    }
  }

  /** Transactions overlap, and each writes both tables in two branches. */
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
  void backfillThatJoinsTwoBusyTablesSucceeds(Engine engine) throws Exception {
    assumeTrue(engine != Engine.SQLITE, "SQLite has no advisory locks");
    try (WrappedDatabase wrapped = createDatabase(engine, TestCluster.TIMEOUT);
        Connection connection = openMigrationConnection(wrapped, TestCluster.TIMEOUT)) {
      AtomicInteger nextId = new AtomicInteger(2);
      AtomicBoolean isStopped = new AtomicBoolean();
      List<FutureTask<Boolean>> writers = new ArrayList<>();
      for (List<String> tables :
          List.of(List.of("stock", "note"), List.of("note", "stock"), List.of("stock", "note"))) {
        long delayMs = 70 + 30L * writers.size();
        FutureTask<Boolean> writer =
            new FutureTask<>(
                () -> {
                  while (!isStopped.get()) {
                    GlobalTransaction transaction = wrapped.beginTransaction();
                    String sql = "INSERT INTO %s (id) VALUES (" + nextId.getAndIncrement() + ")";
                    wrapped.execute(transaction, sql.formatted(tables.get(0)));
                    Thread.sleep(delayMs);
                    wrapped.execute(transaction, sql.formatted(tables.get(1)));
                    transaction.rollback();
                  }
                  return true;
                });
        writers.add(writer);
        new Thread(writer).start();
      }
      createWait().until(() -> nextId.get() > 8);

      try {
        executeSql(connection, "UPDATE stock SET quantity = (SELECT count(*) FROM note)");
      } finally {
        isStopped.set(true);
        for (FutureTask<Boolean> writer : writers) {
          writer.get();
        }
      }

      wrapped.waitUntilSettled();
      assertThat(wrapped.getDatabase().queryRows("SELECT * FROM stock")).containsExactly("1,0");
    }
  }

  @Test
  void indexDropBlocksOnlyTheTableOfAUniqueIndex() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, SHORT_TIMEOUT)) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE INDEX plain_quantity ON stock (quantity)",
              "CREATE UNIQUE INDEX unique_quantity ON stock (quantity)");
      for (String prefix : List.of("DROP INDEX CONCURRENTLY ", "DROP INDEX IF EXISTS missing, ")) {
        runGuarded(
            wrapped,
            prefix + "plain_quantity",
            TestCluster.TIMEOUT,
            () -> wrapped.assertUndone("stock", UPDATE_SQL));
        GlobalTransaction transaction = wrapped.beginTransaction();
        runGuarded(
            wrapped,
            prefix + "unique_quantity",
            TestCluster.TIMEOUT,
            () -> {
              wrapped.assertUndone("note", "INSERT INTO note VALUES (1)");
              assertThatThrownBy(() -> wrapped.execute(transaction, UPDATE_SQL))
                  .hasMessageContaining("migration");
            });
        wrapped.rollBack(transaction);
      }
    }
  }

  @ParameterizedTest
  @MethodSource(ENGINES)
  void backupTransactionDoesNotBlockTheMigrationLock(Engine engine) throws Exception {
    String ddl = "ALTER TABLE stock DROP COLUMN quantity";
    try (WrappedDatabase wrapped = createDatabase(engine, SHORT_TIMEOUT);
        Connection backup = DriverManager.getConnection(wrapped.getDatabase().getUrl())) {
      backup.setAutoCommit(false);
      executeSql(backup, "SELECT * FROM quorate_checkpoint");

      runGuarded(wrapped, ddl, TestCluster.TIMEOUT, () -> wrapped.getDatabase().execute(ddl));

      assertThat(wrapped.getDatabase().queryRows("SELECT * FROM stock")).containsExactly("1");
    }
  }

  @ParameterizedTest
  @MethodSource(ENGINES)
  void indirectCopyOfRowsWaitsForTheirWriter(Engine engine) throws Exception {
    List<String> statements =
        new ArrayList<>(List.of("CREATE TABLE total AS SELECT get_quantity() AS n"));
    statements.addAll(
        engine.isMysqlFamily()
            ? List.of(
                "ALTER TABLE stock ADD n INT DEFAULT (quantity * 100)",
                "ALTER TABLE stock ADD n INT DEFAULT quantity",
                "ALTER TABLE stock ADD n INT DEFAULT (100 < quantity)",
                "ALTER TABLE stock ADD n INT DEFAULT (100 DIV quantity)",
                "ALTER TABLE stock ADD (m INT, n INT DEFAULT abs(quantity))",
                "SET STATEMENT max_statement_time = 60 FOR UPDATE stock SET id = quantity",
                "SET STATEMENT lock_wait_timeout = 5 FOR ALTER TABLE stock DROP quantity")
            : List.of(
                "ALTER TABLE note ADD n INT DEFAULT 1 + get_quantity()",
                "ALTER TABLE note ALTER id TYPE BIGINT USING get_quantity()",
                "CREATE TABLE total AS VALUES (get_quantity())",
                "CREATE TABLE total AS EXECUTE prepared_query",
                "CREATE MATERIALIZED VIEW total AS SELECT get_quantity()"));
    try (WrappedDatabase wrapped = createDatabase(engine, SHORT_TIMEOUT)) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE FUNCTION get_quantity() RETURNS INT %s RETURN (SELECT quantity FROM stock)"
                  .formatted(engine.isMysqlFamily() ? "READS SQL DATA" : ""));
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, UPDATE_SQL);

      for (String sql : statements) {
        assertThatThrownBy(() -> runGuarded(wrapped, sql, Duration.ZERO, () -> {}), "%s", sql)
            .hasMessageContaining("could invalidate the undo");
      }
      for (String definition :
          List.of(
              "a VARCHAR(9) DEFAULT NULL",
              "b TIMESTAMP(6) DEFAULT CURRENT_TIMESTAMP(6)",
              "c TIMESTAMP DEFAULT now()",
              "d BOOLEAN DEFAULT FALSE NOT NULL")) {
        String sql = "ALTER TABLE stock ADD " + definition;
        runGuarded(wrapped, sql, Duration.ZERO, () -> wrapped.getDatabase().execute(sql));
      }
      wrapped.rollBack(transaction);
    }
  }

  private static WrappedDatabase createDatabase(Engine engine, Duration lockWaitTimeout)
      throws Exception {
    ScratchDatabase database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
        "CREATE TABLE note (id INT PRIMARY KEY)",
        "INSERT INTO stock VALUES (1, 10)");
    return new WrappedDatabase(
        database, pool -> {}, DataSourceOptions.builder().setLockWaitTimeout(lockWaitTimeout));
  }

  /** Writes {@code note}, and then on another thread updates {@code stock} and rolls back. */
  private static CompletableFuture<Void> startWriterOfBothTables(WrappedDatabase wrapped)
      throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "INSERT INTO note VALUES (1)");
    return wrapped.executeAsync(transaction, UPDATE_SQL).thenRun(transaction::rollback);
  }

  static Connection openMigrationConnection(WrappedDatabase wrapped, Duration timeout)
      throws SQLException {
    DataSource pool = wrapped.getDatabase().createDataSource("");
    return MigrationConnection.wrapConnection(
        pool, pool.getConnection(), MigrationConnection.findResourceDialect(pool), timeout);
  }

  /** Runs {@code statement} instead of {@code sql}, under the guard of {@code sql}. */
  static void runGuarded(
      WrappedDatabase wrapped,
      String sql,
      Duration timeout,
      MigrationGuard.GuardedStatement statement)
      throws SQLException {
    ScratchDatabase database = wrapped.getDatabase();
    CatalogReader recordReader =
        new CatalogReader() {
          @Override
          public <T> T readCatalog(CatalogQuery<T> query) throws SQLException {
            return query.runQuery(database.getConnection());
          }
        };
    try (Connection connection = DriverManager.getConnection(database.getUrl())) {
      Dialect dialect = MigrationConnection.findResourceDialect(database.createDataSource(""));
      MigrationEffects effects = MigrationEffects.findEffects(sql, dialect.getSyntax());
      MigrationGuard guard =
          new MigrationGuard(
              connection, database.createDataSource(""), dialect, recordReader, effects, timeout);
      guard.addOtherResources(connection, List.of(sql), Set.of());
      guard.awaitCurrentWriters();
      guard.runStatement(/* isInTransaction= */ false, statement);
    }
  }
}
