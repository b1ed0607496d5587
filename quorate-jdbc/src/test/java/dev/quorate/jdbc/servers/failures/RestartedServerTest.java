package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.AccountService.createAccount;
import static dev.quorate.jdbc.servers.AccountService.readBalance;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.util.DriverDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A restarted PostgreSQL server has a new identity, which each instance must claim. */
final class RestartedServerTest {
  private static final String DEBIT_SQL = "UPDATE account SET balance = balance - 10 WHERE id = 1";
  private static final String QUERY_SQL = "SELECT balance FROM account WHERE id = 1";

  private final AtomicBoolean isPhaseTwoDisconnected = new AtomicBoolean();

  /** The second instance's phase two fails its first claim, and repeats it a second later. */
  @ParameterizedTest
  @ValueSource(strings = {"global_write", "local_write", "query", "global_query"})
  void instanceThatHasNotClaimedTheServerIsServed(String operation) throws Exception {
    try (DatabaseServer server = DatabaseServer.start(DatabaseProduct.POSTGRESQL)) {
      String url = server.getJdbcUrl("postgres");
      createAccount(url);
      try (AccountService first = new AccountService("restarted_" + operation, url);
          AccountService second =
              new AccountService("restarted_" + operation, url, createOptions(url))) {
        isPhaseTwoDisconnected.set(true);
        restartServer(server, first, second);
        first.debitAccount().commit();
        TestCluster.waitUntilIdle("restarted_" + operation);
        isPhaseTwoDisconnected.set(false);

        try (Connection connection = second.dataSource.getConnection()) {
          switch (operation) {
            case "global_write" -> second.debitAccount().commit();
            case "local_write" -> executeSql(connection, DEBIT_SQL);
            case "global_query" -> {
              try (GlobalTransaction transaction = second.client.begin(TestCluster.TIMEOUT)) {
                var unused = transaction.getId(); // Completes a deferred begin.
                assertThat(queryString(connection, QUERY_SQL)).isEqualTo("90");
                transaction.commit();
              }
            }
            default -> assertThat(queryString(connection, QUERY_SQL)).isEqualTo("90");
          }
        }

        assertThat(readBalance(url)).isEqualTo(operation.endsWith("query") ? 90 : 80);
      }
    }
  }

  private DataSourceOptions.Builder createOptions(String url) {
    return DataSourceOptions.builder()
        .setPhaseTwoDataSource(
            Interceptors.createProxy(
                DataSource.class,
                new DriverDataSource(url, null, new Properties(), null, null),
                (method, arguments, invocation) -> {
                  if (isPhaseTwoDisconnected.get()) {
                    throw new SQLException("Connection refused", "08001");
                  }
                  return invocation.call();
                }));
  }

  private static void restartServer(DatabaseServer server, AccountService... services)
      throws Exception {
    server.kill();
    server.restart();
    for (AccountService service : services) {
      service.pool.getHikariPoolMXBean().softEvictConnections();
    }
  }
}
