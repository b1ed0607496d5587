package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Under READ COMMITTED, a row changes between its read and the replay of its write. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class ReplayedOverwriteTest extends UndecidedWriteTest {
  private static final String QUERY = "SELECT cents FROM wallet WHERE id = 1";
  private static final String COUNTER_QUERY = "SELECT cents, write_count FROM wallet";
  private static final String HOLDER_SQL = "UPDATE wallet SET write_count = 1 WHERE id = 1";
  private static final String CHANGE_SQL = "UPDATE wallet SET cents = 150 WHERE id = 1";
  private static final String RESET_SQL =
      "UPDATE wallet SET cents = 100, write_count = 0, changed = NULL";

  @BeforeEach
  void createWallet() throws SQLException {
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, cents INT, write_count INT, changed TIMESTAMP NULL)",
        "INSERT INTO wallet VALUES (1, 100, 0, NULL)");
  }

  @Test
  void assignmentBesideAnIncrementOverwritesAsOnTheBareDatabase() throws Exception {
    assertResultOfBareDatabase(
        "UPDATE wallet SET cents = 101, write_count = write_count + 1 WHERE id = 1");
  }

  @Test
  void givenTimestampBesideAnIncrementIsStoredAsOnTheBareDatabase() throws Exception {
    assertResultOfBareDatabase(
        "UPDATE wallet SET changed = '2027-02-01', write_count = write_count + 1 WHERE id = 1");
  }

  @Test
  void upsertThatAssignsOverwritesAsOnTheBareDatabase() throws Exception {
    assertResultOfBareDatabase(formatUpsert("101"));
  }

  @Test
  void upsertThatIncrementsSucceeds() throws Exception {
    replayWrite(formatUpsert("wallet.cents + 1"));
    assertThat(database.queryRows(QUERY)).containsExactly("151");
  }

  @ParameterizedTest
  @ValueSource(strings = {"CURRENT_TIMESTAMP", "CURRENT_TIMESTAMP(6)", "now()"})
  void incrementWithModificationTimeSucceeds(String timeSql) throws Exception {
    replayWrite("UPDATE wallet SET cents = cents + 1, changed = " + timeSql + " WHERE id = 1");
    assertThat(database.queryRows(QUERY)).containsExactly("151");
  }

  @Test
  void mergeThatIncrementsSucceeds() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "No other database has MERGE");
    replayWrite(
        "MERGE INTO wallet USING (SELECT 1 AS id) source ON wallet.id = source.id"
            + " WHEN MATCHED THEN UPDATE SET cents = cents + 1");
    assertThat(database.queryRows(QUERY)).containsExactly("151");
  }

  /**
   * The statement has the same form as that of {@link
   * #assignmentBesideAnIncrementOverwritesAsOnTheBareDatabase}.
   */
  @Test
  void incrementWithIndependentIntegerSucceeds() {
    assertThatCode(
            () -> replayWrite("UPDATE wallet SET cents = cents + 1, write_count = 5 WHERE id = 1"))
        .doesNotThrowAnyException();
  }

  private String formatUpsert(String centsSql) {
    return "INSERT INTO wallet VALUES (1, 1, 0, NULL) "
        + chooseSql("ON CONFLICT (id) DO UPDATE SET", "ON DUPLICATE KEY UPDATE")
        + " cents = "
        + centsSql;
  }

  /** Runs the same interleaving through the wrapper and without it. */
  private void assertResultOfBareDatabase(String sql) throws SQLException {
    replayWrite(sql);
    List<String> wrappedRows = database.dumpTable("wallet");

    database.execute(RESET_SQL);
    try (Connection connection = DriverManager.getConnection(database.getUrl())) {
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      connection.setAutoCommit(false);
      assertThat(queryString(connection, QUERY)).isEqualTo("100");
      database.execute("UPDATE wallet SET cents = 150, write_count = 1");
      executeSql(connection, sql);
      connection.commit();
    }
    assertThat(wrappedRows).isEqualTo(database.dumpTable("wallet"));
  }

  /** Runs {@code sql} after a default query and after a provisional one, with equal results. */
  private void replayWrite(String sql) throws SQLException {
    replayWriteAfterDecidedQuery(sql);
    List<String> expectedRows = database.queryRows(COUNTER_QUERY);
    database.execute(RESET_SQL);

    GlobalTransaction holder = beginWriter(HOLDER_SQL);
    CompletableFuture<Void> waiter =
        startWaiter(
            Scope.GLOBAL,
            connection -> {
              readWallet(connection, QUERY + " /* quorate:provisional */");
              executeSql(connection, sql);
              connection.commit();
            });
    // A second branch of the holder would make the provisional read stale.
    database.execute(CHANGE_SQL);
    holder.commit();
    waiter.join();
    assertThat(database.queryRows(COUNTER_QUERY)).isEqualTo(expectedRows);
  }

  private void replayWriteAfterDecidedQuery(String sql) throws SQLException {
    GlobalTransaction holder = wrapped.beginTransaction();
    CompletableFuture<Void> waiter =
        startWaiter(
            Scope.GLOBAL,
            connection -> {
              readWallet(connection, QUERY);
              wrapped.executeAsync(holder, HOLDER_SQL).join();
              executeSql(connection, sql);
              connection.commit();
            });
    wrapped.execute(holder, CHANGE_SQL);
    holder.commit();
    waiter.join();
    wrapped.waitUntilSettled();
  }

  private static void readWallet(Connection connection, String query) throws SQLException {
    connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
    connection.setAutoCommit(false);
    assertThat(queryString(connection, query)).isEqualTo("100");
  }
}
