package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.migration.MigrationCheck;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.proxy.MigrationConnection;
import dev.quorate.jdbc.servers.DatabaseProxy;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.protocol.FormatVersions;
import java.net.URI;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.ds.PGSimpleDataSource;

/** Statements that wait only for the changes whose undo concerns them, and delay only those. */
final class OnlineMigrationTest {
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(300);
  private static final String INDEX_SQL =
      "CREATE UNIQUE INDEX CONCURRENTLY by_code ON purchase (code)";
  private static final String INDEX_STATE_SQL =
      "SELECT indisvalid::text FROM pg_index WHERE indexrelid = to_regclass('by_code')";

  @Test
  void uniqueIndexDelaysOnlyBranchesThatRemoveItsValues() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, SHORT_TIMEOUT);
        Connection reader = DriverManager.getConnection(wrapped.getDatabase().getUrl())) {
      List<String> rows = wrapped.getDatabase().dumpTable("purchase");
      GlobalTransaction earlier = wrapped.beginTransaction();
      wrapped.execute(
          earlier,
          "INSERT INTO purchase VALUES (3, 'c', 0)",
          "UPDATE purchase SET state = 1 WHERE id = 1");
      Future<?> build = startHeldBuild(wrapped, reader, FormatVersions.V4);

      GlobalTransaction later = wrapped.beginTransaction();
      wrapped.execute(
          later,
          "INSERT INTO purchase VALUES (4, 'd', 0)",
          "UPDATE purchase SET state = 1 WHERE id = 4");
      for (String sql :
          List.of(
              "DELETE FROM purchase WHERE id = 2", "UPDATE purchase SET code = 'e' WHERE id = 2")) {
        try (GlobalTransaction removal = wrapped.beginTransaction()) {
          assertThatThrownBy(() -> wrapped.execute(removal, sql)).hasMessageContaining("migration");
        }
      }
      reader.rollback();
      build.get();

      assertThat(wrapped.getDatabase().queryRows(INDEX_STATE_SQL)).containsExactly("true");
      for (String code : List.of("c", "d")) {
        try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
          assertThatThrownBy(
                  () ->
                      Queries.queryStrings(
                          connection, "SELECT id FROM purchase WHERE code = ?", code))
              .as("a read of an undecided row by the new index")
              .isInstanceOfSatisfying(
                  SQLException.class,
                  failure -> assertThat(failure.getSQLState()).isEqualTo("40001"));
        }
      }
      earlier.rollback();
      wrapped.rollBack(later);
      assertThat(wrapped.getDatabase().dumpTable("purchase")).isEqualTo(rows);
    }
  }

  @Test
  void plainIndexWaitsForALargeValueAndDelaysNoBranch() throws Exception {
    String indexSql = "CREATE INDEX CONCURRENTLY by_code ON purchase (code)";
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, SHORT_TIMEOUT);
        Connection reader = DriverManager.getConnection(wrapped.getDatabase().getUrl())) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(
          "ALTER TABLE purchase ALTER code TYPE TEXT",
          "UPDATE purchase SET code = repeat('a', 3000) WHERE id = 1");
      GlobalTransaction removal = wrapped.beginTransaction();
      wrapped.execute(removal, "UPDATE purchase SET code = 'x' WHERE id = 1");
      assertThatThrownBy(() -> runMigration(wrapped, indexSql, SHORT_TIMEOUT))
          .hasMessageContaining("could invalidate the undo");

      reader.setAutoCommit(false);
      reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      Queries.executeSql(reader, "SELECT 1"); // The build waits for this snapshot.
      FutureTask<Boolean> build =
          new FutureTask<>(
              () -> {
                runMigration(wrapped, indexSql, TestCluster.TIMEOUT);
                return true;
              });
      Thread thread = new Thread(build);
      thread.start();
      createWait()
          .until(
              () ->
                  List.of(thread.getStackTrace()).stream()
                      .anyMatch(frame -> frame.getMethodName().equals("awaitCurrentWriters")));
      wrapped.rollBack(removal);
      createWait().until(() -> build.isDone() || !database.queryRows(INDEX_STATE_SQL).isEmpty());
      wrapped.assertUndone("purchase", "UPDATE purchase SET code = 'y' WHERE id = 2");
      reader.rollback();
      build.get();

      assertThat(database.queryRows(INDEX_STATE_SQL)).containsExactly("true");
    }
  }

  @Test
  void uniqueIndexIsNotBuiltOverAHiddenDuplicate() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, SHORT_TIMEOUT)) {
      wrapped.getDatabase().execute("INSERT INTO purchase VALUES (3, 'a', 0)");
      List<String> rows = wrapped.getDatabase().dumpTable("purchase");
      for (String sql :
          List.of(
              "DELETE FROM purchase WHERE id = 3", "UPDATE purchase SET code = 'c' WHERE id = 3")) {
        GlobalTransaction removal = wrapped.beginTransaction();
        wrapped.execute(removal, sql);

        assertThatThrownBy(() -> runMigration(wrapped, INDEX_SQL, SHORT_TIMEOUT))
            .hasMessageContaining("could invalidate the undo");

        assertThat(wrapped.getDatabase().queryRows(INDEX_STATE_SQL)).isEmpty();
        wrapped.rollBack(removal);
        assertThat(wrapped.getDatabase().dumpTable("purchase")).isEqualTo(rows);
      }
    }
  }

  /** A server continues the statement of a client that has died. */
  @Test
  void buildIsCancelledIfItsInstanceDiesBeforeTheScan() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, SHORT_TIMEOUT);
        DatabaseProxy proxy =
            new DatabaseProxy(
                URI.create(wrapped.getDatabase().getUrl().substring("jdbc:".length())).getPort())) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute("INSERT INTO purchase VALUES (3, 'a', 0)");
      List<String> rows = database.dumpTable("purchase");
      GlobalTransaction removal = wrapped.beginTransaction();
      wrapped.execute(removal, "DELETE FROM purchase WHERE id = 3");
      PGSimpleDataSource pool = new PGSimpleDataSource();
      pool.setUrl(proxy.convertUrl(database.getUrl()));
      Future<?> build = startBuild(pool, TestCluster.TIMEOUT, FormatVersions.V4);
      createWait().until(() -> build.isDone() || !database.queryRows(INDEX_STATE_SQL).isEmpty());

      proxy.closeConnections();

      assertThatThrownBy(build::get).hasCauseInstanceOf(SQLException.class);
      String progressSql =
          "SELECT 1 FROM pg_stat_progress_create_index WHERE relid = 'purchase'::regclass";
      createWait().until(() -> database.queryRows(progressSql).isEmpty());
      assertThat(database.queryRows(INDEX_STATE_SQL)).containsExactly("false");
      wrapped.rollBack(removal);
      assertThat(database.dumpTable("purchase")).isEqualTo(rows);
    }
  }

  /** The branch has written before the index existed, and commits while the gate is closed. */
  @Test
  void openBranchCannotHideADuplicate() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, SHORT_TIMEOUT)) {
      wrapped.getDatabase().execute("INSERT INTO purchase VALUES (3, 'a', 0)");
      GlobalTransaction removal = wrapped.beginTransaction();
      List<Future<?>> builds = new ArrayList<>();
      var unused =
          catchThrowable(
              () ->
                  wrapped.runInTransaction(
                      removal,
                      connection -> {
                        connection.setAutoCommit(false);
                        Queries.executeSql(connection, "DELETE FROM purchase WHERE id = 3");
                        builds.add(startBuild(wrapped, SHORT_TIMEOUT, FormatVersions.V4));
                        createWait()
                            .until(
                                () -> !wrapped.getDatabase().queryRows(INDEX_STATE_SQL).isEmpty());
                        connection.commit();
                      }));

      assertThatThrownBy(builds.get(0)::get)
          .hasMessageFindingMatch("could invalidate the undo|could not create unique");
      wrapped.rollBack(removal);
      assertThat(wrapped.getDatabase().dumpTable("purchase")).hasSize(3);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {FormatVersions.V3, FormatVersions.V4})
  void branchThatOutlastsTheBuildLocksTheValueThatItRemoves(int formatVersion) throws Exception {
    String pollSql =
        "SELECT 1 FROM pg_stat_activity WHERE query LIKE 'SELECT virtualtransaction%' AND xact_start IS NULL";
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, TestCluster.TIMEOUT);
        Connection reader = DriverManager.getConnection(wrapped.getDatabase().getUrl())) {
      Future<?> build = startHeldBuild(wrapped, reader, formatVersion);
      GlobalTransaction removal = wrapped.beginTransaction();
      wrapped.runInTransaction(
          removal,
          connection -> {
            connection.setAutoCommit(false);
            Queries.executeSql(connection, "DELETE FROM purchase WHERE id = 2");
            reader.rollback();
            createWait()
                .until(() -> build.isDone() || !wrapped.getDatabase().queryRows(pollSql).isEmpty());
            connection.commit();
          });
      build.get();

      try (GlobalTransaction other = wrapped.beginTransaction()) {
        Future<?> insertion =
            wrapped.executeAsync(other, "INSERT INTO purchase VALUES (5, 'b', 0)");
        createWait().until(() -> insertion.isDone() || wrapped.readStatus().waiterCount() > 0);
        removal.rollback();
        assertThatThrownBy(insertion::get).hasMessageContaining("by_code");
      }
      wrapped.waitUntilSettled();
      assertThat(wrapped.getDatabase().dumpTable("purchase")).hasSize(2);
    }
  }

  @Test
  void validationExcludesOnlyTheRemovalOfOrphans() throws Exception {
    String validationSql =
        "ALTER TABLE line VALIDATE CONSTRAINT parent, VALIDATE CONSTRAINT positive";
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, SHORT_TIMEOUT)) {
      wrapped
          .getDatabase()
          .execute(
              "CREATE TABLE line (id INT PRIMARY KEY, purchase_id INT)",
              "INSERT INTO line VALUES (1, 1), (2, 9)",
              "ALTER TABLE line ADD CONSTRAINT parent FOREIGN KEY (purchase_id) REFERENCES purchase NOT VALID",
              "ALTER TABLE line ADD CONSTRAINT positive CHECK (id > 0) NOT VALID");
      GlobalTransaction repair = wrapped.beginTransaction();
      wrapped.execute(repair, "DELETE FROM line WHERE id = 2");
      assertThatThrownBy(() -> runMigration(wrapped, validationSql, SHORT_TIMEOUT))
          .hasMessageContaining("could invalidate the undo");
      wrapped.rollBack(repair);

      try (Connection migration = openConnection(wrapped, SHORT_TIMEOUT, FormatVersions.V4)) {
        GlobalTransaction checkout = wrapped.beginTransaction();
        wrapped.execute(checkout, "INSERT INTO line VALUES (3, 1)");
        migration.setAutoCommit(false);
        Queries.executeSql(migration, "ALTER TABLE line VALIDATE CONSTRAINT positive");
        wrapped.execute(checkout, "DELETE FROM line WHERE id = 1");
        try (GlobalTransaction laterRepair = wrapped.beginTransaction()) {
          assertThatThrownBy(() -> wrapped.execute(laterRepair, "DELETE FROM line WHERE id = 2"))
              .hasMessageContaining("migration");
        }
        migration.commit();
        wrapped.getDatabase().execute("DELETE FROM line WHERE id = 2");
        runMigration(wrapped, validationSql, SHORT_TIMEOUT);
        wrapped.rollBack(checkout);
      }
      assertThat(wrapped.getDatabase().queryRows("SELECT * FROM line")).containsExactly("1,1");
    }
  }

  @Test
  void indexIsDroppedConcurrentlyUnderTheDdlGuard() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, SHORT_TIMEOUT)) {
      runMigration(wrapped, INDEX_SQL, TestCluster.TIMEOUT);
      String epochSql = "SELECT last_value FROM quorate_guard.epoch";
      List<String> epoch = wrapped.getDatabase().queryRows(epochSql);

      runMigration(wrapped, "DROP INDEX CONCURRENTLY by_code", TestCluster.TIMEOUT);

      assertThat(wrapped.getDatabase().queryRows(epochSql)).isNotEqualTo(epoch);
    }
  }

  /** An instance of release 0.3 does not check the restore keys. */
  @Test
  void uniqueIndexWaitsForEveryChangeAtFormatVersion3() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, SHORT_TIMEOUT);
        Connection migration = openConnection(wrapped, SHORT_TIMEOUT, FormatVersions.V3)) {
      GlobalTransaction checkout = wrapped.beginTransaction();
      wrapped.execute(checkout, "INSERT INTO purchase VALUES (3, 'c', 0)");

      assertThatThrownBy(() -> Queries.executeSql(migration, INDEX_SQL))
          .hasMessageContaining("could invalidate the undo");
      wrapped.rollBack(checkout);
    }
  }

  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
  void initialRowsWaitOnlyForChangesOfKeys(Engine engine) throws Exception {
    String seedSql =
        engine.isMysqlFamily()
            ? "INSERT IGNORE INTO purchase VALUES (1, 'a', 0), (7, 'g', 0)"
            : "INSERT INTO purchase VALUES (1, 'a', 0), (7, 'g', 0) ON CONFLICT DO NOTHING";
    try (WrappedDatabase wrapped = createDatabase(engine, SHORT_TIMEOUT)) {
      wrapped.getDatabase().execute("CREATE UNIQUE INDEX by_code ON purchase (code)");
      for (String sql :
          List.of(
              "INSERT INTO purchase VALUES (7, 'x', 0)",
              "DELETE FROM purchase WHERE id = 1",
              "UPDATE purchase SET code = 'g' WHERE id = 2")) {
        GlobalTransaction transaction = wrapped.beginTransaction();
        wrapped.execute(transaction, sql);
        assertThatThrownBy(() -> runMigration(wrapped, seedSql, Duration.ZERO), "%s", sql)
            .hasMessageContaining("could invalidate the undo");
        wrapped.rollBack(transaction);
      }
      GlobalTransaction checkout = wrapped.beginTransaction();
      wrapped.execute(checkout, "UPDATE purchase SET state = 5 WHERE id = 1");

      runMigration(wrapped, seedSql, TestCluster.TIMEOUT.dividedBy(2));

      assertThatThrownBy(
              () ->
                  runMigration(
                      wrapped,
                      "INSERT INTO purchase SELECT 8, 'h', state FROM purchase WHERE id = 1",
                      Duration.ZERO))
          .hasMessageContaining("could invalidate the undo");
      wrapped.rollBack(checkout);
      assertThat(wrapped.getDatabase().queryRows("SELECT * FROM purchase ORDER BY id"))
          .containsExactly("1,a,0", "2,b,0", "7,g,0");
    }
  }

  @Test
  void checkNamesWhatEachStatementDelays() throws Exception {
    try (WrappedDatabase wrapped = createDatabase(Engine.POSTGRESQL, SHORT_TIMEOUT)) {
      String script =
          """
          -- A comment; with a semicolon.
          ALTER TABLE purchase ADD note TEXT DEFAULT ';';
          CREATE FUNCTION f() RETURNS INT LANGUAGE plpgsql AS $$ BEGIN RETURN 1; END $$;
          %s;
          UPDATE purchase SET note = code;
          CALL backfill();
          """
              .formatted(INDEX_SQL);

      assertThat(MigrationCheck.checkScript(wrapped.getDatabase().createDataSource(""), script))
          .map(finding -> finding.isOnline() + " " + finding.blockedWrites())
          .map(line -> line.replace(wrapped.getDatabase().getName() + ".", "public."))
          .containsExactly(
              "true null",
              "true null",
              "true global writes to public.purchase that delete a row or change an indexed column",
              "false every global write to public.purchase",
              "false every global write to any table");
    }
  }

  /** The build cannot end while the snapshot of {@code reader} is open. */
  private static Future<?> startHeldBuild(
      WrappedDatabase wrapped, Connection reader, int formatVersion) throws SQLException {
    reader.setAutoCommit(false);
    reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    Queries.executeSql(reader, "SELECT 1");
    Future<?> build = startBuild(wrapped, TestCluster.TIMEOUT, formatVersion);
    String waitSql =
        "SELECT 1 FROM pg_stat_progress_create_index WHERE datname = current_database() AND phase = 'waiting for old snapshots'";
    createWait().until(() -> build.isDone() || !wrapped.getDatabase().queryRows(waitSql).isEmpty());
    return build;
  }

  private static Future<?> startBuild(
      WrappedDatabase wrapped, Duration timeout, int formatVersion) {
    return startBuild(wrapped.getDatabase().createDataSource(""), timeout, formatVersion);
  }

  private static Future<?> startBuild(DataSource pool, Duration timeout, int formatVersion) {
    FutureTask<?> migration =
        new FutureTask<>(
            () -> {
              try (Connection connection = openConnection(pool, timeout, formatVersion)) {
                Queries.executeSql(connection, INDEX_SQL);
              }
              return true;
            });
    new Thread(migration).start();
    return migration;
  }

  static void runMigration(WrappedDatabase wrapped, String sql, Duration timeout)
      throws SQLException {
    try (Connection connection = openConnection(wrapped, timeout, FormatVersions.V4)) {
      Queries.executeSql(connection, sql);
    }
  }

  private static Connection openConnection(
      WrappedDatabase wrapped, Duration timeout, int formatVersion) throws SQLException {
    return openConnection(wrapped.getDatabase().createDataSource(""), timeout, formatVersion);
  }

  private static Connection openConnection(DataSource pool, Duration timeout, int formatVersion)
      throws SQLException {
    return MigrationConnection.wrapConnection(
        pool,
        pool.getConnection(),
        MigrationConnection.findResourceDialect(pool),
        timeout,
        formatVersion);
  }

  private static WrappedDatabase createDatabase(Engine engine, Duration lockWaitTimeout)
      throws Exception {
    ScratchDatabase database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE purchase (id INT PRIMARY KEY, code VARCHAR(9), state INT)",
        "INSERT INTO purchase VALUES (1, 'a', 0), (2, 'b', 0)");
    return new WrappedDatabase(
        database, pool -> {}, DataSourceOptions.builder().setLockWaitTimeout(lockWaitTimeout));
  }
}
