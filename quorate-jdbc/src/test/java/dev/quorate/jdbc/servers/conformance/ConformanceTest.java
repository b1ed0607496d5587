package dev.quorate.jdbc.servers.conformance;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.prepared.PreparedDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.Arguments;

/**
 * The base of scenarios that run in each {@link Mode}, on PostgreSQL and MySQL. A mode gives the
 * bare driver's results, session state and rows, or it refuses or rolls back.
 *
 * <p>The tests of one class, engine and mode share a pool, so state that one leaves in a session
 * fails another. Each starts with the rows (1, 10) and (2, 20) in {@code stock}.
 */
@ParameterizedClass
abstract class ConformanceTest {
  static final String DEBIT_SQL = "UPDATE stock SET quantity = quantity - 1 WHERE id = 1";
  static final String OTHER_DEBIT_SQL = "UPDATE stock SET quantity = quantity - 1 WHERE id = 2";
  static final String DUPLICATE_SQL = "INSERT INTO stock VALUES (2, 0)";

  static ScratchDatabase database;
  static QuorateClient client;
  static HikariDataSource pool;
  static DataSource dataSource;

  @Parameter(0)
  Engine engine;

  @Parameter(1)
  Mode mode;

  static Stream<Arguments> listAllModes() {
    return combineWithEngines(Mode.values());
  }

  static Stream<Arguments> listWrappedModes() {
    return combineWithEngines(Mode.UNDO, Mode.PREPARED);
  }

  private static Stream<Arguments> combineWithEngines(Mode... modes) {
    return Engine.listProducts()
        .filter(each -> each == Engine.POSTGRESQL || each.isMysql())
        .flatMap(each -> Stream.of(modes).map(mode -> arguments(each, mode)));
  }

  @BeforeParameterizedClassInvocation
  static void openDataSource(Engine engine, Mode mode) throws Exception {
    database = new ScratchDatabase(engine);
    database.execute("CREATE TABLE stock (id INTEGER PRIMARY KEY, quantity INT)");
    client = TestCluster.connectClient();
    pool = new HikariDataSource();
    pool.setJdbcUrl(database.getUrl());
    pool.setMaximumPoolSize(6);
    pool.setMinimumIdle(0);
    dataSource =
        switch (mode) {
          case BARE -> pool;
          case UNDO -> QuorateDataSource.wrap(client, database.getName(), pool);
          case PREPARED -> PreparedDataSource.wrap(client, database.getName(), pool);
        };
  }

  @AfterParameterizedClassInvocation
  static void closeDataSource() throws Exception {
    ((AutoCloseable) dataSource).close();
    client.abort();
    pool.close();
    database.close();
  }

  @BeforeEach
  void resetRows() throws SQLException {
    database.execute("DELETE FROM stock", "INSERT INTO stock VALUES (1, 10), (2, 20)");
  }

  @AfterEach
  void waitUntilSettled() {
    TestCluster.waitUntilIdle(database.getName());
  }

  /** Runs {@code action} on a new connection, in the calling thread's scope. */
  void runOnConnection(ConnectionAction action) throws Exception {
    try (Connection connection = dataSource.getConnection()) {
      action.runAction(connection);
    }
  }

  void runLocal(ConnectionAction action) throws Exception {
    TransactionContext.runLocal(() -> runOnConnection(action));
  }

  /** Runs {@code action} in a global transaction, and returns whether that has committed. */
  boolean tryCommit(ConnectionAction action) throws Exception {
    try (GlobalTransaction transaction = client.begin(TestCluster.TIMEOUT)) {
      runOnConnection(action);
      transaction.commit();
      return true;
    } catch (TransactionRolledBackException rollback) {
      return false;
    } finally {
      waitUntilSettled();
    }
  }

  /** Runs {@code action} in a global transaction that must commit, or else in a local scope. */
  void runInScope(boolean isGlobal, ConnectionAction action) throws Exception {
    if (isGlobal) {
      assertThat(tryCommit(action)).as("the commit").isTrue();
    } else {
      runLocal(action);
    }
  }

  /** A rollback becomes visible asynchronously. */
  void assertQuantities(String... expectedQuantities) {
    createWait()
        .atMost(TestCluster.TIMEOUT.dividedBy(6))
        .untilAsserted(
            () ->
                assertThat(database.queryRows("SELECT quantity FROM stock ORDER BY id"))
                    .isEqualTo(List.of(expectedQuantities)));
  }

  static void executeAll(Connection connection, String... statements) throws SQLException {
    for (String sql : statements) {
      Queries.executeSql(connection, sql);
    }
  }

  String chooseSql(String postgresql, String mysql) {
    return engine.isMysql() ? mysql : postgresql;
  }
}
