package dev.quorate.jdbc.servers.counters;

import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.SqlWrite;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A transaction observes its own credits. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class OwnCreditTest extends EngineTest {
  private static final String CREDIT = "UPDATE wallet SET cents = cents + 50 WHERE id = 1";
  private static final List<String> STATEMENTS =
      List.of(
          CREDIT,
          "UPDATE wallet SET cents = cents + 50, note = note + 1 WHERE id = 2",
          "SELECT cents FROM wallet WHERE id = 1",
          "SELECT total FROM wallet_sum",
          "SELECT COUNT(*) FROM wallet WHERE cents > 120",
          "SELECT id FROM wallet WHERE cents > 120 ORDER BY id FOR UPDATE",
          "UPDATE wallet SET cents = cents - 120 WHERE id = 1 AND cents >= 120",
          "UPDATE wallet SET cents = cents - 1 WHERE id = 1 AND cents BETWEEN 1 AND 120",
          "UPDATE wallet SET cents = cents - 1 WHERE cents >= 105",
          "UPDATE wallet SET note = note + 1 WHERE cents > 120",
          "UPDATE wallet_copy SET cents = (SELECT cents FROM wallet WHERE id = 1) WHERE id = 1",
          "DELETE FROM wallet WHERE cents > 140");

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("wallet", "cents", 0);
  }

  @BeforeEach
  void createTables() throws SQLException {
    executeOnBothSchemas(
        "CREATE TABLE wallet (id INT PRIMARY KEY, cents INT, note INT)",
        "CREATE TABLE wallet_copy (id INT PRIMARY KEY, cents INT)",
        "CREATE VIEW wallet_sum AS SELECT SUM(cents) AS total FROM wallet",
        "INSERT INTO wallet_copy VALUES (1, 0)");
  }

  @Test
  void statementsAfterCreditGiveResultsOfPlainDatabase() throws Exception {
    Random random = new Random(1);
    for (int trial = 0; trial < 2 * STATEMENTS.size(); trial++) {
      resetWallets();
      List<String> statements = new ArrayList<>(List.of(CREDIT, STATEMENTS.get(trial / 2)));
      random.ints(3, 0, STATEMENTS.size()).mapToObj(STATEMENTS::get).forEach(statements::add);
      compareWithPlainDatabase(statements, trial % 2 == 0, random.nextBoolean());
    }
  }

  @Test
  void queryAfterLocksSeesEarlierCommitAlthoughCreditsWereRead() throws Exception {
    resetWallets();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(engine == Engine.SQLITE); // It has only one writer.
          Queries.executeSql(connection, "SELECT cents FROM wallet WHERE id = 1 FOR UPDATE");
          database.execute("UPDATE wallet_copy SET cents = 7");
          Queries.executeSql(connection, "SELECT cents FROM wallet WHERE id = 2 FOR UPDATE");
          assertThat(Queries.queryString(connection, "SELECT cents FROM wallet_copy WHERE id = 1"))
              .isEqualTo("7");
          connection.setAutoCommit(true);
        });
    transaction.commit();
  }

  @Test
  void readOnlyTransactionSeesCreditOfEarlierBranch() throws Exception {
    resetWallets();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, CREDIT);
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setReadOnly(engine != Engine.SQLITE);
          connection.setAutoCommit(false);
          queryString(connection, "SELECT cents FROM wallet_copy");
          assertThat(queryString(connection, "SELECT cents FROM wallet WHERE id = 1"))
              .isEqualTo("150");
          connection.rollback();
        });
    transaction.commit();
    wrapped.waitUntilSettled();

    assertThat(database.queryRows("SELECT total FROM wallet_sum")).containsExactly("260");
  }

  private void compareWithPlainDatabase(
      List<String> statements, boolean isOneBranch, boolean commits) throws SQLException {
    Connection plain = database.getConnection();
    List<List<String>> initialRows = dumpRows("wallet");
    List<Object> expectedResults = new ArrayList<>();
    for (String sql : statements) {
      expectedResults.add(
          executeStatement(plain, sql.replace("wallet", "model").replace(" FOR UPDATE", "")));
    }
    GlobalTransaction transaction = wrapped.beginTransaction();
    List<Object> results = new ArrayList<>();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(!isOneBranch);
          for (String sql : statements) {
            results.add(executeStatement(connection, sql));
          }
          connection.setAutoCommit(true);
        });
    if (commits) {
      transaction.commit();
    }
    transaction.close();
    wrapped.waitUntilSettled();

    assertThat(results).as("%s", statements).isEqualTo(expectedResults);
    assertThat(dumpRows("wallet"))
        .as("%s", statements)
        .isEqualTo(commits ? dumpRows("model") : initialRows);
  }

  private static Object executeStatement(Connection connection, String sql) throws SQLException {
    return sql.startsWith("SELECT")
        ? Queries.queryRows(connection, sql, ScratchDatabase::formatRow)
        : SqlWrite.createSingle(sql).execute(connection);
  }

  private List<List<String>> dumpRows(String table) throws SQLException {
    return database.dumpTables(List.of(table, table + "_copy"));
  }

  private void resetWallets() throws SQLException {
    executeOnBothSchemas(
        "DELETE FROM wallet",
        "INSERT INTO wallet VALUES (1, 100, 0), (2, 110, 0)",
        "UPDATE wallet_copy SET cents = 0");
  }

  private void executeOnBothSchemas(String... statements) throws SQLException {
    for (String sql : statements) {
      database.execute(sql, sql.replace("wallet", "model"));
    }
  }
}
