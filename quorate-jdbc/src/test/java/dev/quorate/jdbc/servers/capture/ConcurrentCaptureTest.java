package dev.quorate.jdbc.servers.capture;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.PausePoint;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Writes whose rows another transaction changes between the wrapper's statements, or has changed.
 */
@MethodSource("listEngines")
class ConcurrentCaptureTest extends EngineTest {
  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE);
  }

  @Test
  void subqueryOfWriteSeesRowThatIsNewerThanSnapshot() throws Exception {
    createStock();
    database.execute("CREATE TABLE sale (id INT PRIMARY KEY, stock_id INT)");
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setAutoCommit(false);
      Queries.executeSql(connection, "SELECT COUNT(*) FROM sale");
      database.execute("INSERT INTO sale VALUES (1, 1), (2, 2)");
      Queries.executeSql(
          connection,
          "DELETE FROM stock WHERE NOT EXISTS (SELECT 1 FROM sale WHERE stock_id = stock.id AND id = 1)"
              + " AND id NOT IN (SELECT id FROM (SELECT id FROM sale WHERE id = 2) AS sold UNION SELECT 9)");
      connection.commit();
    }
    assertThat(database.queryRows("SELECT id FROM stock ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void replayKeepsGeneratedKeysThatWereReadWithSql() throws Exception {
    createStock();
    database.execute("CREATE TABLE sale (" + getGeneratedKeyDefinition() + ", amount INT)");
    GlobalTransaction holder = wrapped.beginTransaction();
    GlobalTransaction waiter = wrapped.beginTransaction();
    wrapped.execute(holder, "UPDATE stock SET quantity = 0 WHERE id = 1");
    CompletableFuture<Void> branch =
        wrapped.runAsync(
            waiter,
            connection -> {
              connection.setAutoCommit(false);
              Queries.executeSql(connection, "INSERT INTO sale (amount) VALUES (1), (2)");
              String key =
                  Queries.queryString(
                      connection, chooseSql("SELECT lastval()", "SELECT LAST_INSERT_ID()"));
              Queries.executeSql(
                  connection, "UPDATE stock SET quantity = " + key + " WHERE id = 1");
              connection.commit();
            });
    WrappedDatabase.createWait()
        .until(() -> branch.isDone() || wrapped.readStatus().waiterCount() > 0);
    holder.rollback();
    if (engine == Engine.POSTGRESQL) {
      assertThatThrownBy(branch::join).hasMessageContaining("may be retried");
    } else {
      branch.join();
      assertThat(database.queryRows("SELECT amount FROM sale JOIN stock ON sale.id = quantity"))
          .containsExactly("1");
    }
    wrapped.rollBack(waiter);
  }

  @Test
  void updateOfParentDoesNotWaitForUncommittedChild() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "InnoDB's own update waits");
    createStock();
    database.execute("CREATE TABLE sale (id INT PRIMARY KEY, stock_id INT REFERENCES stock)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection other = DriverManager.getConnection(database.getUrl())) {
      other.setAutoCommit(false);
      Queries.executeSql(other, "INSERT INTO sale VALUES (1, 1)");
      assertThat(wrapped.executeAsync(transaction, "UPDATE stock SET quantity = 0 WHERE id = 1"))
          .succeedsWithin(TestCluster.TIMEOUT);
    }
    wrapped.rollBack(transaction);
  }

  @Test
  void writesWaitForUndecidedRows() throws Exception {
    createStock();
    database.execute(
        "CREATE TABLE tag (owner INT, name VARCHAR(9))", "INSERT INTO tag VALUES (1, 'a')");
    List<List<String>> initialRows = database.dumpTables(List.of("stock", "tag"));
    wrapped.assertWaits("INSERT INTO tag VALUES (2, 'b')", "DELETE FROM tag WHERE owner = 2");
    wrapped.assertWaits(
        "DELETE FROM tag WHERE owner = 1", "UPDATE tag SET name = 'b' WHERE owner = 1");
    wrapped.assertDoesNotWait("INSERT INTO tag VALUES (1, 'b')", "INSERT INTO tag VALUES (1, 'c')");
    wrapped.assertWaits(
        "UPDATE stock SET id = 7 WHERE id = 1", "INSERT INTO stock VALUES (1, 0, 0)");
    if (engine == Engine.POSTGRESQL) {
      String merge =
          "MERGE INTO stock USING tag ON id = owner WHEN MATCHED THEN UPDATE SET quantity = 0";
      wrapped.assertWaits("DELETE FROM stock WHERE id = 1", merge);
      wrapped.assertWaits("DELETE FROM tag", merge);
    }
    assertThat(database.dumpTables(List.of("stock", "tag"))).isEqualTo(initialRows);
  }

  /**
   * The other writer's row commits before each call of the wrapper in turn, unless it is blocked.
   */
  @Test
  void undoKeepsRowThatWasInsertedDuringStatement() throws Exception {
    database.execute("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)");
    database.execute(chooseSql("SET lock_timeout = 50", "SET innodb_lock_wait_timeout = 1"));
    String upsert =
        "INSERT INTO stock VALUES (1, 0), (2, 0) "
            + chooseSql("ON CONFLICT (id) DO UPDATE SET", "ON DUPLICATE KEY UPDATE");
    String merge =
        "MERGE INTO stock USING (SELECT 1 AS n) AS s ON id = n WHEN MATCHED THEN UPDATE SET quantity = 5"
            + " WHEN NOT MATCHED THEN INSERT VALUES (n, 0)";
    for (String sql :
        List.of(
            upsert + " quantity = 5",
            upsert.replace("(1, 0), (2, 0)", "(?, 0)") + " quantity = 5",
            chooseSql(merge, "REPLACE INTO stock VALUES (1, 5)"),
            "UPDATE stock SET quantity = 0 WHERE quantity > 0")) {
      GlobalTransaction warmup = wrapped.beginTransaction();
      wrapped.execute(warmup, sql.replace("?", "1"));
      wrapped.rollBack(warmup);
      int callCount = 0;
      while (insertDuringStatement(sql, callCount)) {
        assertThat(database.queryRows("SELECT * FROM stock"))
            .as("%s, call %d", sql, callCount)
            .containsExactly("1,5");
        database.execute("DELETE FROM stock");
        callCount++;
      }
      assertThat(callCount).as(sql).isPositive();
    }
  }

  private static void executeBatch(Connection connection, String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int id = 1; id <= 3; id++) {
        statement.setInt(1, id);
        statement.addBatch();
      }
      statement.executeBatch();
    }
  }

  private boolean insertDuringStatement(String sql, int callCount) throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    PausePoint pausePoint = wrapped.getInstance().getPausePoint();
    pausePoint.pauseAfter(callCount);
    CompletableFuture<Void> branch =
        wrapped.runAsync(
            transaction,
            connection -> {
              connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
              if (sql.contains("?")) {
                executeBatch(connection, sql);
              } else {
                Queries.executeSql(connection, sql);
              }
            });
    boolean isInserted =
        pausePoint.waitUntilPaused(branch)
            && catchThrowable(() -> database.execute("INSERT INTO stock VALUES (1, 5)")) == null;
    pausePoint.resume();
    branch.join();
    wrapped.rollBack(transaction);
    return isInserted;
  }
}
