package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A branch that the database chooses as the victim of a deadlock is replayed. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class DatabaseDeadlockTest extends EngineTest {
  private static final String SELECT_VALUES =
      "SELECT quantity, balance FROM stock, wallet WHERE stock.id = 1 AND wallet.id = 1";

  /** Each side holds its first lock until it has the other's, so the deadlock is certain. */
  @Test
  void victimIsReplayedOnceAndUndoneExactly() throws Exception {
    createStock();
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, balance INT)",
        "INSERT INTO wallet VALUES (1, 100)");
    GlobalTransaction transaction = wrapped.beginTransaction();
    try (Connection rival = DriverManager.getConnection(database.getUrl())) {
      beginSurvivingTransaction(rival);
      executeSql(rival, "UPDATE wallet SET balance = balance + 100 WHERE id = 1");
      FutureTask<Void> rivalCommit = new FutureTask<>(() -> updateStockAndCommit(rival));
      wrapped.runInTransaction(
          transaction,
          connection -> {
            connection.setAutoCommit(false);
            executeSql(connection, "UPDATE stock SET quantity = quantity + 1 WHERE id = 1");
            new Thread(rivalCommit).start();
            waitUntilRivalWaits();
            executeSql(connection, "UPDATE wallet SET balance = balance + 1 WHERE id = 1");
            connection.commit();
          });
      rivalCommit.get();
    }
    assertThat(database.queryRows(SELECT_VALUES)).containsExactly("21,201");
    wrapped.rollBack(transaction);
    assertThat(database.queryRows(SELECT_VALUES)).containsExactly("20,200");
  }

  /** InnoDB ends the smaller transaction, and PostgreSQL the one that looks for a cycle first. */
  private void beginSurvivingTransaction(Connection rival) throws SQLException {
    rival.setAutoCommit(false);
    if (engine == Engine.POSTGRESQL) {
      executeSql(rival, "SET deadlock_timeout = '10min'");
    }
    for (int id = 2; id < 100; id++) {
      executeSql(rival, "INSERT INTO wallet VALUES (" + id + ", 0)");
    }
  }

  /** PostgreSQL hands a table lock to its waiter, but lets a replay overtake one for a row. */
  private Void updateStockAndCommit(Connection rival) throws SQLException {
    if (engine == Engine.POSTGRESQL) {
      executeSql(rival, "LOCK TABLE stock");
    }
    executeSql(rival, "UPDATE stock SET quantity = quantity + 10 WHERE id = 1");
    rival.commit();
    return null;
  }

  /** PostgreSQL looks for a cycle only once per wait. InnoDB finds it in either order. */
  private void waitUntilRivalWaits() {
    String sql = "SELECT 1 FROM pg_locks WHERE relation = 'stock'::regclass AND NOT granted";
    createWait().until(() -> engine != Engine.POSTGRESQL || !database.queryRows(sql).isEmpty());
  }
}
