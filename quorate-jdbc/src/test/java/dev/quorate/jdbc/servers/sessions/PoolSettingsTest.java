package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.proxy.MigrationConnection;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The wrapper does not rely on a pool to reset a connection, as Tomcat JDBC and DBCP do not. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class PoolSettingsTest extends UndecidedWriteTest {
  private static final String UPDATE = "UPDATE stock SET quantity = quantity + 1 WHERE id = 1";

  /** The properties of a physical connection at its borrow and at its return. */
  private record Borrow(List<Object> initialProperties, List<Object> finalProperties) {}

  private final List<Borrow> borrows = new CopyOnWriteArrayList<>();

  @Test
  void eachPhysicalConnectionReturnsWithItsInitialProperties() throws Exception {
    createStock();
    GlobalTransaction writer = beginWriter(UPDATE);
    try (QuorateClient client = TestCluster.connectClient();
        HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(database.getUrl());
      try (QuorateDataSource source =
          QuorateDataSource.wrap(
              client,
              database.getName(),
              recordBorrows(pool),
              createOptions().disableStrictMode().build())) {
        borrows.clear();
        FutureTask<Integer> waiter =
            new FutureTask<>(
                () -> {
                  try (Connection connection = source.getConnection()) {
                    connection.setTransactionIsolation(Connection.TRANSACTION_SERIALIZABLE);
                    connection.setNetworkTimeout(Runnable::run, 100_000);
                    connection.setHoldability(ResultSet.HOLD_CURSORS_OVER_COMMIT);
                    if (engine == Engine.POSTGRESQL) {
                      connection.setClientInfo("ApplicationName", "waiter");
                    }
                    int updateCount = executeUpdate(connection, UPDATE);
                    connection.setNetworkTimeout(Runnable::run, 200_000);
                    connection.setReadOnly(true);
                    return updateCount;
                  }
                });
        new Thread(waiter).start();
        WrappedDatabase.createWait()
            .until(() -> waiter.isDone() || wrapped.readStatus().waiterCount() > 0);
        wrapped.rollBack(writer);
        assertThat(waiter.get()).isOne();
      }
    }
    assertThat(borrows)
        .hasSizeGreaterThan(2)
        .allSatisfy(
            borrow -> assertThat(borrow.finalProperties).isEqualTo(borrow.initialProperties));
  }

  @Test
  void migrationReturnsItsConnectionWithItsInitialIsolationLevel() throws Exception {
    DataSource pool = wrapped.getInstance().getPool();
    Dialect dialect = MigrationConnection.findResourceDialect(pool);
    Connection connection = pool.getConnection();
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
    try (Connection migration =
        MigrationConnection.wrapConnection(
            pool, recordReturn(connection), dialect, TestCluster.TIMEOUT)) {
      executeSql(migration, "SELECT 1");
    }
    assertThat(borrows.get(0).finalProperties).isEqualTo(borrows.get(0).initialProperties);
  }

  /** Spring skips {@code setTransactionIsolation} if the getter returns the requested level. */
  @Test
  void isolationLevelThatSqlHasLeftInThePoolIsReported() throws Exception {
    DataSource source = wrapped.getInstance().getDataSource();
    try (Connection connection = source.getConnection()) {
      setSerializableWithSql(connection);
    }
    // The pool gives a thread the connection that it returned last.
    try (Connection connection = source.getConnection()) {
      assertThat(connection.getTransactionIsolation())
          .isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
    }
  }

  @Test
  void reportedIsolationLevelOutlastsAWait() throws Exception {
    createStock();
    GlobalTransaction writer = beginWriter(UPDATE);
    DataSource source = wrapped.getInstance().getDataSource();
    CompletableFuture<Void> waiter =
        startWaiter(
            Scope.LOCAL,
            connection -> {
              try (Connection earlier = source.getConnection()) {
                setSerializableWithSql(earlier);
              }
              int level = connection.getTransactionIsolation();
              assertThat(level).isEqualTo(Connection.TRANSACTION_SERIALIZABLE);
              executeSql(connection, UPDATE);
              assertThat(connection.getTransactionIsolation()).isEqualTo(level);
            });
    wrapped.getInstance().getPool().getHikariPoolMXBean().softEvictConnections();
    writer.commit();
    waiter.join();
  }

  private void setSerializableWithSql(Connection target) throws SQLException {
    executeSql(
        target,
        chooseSql("SET SESSION CHARACTERISTICS AS", "SET SESSION")
            + " TRANSACTION ISOLATION LEVEL SERIALIZABLE");
  }

  private DataSource recordBorrows(DataSource pool) {
    return Interceptors.createProxy(
        DataSource.class,
        pool,
        (method, arguments, invocation) -> {
          Object result = invocation.call();
          return result instanceof Connection connection ? recordReturn(connection) : result;
        });
  }

  private Connection recordReturn(Connection connection) throws SQLException {
    List<Object> initialProperties = readProperties(connection);
    return Interceptors.createProxy(
        Connection.class,
        connection,
        (method, arguments, invocation) -> {
          if (method.getName().equals("close")) {
            borrows.add(new Borrow(initialProperties, readProperties(connection)));
          }
          return invocation.call();
        });
  }

  private static List<Object> readProperties(Connection connection) throws SQLException {
    return Arrays.asList(
        connection.getAutoCommit(),
        connection.getTransactionIsolation(),
        connection.isReadOnly(),
        connection.getNetworkTimeout(),
        connection.getHoldability(),
        connection.getClientInfo("ApplicationName"));
  }
}
