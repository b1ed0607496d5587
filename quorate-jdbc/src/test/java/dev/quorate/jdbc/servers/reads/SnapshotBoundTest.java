package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rule V11 ignores a writer with several branches if its first grant followed the snapshot. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class SnapshotBoundTest extends UndecidedWriteTest {
  private static final String PRICE_QUERY = "SELECT price FROM product WHERE id = 1";
  private static final String PRICE_UPDATE = "UPDATE product SET price = 6 WHERE id = 1";
  private static final String STATE_QUERY = "SELECT state FROM purchase ORDER BY id";
  private static final String INSERT = "INSERT INTO purchase VALUES (2, 'NEW')";
  private static final String PAYMENT = "UPDATE purchase SET state = 'PAID' WHERE id = 2";
  private static final String DEBIT = "UPDATE product SET quantity = quantity - 1 WHERE id = ";
  private static final String CART_QUERY = "SELECT quantity FROM product WHERE id IN (1, 2)";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("product", "quantity", 0);
  }

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE product (id INT PRIMARY KEY, price INT, quantity INT NOT NULL)",
        "CREATE TABLE purchase (id INT PRIMARY KEY, state VARCHAR(9))",
        "INSERT INTO product VALUES (1, 5, 100), (2, 5, 100)",
        "INSERT INTO purchase VALUES (1, 'PAID')");
  }

  @ParameterizedTest
  @EnumSource
  void laterQueryReturnsTheSnapshot(Scope scope) {
    runRepeatableRead(
        scope,
        connection -> {
          queryValues(connection, PRICE_QUERY);
          runOnOtherThread(() -> commitWriter(beginWriter(INSERT, PRICE_UPDATE, PAYMENT)));
          assertThat(queryValues(connection, STATE_QUERY)).containsExactly("PAID");
        });
  }

  @ParameterizedTest
  @EnumSource
  void laterQueryRejectsASnapshotBetweenBranches(Scope scope) throws SQLException {
    GlobalTransaction writer = beginWriter(INSERT);
    runRepeatableRead(
        scope,
        connection -> {
          queryValues(connection, PRICE_QUERY);
          runOnOtherThread(() -> commitWriter(writer, PAYMENT));
          assertThat(queryValues(connection, STATE_QUERY)).containsExactly("PAID", "PAID");
        });
  }

  /** InnoDB takes its snapshot at the second query, after the writer's first branch. */
  @Test
  void queryWithoutASnapshotSetsNoBound() throws SQLException {
    assumeTrue(engine.isMysqlFamily());
    database.execute(
        "CREATE TABLE setting (id INT PRIMARY KEY) ENGINE = MyISAM",
        "INSERT INTO setting VALUES (1)");
    for (String query :
        List.of("SELECT id FROM setting WHERE id = 1", PRICE_QUERY + " AND 1 = 0")) {
      database.execute("DELETE FROM purchase WHERE id = 2");
      runRepeatableRead(
          Scope.LOCAL,
          connection -> {
            queryValues(connection, query);
            List<GlobalTransaction> writers = new ArrayList<>();
            runOnOtherThread(() -> writers.add(beginWriter(INSERT)));
            queryValues(connection, PRICE_QUERY);
            runOnOtherThread(() -> commitWriter(writers.get(0), PAYMENT));
            assertThat(queryValues(connection, STATE_QUERY)).as(query).doesNotContain("NEW");
          });
    }
  }

  @ParameterizedTest
  @EnumSource
  void debitOfACartSurvivesALaterCheckoutOfItsProducts(Scope scope) throws SQLException {
    startReader(
            scope,
            connection -> {
              queryValues(connection, CART_QUERY);
              runOnOtherThread(() -> commitWriter(beginWriter(DEBIT + 1, DEBIT + 2)));
              executeUpdate(connection, DEBIT + 1);
            })
        .join();

    assertThat(database.queryRows(CART_QUERY)).containsExactlyInAnyOrder("98", "99");
  }

  /**
   * The snapshot has an intermediate row, and a new one has another result of the first query. No
   * earlier transaction has shown which query follows the first.
   */
  @Test
  @ExpectedToFail(withExceptions = CompletionException.class)
  void laterQuerySurvivesAnOverlappingWriterThatChangesAnEarlierResult() throws SQLException {
    GlobalTransaction writer = beginWriter(INSERT);
    runRepeatableRead(
        Scope.LOCAL,
        connection -> {
          queryValues(connection, PRICE_QUERY);
          runOnOtherThread(() -> commitWriter(writer, PRICE_UPDATE, PAYMENT));
          assertThat(queryValues(connection, STATE_QUERY)).doesNotContain("NEW");
        });
  }

  /** An aggregate does not prove that InnoDB has taken the snapshot, so it sets no bound. */
  @Test
  void laterQueryReturnsTheSnapshotOfAnAggregate() {
    assumeTrue(engine.isMysqlFamily());
    runRepeatableRead(
        Scope.LOCAL,
        connection -> {
          queryValues(connection, "SELECT SUM(price) FROM product WHERE id = 1");
          runOnOtherThread(() -> commitWriter(beginWriter(INSERT, PRICE_UPDATE, PAYMENT)));
          assertThat(queryValues(connection, STATE_QUERY)).containsExactly("PAID");
        });
  }

  @ParameterizedTest
  @EnumSource
  void laterQueryIgnoresALaterWriterThatIsUndone(Scope scope) {
    runRepeatableRead(
        scope,
        connection -> {
          queryValues(connection, PRICE_QUERY);
          runOnOtherThread(
              () -> {
                wrapped.rollBack(beginWriter(INSERT));
                commitWriter(beginWriter(PRICE_UPDATE));
              });
          assertThat(queryValues(connection, STATE_QUERY)).containsExactly("PAID");
        });
  }

  /** The snapshot has the writer's price, and the record of that branch, but not its purchase. */
  @Test
  void laterQueryRejectsASnapshotWithoutTheLaterBranchOfAnEarlierResult() throws SQLException {
    assumeTrue(!"sqlite".equals(engine.getDialectName()), "SQLite has no REPEATABLE READ");
    GlobalTransaction writer = beginWriter(PRICE_UPDATE);
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.LOCAL,
            connection -> {
              connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
              connection.setAutoCommit(false);
              queryValues(connection, "SELECT price FROM product WHERE id = 2");
              assertThat(queryValues(connection, PRICE_QUERY)).containsExactly("6");
              assertThat(queryValues(connection, STATE_QUERY)).containsExactly("PAID", "NEW");
              connection.commit();
            });
    commitWriter(writer, INSERT);
    reader.join();
  }

  @Test
  void scanDuringAnOutageRejectsASnapshotWithoutTheLaterBranchOfAnEarlierResult()
      throws SQLException {
    assumeTrue(!"sqlite".equals(engine.getDialectName()), "SQLite has no REPEATABLE READ");
    GlobalTransaction writer = beginWriter(PRICE_UPDATE);
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.LOCAL,
            connection -> {
              connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
              connection.setAutoCommit(false);
              queryValues(connection, "SELECT price FROM product WHERE id = 2");
              assertThat(queryValues(connection, PRICE_QUERY)).containsExactly("6");
              wrapped.waitUntilSettled();
              wrapped
                  .getInstance()
                  .setCoordinatorInterceptor(
                      (method, arguments, invocation) ->
                          method.getName().equals("checkAsync")
                              ? new CompletableFuture<>()
                              : invocation.call());
              try (Statement query = connection.createStatement()) {
                query.setQueryTimeout(1);
                ResultSet rows = query.executeQuery("SELECT id FROM purchase WHERE id = 2");
                assertThat(rows.next()).as("the purchase of the price's writer").isTrue();
              } catch (SQLException failure) {
                assertThat(failure.getMessage())
                    .matches("(?s).*(did not answer|not free of undecided).*");
              }
            });
    commitWriter(writer, INSERT);
    reader.join();
  }

  /** Each page overlaps a writer with two branches, and the price changes between its queries. */
  @ParameterizedTest
  @EnumSource
  void onlyTheFirstPageFailsBesideOverlappingWriters(Scope scope) throws SQLException {
    assumeTrue(!"sqlite".equals(engine.getDialectName()), "SQLite has no REPEATABLE READ");
    assertSerializationFailure(() -> runPageBesideWriter(scope, 2));
    for (int purchaseId = 3; purchaseId < 6; purchaseId++) {
      runPageBesideWriter(scope, purchaseId);
    }
  }

  @Test
  void otherUserOfTheFirstQueryWaitsForThePredictedWritersOnlyOnce() throws SQLException {
    assumeTrue(!"sqlite".equals(engine.getDialectName()), "SQLite has no REPEATABLE READ");
    assertSerializationFailure(() -> runPageBesideWriter(Scope.LOCAL, 2));
    ConnectionAction priceReader = connection -> queryValues(connection, PRICE_QUERY);
    runRepeatableRead(Scope.LOCAL, priceReader);
    GlobalTransaction writer = beginWriter("INSERT INTO purchase VALUES (3, 'PAID')");
    List<String> calls = new CopyOnWriteArrayList<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (DecidedReadTest.isQueryCheck(method) || method.getName().equals("pauseWriters")) {
                calls.add(method.getName());
              }
              return invocation.call();
            });

    runRepeatableRead(Scope.LOCAL, priceReader);

    assertThat(calls).hasSize(1);
    commitWriter(writer);
    runPageBesideWriter(Scope.LOCAL, 4);
  }

  /** The writer pays and commits as soon as the page waits for it. */
  private void runPageBesideWriter(Scope scope, int purchaseId) throws SQLException {
    GlobalTransaction writer = beginWriter(INSERT.replace("2", "" + purchaseId));
    CompletableFuture<Void> page =
        startWaiter(
            scope,
            connection -> {
              connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
              connection.setAutoCommit(false);
              List<String> price = queryValues(connection, PRICE_QUERY);
              database.execute("UPDATE product SET price = price + 1");
              assertThat(queryValues(connection, STATE_QUERY))
                  .hasSize(purchaseId)
                  .containsOnly("PAID");
              assertThat(queryValues(connection, PRICE_QUERY)).isEqualTo(price);
              connection.commit();
            });
    commitWriter(writer, PAYMENT.replace("2", "" + purchaseId));
    page.join();
  }

  private interface WriterAction {
    void runAction() throws SQLException;
  }

  private void runRepeatableRead(Scope scope, ConnectionAction action) {
    assumeTrue(!"sqlite".equals(engine.getDialectName()), "SQLite has no REPEATABLE READ");
    startReader(
            scope,
            connection -> {
              connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
              inTransaction(action).runAction(connection);
            })
        .join();
  }

  private void commitWriter(GlobalTransaction writer, String... statements) throws SQLException {
    wrapped.execute(writer, statements);
    writer.commit();
    createWait().until(() -> wrapped.readStatus().lockCount() == 0);
  }

  /** The reader's thread has its own transaction context and earlier queries. */
  private static void runOnOtherThread(WriterAction action) {
    CompletableFuture.runAsync(
            () -> {
              try {
                action.runAction();
              } catch (SQLException failure) {
                throw new CompletionException(failure);
              }
            },
            task -> new Thread(task).start())
        .join();
  }

  private static List<String> queryValues(Connection connection, String query) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }
}
