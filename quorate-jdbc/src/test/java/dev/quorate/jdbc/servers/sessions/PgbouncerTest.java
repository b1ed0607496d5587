package dev.quorate.jdbc.servers.sessions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.proxy.MigrationConnection;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.testdatabases.DatabaseServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The application, phase two and another client share one session through PgBouncer. */
class PgbouncerTest {
  private static final String SETTINGS_SQL =
      """
      concat_ws(' ', current_setting('transaction_isolation'), current_setting('lock_timeout'),
        current_setting('idle_in_transaction_session_timeout') <> '0')\
      """;

  @ParameterizedTest
  @ValueSource(strings = {"", "&autosave=always&cleanupSavepoints=true"})
  void settingsApplyToEachTransactionAndToNoOtherClient(String urlOptions) throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
        "INSERT INTO stock VALUES (1, 10)",
        "CREATE TABLE observation (id SERIAL PRIMARY KEY, settings TEXT)",
        """
        CREATE FUNCTION record_settings() RETURNS trigger LANGUAGE plpgsql
        AS $$ BEGIN INSERT INTO observation (settings) VALUES (%s); RETURN NULL; END $$
        """
            .formatted(SETTINGS_SQL),
        "CREATE TRIGGER observer AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION record_settings()");
    try (DatabaseServer pgbouncer =
            Engine.POSTGRESQL.getServer().startPgbouncer(database.getName());
        Connection otherClient = DriverManager.getConnection(pgbouncer.getJdbcUrl("postgres"))) {
      try (WrappedDatabase wrapped =
          new WrappedDatabase(
              database,
              pool -> pool.setJdbcUrl(pgbouncer.getJdbcUrl("postgres") + urlOptions),
              DataSourceOptions.builder().declareTriggersSafe("stock"))) {

        GlobalTransaction transaction = wrapped.beginTransaction();
        wrapped.execute(transaction, "UPDATE stock SET quantity = 9 WHERE id = 1");
        assertThat(readSettings(otherClient)).isEqualTo("read committed 0 f");

        Queries.executeSql(otherClient, "SET default_transaction_isolation = serializable");
        wrapped.rollBack(transaction);

        assertThat(readSettings(otherClient)).isEqualTo("serializable 0 f");
        assertThat(database.queryRows("SELECT settings FROM observation ORDER BY id"))
            .containsExactly("read committed 0 t", "read committed 250ms t");
        assertThat(database.queryRows("SELECT quantity FROM stock")).containsExactly("10");
      }
    }
  }

  @Test
  void commitOfAbortedLocalTransactionRollsBackAsOnADirectConnection() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    database.execute("CREATE TABLE stock (id INT PRIMARY KEY)");
    String insert = "INSERT INTO stock VALUES (1)";
    try (DatabaseServer pgbouncer =
            Engine.POSTGRESQL.getServer().startPgbouncer(database.getName());
        WrappedDatabase wrapped =
            new WrappedDatabase(
                database,
                pool -> pool.setJdbcUrl(pgbouncer.getJdbcUrl("postgres")),
                DataSourceOptions.builder());
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      Queries.executeSql(connection, insert);
      assertThatThrownBy(() -> Queries.executeSql(connection, insert))
          .hasMessageContaining("duplicate");

      connection.commit();

      assertThat(database.dumpTable("stock")).isEmpty();
    }
  }

  /** The statement waits for another client's lock on the table {@code note} meanwhile. */
  @ParameterizedTest
  @CsvSource({
    "true, CALL backfill()",
    "true, CREATE UNIQUE INDEX CONCURRENTLY by_id ON note (id)",
    "false, CREATE UNIQUE INDEX CONCURRENTLY by_id ON note (id)"
  })
  void noBranchCommitsDuringStatementOutsideTransaction(boolean isMigrationTool, String sql)
      throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
    String waitersSql =
        "SELECT 1 FROM pg_locks WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))";
    String insert =
        "INSERT INTO %s VALUES (1)".formatted(sql.startsWith("CALL") ? "stock" : "note");
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY)",
        "CREATE TABLE note (id INT PRIMARY KEY)",
        "CREATE PROCEDURE backfill() LANGUAGE plpgsql AS $$ BEGIN COMMIT; LOCK TABLE note IN SHARE MODE; END $$");
    try (DatabaseServer pgbouncer =
            Engine.POSTGRESQL.getServer().startPgbouncer(database.getName(), 4);
        WrappedDatabase wrapped =
            new WrappedDatabase(
                database,
                pool -> pool.setJdbcUrl(pgbouncer.getJdbcUrl("postgres")),
                DataSourceOptions.builder().setLockWaitTimeout(Duration.ofMillis(500)));
        HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(pgbouncer.getJdbcUrl("postgres"));
      GlobalTransaction transaction = wrapped.beginTransaction();
      try (Connection connection =
          isMigrationTool
              ? MigrationConnection.wrapConnection(
                  pool,
                  pool.getConnection(),
                  MigrationConnection.findResourceDialect(pool),
                  TestCluster.TIMEOUT)
              : wrapped.getInstance().getDataSource().getConnection()) {
        FutureTask<Boolean> migration =
            new FutureTask<>(() -> connection.createStatement().execute(sql));

        database.execute("BEGIN", "LOCK TABLE note IN ROW EXCLUSIVE MODE");
        new Thread(migration).start();
        WrappedDatabase.createWait().until(() -> !database.queryRows(waitersSql).isEmpty());

        Throwable failure = catchThrowable(() -> wrapped.execute(transaction, insert));
        database.execute("COMMIT");
        migration.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS);

        assertThat(failure).hasMessageContaining("migration");
      }
      wrapped.rollBack(transaction);
      wrapped.assertUndone("note", "INSERT INTO note VALUES (1)");
    }
  }

  private static String readSettings(Connection connection) throws SQLException {
    return Queries.queryString(connection, "SELECT " + SETTINGS_SQL);
  }
}
