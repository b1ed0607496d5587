package dev.quorate.jdbc.servers.counters;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * An addition takes a reservation only in an exactly recognized form. Every other form takes the
 * write lock, obeys the bounds and increments the version.
 */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class AdditionFormTest extends UndecidedWriteTest {
  private static final String DEBIT = "UPDATE account SET balance = balance - 10 WHERE id = 1";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("account", "balance", 0)
        .addReservableColumn("account", "points", 0)
        .addReservableColumn("item", "quantité", 0)
        .addReservableColumn("overdraft", "balance", -100)
        .addVersionColumn("account", "version");
  }

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE account (id INT PRIMARY KEY, balance INT, points INT, note INT, version INT)",
        "INSERT INTO account VALUES (1, 20, 0, NULL, 0)");
  }

  @Test
  void everyComputedAssignmentIncrementsTheVersion() throws SQLException {
    database.execute(
        "CREATE TABLE refund (id INT PRIMARY KEY, total INT, version INT)",
        "INSERT INTO refund VALUES (1, 6, 0)");
    List<String> additions =
        new ArrayList<>(
            List.of(
                "UPDATE account SET balance = balance + 2 * 3 WHERE id = 1",
                "UPDATE account SET balance = coalesce(balance, 0) + 6 WHERE id = 1",
                "UPDATE account SET balance = CASE WHEN id = 1 THEN 6 + balance END",
                "UPDATE account SET balance = balance + (SELECT total FROM refund WHERE id = 1)",
                chooseSql(
                    "UPDATE account AS a SET balance = a.balance + r.total FROM refund r WHERE r.id = a.id",
                    "UPDATE account a JOIN refund r ON r.id = a.id SET a.balance = a.balance + r.total"),
                "INSERT INTO account VALUES (1, 6, 0, NULL, 0) "
                    + chooseSql(
                        "ON CONFLICT (id) DO UPDATE SET balance = account.balance + excluded.balance WHERE account.id > 0",
                        "ON DUPLICATE KEY UPDATE balance = balance + VALUES(balance)")));
    if (engine == Engine.POSTGRESQL) {
      additions.add(
          "MERGE INTO account a USING refund r ON r.id = a.id WHEN MATCHED AND r.total < 0 THEN UPDATE SET note = 1"
              + " WHEN MATCHED THEN UPDATE SET balance = balance + CASE WHEN true THEN r.total END WHEN NOT MATCHED THEN DO NOTHING");
    } else if (engine.isMysqlFamily()) {
      additions.add(
          "UPDATE account a JOIN refund r ON r.id = a.id SET a.balance = a.balance + 6, r.total = 6");
    }

    for (Scope scope : Scope.values()) {
      for (String addition : additions) {
        database.execute("UPDATE account SET balance = 20, version = 0");
        startReader(scope, connection -> executeSql(connection, addition)).join();
        wrapped.waitUntilSettled();

        assertThat(database.queryRows("SELECT balance * 100 + version FROM account"))
            .as("%s in the scope %s", addition, scope)
            .containsExactly("2601");
      }
    }
  }

  @Test
  void additionIncrementsTheVersionWhileOnlyItsInstanceDeclaresTheColumn() throws SQLException {
    try (ServiceInstance oldInstance =
        new ServiceInstance(database, pool -> {}, DataSourceOptions.builder().build())) {
      assertThat(oldInstance.getDataSource().awaitDeclarations()).isTrue();

      beginWriter(DEBIT).commit();
      wrapped.waitUntilSettled();
    }

    assertThat(database.queryRows("SELECT version FROM account")).containsExactly("1");
  }

  @Test
  void guardOfTheWholeRowSpendsNoUndecidedCredit() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL);
    database.execute(
        "CREATE FUNCTION spendable(account) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1.balance - 20'");

    for (String guard :
        List.of(
            "spendable(account) >= 10", "spendable(account.*) >= 10", "account.spendable > 9")) {
      runAfterUndo(
          "UPDATE account SET balance = balance + 50 WHERE id = 1",
          Scope.GLOBAL,
          connection -> assertThat(executeUpdate(connection, DEBIT + " AND " + guard)).isZero());
    }
  }

  @Test
  void comparisonOfANonAsciiColumnIsNoMinimum() throws SQLException {
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, quantité INT)", "INSERT INTO item VALUES (1, 20)");
    String debit = "UPDATE item SET quantité = quantité - %s WHERE id = 1";

    for (String guard : List.of(" AND quantité <= 5", " AND 5 = quantité")) {
      runAfterUndo(
          debit.formatted(15),
          Scope.GLOBAL,
          connection -> assertThat(executeUpdate(connection, debit.formatted(5) + guard)).isZero());
    }
  }

  @Test
  void minimumBesideOtherConditionsTakesAReservation() throws SQLException {
    GlobalTransaction first = beginWriter(DEBIT);

    startReader(
            Scope.GLOBAL,
            connection -> executeSql(connection, DEBIT + " AND note IS NULL AND 10 <= balance"))
        .join();

    wrapped.rollBack(first);
    assertThat(database.queryRows("SELECT balance FROM account")).containsExactly("10");
  }

  @Test
  void additionsFarFromAGuardAndFromTheBoundsDoNotWait() throws SQLException {
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, quantité BIGINT)",
        "INSERT INTO item VALUES (1, 500), (2, 1000000000000000000)");
    String update = "UPDATE item SET quantité = quantité ";

    for (List<String> pair :
        List.of(
            List.of("+ 1 WHERE id = 1 AND quantité < 1000", "- 1 WHERE id = 1 AND quantité > 400"),
            List.of("+ 1000000000000000 WHERE id = 2", "- 1 WHERE id = 2"))) {
      wrapped.assertDoesNotWait(update + pair.get(0), update + pair.get(1));
      wrapped.assertDoesNotWait(update + pair.get(1), update + pair.get(0));
    }
  }

  /** The debit is granted later and applied first, so only its own margin protects the guard. */
  @Test
  void debitDoesNotMakeTheGuardOfAnEarlierCreditTrue() throws SQLException {
    GlobalTransaction creditor = wrapped.beginTransaction();
    CompletableFuture<Boolean> isGranted = new CompletableFuture<>();
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              Object result = invocation.call();
              if (method.getName().equals("acquire") && isGranted.complete(true)) {
                resumption.join();
              }
              return result;
            });
    CompletableFuture<Void> credit =
        wrapped.runAsync(
            creditor,
            connection ->
                assertThat(
                        executeUpdate(
                            connection,
                            "UPDATE account SET balance = balance + 1 WHERE id = 1 AND balance < 20"))
                    .isZero());
    CompletableFuture<Void> debit;
    try {
      createWait().until(isGranted::isDone);
      debit = startWaiter(Scope.GLOBAL, connection -> executeSql(connection, DEBIT));
    } finally {
      resumption.complete(true);
    }

    credit.join();
    creditor.commit();
    debit.join();
    assertThat(database.queryRows("SELECT balance FROM account")).containsExactly("10");
  }

  @Test
  void guardOfAZeroAmountGetsWhatAnUndoReturns() throws SQLException {
    runAfterUndo(
        DEBIT,
        Scope.GLOBAL,
        connection ->
            executeSql(
                connection,
                "UPDATE account SET balance = balance - 0, points = points + 1 WHERE id = 1 AND balance >= 15"));

    assertThat(database.queryRows("SELECT points FROM account")).containsExactly("1");
  }

  @Test
  void failureBesideAnUndoneExclusiveWriteIsNotShared() throws SQLException {
    assumeTrue(engine != Engine.SQLITE);
    database.execute(
        "CREATE TABLE item (id INT PRIMARY KEY, sku INT NOT NULL UNIQUE, quantité INT)",
        "INSERT INTO item VALUES (1, 11, 1)");
    String debit = "UPDATE item SET quantité = quantité - 1 WHERE sku = 11 AND quantité >= 1";
    GlobalTransaction exclusive = beginWriter("UPDATE item SET quantité = 0 WHERE id = 1");
    List<GlobalTransaction> buyers =
        List.of(wrapped.beginTransaction(), wrapped.beginTransaction());
    List<CompletableFuture<Void>> debits = new ArrayList<>();
    for (GlobalTransaction buyer : buyers) {
      debits.add(
          wrapped.runAsync(
              buyer, connection -> assertThat(executeUpdate(connection, debit)).isOne()));
      createWait().until(() -> wrapped.readStatus().waiterCount() == debits.size());
    }

    exclusive.rollback();
    CompletableFuture.anyOf(debits.get(0), debits.get(1)).join();
    int winnerIndex = debits.get(0).isDone() ? 0 : 1;
    CompletableFuture<Void> loser = debits.get(1 - winnerIndex);
    createWait().until(() -> loser.isDone() || wrapped.readStatus().waiterCount() > 0);
    buyers.get(winnerIndex).rollback();

    debits.forEach(CompletableFuture::join);
    wrapped.rollBack(buyers.get(1 - winnerIndex));
  }

  @Test
  void dynamicSqlKeepsTheBound() throws SQLException {
    assumeTrue(engine == Engine.POSTGRESQL, "One server suffices");
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      String sql = "DO $$ BEGIN EXECUTE 'UPDATE account SET balance = balance - ' || 60; END $$";
      var unused = catchThrowable(() -> executeSql(connection, sql));
    }

    assertThat(database.queryRows("SELECT balance FROM account")).containsExactly("20");
  }

  @Test
  void uncapturedAdditionIsRefusedUnlessTheDatabaseChecksTheBound() throws SQLException {
    assumeTrue(engine != Engine.SQLITE);
    database.execute(
        "CREATE TABLE overdraft (id INT PRIMARY KEY, balance INT CHECK (balance >= -100))",
        "INSERT INTO overdraft VALUES (1, 0)",
        "CREATE VIEW overdraft_view AS SELECT id, balance FROM overdraft",
        "CREATE VIEW account_view AS SELECT id, balance AS funds, note FROM account",
        "CREATE VIEW remark_view AS SELECT id, balance, note AS remark FROM account",
        "CREATE TABLE invoice (id INT PRIMARY KEY, state INT)",
        "CREATE VIEW funded_invoice AS SELECT id, state FROM invoice WHERE id IN (SELECT id FROM account WHERE balance > 0)",
        chooseSql(
            "CREATE PROCEDURE debit(amount int) LANGUAGE sql AS 'UPDATE account SET balance = balance - amount'",
            "CREATE PROCEDURE debit(amount int) UPDATE account SET balance = balance - amount"));
    List<String> additions =
        new ArrayList<>(
            List.of(
                "CALL debit(60)",
                "UPDATE account_view SET funds = funds - 60",
                "UPDATE account_view SET funds = funds + 1"));
    if (engine == Engine.POSTGRESQL) {
      additions.add(
          "WITH debited AS (UPDATE account SET balance = balance - 60 RETURNING id) SELECT * FROM debited");
    }

    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      for (String addition : additions) {
        assertThat(catchSqlFailure(() -> executeSql(connection, addition)).getSQLState())
            .as(addition)
            .isEqualTo("0A000");
      }
      executeSql(connection, "UPDATE remark_view SET remark = remark - 60");
      executeSql(connection, "UPDATE funded_invoice SET state = state - 60");
      executeSql(connection, "UPDATE account_view SET note = 1");
      executeSql(connection, "UPDATE overdraft_view SET balance = balance - 60");
    }

    assertThat(database.queryRows("SELECT balance + note FROM account")).containsExactly("21");
    assertThat(database.queryRows("SELECT balance FROM overdraft")).containsExactly("-60");
  }

  @Test
  void negativeCheckIsALowerBound() throws SQLException {
    database.execute(
        "CREATE TABLE overdraft (id INT PRIMARY KEY, balance INT CHECK (balance >= -50))",
        "INSERT INTO overdraft VALUES (1, 0)");

    runAfterUndo(
        "UPDATE overdraft SET balance = balance + 30 WHERE id = 1",
        Scope.GLOBAL,
        connection ->
            assertThat(
                    executeUpdate(
                        connection,
                        "UPDATE overdraft SET balance = balance - 60 WHERE id = 1 AND balance >= 10"))
                .isZero());
  }
}
