package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.StatementComparison;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Captures that depend on the syntax, the settings or the drivers of MariaDB and MySQL. */
@MethodSource("listEngines")
final class MysqlCaptureTest extends UndecidedWriteTest {
  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(Engine::isMysqlFamily);
  }

  @Test
  void joinIsRejectedForInvalidComparisonInUnmatchedRow() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE tag (stock_id INT, code VARCHAR(9))",
        "INSERT INTO tag VALUES (1, '100'), (2, 'abc')");
    compareWithDriver(
        "UPDATE stock JOIN (SELECT stock_id FROM tag WHERE code = 100) chosen ON id = stock_id SET quantity = 0");
  }

  @Test
  void subqueryOfWriteReadsInformationSchema() throws SQLException {
    createStock();
    compareWithDriver(
        "DELETE FROM stock WHERE id IN (SELECT ordinal_position FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'stock')");
  }

  @Test
  void upsertThatRepeatsKeyGeneratesFirstId() throws SQLException {
    database.execute("CREATE TABLE item (id INT AUTO_INCREMENT PRIMARY KEY, sku INT UNIQUE)");
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      Queries.executeSql(
          connection, "INSERT INTO item (sku) VALUES (7), (7) ON DUPLICATE KEY UPDATE sku = 7");
    }
    assertThat(database.queryRows("SELECT id FROM item")).containsExactly("1");
  }

  /** The source row exists during one statement of the wrapper, for each statement in turn. */
  @Test
  void upsertOfShortLivedSourceRowIsUndone() throws Exception {
    createStock();
    database.execute(
        "CREATE TABLE delivery (id INT PRIMARY KEY)", "INSERT INTO delivery VALUES (1), (2)");
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    boolean wasPaused = true;
    for (int callCount = -1; wasPaused; callCount++) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      int passingCallCount = callCount;
      pausePoint.pauseAfter(-1);
      CompletableFuture<Void> branch =
          wrapped.runAsync(
              transaction,
              connection -> {
                connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
                connection.setAutoCommit(false);
                Queries.executeSql(connection, "UPDATE stock SET depot = 0 WHERE id = 3");
                pausePoint.skipCalls(passingCallCount);
                Queries.executeSql(
                    connection,
                    "INSERT INTO stock SELECT id, 0, 0 FROM delivery ON DUPLICATE KEY UPDATE quantity = 10");
                pausePoint.skipCalls(-1);
                connection.commit();
              });
      if (pausePoint.waitUntilPaused(branch)) {
        database.execute("INSERT INTO delivery VALUES (9)");
        pausePoint.resumeForOneCall();
        pausePoint.waitUntilPaused(branch);
        if (!database
            .queryRows("SELECT id FROM delivery WHERE id = 9 FOR UPDATE SKIP LOCKED")
            .isEmpty()) {
          database.execute("DELETE FROM delivery WHERE id = 9");
        }
        pausePoint.resume();
      } else {
        wasPaused = callCount < 0; // The first run only fills the caches.
      }
      branch.join();
      database.execute("DELETE FROM delivery WHERE id = 9");
      wrapped.rollBack(transaction);
      assertThat(readQuantities()).as("call %d", callCount).containsExactly("10", "20", "30");
    }
  }

  @Test
  void aliasAfterPartitionIsUndone() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE part (id INT PRIMARY KEY, n INT) PARTITION BY HASH (id) PARTITIONS 2",
        "INSERT INTO part VALUES (2, 1)");
    wrapped.assertUndone(
        "part",
        "UPDATE part PARTITION (p0) x JOIN stock y ON x.id = y.id SET x.n = 5, y.quantity = 6");
  }

  @Test
  void functionWithNameOfColumnIsUndone() throws SQLException {
    database.execute(
        "CREATE TABLE task (id INT PRIMARY KEY, `current_user` VARCHAR(50))",
        "INSERT INTO task VALUES (1, 'nobody')");
    wrapped.assertUndone("task", "UPDATE task SET `current_user` = CURRENT_USER WHERE id = 1");
  }

  @Test
  void temporaryTableThatHidesTableIsRefused() throws SQLException {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      Queries.executeSql(connection, "UPDATE stock SET depot = 1 WHERE id = 1");
      Queries.executeSql(
          connection,
          "CREATE TEMPORARY TABLE stock (id INTEGER PRIMARY KEY, quantity INT, depot INT)");
      try (var ignored = transaction.getContext().bind()) {
        assertThatThrownBy(
                () -> Queries.executeSql(connection, "INSERT INTO stock VALUES (1, 10, 1)"))
            .hasMessageContaining("temporary table");
      }
      Queries.executeSql(connection, "DROP TEMPORARY TABLE stock");
    }
    wrapped.rollBack(transaction);
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  @Test
  void upsertWithImplicitKeyIsRefused() throws SQLException {
    database.execute(
        "CREATE TABLE wallet (id INT, kind ENUM('main', 'bonus') NOT NULL, cents INT, PRIMARY KEY (id, kind))");
    wrapped.assertRefused(
        "wallet",
        "INSERT INTO wallet (id, cents) VALUES (1, 1) ON DUPLICATE KEY UPDATE cents = 2",
        "whose key");
  }

  @Test
  void upsertWithoutInsertKeepsFollowingRows() throws SQLException {
    database.execute(
        "CREATE TABLE item (id INT AUTO_INCREMENT PRIMARY KEY, sku CHAR, tenant INT DEFAULT 0, n INT, UNIQUE (sku, tenant))",
        "INSERT INTO item (sku, n) VALUES ('a', 1), ('b', 2), ('c', 3)");
    String upsert = "INSERT INTO item (sku, n) %s ON DUPLICATE KEY UPDATE n = VALUES(n)";
    wrapped.assertUndone(
        "item",
        upsert.formatted("VALUES ('a', 9), ('b', 2)"),
        upsert.formatted("SELECT 'b', 2") + ", id = LAST_INSERT_ID(id)");
  }

  @Test
  void keyExpressionThatOverflowsIsRejected() throws SQLException {
    database.execute(
        "CREATE TABLE voucher (code DECIMAL(4), token BINARY(16), PRIMARY KEY (code, token))");
    StatementComparison comparison =
        new StatementComparison(wrapped, List.of("voucher"), List.of(), List.of());
    comparison.assertEquivalent("INSERT INTO voucher VALUES ((SELECT 12345), '')", false);
    comparison.assertEquivalent("INSERT INTO voucher VALUES (1, UUID())", false);
  }

  @Test
  void timestampKeyAtLocalEpochIsDeleted() throws SQLException {
    String setting = "SET time_zone = '-05:00'";
    database.execute(
        setting,
        "CREATE TABLE price (id INT, valid_from TIMESTAMP, PRIMARY KEY (id, valid_from))",
        "INSERT INTO price VALUES (1, '1970-01-01 00:00:00')");
    new StatementComparison(wrapped, List.of("price"), List.of(setting), List.of())
        .assertEquivalent("DELETE FROM price WHERE id = 1", false);
  }

  @Test
  void safeUpdateModeRejectsDeleteWithoutKey() throws SQLException {
    createStock();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      Queries.executeSql(connection, "SET sql_safe_updates = 1");
      assertThat(
              catchSqlFailure(() -> executeUpdate(connection, "DELETE FROM stock")).getErrorCode())
          .isEqualTo(1175);
    }
  }

  @Test
  void replaceFromQueryIsRefusedAfterSetTransaction() throws SQLException {
    createStock();
    String setting = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED";
    assertThat(
            new StatementComparison(wrapped, List.of("stock"), List.of(setting), List.of())
                .assertUndone("REPLACE INTO stock SELECT 5, 0, 0"))
        .containsExactly("0A000/0");
  }

  @Test
  void lastInsertIdOfBatchAndReplaceMatchesDriver() throws Exception {
    createStock();
    database.execute("CREATE TABLE line (id INT AUTO_INCREMENT PRIMARY KEY, order_id INT, n INT)");
    try (Connection bare = database.createDataSource("").getConnection();
        Connection local = wrapped.getInstance().getDataSource().getConnection()) {
      assertThat(insertLines(local)).isEqualTo(insertLines(bare));
    }
  }

  @Test
  void rewrittenBatchFollowsIncrementAndGeneratesKeysForZero() throws Exception {
    try (WrappedDatabase rewriting =
        WrappedDatabase.createWithUrlOptions(engine, "&rewriteBatchedStatements=true")) {
      rewriting.getDatabase().execute("CREATE TABLE line (id INT AUTO_INCREMENT PRIMARY KEY)");
      rewriting.assertUndone(
          List.of("line"),
          connection -> {
            Queries.executeSql(connection, "SET auto_increment_increment = 5");
            executeBatch(connection, "INSERT INTO line VALUES (?)", 0, "0", null, BigDecimal.ZERO);
            assertThat(Queries.queryStrings(connection, "SELECT id FROM line ORDER BY id"))
                .containsExactly("1", "6", "11", "16");
          });
    }
  }

  @Test
  void upsertOfUnreplayableTransactionDoesNotLockAdjacentKeys() throws Exception {
    createStock();
    String upsert = "INSERT INTO stock VALUES (%d, 0, 0) ON DUPLICATE KEY UPDATE quantity = 7";
    WrappedDatabase.ConnectionAction action =
        inTransaction(
            connection -> {
              executeUpdate(connection, "UPDATE stock SET depot = 5 WHERE id = 2");
              connection.setCatalog(database.getName()); // This prevents a replay.
              assertThat(executeUpdate(connection, upsert.formatted(8))).isOne();
              assertThat(executeUpdate(connection, upsert.formatted(1))).isEqualTo(2);
              assertThat(executeUpdate(connection, upsert.formatted(8))).isEqualTo(2);
              database.execute(
                  "SET innodb_lock_wait_timeout = 1",
                  "INSERT INTO stock VALUES (9, 0, 0)",
                  "DELETE FROM stock WHERE id = 9");
            });
    wrapped.assertUndone(List.of("stock"), action);
    startReader(Scope.LOCAL, action).join();
    assertThat(readQuantities()).containsExactly("7", "20", "30", "7");
  }

  @Test
  void concurrentUpsertsOfAdjacentKeysSucceed() throws SQLException {
    createStock();
    AtomicInteger lastId = new AtomicInteger(3);
    WrappedDatabase.ConnectionAction upserts =
        connection -> {
          try (PreparedStatement upsert =
              connection.prepareStatement(
                  "INSERT INTO stock VALUES (?, 1, 1) ON DUPLICATE KEY UPDATE quantity = quantity + 1")) {
            for (int index = 0; index < 25; index++) {
              upsert.setInt(1, index % 5 == 4 ? 1 : lastId.incrementAndGet());
              upsert.executeUpdate();
            }
          }
        };
    IntStream.range(0, 8)
        .mapToObj(index -> startReader(Scope.LOCAL, upserts))
        .toList()
        .forEach(CompletableFuture::join);
    assertThat(database.queryRows("SELECT COUNT(*), SUM(quantity) FROM stock"))
        .containsExactly("163,260");
  }

  @Test
  void writeThatDriverReportsAsTimedOutDoesNotCommit() throws Exception {
    ScratchDatabase scratch = new ScratchDatabase(engine);
    DataSource source = injectLateTimeout(DataSource.class, scratch.createDataSource(""));
    try (WrappedDatabase delayed =
        new WrappedDatabase(scratch, pool -> pool.setDataSource(source), createOptions())) {
      scratch.execute(
          "CREATE TABLE payment (id INT PRIMARY KEY, cents INT)",
          "INSERT INTO payment VALUES (1, 1)");
      GlobalTransaction transaction = delayed.beginTransaction();
      delayed.runInTransaction(
          transaction,
          connection -> {
            connection.setAutoCommit(false);
            executeUpdate(connection, "INSERT INTO payment VALUES (2, 2)");
            assertThatThrownBy(
                    () -> executeUpdate(connection, "UPDATE payment SET cents = 0 WHERE id = 1"))
                .isInstanceOf(SQLTimeoutException.class);
            assertThatThrownBy(connection::commit).isInstanceOf(SQLException.class);
          });
      delayed.rollBack(transaction);
      assertThat(scratch.queryRows("SELECT * FROM payment")).containsExactly("1,1");
    }
  }

  /** Reports a timeout for each update of {@code payment} after the server has completed it. */
  private static <T> T injectLateTimeout(Class<T> type, Object target) {
    return Interceptors.createProxy(
        type,
        target,
        (method, arguments, invocation) -> {
          Object result = invocation.call();
          if (method.getName().equals("executeUpdate")) {
            throw new SQLTimeoutException("Statement cancelled due to timeout");
          }
          boolean isIntercepted =
              result instanceof PreparedStatement
                  ? arguments[0].toString().startsWith("UPDATE payment")
                  : method.getReturnType() == Connection.class;
          return isIntercepted ? injectLateTimeout(method.getReturnType(), result) : result;
        });
  }

  private List<String> insertLines(Connection connection) throws SQLException {
    database.execute("TRUNCATE line");
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    Queries.executeSql(connection, "DO LAST_INSERT_ID(1)");
    String target = " INTO line (order_id, n) VALUES ";
    Queries.executeSql(connection, "REPLACE" + target + "(0, 1), (0, 2)");
    executeBatch(connection, "INSERT" + target + "(LAST_INSERT_ID(), ?)", 1, 2, 3, 4);
    database.execute("INSERT INTO line (id) VALUES (100)"); // A bulk insert leaves a gap.
    executeBatch(connection, "INSERT" + target + "(LAST_INSERT_ID(), ?)", 5, 6);
    database.execute("INSERT INTO line (id) VALUES (200)");
    executeBatch(connection, "INSERT" + target + "(0, ?)", 1, 2, 3);
    return Queries.queryRows(
        connection, "SELECT *, LAST_INSERT_ID() FROM line ORDER BY id", ScratchDatabase::formatRow);
  }

  private static void executeBatch(Connection connection, String sql, Object... values)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (Object value : values) {
        statement.setObject(1, value);
        statement.addBatch();
      }
      statement.executeBatch();
    }
  }

  private void compareWithDriver(String sql) throws SQLException {
    new StatementComparison(wrapped, List.of("stock"), List.of(), List.of())
        .assertEquivalent(sql, false);
  }
}
