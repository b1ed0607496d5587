package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A transaction's first plain read sees the commits that it sees on the bare driver. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class SnapshotEquivalenceTest extends UndecidedWriteTest {
  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("stock", "quantity", 0);
  }

  @Test
  void savepointBeforeLockingReadTakesNoSnapshot() throws Exception {
    createStock();
    ConnectionAction action =
        connection -> {
          connection.setSavepoint();
          executeSql(connection, "SELECT * FROM stock WHERE id = 2 FOR UPDATE");
          database.execute("UPDATE stock SET depot = 9 WHERE id = 1");
          assertThat(queryString(connection, "SELECT depot FROM stock WHERE id = 1"))
              .isEqualTo("9");
        };
    assumeTrue(engine != Engine.SQLITE, "It has only one writer");
    startReader(Scope.GLOBAL, inTransaction(action)).join();
  }

  @Test
  void noStatementOrReplayTakesSnapshotEarly() throws Exception {
    createStock();
    database.execute(
        "CREATE TABLE purchase (" + getGeneratedKeyDefinition() + ", amount INT)",
        "CREATE TABLE audit (created_at TIMESTAMP NULL, amount INT)",
        "CREATE TABLE wallet (id INT PRIMARY KEY, cents INT, note INT)",
        "INSERT INTO wallet VALUES (1, 0, 0), (2, 0, 0)");
    List<String> statements =
        new ArrayList<>(
            List.of(
                "SELECT 1",
                "SELECT id FROM stock WHERE id = 2" + chooseSql("", " FOR UPDATE", " FOR UPDATE"),
                "UPDATE stock SET quantity = quantity - 99 WHERE id = 2 AND quantity >= 99",
                "UPDATE stock SET quantity = quantity + 1 WHERE id = 3",
                "INSERT INTO purchase (amount) VALUES (1), (2)",
                "INSERT INTO purchase (amount) SELECT depot FROM stock",
                "INSERT INTO audit VALUES (CURRENT_TIMESTAMP, 1)",
                "DELETE FROM purchase WHERE amount = 1"));
    if (engine.isMysqlFamily()) {
      statements.add(
          "INSERT INTO purchase VALUES (1, 1), (NULL, 2) ON DUPLICATE KEY UPDATE amount = amount + 1");
    }
    Random random = new Random(1);
    for (int trial = 0; trial < 2 * statements.size(); trial++) {
      List<String> script =
          List.of(
              statements.get(trial / 2),
              statements.get(random.nextInt(statements.size())),
              statements.get(1));
      String expectedCents;
      try (Connection bare = wrapped.getInstance().getPool().getConnection()) {
        expectedCents = readAfterOtherCommit(bare, script);
      }
      boolean hasStaleRead = trial % 2 == 1;
      ConnectionAction action =
          connection -> {
            if (hasStaleRead) {
              queryString(connection, "SELECT cents FROM wallet WHERE id = 2");
              GlobalTransaction writer = wrapped.beginTransaction();
              wrapped.executeAsync(writer, "UPDATE wallet SET note = 1 WHERE id = 2").join();
              wrapped.rollBack(writer);
            }
            assertThat(readAfterOtherCommit(connection, script))
                .as("%s, stale read: %s", script, hasStaleRead)
                .isEqualTo(expectedCents);
          };
      startReader(Scope.GLOBAL, action).join();
    }
  }

  private String readAfterOtherCommit(Connection connection, List<String> script)
      throws SQLException {
    database.execute("UPDATE wallet SET cents = 100 WHERE id = 1");
    connection.setAutoCommit(engine == Engine.SQLITE); // It has only one writer.
    for (String sql : script) {
      executeSql(connection, sql);
    }
    database.execute("UPDATE wallet SET cents = 70 WHERE id = 1");
    String cents = queryString(connection, "SELECT (SELECT cents FROM wallet WHERE id = 1)");
    connection.setAutoCommit(true);
    return cents;
  }
}
