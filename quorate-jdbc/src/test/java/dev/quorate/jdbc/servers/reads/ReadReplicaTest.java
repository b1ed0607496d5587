package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.servers.AccountService.executeSql;
import static dev.quorate.jdbc.servers.AccountService.queryRows;
import static dev.quorate.jdbc.servers.StockService.assertUnreadable;
import static dev.quorate.jdbc.servers.StockService.readQuantity;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.ServerPair;
import dev.quorate.jdbc.servers.StockService;
import dev.quorate.jdbc.servers.TestCluster;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicReference;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Local queries on a real replica whose replication is paused (V10). */
@ParameterizedClass
@MethodSource("listEngines")
class ReadReplicaTest {
  private static ServerPair servers;
  private static StockService service;

  @Parameter Engine engine;

  private final HikariDataSource replicaPool = new HikariDataSource();
  private DataSource replica;

  static List<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE).toList();
  }

  @BeforeParameterizedClassInvocation
  static void startServers(Engine engine) throws Exception {
    servers = new ServerPair(engine);
    StockService.createStock(servers.primaryUrl);
    service =
        new StockService(
            TestCluster.connectClient(),
            "read-replica-" + engine.name().toLowerCase(Locale.ROOT),
            servers.primaryUrl,
            StockService.createOptions().skipDurabilityCheck());
  }

  @AfterParameterizedClassInvocation
  static void stopServers() {
    service.close();
    servers.close();
  }

  @BeforeEach
  void wrapReplica() {
    replicaPool.setJdbcUrl(servers.standbyUrl);
    replicaPool.setMaximumPoolSize(1);
    replica = service.dataSource.wrapReplica(service.observePool(replicaPool));
    waitForReplica("SELECT count(*) FROM quorate_resource", "1");
  }

  @AfterEach
  void restoreReplication() throws SQLException {
    replicaPool.close();
    service.releaseCheckReplies();
    resumeReplication();
    waitForPrimaryToSettle();
    waitForReplica("SELECT count(*) FROM quorate_undo", "0");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void valueWhoseUndoTheReplicaLacksIsNotReturned(boolean isCoordinatorSilent) throws Exception {
    leaveUndoneValueOnReplica();
    if (isCoordinatorSilent) {
      service.withholdCheckReplies();
    }

    assertUnreadable(replica, 1);
    assertThat(readQuantity(replica, 2)).isEqualTo(10);

    service.queries.runAfterNext(this::resumeReplication);
    assertThat(readQuantity(replica, 1)).isEqualTo(10);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void queryIsRepeatedIfTheReplicaAppliesTheUndoBeforeTheValidation(boolean isCoordinatorSilent)
      throws Exception {
    leaveUndoneValueOnReplica();
    if (isCoordinatorSilent) {
      service.withholdCheckReplies();
    }
    assertThat(readQuantity(replica, 2)).isEqualTo(10);
    service.queries.runAfterNext(
        () -> {
          resumeReplication();
          waitForReplica("SELECT count(*) FROM quorate_undo", "0");
        });

    assertThat(readQuantity(replica, 1)).isEqualTo(10);
  }

  @Test
  void newExclusionRevealsNoValueWhoseUndoTheReplicaLacks() throws Exception {
    leaveUndoneValueOnReplica();

    try (StockService excluding =
        startService(StockService.createOptions().excludeTable("stock"))) {
      DataSource excludingReplica = excluding.dataSource.wrapReplica(replicaPool);

      assertUnreadable(excludingReplica, 1);
      assertThat(readQuantity(excludingReplica, 2)).isEqualTo(10);
    } finally {
      startService(StockService.createOptions()).close();
    }
  }

  @Test
  void formerReservableColumnRevealsNoDebitWhoseUndoTheReplicaLacks() throws Exception {
    try (StockService reserving =
            startService(StockService.createOptions().addReservableColumn("stock", "quantity", 0));
        GlobalTransaction transaction = reserving.client.begin(TestCluster.TIMEOUT)) {
      try (Connection connection = reserving.dataSource.getConnection()) {
        UndecidedWriteTest.executeUpdate(
            connection, "UPDATE stock SET quantity = quantity - 1 WHERE id = 1");
      }
      waitForReplica("SELECT quantity FROM stock WHERE id = 1", "9");
      pauseReplication();
      transaction.rollback();
      waitForPrimaryToSettle();
    }

    try (StockService updated = startService(StockService.createOptions())) {
      DataSource updatedReplica = updated.dataSource.wrapReplica(replicaPool);
      assertUnreadable(updatedReplica, 1);
      try (Connection connection = updatedReplica.getConnection();
          Statement range = connection.createStatement()) {
        range.setQueryTimeout(1);
        assertThatThrownBy(() -> range.executeQuery("SELECT id, quantity FROM stock WHERE id < 3"))
            .hasMessageContainingAll("global transaction", "within");
      }
    }
  }

  @Test
  void writesThatTheReplicaLacksCauseNoWait() throws Exception {
    pauseReplication();
    service.prepareUpdate(1, 7).rollback();
    GlobalTransaction undecided = service.prepareUpdate(1, 8);

    assertThat(readQuantity(replica, 1)).isEqualTo(10);
    undecided.rollback();
  }

  @Test
  void checkpointOfAnotherServerOfThePoolIsNotUsed() throws Exception {
    leaveUndoneValueOnReplica();
    AtomicReference<String> url = new AtomicReference<>(servers.primaryUrl);
    DataSource balanced =
        service.dataSource.wrapReplica(
            Interceptors.createProxy(
                DataSource.class,
                replicaPool,
                (method, arguments, invocation) ->
                    method.getName().equals("getConnection")
                        ? DriverManager.getConnection(url.get())
                        : invocation.call()));

    assertThat(readQuantity(balanced, 1)).isEqualTo(10);
    url.set(servers.standbyUrl);
    assertUnreadable(balanced, 1);
  }

  @Test
  void connectionThatCanChangeItsServerReadsTheCheckpointInEachTransaction() throws Exception {
    leaveUndoneValueOnReplica();
    DataSource pooled =
        service.dataSource.wrapReplica(simulatePooler(service.observePool(replicaPool)));

    assertThatThrownBy(() -> readQuantity(pooled, 2)).hasMessageContaining("autocommit mode");
    try (Connection connection = pooled.getConnection()) {
      connection.setAutoCommit(false);
      for (int count = 0; count < 3; count++) {
        service.resetCounts();
        assertThat(readQuantity(connection, 2, 0)).isEqualTo(10);
        assertThat(service.checkpointReads.count.get() + service.summaries.count.get())
            .isPositive();
        connection.commit();
      }
      assertUnreadable(connection, 1);
    }
  }

  @Test
  void queryWithARecentCheckpointCostsOneCheckAndNoOtherStatement() {
    createWait()
        .untilAsserted(
            () -> {
              service.resetCounts();
              assertThat(readQuantity(replica, 4)).isEqualTo(10);
              assertThat(service.checkCount).hasValue(1);
              assertThat(service.queries.count).hasValue(1);
              assertThat(service.checkpointReads.count).hasValue(0);
              assertThat(service.summaries.count).hasValue(0);
            });
  }

  @Test
  void globalTransactionUsesThePrimaryOrIsRefused() throws Exception {
    leaveUndoneValueOnReplica();
    GlobalTransaction transaction = service.beginTransaction();
    try (Connection earlierConnection = replica.getConnection();
        TransactionContext.Scope ignored = transaction.getContext().bind()) {
      assertThat(readQuantity(replica, 1)).isEqualTo(10);
      assertThatThrownBy(() -> readQuantity(earlierConnection, 1, 0))
          .hasMessageContaining("on a read replica's connection");
    }

    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
  }

  @Test
  void writeAndLockingReadAreRefused() throws Exception {
    try (Connection connection = replica.getConnection()) {
      for (String sql :
          List.of(
              "DELETE FROM stock WHERE id = 1", "SELECT * FROM stock WHERE id = 1 FOR UPDATE")) {
        assertThatThrownBy(() -> Queries.executeSql(connection, sql))
            .hasMessageContaining("Use the primary's data source");
      }
    }
  }

  @Test
  void databaseThatIsNoReplicaIsRefused() throws Exception {
    executeSql(servers.primaryUrl, "CREATE DATABASE other");
    replicaPool.setJdbcUrl(servers.primary.getJdbcUrl("other"));

    assertThatThrownBy(replica::getConnection).hasFieldOrPropertyWithValue("SQLState", "55000");
  }

  private StockService startService(DataSourceOptions.Builder options) throws SQLException {
    return new StockService(
        TestCluster.connectClient(),
        "read-replica-" + engine.name().toLowerCase(Locale.ROOT),
        servers.primaryUrl,
        options.skipDurabilityCheck());
  }

  /** Afterwards, the instance's own position follows the undo. */
  private void leaveUndoneValueOnReplica() throws SQLException {
    GlobalTransaction transaction = service.prepareUpdate(1, 7);
    waitForReplica(
        "SELECT count(*) FROM quorate_undo WHERE transaction_id = " + transaction.getId(), "1");
    pauseReplication();
    transaction.rollback();
    waitForPrimaryToSettle();
    assertThat(readQuantity(service.dataSource, 1)).isEqualTo(10);
  }

  /** A pooler's session id differs from the one that the driver got in its handshake. */
  private static DataSource simulatePooler(DataSource pool) {
    return Interceptors.createProxy(
        DataSource.class,
        pool,
        (poolMethod, poolArguments, poolInvocation) -> {
          Object result = poolInvocation.call();
          return result instanceof Connection connection
              ? Interceptors.createProxy(
                  Connection.class,
                  connection,
                  (method, arguments, invocation) ->
                      method.getName().equals("prepareStatement")
                              && ((String) arguments[0])
                                  .matches("SELECT (0 . CONNECTION_ID|pg_backend_pid)..")
                          ? connection.prepareStatement("SELECT -1")
                          : invocation.call())
              : result;
        });
  }

  private void pauseReplication() throws SQLException {
    if (engine == Engine.POSTGRESQL) {
      executeSql(servers.standbyUrl, "SELECT pg_wal_replay_pause()");
      waitForReplica("SELECT pg_get_wal_replay_pause_state()", "paused");
    } else {
      executeSql(servers.standbyUrl, "STOP REPLICA SQL_THREAD");
    }
  }

  private void resumeReplication() throws SQLException {
    executeSql(
        servers.standbyUrl,
        engine == Engine.POSTGRESQL ? "SELECT pg_wal_replay_resume()" : "START REPLICA SQL_THREAD");
  }

  private static void waitForPrimaryToSettle() {
    createWait().until(() -> queryRows(servers.primaryUrl, "SELECT 1 FROM quorate_undo").isEmpty());
  }

  private static void waitForReplica(String sql, String expectedRow) {
    createWait()
        .ignoreExceptions()
        .until(() -> queryRows(servers.standbyUrl, sql).equals(List.of(expectedRow)));
  }
}
