package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A statement whose result an undecided write changes never commits that result after its undo. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class UndoneDependencyTest extends UndecidedWriteTest {
  private static final String DEBIT = "UPDATE stock SET quantity = quantity - 3 WHERE id = 1";
  private static final List<String> WRITES =
      List.of(DEBIT, "DELETE FROM hold", "INSERT INTO task VALUES (5)");

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("stock", "quantity", 0);
  }

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute(
        "CREATE TABLE hold (id INT PRIMARY KEY)",
        "INSERT INTO hold VALUES (1)",
        "CREATE TABLE task (amount INT)",
        "CREATE TABLE report (id INT PRIMARY KEY, content VARCHAR(99))",
        "CREATE VIEW stock_sum AS SELECT SUM(quantity) AS total FROM stock");
  }

  @Test
  void resultThatDiffersFromRestoredRowsIsNeverStored() throws Exception {
    Random random = new Random(1);
    for (String query : createQueries()) {
      String expectedResult = queryAfterWrite("SELECT 1", query);
      int dependencyCount = 0;
      for (String write : WRITES) {
        if (queryAfterWrite(write, query).equals(expectedResult)) {
          continue;
        }
        dependencyCount++;
        ConnectionAction copy =
            connection ->
                executeSql(
                    connection,
                    "INSERT INTO report VALUES (1, '" + formatResult(connection, query) + "')");
        // A global transaction refuses the locking read of a table without a key.
        boolean isGlobal =
            query.startsWith("UPDATE") || (random.nextBoolean() && !query.contains("task"));
        Scope scope = isGlobal ? Scope.GLOBAL : Scope.LOCAL;
        Throwable failure = catchThrowable(() -> runAfterUndo(write, scope, inTransaction(copy)));
        assertThat(database.queryRows("SELECT content FROM report"))
            .as("%s after %s", query, write)
            .isEqualTo(failure == null ? List.of(expectedResult) : List.of());
        if (failure != null) {
          assertSerializationFailure(
              () -> {
                throw failure;
              });
        }
        database.execute("DELETE FROM report", "UPDATE stock SET quantity = 10 WHERE id = 1");
      }
      assertThat(dependencyCount).as(query).isPositive();
    }
  }

  @Test
  void readOfOtherColumnsDoesNotWaitForDebit() throws Exception {
    GlobalTransaction writer = beginWriter(DEBIT);
    startReader(
            Scope.GLOBAL,
            inTransaction(
                connection -> {
                  queryString(
                      connection,
                      "SELECT COUNT(*), MAX(item.depot * 2) FROM stock item WHERE id = 1");
                  executeSql(connection, DEBIT + " AND quantity >= 3");
                }))
        .join();
    wrapped.rollBack(writer);
    assertThat(readQuantities()).containsExactly("7", "20", "30");
  }

  @Test
  void callThatOnlyReadsUndoneDebitFails() {
    assertSerializationFailure(
        () ->
            runAfterUndo(
                DEBIT,
                Scope.GLOBAL,
                connection -> queryString(connection, "SELECT quantity FROM stock WHERE id = 1")));
  }

  @Test
  void conditionalUpsertIsNotSkippedBecauseOfUndoneInsert() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "Only its lookup can miss an uncommitted row");
    database.execute("CREATE TABLE bid (id INT PRIMARY KEY, cents INT)");
    String upsert =
        "INSERT INTO bid VALUES (1, %d) ON CONFLICT (id) DO UPDATE SET cents = excluded.cents WHERE bid.cents < excluded.cents";
    GlobalTransaction writer = wrapped.beginTransaction();
    List<CompletableFuture<Void>> bidders = new ArrayList<>();
    wrapped.runInTransaction(
        writer,
        inTransaction(
            connection -> {
              executeSql(connection, upsert.formatted(90));
              bidders.add(
                  startReader(Scope.LOCAL, other -> executeSql(other, upsert.formatted(50))));
              WrappedDatabase.createWait()
                  .until(
                      () ->
                          !database
                              .queryRows("SELECT 1 FROM pg_locks WHERE NOT granted")
                              .isEmpty());
            }));
    WrappedDatabase.createWait()
        .until(() -> bidders.get(0).isDone() || wrapped.readStatus().waiterCount() > 0);
    writer.rollback();
    bidders.get(0).join();
    wrapped.waitUntilSettled();
    assertThat(database.queryRows("SELECT cents FROM bid")).containsExactly("50");
  }

  @Test
  void updateOfUndeclaredVersionIsRefusedByDefault() throws Exception {
    database.execute("CREATE TABLE wallet (id INT PRIMARY KEY, version INT)");
    wrapped.assertRefused(
        "wallet",
        "UPDATE wallet SET version = 1 WHERE id = 1 AND version = 0",
        "is named like a version");
  }

  private List<String> createQueries() throws SQLException {
    List<String> queries =
        new ArrayList<>(
            List.of(
                "SELECT quantity FROM stock WHERE id = 1",
                "SELECT * FROM stock WHERE id = 1",
                "SELECT COUNT(*) FROM stock WHERE quantity < 10",
                "SELECT total FROM stock_sum",
                "SELECT amount FROM task FOR UPDATE SKIP LOCKED",
                "SELECT stock.id FROM stock LEFT JOIN hold ON hold.id = stock.id WHERE hold.id IS NULL FOR UPDATE"
                    + chooseSql("", " OF stock", "")
                    + " SKIP LOCKED"));
    if (engine == Engine.POSTGRESQL) {
      queries.add("SELECT item FROM stock item WHERE id = 1");
      for (String body :
          List.of(
              "PERFORM 1 FROM hold; RETURN FOUND",
              "RETURN count(*) > 0 FROM hold",
              "IF count(*) > 0 FROM hold THEN RETURN true; END IF; RETURN false")) {
        String call = "is_held_" + queries.size() + "()";
        database.execute(
            "CREATE FUNCTION %s RETURNS boolean LANGUAGE plpgsql AS 'BEGIN %s; END'"
                .formatted(call, body));
        queries.add("SELECT " + call);
      }
      queries.add(
          "UPDATE stock SET depot = depot WHERE depot = (SELECT depot FROM stock WHERE quantity >= 10 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED) RETURNING id");
    }
    if (!engine.isMysqlFamily()) {
      queries.add(DEBIT + " AND quantity < 10 RETURNING id");
      queries.add(DEBIT + " RETURNING quantity");
    }
    return queries;
  }

  /** Returns the result on the bare driver, in a transaction that it rolls back. */
  private String queryAfterWrite(String write, String query) throws SQLException {
    try (Connection bare = wrapped.getInstance().getPool().getConnection()) {
      bare.setAutoCommit(false);
      executeSql(bare, write);
      return formatResult(
          bare, engine == Engine.SQLITE ? query.replaceFirst(" FOR UPDATE.*", "") : query);
    }
  }

  private static String formatResult(Connection connection, String query) throws SQLException {
    return Queries.queryRows(connection, query, ScratchDatabase::formatRow).toString();
  }
}
