package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.sql.SQLTransientConnectionException;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Branches whose database connection fails. The failures are injected around a SQLite pool. */
final class DatabaseFailureTest {
  private static final String UPDATE = "UPDATE stock SET quantity = 0 WHERE id = 1";
  private static final String OUTAGE_MESSAGE = "The database is unreachable: Connection refused";

  private final AtomicBoolean refusesConnections = new AtomicBoolean();
  private final AtomicBoolean isPoolExhaustedOnce = new AtomicBoolean();
  private final AtomicBoolean losesCommitReply = new AtomicBoolean();
  private final AtomicInteger connectionRequestCount = new AtomicInteger();
  private final HikariDataSource pool = new HikariDataSource();
  private final QuorateClient client = TestCluster.connectClient();
  private ScratchDatabase database;
  private QuorateDataSource dataSource;

  @BeforeEach
  void wrapDatabase() throws Exception {
    database = new ScratchDatabase(Engine.SQLITE);
    database.execute(
        "CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT)",
        "INSERT INTO stock VALUES (1, 10)");
    pool.setJdbcUrl(database.getUrl());
    dataSource =
        QuorateDataSource.wrap(
            client,
            database.getName(),
            injectFailures(DataSource.class, pool, ""),
            DataSourceOptions.builder().disableStrictMode().build());
  }

  @AfterEach
  void closeDatabase() throws Exception {
    dataSource.close();
    client.abort();
    pool.close();
    database.close();
  }

  @Test
  void branchesFailBeforeTheyLockUntilProbeSucceeds() throws Exception {
    commitUpdate();
    refusesConnections.set(true);
    assertThatThrownBy(this::commitUpdate).hasMessage("Connection refused");

    try (GlobalTransaction ignored = client.begin(TestCluster.TIMEOUT);
        Connection connection = dataSource.getConnection()) {
      createWait().until(() -> TestCluster.readStatus(database.getName()).lockCount() == 0);
      connection.setAutoCommit(false);
      assertThatThrownBy(() -> executeSql(connection, UPDATE)).hasMessage(OUTAGE_MESSAGE);
      assertThat(TestCluster.readStatus(database.getName()).lockCount()).isZero();
    }
    refusesConnections.set(false);
    createWait()
        .ignoreExceptionsMatching(
            failure ->
                failure instanceof SQLTransientConnectionException
                    && OUTAGE_MESSAGE.equals(failure.getMessage()))
        .untilAsserted(this::commitUpdate);
  }

  @Test
  void branchThatHoldsAConnectionDoesNotProbeForAnother() throws Exception {
    recordPastOutage();

    try (GlobalTransaction transaction = client.begin(TestCluster.TIMEOUT);
        Connection connection = dataSource.getConnection()) {
      connection.setAutoCommit(false);
      executeSql(connection, "SELECT 1");
      int initialCount = connectionRequestCount.get();
      executeSql(connection, UPDATE);
      assertThat(connectionRequestCount).hasValue(initialCount);
      connection.commit();
      transaction.commit();
    }
  }

  @Test
  void probeThatFindsThePoolExhaustedEndsTheOutage() throws Exception {
    recordPastOutage();
    isPoolExhaustedOnce.set(true);

    commitUpdate();

    assertThat(isPoolExhaustedOnce).isFalse();
  }

  @Test
  void queryThatGetsNoConnectionFailsAsRollback() throws Exception {
    commitUpdate();
    refusesConnections.set(true);

    try (Connection connection = dataSource.getConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      assertThatThrownBy(() -> statement.executeQuery("SELECT 1"))
          .isInstanceOf(SQLTransactionRollbackException.class)
          .hasMessageContaining("Connection refused")
          .extracting("SQLState")
          .isEqualTo("08001");
    }
    refusesConnections.set(false);
  }

  @Test
  void localCommitWithUnknownResultIsUndone() throws Exception {
    try (GlobalTransaction transaction = client.begin(TestCluster.TIMEOUT);
        Connection connection = dataSource.getConnection()) {
      connection.setAutoCommit(false);
      executeSql(connection, UPDATE);
      losesCommitReply.set(true);

      assertThatThrownBy(connection::commit).hasMessage("Connection reset");
      assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    }
    createWait().until(() -> TestCluster.readStatus(database.getName()).lockCount() == 0);
    assertThat(database.queryRows("SELECT quantity FROM stock")).containsExactly("10");
  }

  @Test
  void connectionBorrowsNothingBeforeItsFirstStatement() throws Exception {
    int initialCount = connectionRequestCount.get();
    try (Connection connection = dataSource.getConnection();
        PreparedStatement statement = connection.prepareStatement(UPDATE)) {
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(connection.getTransactionIsolation());
      statement.setQueryTimeout(5);
      assertThat(statement.getQueryTimeout()).isEqualTo(5);
      connection.commit();
    }
    assertThat(connectionRequestCount).hasValue(initialCount);
  }

  @Test
  void closedWrappersLeaveNoConnectionAndFewThreads() throws Exception {
    int initialThreadCount = Thread.activeCount();
    for (int index = 0; index < 1_000; index++) {
      QuorateDataSource.wrap(client, database.getName(), pool).close();
    }

    assertThat(pool.getHikariPoolMXBean().getActiveConnections()).isEqualTo(1);
    createWait().until(() -> Thread.activeCount() < initialThreadCount + 10);
  }

  private void recordPastOutage() throws SQLException {
    commitUpdate();
    refusesConnections.set(true);
    try (Connection connection = dataSource.getConnection()) {
      assertThatThrownBy(() -> executeSql(connection, "SELECT 1")).hasMessage("Connection refused");
    }
    refusesConnections.set(false);
  }

  private void commitUpdate() throws SQLException {
    try (GlobalTransaction transaction = client.begin(TestCluster.TIMEOUT);
        Connection connection = dataSource.getConnection()) {
      executeSql(connection, UPDATE);
      transaction.commit();
    }
  }

  private <T> T injectFailures(Class<T> type, Object target, String sql) {
    return Interceptors.createProxy(
        type,
        target,
        (method, arguments, invocation) -> {
          if (method.getName().equals("getConnection")) {
            connectionRequestCount.incrementAndGet();
            if (refusesConnections.get()) {
              throw new SQLException("Connection refused", "08001");
            }
            if (isPoolExhaustedOnce.getAndSet(false)) {
              throw new SQLTransientConnectionException("Connection is not available");
            }
          }
          Object result = invocation.call();
          if (sql.equals("COMMIT")
              && method.getName().startsWith("execute")
              && losesCommitReply.getAndSet(false)) {
            throw new SQLException("Connection reset", "08006");
          } else if (result instanceof Connection) {
            return injectFailures(Connection.class, result, "");
          }
          return result instanceof PreparedStatement
              ? injectFailures(PreparedStatement.class, result, (String) arguments[0])
              : result;
        });
  }
}
