package dev.quorate.jdbc.servers;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;

/** A service instance at any URL, whose database has one account. */
public final class AccountService implements AutoCloseable {
  public final QuorateClient client = TestCluster.connectClient();
  public final HikariDataSource pool = new HikariDataSource();

  public final QuorateDataSource dataSource;

  public AccountService(String resourceName, String url) throws SQLException {
    this(resourceName, url, DataSourceOptions.builder());
  }

  public AccountService(String resourceName, String url, DataSourceOptions.Builder options)
      throws SQLException {
    pool.setJdbcUrl(url);
    pool.setMinimumIdle(0);
    try {
      dataSource =
          QuorateDataSource.wrap(client, resourceName, pool, options.disableStrictMode().build());
    } catch (SQLException failure) {
      pool.close();
      client.abort();
      throw failure;
    }
  }

  /** Creates the account with a balance of 100. */
  public static void createAccount(String url) throws SQLException {
    executeSql(
        url,
        "CREATE TABLE account (id INT PRIMARY KEY, balance INT)",
        "INSERT INTO account VALUES (1, 100)");
  }

  public static void executeSql(String url, String... statements) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      for (String sql : statements) {
        Queries.executeSql(connection, sql);
      }
    }
  }

  public static List<String> queryRows(String url, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      return Queries.queryRows(connection, sql, ScratchDatabase::formatRow);
    }
  }

  public static int readBalance(String url) throws SQLException {
    return Integer.parseInt(queryRows(url, "SELECT balance FROM account").get(0));
  }

  /** Returns an undecided transaction that has debited 10. */
  public GlobalTransaction debitAccount() throws SQLException {
    return prepareWrite("UPDATE account SET balance = balance - 10 WHERE id = 1");
  }

  public GlobalTransaction prepareWrite(String sql) throws SQLException {
    GlobalTransaction transaction = client.beginAsync(TestCluster.TIMEOUT.multipliedBy(5)).join();
    try (TransactionContext.Scope ignored = transaction.getContext().bind();
        Connection connection = dataSource.getConnection()) {
      Queries.executeSql(connection, sql);
    }
    TestCluster.waitForVotes(transaction.getId());
    return transaction;
  }

  @Override
  public void close() {
    dataSource.close();
    client.close();
    pool.close();
  }
}
