package dev.quorate.jdbc.servers.counters;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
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
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Credits and debits on overlapping branches of one transaction equal those of the bare driver. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class CreditEquivalenceTest extends EngineTest {
  private static final String CREDIT = "UPDATE wallet SET cents = cents + 100 WHERE id = 1";
  private static final String QUERY = "SELECT cents, points FROM wallet";
  private static final List<String> STATEMENTS =
      List.of(
          CREDIT,
          QUERY,
          "SELECT /* quorate:unvalidated */ cents FROM wallet WHERE id = 1",
          "UPDATE wallet SET cents = cents + 32700 WHERE id = 1",
          "UPDATE wallet SET points = points + 5 WHERE id = 1 AND cents >= 100",
          "UPDATE wallet SET cents = cents - 150 WHERE id = 1 AND cents >= 150",
          "UPDATE wallet SET cents = cents - 9, points = points + 9 WHERE id = 1 AND cents >= 9",
          "UPDATE wallet SET cents = 7 WHERE id = 1",
          "DELETE FROM wallet WHERE id = 1 AND cents = 0");

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("wallet", "cents", 0)
        .addReservableColumn("wallet", "points", 0)
        .addVersionColumn("wallet", "version");
  }

  @Test
  void randomStatementsGiveResultsOfBareDriver() throws Exception {
    createWallet();
    Random random = new Random(1);
    for (int trial = 0; trial < 2 * STATEMENTS.size(); trial++) {
      List<String> statements = new ArrayList<>(List.of(CREDIT, STATEMENTS.get(trial / 2)));
      random.ints(2, 0, STATEMENTS.size()).mapToObj(STATEMENTS::get).forEach(statements::add);
      int snapshotIndex = random.nextInt(2);
      int switchIndex = snapshotIndex + random.nextInt(3);
      resetWallet();
      List<Object> expectedResults =
          runStatements(wrapped.getInstance().getPool(), statements, snapshotIndex, switchIndex);
      List<String> expectedRows = trial % 2 == 0 ? database.queryRows(QUERY) : List.of("0,0");
      resetWallet();
      try (GlobalTransaction transaction = wrapped.beginTransaction()) {
        try (TransactionContext.Scope ignored = transaction.getContext().bind()) {
          DataSource source = wrapped.getInstance().getDataSource();
          List<Object> results = runStatements(source, statements, snapshotIndex, switchIndex);
          if (engine == Engine.POSTGRESQL
              && switchIndex > snapshotIndex
              && results.contains("40001")) {
            // The wrapper also locks a changed row whose version in the snapshot does not match.
            expectedResults.subList(results.size() - 1, expectedResults.size()).clear();
            expectedResults.add("40001");
          }
          assertThat(results).as("%s", statements).isEqualTo(expectedResults);
        }
        if (expectedResults.stream().anyMatch(String.class::isInstance)) {
          expectedRows = List.of("0,0");
        } else if (trial % 2 == 0) {
          assertThat(database.queryRows(QUERY)).as("%s", statements).isEqualTo(expectedRows);
          transaction.commit();
        }
      }
      wrapped.waitUntilSettled();
      assertThat(database.queryRows(QUERY)).as("%s", statements).isEqualTo(expectedRows);
    }
  }

  @Test
  void versionOfUndoneCreditIsNotIssuedAgain() throws Exception {
    createWallet();
    resetWallet();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, CREDIT);
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          assertThat(Queries.queryString(connection, "SELECT version FROM wallet")).isEqualTo("1");
        });
    wrapped.rollBack(transaction);
    assertThat(database.queryRows("SELECT cents, version FROM wallet")).containsExactly("0,2");
  }

  /**
   * An outer transaction reads before statement {@code snapshotIndex}, and takes over from an
   * autocommit connection at {@code switchIndex}. A failure ends the results with its SQLSTATE.
   */
  private List<Object> runStatements(
      DataSource source, List<String> statements, int snapshotIndex, int switchIndex) {
    List<Object> results = new ArrayList<>();
    try (Connection outer = source.getConnection();
        Connection nested = source.getConnection()) {
      if (engine != Engine.SQLITE) { // Its transaction cannot write after another one's commit.
        outer.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        outer.setAutoCommit(false);
      }
      for (int index = 0; index < statements.size(); index++) {
        if (index == snapshotIndex) {
          Queries.queryString(outer, "SELECT COUNT(*) FROM stock");
        }
        Connection connection = index < switchIndex ? nested : outer;
        String sql = statements.get(index);
        results.add(
            sql.startsWith("SELECT")
                ? Queries.queryRows(connection, sql, ScratchDatabase::formatRow)
                : SqlWrite.createSingle(sql).execute(connection));
      }
      outer.setAutoCommit(true);
    } catch (SQLException failure) {
      results.add(String.valueOf(failure.getSQLState()));
    }
    return results;
  }

  private void createWallet() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, cents SMALLINT, points INT, version INT)");
  }

  private void resetWallet() throws SQLException {
    database.execute("DELETE FROM wallet", "INSERT INTO wallet VALUES (1, 0, 0, 0)");
  }
}
