package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLFeatureNotSupportedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A driver that replaces its server session never lets a part of a transaction commit. */
final class DriverFailoverTest {
  private static final String DEBIT = "UPDATE wallet SET balance = balance - 30 WHERE id = 1";
  private static final String INSERT = "INSERT INTO wallet VALUES (2, 0)";

  /** Calls whose failure an application may ignore. */
  private static final List<ConnectionAction> OPTIONAL_CALLS =
      List.of(
          connection -> queryString(connection, "SELECT COUNT(*) FROM wallet"),
          connection -> connection.getMetaData().getTables(null, null, "wallet", null).close(),
          connection -> connection.isValid(10));

  /** Lists the engine, the replacement of {@code //HOST} in its URL, and further URL options. */
  static Stream<Arguments> listModes() {
    return Engine.listProducts()
        .filter(Engine::isMysqlFamily)
        .flatMap(
            engine ->
                engine.usesConnectorJ()
                    ? Stream.of(
                        Arguments.of(engine, "//$1", "&autoReconnect=true"),
                        Arguments.of(engine, "//$1", "&autoReconnectForPools=true"),
                        Arguments.of(engine, "//$1,$1", "&failOverReadOnly=false"),
                        Arguments.of(engine, "loadbalance://$1,$1", ""),
                        Arguments.of(engine, "replication://$1,$1", ""))
                    : Stream.of(
                        Arguments.of(engine, "sequential://$1", ""),
                        Arguments.of(engine, "loadbalance://$1,$1", ""),
                        Arguments.of(engine, "replication://$1,$1", "")));
  }

  static Stream<Arguments> listPoolModes() {
    return Stream.of(
            listModes(),
            listProducts().map(engine -> Arguments.of(engine, "//$1", "")),
            Stream.of(
                Arguments.of(Engine.MARIADB_WITH_CONNECTOR_J, "loadbalance://$1,localhost:$2", "")))
        .flatMap(modes -> modes);
  }

  static Stream<Engine> listProducts() {
    return Engine.listProducts().filter(Engine::isMysqlFamily);
  }

  @ParameterizedTest
  @MethodSource("listModes")
  void lostTransactionDoesNotCommit(Engine engine, String hosts, String urlOptions)
      throws Exception {
    try (WrappedDatabase wrapped = wrapDatabase(engine, hosts, urlOptions)) {
      ScratchDatabase database = wrapped.getDatabase();
      for (ConnectionAction optionalCall : OPTIONAL_CALLS) {
        ConnectionAction work =
            UndecidedWriteTest.inTransaction(
                connection -> {
                  executeSql(connection, DEBIT);
                  String connectionId = queryString(connection, "SELECT CONNECTION_ID()");
                  causeStatementError(connection);
                  killSession(database, connectionId);
                  Throwable ignored = catchThrowable(() -> optionalCall.runAction(connection));
                });
        GlobalTransaction transaction = wrapped.beginTransaction();
        assertThatThrownBy(() -> wrapped.runInTransaction(transaction, work))
            .isInstanceOf(SQLException.class)
            .hasMessageNotContaining("unreachable");
        wrapped.rollBack(transaction);
        assertThat(database.queryRows("SELECT * FROM wallet")).containsExactly("1,100");
        waitUntilWritable(wrapped);

        try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
          assertThatThrownBy(() -> work.runAction(connection)).isInstanceOf(SQLException.class);
        }
        waitUntilWritable(wrapped);
      }
      wrapped.assertUndone("wallet", DEBIT, INSERT);
      wrapped.assertUndone("wallet", "SET @unused = 1", DEBIT);
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.execute(transaction, DEBIT);
      transaction.commit();
      wrapped.waitUntilSettled();
      assertThat(database.queryRows("SELECT * FROM wallet")).containsExactly("1,70");
    }
  }

  @ParameterizedTest
  @MethodSource("listModes")
  void sessionLossBeforeTheDriversCommitIsReported(Engine engine, String hosts, String urlOptions)
      throws Exception {
    try (WrappedDatabase wrapped = wrapDatabase(engine, hosts, urlOptions)) {
      PausePoint pausePoint = wrapped.getInstance().getPausePoint();
      CompletableFuture<String> connectionId = new CompletableFuture<>();
      CompletableFuture<Void> work =
          CompletableFuture.runAsync(
              () -> {
                try (Connection connection =
                    wrapped.getInstance().getDataSource().getConnection()) {
                  connection.setAutoCommit(false);
                  executeSql(connection, DEBIT);
                  connectionId.complete(queryString(connection, "SELECT CONNECTION_ID()"));
                  causeStatementError(connection);
                  pausePoint.pauseBeforeCommit();
                  connection.commit();
                } catch (SQLException failure) {
                  throw new CompletionException(failure);
                }
              },
              task -> new Thread(task).start());
      WrappedDatabase.createWait().until(() -> work.isDone() || pausePoint.isPaused());
      killSession(wrapped.getDatabase(), connectionId.getNow("0"));
      pausePoint.resume();
      assertThatThrownBy(work::join).hasCauseInstanceOf(SQLException.class);
      assertThat(wrapped.getDatabase().queryRows("SELECT * FROM wallet")).containsExactly("1,100");
    }
  }

  /** Another timeout and another table leave the reset of the timeout as the only stale probe. */
  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM purchase WHERE id > 0", "INSERT INTO purchase VALUES (2)"})
  void branchAfterSilentReconnectCommits(String sql) throws Exception {
    try (WrappedDatabase wrapped = wrapDatabase(Engine.MARIADB, "sequential://$1", "");
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      ScratchDatabase database = wrapped.getDatabase();
      database.execute(
          "CREATE TABLE purchase (id INT PRIMARY KEY)", "INSERT INTO purchase VALUES (1)");
      QuorateClient client = wrapped.getInstance().getClient();
      try (GlobalTransaction transaction = client.begin(TestCluster.TIMEOUT)) {
        executeSql(connection, DEBIT);
        transaction.commit();
      }
      killSession(database, queryString(connection, "SELECT CONNECTION_ID()"));
      assertThat(connection.isValid(10)).isTrue();

      try (GlobalTransaction transaction = client.begin(TestCluster.TIMEOUT.multipliedBy(4))) {
        UndecidedWriteTest.inTransaction(same -> executeSql(same, sql)).runAction(connection);
        assertThat(database.queryRows("SELECT * FROM purchase")).isNotEqualTo(List.of("1"));
        wrapped.rollBack(transaction);
      }
      assertThat(database.queryRows("SELECT * FROM purchase")).containsExactly("1");
      assertThat(queryString(connection, "SELECT @@wait_timeout = @@global.wait_timeout"))
          .isEqualTo("1");
    }
  }

  @ParameterizedTest
  @MethodSource("listPoolModes")
  void killedIdleSessionsAreNoOutage(Engine engine, String hosts, String urlOptions)
      throws Exception {
    try (WrappedDatabase wrapped = wrapDatabase(engine, hosts, urlOptions)) {
      wrapped.assertUndone("wallet", DEBIT);
      DataSource pool = wrapped.getInstance().getPool();
      try (Connection first = pool.getConnection();
          Connection second = pool.getConnection();
          Connection third = pool.getConnection()) {
        for (Connection connection : List.of(first, second, third)) {
          killSession(wrapped.getDatabase(), queryString(connection, "SELECT CONNECTION_ID()"));
        }
      }
      List<String> failures = new ArrayList<>();
      for (int attemptCount = 0; attemptCount < 10; attemptCount++) {
        GlobalTransaction transaction = wrapped.beginTransaction();
        try {
          wrapped.execute(transaction, DEBIT);
        } catch (SQLException failure) {
          failures.add(failure.getMessage());
        }
        transaction.rollback();
      }
      wrapped.waitUntilSettled();
      assertThat(failures)
          .noneMatch(message -> message.contains("unreachable"))
          .hasSizeLessThanOrEqualTo(3);
    }
  }

  @Test
  void loadBalancedConnectionKeepsItsSessionInAutocommitMode() throws Exception {
    try (WrappedDatabase wrapped =
            wrapDatabase(Engine.MARIADB_WITH_CONNECTOR_J, "loadbalance://$1,localhost:$2", "");
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      wrapped.getDatabase().execute("CREATE TABLE purchase (id INT AUTO_INCREMENT PRIMARY KEY)");
      String connectionId = queryString(connection, "SELECT CONNECTION_ID()");
      for (int id = 1; id <= 20; id++) {
        executeSql(connection, "INSERT INTO purchase VALUES (NULL)");
        assertThat(queryString(connection, "SELECT LAST_INSERT_ID()")).isEqualTo("" + id);
        assertThatThrownBy(() -> executeSql(connection, "INSERT INTO purchase VALUES (1)"))
            .hasMessageContaining("Duplicate");
        assertThat(queryString(connection, "SELECT CONNECTION_ID()")).isEqualTo(connectionId);
      }
      connection.setReadOnly(true);
      connection.setAutoCommit(false);
      for (ConnectionAction end :
          List.<ConnectionAction>of(Connection::commit, Connection::rollback)) {
        assertThat(queryString(connection, "SELECT COUNT(*) FROM purchase")).isEqualTo("20");
        end.runAction(connection);
      }
    }
  }

  /** The driver keeps the primary's session, and commits it when it restores autocommit mode. */
  @ParameterizedTest
  @MethodSource("listProducts")
  void switchToReplicaLeavesNoOpenWrite(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = wrapDatabase(engine, "replication://$1,$1", "")) {
      for (ConnectionAction end :
          List.<ConnectionAction>of(Connection::rollback, Connection::commit)) {
        GlobalTransaction transaction = wrapped.beginTransaction();
        Throwable failure =
            catchThrowable(
                () ->
                    wrapped.runInTransaction(
                        transaction,
                        connection -> {
                          connection.setAutoCommit(false);
                          executeSql(connection, INSERT);
                          connection.setReadOnly(true);
                          end.runAction(connection);
                        }));
        wrapped.rollBack(transaction);
        waitUntilWritable(wrapped);
        assertThat(wrapped.getDatabase().queryRows("SELECT * FROM wallet"))
            .containsExactly("1,100");
        assertThat(failure).isInstanceOf(SQLException.class);
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listProducts")
  void queryThatTheDriverWouldSendToAReplicaIsRefused(Engine engine) throws Exception {
    try (WrappedDatabase wrapped = wrapDatabase(engine, "replication://$1,$1", "");
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertThat(queryString(connection, "SELECT balance FROM wallet")).isEqualTo("100");
      connection.setReadOnly(true);

      assertThatThrownBy(() -> queryString(connection, "SELECT balance FROM wallet"))
          .hasMessageContaining("wrapReplica");
    }
  }

  /** The new session has the URL's database, not the one that SQL has selected. */
  @Test
  void writeAfterLossOfTheDefaultDatabaseFails() throws Exception {
    try (WrappedDatabase wrapped = wrapDatabase(Engine.MARIADB, "sequential://$1", "");
        ScratchDatabase other = new ScratchDatabase(Engine.MARIADB)) {
      other.execute(
          "CREATE TABLE wallet (id INT PRIMARY KEY, balance INT)",
          "INSERT INTO wallet VALUES (1, 500)");
      GlobalTransaction transaction = wrapped.beginTransaction();
      Throwable failure =
          catchThrowable(
              () ->
                  wrapped.runInTransaction(
                      transaction,
                      connection -> {
                        executeSql(connection, "USE " + other.getName());
                        executeSql(connection, DEBIT);
                        killSession(other, queryString(connection, "SELECT CONNECTION_ID()"));
                        assertThat(connection.isValid(10)).isTrue();
                        executeSql(connection, "UPDATE wallet SET balance = 0 WHERE id = 1");
                      }));
      assertThat(wrapped.getDatabase().queryRows("SELECT * FROM wallet")).containsExactly("1,100");
      assertThat(failure).isInstanceOf(SQLException.class);
      wrapped.rollBack(transaction);
      assertThat(other.queryRows("SELECT * FROM wallet")).containsExactly("1,500");
    }
  }

  @Test
  void transactionReplayIsRefused() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.MARIADB)) {
      assertThatThrownBy(
              () ->
                  new ServiceInstance(
                          database,
                          pool -> {
                            pool.setJdbcUrl(pool.getJdbcUrl().replace("//", "sequential://"));
                            pool.addDataSourceProperty("transactionReplay", "true");
                          },
                          DataSourceOptions.DEFAULTS)
                      .close())
          .isInstanceOf(SQLFeatureNotSupportedException.class)
          .hasMessageContaining("transactionReplay");
    }
  }

  private static WrappedDatabase wrapDatabase(Engine engine, String hosts, String urlOptions)
      throws Exception {
    ScratchDatabase database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, balance INT)",
        "INSERT INTO wallet VALUES (1, 100)");
    return new WrappedDatabase(
        database,
        pool ->
            pool.setJdbcUrl(
                pool.getJdbcUrl().replaceFirst("//([^/:]+:(\\d+))", hosts) + urlOptions),
        DataSourceOptions.builder());
  }

  /** After any error, Connector/J may reconnect silently. */
  private static void causeStatementError(Connection connection) {
    assertThatThrownBy(() -> executeSql(connection, "SELECT (SELECT 1 UNION SELECT 2)"))
        .hasMessageContaining("more than 1 row");
  }

  private static void killSession(ScratchDatabase database, String connectionId)
      throws SQLException {
    database.execute("KILL " + connectionId);
    String query = "SELECT id FROM information_schema.processlist WHERE id = " + connectionId;
    WrappedDatabase.createWait().until(() -> database.queryRows(query).isEmpty());
  }

  /** The pool may still lend the failed connection, and the wrapper then probes the database. */
  private static void waitUntilWritable(WrappedDatabase wrapped) {
    WrappedDatabase.createWait()
        .ignoreExceptionsInstanceOf(SQLException.class)
        .untilAsserted(
            () -> {
              GlobalTransaction transaction = wrapped.beginTransaction();
              try {
                wrapped.execute(transaction, "UPDATE wallet SET balance = balance WHERE id = 1");
              } finally {
                wrapped.rollBack(transaction);
              }
            });
  }
}
