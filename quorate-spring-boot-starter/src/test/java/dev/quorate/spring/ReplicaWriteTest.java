package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.spring.internal.jdbc.DataSourcePostProcessor;
import dev.quorate.testdatabases.DatabaseProduct;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import javax.sql.DataSource;
import org.assertj.core.api.ThrowingConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;

/** A lazy proxy's unwrapped {@code readOnlyDataSource} reaches a database that accepts writes. */
class ReplicaWriteTest {
  private static final String WRITE = "SELECT add_debit()";
  private static final String READ = "SELECT count(*) FROM debit";

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;

  private final HikariDataSource pool = new HikariDataSource();

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application =
        Applications.startWithEntryTable(LifecycleTest.Service.class, directory, "replica-write");
    transactions = application.getBean(Transactions.class);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @AfterEach
  void closePool() {
    pool.close();
  }

  @ParameterizedTest
  @MethodSource(DatabaseServers.PRODUCTS)
  void functionWritesOnlyOutsideGlobalTransaction(DatabaseProduct product) throws Exception {
    DataSource proxy = createProxy(product, "replica_function");

    for (boolean isAutoCommit : List.of(true, false)) {
      transactions.runAndRollBack(
          () -> {
            try (Connection replica = openReplica(proxy, isAutoCommit)) {
              for (int attempt = 0; attempt < 2; attempt++) {
                assertThat(queryInt(replica, READ)).isZero();
                assertDatabaseRefuses(replica, WRITE);
                if (!isAutoCommit) {
                  replica.rollback();
                }
              }
            }
          });

      try (Connection replica = openReplica(proxy, true)) {
        assertThat(queryInt(replica, WRITE)).isOne();
        transactions.runGlobal(() -> assertThat(queryInt(replica, "SELECT 1")).isOne());
        assertThat(replica.createStatement().executeUpdate("DELETE FROM debit")).isOne();
      }
    }
  }

  /** PostgreSQL's driver ignores {@code setReadOnly} in autocommit mode. */
  @Test
  void routineDoesNotWriteInAutoCommitModeOnPostgresql() throws Exception {
    DataSource proxy = createProxy(DatabaseProduct.POSTGRESQL, "replica_autocommit");

    try (Connection replica = openReplica(proxy, true)) {
      var unused = catchThrowable(() -> transactions.runAndFail(() -> queryInt(replica, WRITE)));

      assertThat(queryInt(replica, READ)).isZero();
    }
  }

  @ParameterizedTest
  @MethodSource(DatabaseServers.PRODUCTS)
  void procedureOfReadOnlyPoolDoesNotWrite(DatabaseProduct product) throws Exception {
    pool.setReadOnly(true);
    DataSource proxy = createProxy(product, "replica_procedure");

    try (Connection replica = openReplica(proxy, true)) {
      transactions.runAndRollBack(() -> assertDatabaseRefuses(replica, "CALL insert_debit()"));
      if (product != DatabaseProduct.POSTGRESQL) {
        assertDatabaseRefuses(replica, WRITE);
      }
    }
    try (Connection replica = openReplica(proxy, false)) {
      transactions.runAndRollBack(() -> assertDatabaseRefuses(replica, "CALL insert_debit()"));
    }
  }

  @ParameterizedTest
  @MethodSource(DatabaseServers.PRODUCTS)
  void sqlEndsTheTransactionThatItBegins(DatabaseProduct product) throws Exception {
    DataSource proxy = createProxy(product, "replica_end");

    for (String endSql : List.of("COMMIT", "ROLLBACK")) {
      transactions.runGlobal(
          () -> {
            try (Connection replica = openReplica(proxy, true)) {
              replica.createStatement().execute("BEGIN");
              assertThat(queryInt(replica, "SELECT 1")).isOne();
              replica.createStatement().execute(endSql);
              if (product == DatabaseProduct.POSTGRESQL) {
                replica.createStatement().execute("DISCARD ALL");
              }
            }
          });

      assertThat(new JdbcTemplate(pool).queryForObject(WRITE, Integer.class)).isOne();
    }
  }

  @ParameterizedTest
  @MethodSource(DatabaseServers.PRODUCTS)
  void functionDoesNotWriteInEarlierLocalTransaction(DatabaseProduct product) throws Exception {
    try (Connection replica = openReplica(createProxy(product, "replica_earlier"), false)) {
      assertThat(queryInt(replica, READ)).isZero();

      transactions.runAndRollBack(
          () -> {
            assertThat(queryInt(replica, "SELECT 1")).isOne();
            assertThatThrownBy(() -> queryInt(replica, WRITE)).isInstanceOf(SQLException.class);
          });
    }
  }

  @Test
  void transactionThatSqlBeginsStaysOpen() throws Exception {
    pool.setReadOnly(true);
    DataSource proxy = createProxy(DatabaseProduct.POSTGRESQL, "replica_cursor");

    try (Connection replica = openReplica(proxy, true);
        Statement statement = replica.createStatement()) {
      transactions.runGlobal(
          () -> {
            statement.execute("BEGIN");
            statement.execute("DECLARE debits CURSOR FOR " + READ);
            assertThat(queryInt(replica, "FETCH debits")).isZero();
            assertDatabaseRefuses(replica, WRITE);
            statement.execute("ROLLBACK");
            assertThat(queryInt(replica, READ)).isZero();
          });
    }
  }

  @ParameterizedTest
  @MethodSource(DatabaseServers.PRODUCTS)
  void statementThatCanLeaveReadOnlyModeIsRefused(DatabaseProduct product) throws Exception {
    DataSource proxy = createProxy(product, "replica_mode");
    List<ThrowingConsumer<Connection>> statements =
        List.of(
            replica -> replica.createStatement().execute("CALL insert_debit()"),
            replica -> replica.createStatement().execute("SET SESSION TRANSACTION READ WRITE"),
            replica ->
                replica
                    .createStatement(ResultSet.TYPE_FORWARD_ONLY, ResultSet.CONCUR_UPDATABLE)
                    .executeQuery("SELECT cents FROM debit"));

    for (ThrowingConsumer<Connection> statement : statements) {
      try (Connection replica = openReplica(proxy, true)) {
        transactions.assertRollback(
            () ->
                assertThatThrownBy(() -> statement.accept(replica))
                    .hasStackTraceContaining("cannot be undone"));
      }
    }
  }

  @ParameterizedTest
  @MethodSource(DatabaseServers.PRODUCTS)
  void poolGetsWritableSessionAfterUnfinishedStream(DatabaseProduct product) throws Exception {
    DataSource proxy = createProxy(product, "replica_stream");

    transactions.runGlobal(
        () -> {
          Statement statement = openReplica(proxy, true).createStatement();
          statement.setFetchSize(product == DatabaseProduct.MYSQL ? Integer.MIN_VALUE : 1);
          statement.executeQuery("SELECT 1 UNION SELECT 2").next();
          statement.getConnection().close();
        });

    assertThat(new JdbcTemplate(pool).queryForObject(WRITE, Integer.class)).isOne();
  }

  @Test
  void transactionThatSqlBeginsKeepsItsIsolationLevelWithoutWarnings() throws Exception {
    pool.setConnectionInitSql("SET client_min_messages = error");
    DataSource proxy = createProxy(DatabaseProduct.POSTGRESQL, "replica_isolation");
    JdbcTemplate writer = new JdbcTemplate(new DriverManagerDataSource(pool.getJdbcUrl()));

    try (Connection replica = openReplica(proxy, true);
        Statement statement = replica.createStatement()) {
      transactions.runGlobal(
          () -> {
            statement.execute("/* report */ BEGIN ISOLATION LEVEL REPEATABLE READ");
            assertThat(queryInt(replica, READ)).isZero();
            writer.execute(WRITE);
            assertThat(queryInt(replica, READ)).isZero();
            statement.execute("END");
            assertThat(queryInt(replica, READ)).isOne();
          });
    }
  }

  @Test
  void scriptThatEndsTheReadOnlyTransactionIsRefused() throws Exception {
    pool.setReadOnly(true);
    DataSource proxy = createProxy(DatabaseProduct.POSTGRESQL, "replica_script");
    List<ThrowingConsumer<Statement>> scripts =
        List.of(
            statement -> statement.execute("COMMIT; " + WRITE),
            statement -> statement.execute("RESET /* mode */ transaction_read_only; " + WRITE),
            statement ->
                statement.execute("SELECT set_config(E'transaction_read_only', NULL, true)"),
            statement -> statement.execute("RESET transaction_read_only; " + WRITE),
            statement ->
                statement.execute(
                    "SELECT set_config('transaction_read_only', NULL, true), add_debit()"),
            statement -> statement.execute("BEGIN; " + WRITE + "; END"),
            statement -> {
              statement.addBatch("COMMIT -- comment");
              statement.addBatch("CALL insert_debit()");
              statement.executeBatch();
            });

    for (boolean isAutoCommit : List.of(true, false)) {
      for (ThrowingConsumer<Statement> script : scripts) {
        try (Connection replica = openReplica(proxy, isAutoCommit)) {
          transactions.assertRollback(
              () ->
                  assertThatThrownBy(() -> script.accept(replica.createStatement()))
                      .hasStackTraceContaining("cannot be undone"));
          assertThat(queryInt(replica, READ)).isZero();
        }
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "The check reads only the statement's text",
      withExceptions = AssertionError.class)
  void resetByComputedNameLeavesNoWrite() throws Exception {
    pool.setReadOnly(true);
    DataSource proxy = createProxy(DatabaseProduct.POSTGRESQL, "replica_computed_name");
    String sql = "SELECT set_config('transaction_' || 'read_only', NULL, true), add_debit()";

    try (Connection replica = openReplica(proxy, true)) {
      var unused =
          catchThrowable(
              () -> transactions.runAndFail(() -> replica.createStatement().execute(sql)));

      assertThat(queryInt(replica, READ)).isZero();
    }
  }

  @Test
  void preparedQuerySurvivesNewColumn() throws Exception {
    DataSource proxy = createProxy(DatabaseProduct.POSTGRESQL, "replica_column");
    Transactions.Work queries =
        () -> {
          try (Connection replica = openReplica(proxy, true)) {
            // The driver prepares a statement on the server at its fifth execution.
            for (int index = 0; index < 8; index++) {
              try (var query = replica.prepareStatement("SELECT * FROM debit")) {
                assertThat(query.execute()).isTrue();
              }
            }
          }
        };

    transactions.runGlobal(queries);
    new JdbcTemplate(new DriverManagerDataSource(pool.getJdbcUrl()))
        .execute("ALTER TABLE debit ADD note text");
    transactions.runGlobal(queries);
  }

  private DataSource createProxy(DatabaseProduct product, String databaseName) throws Exception {
    String url = DatabaseServers.createDatabase(product, databaseName);
    JdbcTemplate jdbc = new JdbcTemplate(new DriverManagerDataSource(url));
    String insert = "INSERT INTO debit VALUES (1)";
    jdbc.execute("CREATE TABLE debit (cents int)");
    if (product == DatabaseProduct.POSTGRESQL) {
      jdbc.execute("CREATE PROCEDURE insert_debit() LANGUAGE sql AS '" + insert + "'");
      jdbc.execute(
          "CREATE FUNCTION add_debit() RETURNS int LANGUAGE sql AS '" + insert + "; SELECT 1'");
    } else {
      jdbc.execute("CREATE PROCEDURE insert_debit() " + insert);
      jdbc.execute(
          "CREATE FUNCTION add_debit() RETURNS int DETERMINISTIC BEGIN %s; RETURN 1; END"
              .formatted(insert));
    }
    pool.setJdbcUrl(url);
    pool.setMaximumPoolSize(1);
    var lazySource = new LazyConnectionDataSourceProxy(application.getBean(DataSource.class));
    lazySource.setReadOnlyDataSource(pool);
    return (DataSource)
        application
            .getBean(DataSourcePostProcessor.class)
            .postProcessAfterInitialization(lazySource, "proxy");
  }

  private static Connection openReplica(DataSource proxy, boolean isAutoCommit)
      throws SQLException {
    Connection replica = proxy.getConnection();
    replica.setReadOnly(true);
    replica.setAutoCommit(isAutoCommit);
    return replica;
  }

  private static int queryInt(Connection replica, String sql) throws SQLException {
    try (ResultSet rows = replica.prepareStatement(sql).executeQuery()) {
      rows.next();
      return rows.getInt(1);
    }
  }

  private static void assertDatabaseRefuses(Connection replica, String sql) {
    assertThatThrownBy(() -> replica.createStatement().execute(sql))
        .isInstanceOfSatisfying(
            SQLException.class, refusal -> assertThat(refusal.getSQLState()).isEqualTo("25006"));
  }
}
