package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.zaxxer.hikari.metrics.IMetricsTracker;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The pool's only connection changes its settings after the wrapper has begun to predict them. */
@ParameterizedClass
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
class PredictedNamespaceTest {
  private static final String READ = "SELECT cents FROM wallet WHERE id = 1";
  private static final String DEBIT = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1";
  private static final String UPDATE = "UPDATE wallet SET cents = cents + 1 WHERE id = 1";

  private final class BorrowCounter implements IMetricsTracker {
    @Override
    public void recordConnectionAcquiredNanos(long elapsedNanos) {
      borrowingThreads.add(Thread.currentThread());
    }
  }

  @Parameter Engine engine;

  private final Queue<Thread> borrowingThreads = new ConcurrentLinkedQueue<>();
  private ScratchDatabase database;
  private WrappedDatabase wrapped;
  private String tenant;

  @BeforeEach
  void createSchemas() throws Exception {
    database = new ScratchDatabase(engine);
    tenant = database.getName() + "_tenant";
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, cents INT)",
        "INSERT INTO wallet VALUES (1, 10)",
        "CREATE SCHEMA " + tenant,
        "CREATE TABLE " + tenant + ".wallet (cents INT, id INT PRIMARY KEY)",
        "INSERT INTO " + tenant + ".wallet VALUES (20, 1)",
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
        "INSERT INTO stock VALUES (1, 100)",
        "CREATE TABLE " + tenant + ".stock (quantity INT, id INT PRIMARY KEY)",
        "INSERT INTO " + tenant + ".stock VALUES (200, 1)");
    wrapped =
        new WrappedDatabase(
            database,
            pool -> {
              pool.setMaximumPoolSize(1);
              pool.setMetricsTrackerFactory((name, statistics) -> new BorrowCounter());
            },
            DataSourceOptions.builder()
                .addReservableColumn("stock", "quantity", 0)
                .setPhaseTwoDataSource(database.createDataSource("")));
  }

  @AfterEach
  void dropSchemas() throws Exception {
    database.execute("DROP SCHEMA " + tenant + (engine.isMysqlFamily() ? "" : " CASCADE"));
    wrapped.close();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "true | " + UPDATE,
        "true | INSERT INTO wallet (id, cents) VALUES (2, 2)",
        "false | INSERT INTO wallet (id, cents) VALUES (2, 2)",
        "false | " + READ + " FOR UPDATE; " + UPDATE,
        "false | " + READ + "; " + UPDATE
      })
  void branchIsUndoneInTheActualSchema(boolean isAutoCommit, String script) throws Exception {
    ConnectionAction action =
        connection -> {
          connection.setAutoCommit(isAutoCommit);
          for (String sql : script.split(";", -1)) {
            executeSql(connection, sql);
          }
          connection.setAutoCommit(true);
        };
    warmUp(action);
    selectTenant();

    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(transaction, action);

    assertThat(database.queryRows("SELECT * FROM wallet")).containsExactly("1,10");
    assertThat(readTenantRows()).isNotEqualTo(List.of("20,1"));
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT * FROM wallet")).containsExactly("1,10");
    assertThat(readTenantRows()).containsExactly("20,1");
  }

  @Test
  void branchCommitsAfterAWrongPrediction() throws Exception {
    warmUp(connection -> executeSql(connection, UPDATE));
    selectTenant();

    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE);
    transaction.commit();

    wrapped.waitUntilSettled();
    assertThat(readTenantRows()).containsExactly("21,1");
  }

  @Test
  void uncontendedDebitBorrowsOneConnection() throws Exception {
    warmUp(connection -> executeSql(connection, DEBIT));
    GlobalTransaction transaction = wrapped.beginTransaction();
    borrowingThreads.clear();

    wrapped.execute(transaction, DEBIT);

    assertThat(borrowingThreads).containsOnlyOnce(Thread.currentThread());
    wrapped.rollBack(transaction);
  }

  @Test
  void debitIsUndoneInTheActualSchema() throws Exception {
    warmUp(connection -> executeSql(connection, DEBIT));
    selectTenant();
    String query = "SELECT a.quantity, b.quantity FROM stock a, " + tenant + ".stock b";

    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, DEBIT);

    assertThat(database.queryRows(query)).containsExactly("100,199");
    wrapped.rollBack(transaction);
    assertThat(database.queryRows(query)).containsExactly("100,200");
  }

  @Test
  void localQueryIsValidatedInTheActualSchema() throws Exception {
    assertThat(queryLocally(READ)).isEqualTo("10");
    GlobalTransaction writer = wrapped.beginTransaction();
    wrapped.execute(writer, "UPDATE " + tenant + ".wallet SET cents = 7 WHERE id = 1");
    selectTenant();

    var reader = new FutureTask<>(() -> queryLocally(READ));
    new Thread(reader).start();
    WrappedDatabase.createWait()
        .until(() -> reader.isDone() || wrapped.readStatus().waiterCount() > 0);
    writer.rollback();

    assertThat(reader.get()).isEqualTo("20");
  }

  @Test
  void statementAfterAFailedOneVerifiesTheSchema() throws Exception {
    assertThat(queryLocally(READ)).isEqualTo("10");
    assertThat(queryLocally(READ)).isEqualTo("10");
    selectTenant();

    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertThatThrownBy(() -> connection.prepareStatement(READ + " + ?").execute())
          .isInstanceOf(SQLException.class);
      try (var ignored = transaction.getContext().bind()) {
        executeSql(connection, UPDATE);
      }
    }
    wrapped.rollBack(transaction);

    assertThat(database.queryRows("SELECT * FROM wallet")).containsExactly("1,10");
    assertThat(readTenantRows()).containsExactly("20,1");
  }

  @Test
  void otherSqlModeIsRefused() throws Exception {
    assumeTrue(engine.isMysqlFamily(), "No other database has sql_mode");
    warmUp(connection -> executeSql(connection, UPDATE));
    executeOnPool("SET sql_mode = 'ANSI_QUOTES'");

    wrapped.assertRefused("wallet", UPDATE, "sql_mode");
  }

  @Test
  void equivalentSqlModeIsAccepted() throws Exception {
    assumeTrue(engine.isMysqlFamily(), "No other database has sql_mode");
    warmUp(connection -> executeSql(connection, UPDATE));
    executeOnPool("SET sql_mode = CONCAT(@@sql_mode, ',NO_DIR_IN_CREATE')");

    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE);
    transaction.commit();

    assertThat(database.queryRows("SELECT * FROM wallet")).containsExactly("1,11");
  }

  private void warmUp(ConnectionAction action) throws SQLException {
    for (int index = 0; index < 2; index++) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.runInTransaction(transaction, action);
      wrapped.rollBack(transaction);
    }
  }

  private void selectTenant() throws SQLException {
    executeOnPool((engine.isMysqlFamily() ? "USE " : "SET search_path = ") + tenant);
  }

  private void executeOnPool(String sql) throws SQLException {
    try (Connection bare = wrapped.getInstance().getPool().getConnection()) {
      executeSql(bare, sql);
    }
  }

  private String queryLocally(String sql) throws SQLException {
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      return queryString(connection, sql);
    }
  }

  private List<String> readTenantRows() throws SQLException {
    return database.queryRows("SELECT * FROM " + tenant + ".wallet");
  }
}
