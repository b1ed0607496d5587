package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ProvisionalReads;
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
@ProvisionalReads
final class ReplayedOverwriteTest extends UndecidedWriteTest {
  private static final String QUERY = "SELECT cents FROM wallet WHERE id = 1";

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

    database.execute("UPDATE wallet SET cents = 100, write_count = 0, changed = NULL");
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
    database.execute("UPDATE wallet SET cents = 150 WHERE id = 1");
    holder.commit();
    waiter.join();
  }
}
