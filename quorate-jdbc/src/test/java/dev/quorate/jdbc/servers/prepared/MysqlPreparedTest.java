package dev.quorate.jdbc.servers.prepared;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The properties of MySQL's XA transactions, on a server that this test may crash. */
@DisabledIfSystemProperty(named = "quorate.test.mysql", matches = "false")
class MysqlPreparedTest {
  private static final AtomicInteger NEXT_NUMBER = new AtomicInteger();

  private static DatabaseServer server;

  private final String name = "prepared_mysql_" + NEXT_NUMBER.incrementAndGet();
  private String url;

  @BeforeAll
  static void startServer() throws Exception {
    server = DatabaseServer.start(DatabaseProduct.MYSQL, List.of("--log-bin"));
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @BeforeEach
  void createDatabase() throws SQLException {
    url = server.createDatabase(name);
    execute("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)");
    execute("INSERT INTO stock VALUES (1, 10), (2, 20)");
  }

  @Test
  void writersWaitForBranchWhoseLocksCrashHasFreed() throws Exception {
    String debitSql = "UPDATE stock SET quantity = quantity - 1 WHERE id = 2";
    try (PreparedInstance instance = new PreparedInstance(url, name)) {
      GlobalTransaction holder = instance.client.beginAsync(Duration.ofMinutes(5)).join();
      instance.serveCall(
          holder,
          "UPDATE stock SET quantity = 0 WHERE id = 1",
          "SELECT * FROM stock WHERE id = 2 FOR UPDATE");
      server.restart();
      execute("SELECT * FROM stock WHERE id = 2 FOR UPDATE NOWAIT");

      createWait()
          .until(
              () -> {
                try (GlobalTransaction writer = instance.beginTransaction()) {
                  return catchThrowable(() -> instance.execute(writer.getContext(), debitSql));
                }
              },
              failure -> failure.getMessage().contains("await their phase two"));
      try (TransactionContext.Scope ignored = TransactionContext.openLocalScope();
          Connection connection = instance.dataSource.getConnection()) {
        assertThatThrownBy(() -> Queries.executeSql(connection, debitSql))
            .hasMessageContaining("await their phase two");
      }
      holder.commit();
      GlobalTransaction writer = instance.beginTransaction();
      instance.serveCall(writer, debitSql);
      writer.commit();
    }
    try (Connection connection = DriverManager.getConnection(url)) {
      assertThat(Queries.queryStrings(connection, "SELECT quantity FROM stock ORDER BY id"))
          .containsExactly("0", "19");
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void crashKeepsReadLocksOfBranchForOtherPrograms() throws Exception {
    String query = "SELECT * FROM stock WHERE id = 2 FOR UPDATE";
    try (PreparedInstance instance = new PreparedInstance(url, name)) {
      GlobalTransaction holder = instance.client.beginAsync(Duration.ofMinutes(5)).join();
      instance.serveCall(holder, "UPDATE stock SET quantity = 0 WHERE id = 1", query);
      server.restart();
      Throwable failure = catchThrowable(() -> execute(query + " NOWAIT"));
      createWait().ignoreExceptions().untilAsserted(holder::commit);
      assertThat(failure).isInstanceOf(SQLException.class);
    }
  }

  @Test
  void startingInstanceAnswersQueriesBesideUndecidedBranch() throws Exception {
    String query = "SELECT quantity FROM stock WHERE id = 2";
    try (PreparedInstance first = new PreparedInstance(url, name)) {
      GlobalTransaction holder = first.beginTransaction();
      first.serveCall(holder, "UPDATE stock SET quantity = 0 WHERE id = 1");
      try (PreparedInstance second = new PreparedInstance(url, name);
          TransactionContext.Scope ignored = TransactionContext.openLocalScope();
          Connection connection = second.dataSource.getConnection()) {
        assertThat(Queries.queryString(connection, query)).isEqualTo("20");
        GlobalTransaction reader = second.beginTransaction();
        second.serveCall(reader, query);
        reader.commit();
        holder.commit();
      }
    }
  }

  @Test
  void rollbackLeavesNoChainedTransaction() throws Exception {
    String chainUrl = url + "&sessionVariables=completion_type=1";
    try (PreparedInstance instance = new PreparedInstance(chainUrl, name)) {
      GlobalTransaction transaction = instance.beginTransaction();
      assertThatThrownBy(
              () -> instance.execute(transaction.getContext(), "INSERT INTO stock VALUES (1, 0)"))
          .isInstanceOf(SQLException.class);
      transaction.rollback();
      try (Connection connection = instance.dataSource.getConnection()) {
        TransactionContext.runLocal(() -> Queries.executeSql(connection, "DELETE FROM stock"));
      }
      try (Connection connection = DriverManager.getConnection(url)) {
        assertThat(Queries.queryStrings(connection, "SELECT id FROM stock")).isEmpty();
      }
    }
  }

  @Test
  void eventEndsWithTransactionThatServerHasRolledBack() throws Exception {
    List<String> topics = new CopyOnWriteArrayList<>();
    try (PreparedInstance instance = new PreparedInstance(url, name);
        Outbox outbox = Outbox.open(instance.dataSource);
        TransactionContext.Scope ignored = TransactionContext.openLocalScope();
        Connection connection = instance.dataSource.getConnection();
        Connection other = DriverManager.getConnection(url)) {
      outbox.addListener("mail", event -> topics.add(event.topic()));
      other.setAutoCommit(false);
      // InnoDB rolls back the smaller transaction.
      Queries.executeSql(other, "INSERT INTO stock VALUES (3, 0), (4, 0), (5, 0), (6, 0), (7, 0)");
      Queries.executeSql(other, "UPDATE stock SET quantity = 0 WHERE id = 2");
      connection.setAutoCommit(false);
      Queries.executeSql(connection, "UPDATE stock SET quantity = 0 WHERE id = 1");
      outbox.publishEvent(connection, "mail", "rolled-back", "key", new byte[1]);
      assertThatThrownBy(() -> Queries.executeSql(connection, "CREATE TABLE other (id INT)"))
          .hasMessageContaining("commits implicitly");
      FutureTask<List<String>> waiter =
          new FutureTask<>(
              () -> Queries.queryStrings(other, "SELECT id FROM stock WHERE id = 1 FOR UPDATE"));
      new Thread(waiter).start();
      assertThatThrownBy(() -> Queries.executeSql(connection, "DELETE FROM stock WHERE id = 2"))
          .hasMessageContaining("Deadlock");
      waiter.get();
      other.rollback();
      outbox.publishEvent(connection, "mail", "committed", "key", new byte[1]);
      connection.commit();
      createWait().until(() -> topics.contains("committed"));
    }
    assertThat(topics).containsExactly("committed");
  }

  @Test
  void branchAddsSevenStatementsAndRestoresAutocommit() throws Exception {
    String countSql = "SHOW SESSION STATUS LIKE 'Questions'";
    try (PreparedInstance instance =
        new PreparedInstance(url.replace("jdbc:mariadb:", "jdbc:mysql:"), name)) {
      // A connection's first branch identifies the server, and an idle one is validated.
      createWait()
          .untilAsserted(
              () -> {
                GlobalTransaction transaction = instance.beginTransaction();
                Connection driverConnection;
                int startCount;
                try (Connection pooled = instance.pool.getConnection()) {
                  driverConnection = pooled.unwrap(Connection.class);
                  startCount = Queries.queryRows(pooled, countSql, row -> row.getInt(2)).get(0);
                }
                instance.serveCall(transaction, "SET autocommit = 0");
                transaction.commit();
                try (Connection pooled = instance.pool.getConnection()) {
                  assertThat(pooled.unwrap(Connection.class)).isSameAs(driverConnection);
                  assertThat(Queries.queryRows(pooled, countSql, row -> row.getInt(2)))
                      .containsExactly(startCount + 1 + 7 + 1);
                  assertThat(Queries.queryString(pooled, "SELECT @@autocommit")).isEqualTo("1");
                }
              });
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"CREATE TABLE other (id INT)", "CALL commit_work()"})
  void implicitCommitIsRefusedByDatabase(String sql) throws Exception {
    execute("CREATE PROCEDURE commit_work() COMMIT");
    try (PreparedInstance instance = new PreparedInstance(url, name)) {
      GlobalTransaction transaction = instance.beginTransaction();
      assertThatThrownBy(() -> instance.execute(transaction.getContext(), "DELETE FROM stock", sql))
          .hasMessageContaining("XAER_RMFAIL");
      transaction.rollback();
    }
    try (Connection connection = DriverManager.getConnection(url)) {
      assertThat(Queries.queryStrings(connection, "SELECT id FROM stock FOR UPDATE")).hasSize(2);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "&sessionVariables=xa_detach_on_prepare=OFF, xa_detach_on_prepare is OFF",
    "&sessionVariables=binlog_format=MIXED, binlog_format is not ROW",
    "&autoReconnect=true, the driver can reconnect"
  })
  void unsafeSessionIsRefused(String urlOptions, String expectedProblem) {
    assertThatThrownBy(
            () ->
                new PreparedInstance(
                    url.replace("jdbc:mariadb:", "jdbc:mysql:") + urlOptions, name))
        .hasMessageContaining(expectedProblem);
  }

  @Test
  void tableWithoutTransactionsAndAccountWithoutPrivilegeAreRefused() throws Exception {
    execute("CREATE TABLE log (id INT) ENGINE = MyISAM");
    execute("CREATE USER service IDENTIFIED BY 'service'");
    execute("GRANT ALL ON " + name + ".* TO service");
    String serviceUrl =
        url.replaceFirst("user=\\w+&password=\\w+", "user=service&password=service");
    assertThatThrownBy(() -> new PreparedInstance(serviceUrl, name))
        .hasMessageContainingAll("table log has the engine MyISAM", "XA_RECOVER_ADMIN");
  }

  private void execute(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      Queries.executeSql(connection, sql);
    }
  }
}
