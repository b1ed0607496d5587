package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.executeSql;
import static dev.quorate.jdbc.internal.dialect.support.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Under READ COMMITTED, a row changes between its read and the replay of its write. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class ReplayedOverwriteTest extends UndecidedWriteTest {
  private static final String QUERY = "SELECT cents FROM wallet WHERE id = 1";

  @BeforeEach
  void createWallet() throws SQLException {
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, cents INT, write_count INT, changed TIMESTAMP NULL)",
        "INSERT INTO wallet VALUES (1, 100, 0, NULL)");
  }

  @Test
  void assignmentBesideAnIncrementFails() throws Exception {
    assertSerializationFailure(
        () ->
            replayWrite(
                "UPDATE wallet SET cents = 101, write_count = write_count + 1 WHERE id = 1"));
    assertThat(database.queryRows(QUERY)).containsExactly("150");
  }

  @Test
  void upsertThatAssignsFails() throws Exception {
    assertSerializationFailure(() -> replayWrite(formatUpsert("101")));
    assertThat(database.queryRows(QUERY)).containsExactly("150");
  }

  @Test
  void upsertThatIncrementsSucceeds() throws Exception {
    replayWrite(formatUpsert("wallet.cents + 1"));
    assertThat(database.queryRows(QUERY)).containsExactly("151");
  }

  @Test
  void incrementWithModificationTimeSucceeds() throws Exception {
    replayWrite("UPDATE wallet SET cents = cents + 1, changed = CURRENT_TIMESTAMP WHERE id = 1");
    assertThat(database.queryRows(QUERY)).containsExactly("151");
  }

  private String formatUpsert(String centsSql) {
    return "INSERT INTO wallet VALUES (1, 1, 0, NULL) "
        + chooseSql("ON CONFLICT (id) DO UPDATE SET", "ON DUPLICATE KEY UPDATE")
        + " cents = "
        + centsSql;
  }

  private void replayWrite(String sql) throws SQLException {
    GlobalTransaction holder = beginWriter("UPDATE wallet SET write_count = 1 WHERE id = 1");
    CompletableFuture<Void> waiter =
        startWaiter(
            Scope.GLOBAL,
            connection -> {
              connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
              connection.setAutoCommit(false);
              assertThat(queryString(connection, QUERY)).isEqualTo("100");
              executeSql(connection, sql);
              connection.commit();
            });
    wrapped.execute(holder, "UPDATE wallet SET cents = 150 WHERE id = 1");
    holder.commit();
    waiter.join();
  }
}
