package dev.quorate.jdbc.servers.counters;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.LockRequest;
import dev.quorate.client.QuorateException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rules C1 to C5: debits and credits of one row commute while it is far from its bounds. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class CommutingCreditTest extends UndecidedWriteTest {
  private static final String REDEMPTION = "UPDATE coupon SET used = used + 1 WHERE id = 1";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("stock", "quantity", 0, 200)
        .addVersionColumn("stock", "version")
        .addReservableColumn("coupon", "used", 0, "max_count")
        .addReservableColumn("wallet", "cents", 0)
        .addReservableColumn("account", "balance", 0)
        .addReservableColumn("account", "points", 0);
  }

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, code INT NOT NULL UNIQUE, quantity INT, version INT)",
        "INSERT INTO stock VALUES (1, 11, 100, 0)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 1", "code = 11"})
  void eachAdditionAppliesAtOnceWithOneRequest(String predicate) throws SQLException {
    List<String> requests = recordRequests();
    GlobalTransaction debit = beginWriter(formatAddition(-10, predicate + " AND quantity >= 10"));
    GlobalTransaction credit = beginWriter(formatAddition(7, predicate));
    GlobalTransaction laterCredit = beginWriter(formatAddition(2, predicate));
    GlobalTransaction laterDebit = beginWriter(formatAddition(-1, predicate));
    assertThat(readQuantities()).containsExactly("98");
    assertThat(requests).containsExactly("acquire", "acquire", "acquire", "acquire");

    List.of(debit, laterCredit).forEach(GlobalTransaction::rollback);
    List.of(credit, laterDebit).forEach(GlobalTransaction::commit);
    wrapped.waitUntilSettled();
    assertThat(database.queryRows("SELECT quantity, version FROM stock")).containsExactly("106,6");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 1", "code = 11", "id = 1 AND quantity >= 120"})
  void debitDoesNotSpendAnUndecidedCredit(String predicate) throws SQLException {
    GlobalTransaction credit = beginWriter(formatAddition(50));
    GlobalTransaction buyer = wrapped.beginTransaction();
    CompletableFuture<Void> debit =
        wrapped.runAsync(
            buyer, connection -> assertRejected(connection, formatAddition(-120, predicate)));
    createWait().until(() -> debit.isDone() || wrapped.readStatus().waiterCount() > 0);
    credit.rollback();
    debit.join();
    wrapped.rollBack(buyer);
    assertThat(readQuantities()).containsExactly("100");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"quantity >= 120", "quantity > 119", "quantity - 20 >= 100", "quantity >= 60 * 2"})
  void guardDoesNotPassBecauseOfAnUndecidedCredit(String guard) throws SQLException {
    runAfterUndo(
        formatAddition(50),
        Scope.GLOBAL,
        connection ->
            assertThat(executeUpdate(connection, formatAddition(-1, "id = 1 AND " + guard)))
                .isZero());
  }

  @ParameterizedTest
  @CsvSource({"GLOBAL, points - 1", "GLOBAL, points + 1", "LOCAL, points + 1"})
  void guardOfAnUnassignedColumnDoesNotPassBecauseOfAnUndecidedCredit(Scope scope, String value)
      throws SQLException {
    database.execute(
        "CREATE TABLE account (id INT PRIMARY KEY, balance INT, points INT)",
        "INSERT INTO account VALUES (1, 20, 20)");
    String sql = "UPDATE account SET points = " + value + " WHERE id = 1 AND balance >= 60";
    runAfterUndo(
        "UPDATE account SET balance = balance + 50 WHERE id = 1",
        scope,
        connection -> assertThat(executeUpdate(connection, sql)).isZero());
    assertThat(database.queryRows("SELECT balance, points FROM account")).containsExactly("20,20");
  }

  @Test
  void debitSpendsACreditOnceItHasCommitted() throws SQLException {
    GlobalTransaction credit = beginWriter(formatAddition(50));
    CompletableFuture<Void> debit = startWaiter(Scope.GLOBAL, inTransaction(createAction(-120)));
    credit.commit();
    debit.join();
    assertThat(readQuantities()).containsExactly("30");
  }

  /** The value is 100, and the bounds are 0 and 200. */
  @ParameterizedTest
  @CsvSource({
    "30, -120, EARLIER_AMOUNTS_TOWARD_BOUND",
    "-90, 10, EARLIER_AMOUNTS",
    "-30, 120, EARLIER_AMOUNTS_TOWARD_BOUND",
    "90, -10, EARLIER_AMOUNTS"
  })
  void waiterReportsWhetherItApproachesTheBound(
      int earlierAmount, int amount, LockRequest.WaitKind expectedKind) throws SQLException {
    assertWaitKind(formatAddition(earlierAmount), formatAddition(amount), expectedKind);
  }

  /** An expression in a guard makes the margin unbounded, although neither bound is near. */
  @ParameterizedTest
  @CsvSource({
    "-1, id = 1 AND quantity >= 2 * 3, 1, id = 1, EARLIER_AMOUNTS",
    "1, id = 1, -1, id = 1 AND quantity >= 2 * 3, EARLIER_AMOUNTS_TOWARD_BOUND",
    "1, id = 1 AND quantity <= 50 * 3, -1, id = 1, EARLIER_AMOUNTS",
    "-1, id = 1, 1, id = 1 AND quantity <= 50 * 3, EARLIER_AMOUNTS_TOWARD_BOUND"
  })
  void onlyTheAdditionWithAnUnevaluatedGuardApproachesTheBound(
      int earlierAmount,
      String earlierPredicate,
      int amount,
      String predicate,
      LockRequest.WaitKind expectedKind)
      throws SQLException {
    assertWaitKind(
        formatAddition(earlierAmount, earlierPredicate),
        formatAddition(amount, predicate),
        expectedKind);
  }

  @Test
  void refusalOfAWaitNearTheBoundNamesTheRow() throws SQLException {
    GlobalTransaction credit = beginWriter(formatAddition(30));
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("acquire")
                  && arguments[0] instanceof LockRequest request
                  && request.waitKind() != LockRequest.WaitKind.ORDINARY) {
                throw new QuorateException(ErrorCode.LOCK_QUEUE_FULL, "the limit is 8");
              }
              return invocation.call();
            });
    GlobalTransaction debit = wrapped.beginTransaction();

    SQLException refusal = catchSqlFailure(() -> wrapped.execute(debit, formatAddition(-120)));

    assertThat(refusal.getSQLState()).isEqualTo("40001");
    assertThat(refusal.getMessage()).containsPattern("the limit is 8; the row is .*stock/1");
    credit.commit();
    wrapped.rollBack(debit);
  }

  /** Elsewhere, the write itself locks a row that it does not match. */
  @Test
  void additionNearTheBoundStartsItsWaitWithoutARowLockOnPostgresql() throws SQLException {
    GlobalTransaction credit = beginWriter(formatAddition(30));
    CompletableFuture<Void> debit;
    try (Connection holder = DriverManager.getConnection(database.getUrl())) {
      if (engine == Engine.POSTGRESQL) {
        holder.setAutoCommit(false);
        executeSql(holder, "SELECT * FROM stock FOR UPDATE");
      }
      debit =
          startWaiter(
              Scope.GLOBAL,
              inTransaction(connection -> executeSql(connection, formatAddition(-120))));
    }
    credit.commit();
    debit.join();

    assertThat(database.queryRows("SELECT quantity FROM stock")).containsExactly("10");
  }

  private void assertWaitKind(String earlierSql, String sql, LockRequest.WaitKind expectedKind)
      throws SQLException {
    GlobalTransaction earlier = beginWriter(earlierSql);
    List<LockRequest.WaitKind> kinds = new CopyOnWriteArrayList<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("acquire")
                  && arguments[0] instanceof LockRequest request
                  && request.waitKind() != LockRequest.WaitKind.ORDINARY) {
                kinds.add(request.waitKind());
              }
              return invocation.call();
            });
    CompletableFuture<Void> waiter =
        startWaiter(Scope.GLOBAL, inTransaction(connection -> executeSql(connection, sql)));
    earlier.commit();
    waiter.join();

    assertThat(kinds).containsOnly(expectedKind);
  }

  /** The debit's margin lacks the credit, so the credit must leave room for the debit. */
  @Test
  void creditDoesNotOvertakeAGrantedDebitThatCouldSpendIt() throws SQLException {
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    AtomicBoolean isPaused = new AtomicBoolean();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              Object result = invocation.call();
              if (method.getName().equals("acquire") && isPaused.compareAndSet(false, true)) {
                resumption.join();
              }
              return result;
            });
    CompletableFuture<Void> debit =
        startReader(
            Scope.GLOBAL,
            connection ->
                assertThat(
                        executeUpdate(
                            connection, formatAddition(-120, "id = 1 AND quantity >= 120")))
                    .isZero());
    createWait().until(isPaused::get);
    CompletableFuture<Void> credit;
    try {
      credit = startWaiter(Scope.GLOBAL, createAction(50));
    } finally {
      resumption.complete(true);
    }
    debit.join();
    credit.join();
    assertThat(readQuantities()).containsExactly("150");
  }

  @Test
  void additionBeforeItsGrantIsRolledBackIfItDoesNotFit() throws SQLException {
    database.execute("CREATE TABLE purchase (id INT PRIMARY KEY)");
    runAfterUndo(
        formatAddition(50),
        Scope.GLOBAL,
        inTransaction(
            connection -> {
              executeSql(connection, "INSERT INTO purchase VALUES (1)");
              assertThat(
                      executeUpdate(
                          connection, formatAddition(-120, "code = 11 AND quantity >= 120")))
                  .isZero();
            }));
    assertThat(readQuantities()).containsExactly("100");
  }

  @Test
  void equalDebitsOfOneBranchCountEach() throws SQLException {
    GlobalTransaction credit = beginWriter(formatAddition(50));
    CompletableFuture<Void> debits =
        startWaiter(
            Scope.GLOBAL,
            inTransaction(
                connection -> {
                  try (PreparedStatement statement =
                      connection.prepareStatement(
                          "UPDATE stock SET quantity = quantity - 20 WHERE id = 1")) {
                    Savepoint savepoint = connection.setSavepoint();
                    statement.executeUpdate();
                    connection.rollback(savepoint);
                    for (int count = 0; count < 6; count++) {
                      statement.addBatch();
                    }
                    statement.executeBatch();
                  }
                }));
    credit.commit();
    debits.join();
    assertThat(readQuantities()).containsExactly("30");
  }

  @Test
  void transactionSpendsItsOwnCredit() throws SQLException {
    GlobalTransaction transaction = beginWriter(formatAddition(50), formatAddition(-150));
    assertThat(readQuantities()).containsExactly("0");
    wrapped.rollBack(transaction);
    assertThat(readQuantities()).containsExactly("100");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GLOBAL", "LOCAL"})
  void creditLeavesRoomForTheUndoOfADebit(Scope scope) throws SQLException {
    GlobalTransaction debit = beginWriter(formatAddition(-50));
    CompletableFuture<Void> credit = startWaiter(scope, createAction(120));
    debit.rollback();
    assertThat(catchSqlFailure(credit::join).getMessage())
        .contains("quantity would exceed its upper bound of 200");
    wrapped.waitUntilSettled();
    assertThat(readQuantities()).containsExactly("100");
  }

  @ParameterizedTest
  @ValueSource(strings = {"GLOBAL", "LOCAL"})
  void creditLeavesRoomWithinTheType(Scope scope) throws SQLException {
    long maxValue = engine == Engine.SQLITE ? Long.MAX_VALUE : Short.MAX_VALUE;
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, cents SMALLINT)",
        "INSERT INTO wallet VALUES (1, " + (maxValue - 1) + ")");
    GlobalTransaction debit = beginWriter("UPDATE wallet SET cents = cents - 5 WHERE id = 1");
    CompletableFuture<Void> credit =
        startWaiter(
            scope,
            connection ->
                executeSql(connection, "UPDATE wallet SET cents = cents + 5 WHERE id = 1"));
    debit.commit();
    credit.join();
    assertThat(database.queryRows("SELECT cents FROM wallet"))
        .containsExactly(String.valueOf(maxValue - 1));
  }

  @Test
  void debitLeavesRoomAboveACheckConstraint() throws SQLException {
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, cents INT CHECK (cents >= 90))",
        "INSERT INTO wallet VALUES (1, 100)");
    GlobalTransaction credit = beginWriter("UPDATE wallet SET cents = cents + 50 WHERE id = 1");
    CompletableFuture<Void> debit =
        startWaiter(
            Scope.GLOBAL,
            connection ->
                executeSql(connection, "UPDATE wallet SET cents = cents - 20 WHERE id = 1"));
    credit.commit();
    debit.join();
    assertThat(database.queryRows("SELECT cents FROM wallet")).containsExactly("130");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " AND used < max_count", " AND used + 1 <= max_count"})
  void couponIsRedeemedConcurrentlyUpToItsBound(String guard) throws SQLException {
    createCoupon();
    GlobalTransaction first = beginWriter(REDEMPTION + guard);
    GlobalTransaction second = beginWriter(REDEMPTION + guard);
    CompletableFuture<Void> third =
        startWaiter(
            Scope.GLOBAL,
            connection -> assertThat(executeUpdate(connection, REDEMPTION + guard)).isOne());
    first.rollback();
    second.commit();
    third.join();

    GlobalTransaction fourth = wrapped.beginTransaction();
    wrapped.runInTransaction(fourth, connection -> assertRejected(connection, REDEMPTION + guard));
    wrapped.rollBack(fourth);
    assertThat(database.queryRows("SELECT used FROM coupon")).containsExactly("2");
  }

  @ParameterizedTest
  @ValueSource(strings = {"used = 3", "used = 2, max_count = 1"})
  void assignmentRespectsTheUpperBound(String assignments) throws SQLException {
    createCoupon();
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertThat(
              catchSqlFailure(() -> executeSql(connection, "UPDATE coupon SET " + assignments))
                  .getMessage())
          .contains("used would exceed its upper bound in max_count");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 1", "code = 11"})
  void localIncrementWaitsForNoAddition(String predicate) throws SQLException {
    GlobalTransaction debit = beginWriter(formatAddition(-100));
    List<String> requests = recordRequests();
    startReader(Scope.LOCAL, connection -> executeSql(connection, formatAddition(30, predicate)))
        .join();
    assertThat(requests).containsExactly("checkRequest");

    wrapped.rollBack(debit);
    assertThat(database.queryRows("SELECT quantity, version FROM stock")).containsExactly("130,3");
  }

  @Test
  void localIncrementWaitsForAnAssignment() throws SQLException {
    runAfterUndo("UPDATE stock SET quantity = 5 WHERE id = 1", Scope.LOCAL, createAction(30));
    assertThat(readQuantities()).containsExactly("130");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "quantity FROM stock WHERE id = 1",
        "quantity FROM stock WHERE code = 11",
        "quantity FROM stock",
        "SUM(quantity) FROM stock WHERE code = 11",
        "MAX(quantity) FROM stock WHERE id IN (1, 2)"
      })
  void localQueryShowsNoUndecidedCredit(String query) throws SQLException {
    runAfterUndo(
        formatAddition(50),
        Scope.LOCAL,
        connection ->
            assertThat(Queries.queryString(connection, "SELECT " + query)).isEqualTo("100"));
  }

  @Test
  void localQueryWaitsOnlyForCreditsOfAColumnAndARowThatItUses() throws SQLException {
    database.execute("INSERT INTO stock VALUES (2, 12, 100, 0)");
    GlobalTransaction writer = beginWriter(formatAddition(50), formatAddition(-1, "id = 2"));
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      assertThat(Queries.queryString(connection, "SELECT code FROM stock WHERE id = 1"))
          .isEqualTo("11");
      assertThat(Queries.queryString(connection, "SELECT quantity FROM stock WHERE id = 2"))
          .isEqualTo("99");
    }
    wrapped.rollBack(writer);
  }

  /** A chain of overlapping credits, all of which roll back, makes every run of the query stale. */
  @Test
  void rowThatAlwaysHasAnUndoneCreditStaysReadable() throws Exception {
    GlobalTransaction credit = beginWriter(formatAddition(1));
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.LOCAL,
            connection ->
                assertThat(
                        Queries.queryString(connection, "SELECT quantity FROM stock WHERE id = 1"))
                    .isEqualTo("100"));
    while (!reader.isDone()) {
      GlobalTransaction next = wrapped.beginTransaction();
      CompletableFuture<Void> write = wrapped.executeAsync(next, formatAddition(1));
      // The pause and the credit behind it are the only waiters that occur together.
      createWait().until(() -> write.isDone() || wrapped.readStatus().waiterCount() > 1);
      long undoneId = credit.getId();
      credit.rollback();
      write.join();
      createWait()
          .until(
              () ->
                  database
                      .queryRows(
                          "SELECT 1 FROM quorate_undo WHERE payload IS NOT NULL AND transaction_id = "
                              + undoneId)
                      .isEmpty());
      credit = next;
    }
    wrapped.rollBack(credit);
    reader.join();
  }

  @ParameterizedTest
  @CsvSource({"'total = total + 1', fee.total", "'total = total + 1, state = 2', ''"})
  void requestOfAPureAdditionNamesAColumnThatCouldBeReservable(
      String assignments, String expectedColumn) throws SQLException {
    database.execute(
        "CREATE TABLE fee (id INT PRIMARY KEY, total INT, state INT)",
        "INSERT INTO fee VALUES (1, 0, 1)");
    List<String> columns = new CopyOnWriteArrayList<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("acquire") && !arguments[1].equals(Duration.ZERO)) {
                columns.add(((LockRequest) arguments[0]).additionColumn());
              }
              return invocation.call();
            });
    String sql = "UPDATE fee SET " + assignments + " WHERE id = 1";
    wrapped.assertWaits(sql, sql);

    assertThat(columns).containsOnly(expectedColumn);
  }

  private void createCoupon() throws SQLException {
    database.execute(
        "CREATE TABLE coupon (id INT PRIMARY KEY, used INT, max_count INT)",
        "INSERT INTO coupon VALUES (1, 0, 2)");
  }

  private List<String> recordRequests() {
    List<String> requests = new CopyOnWriteArrayList<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().matches("(acquire|check|listMarkHolders)\\w*")) {
                requests.add(method.getName());
              }
              return invocation.call();
            });
    return requests;
  }

  /** Asserts that the statement's own guard or a bound rejects it. */
  private static void assertRejected(Connection connection, String sql) throws SQLException {
    if (sql.contains(" AND ")) {
      assertThat(executeUpdate(connection, sql)).isZero();
    } else {
      assertThat(catchSqlFailure(() -> executeSql(connection, sql)).getSQLState())
          .isEqualTo("23514");
    }
  }

  private static ConnectionAction createAction(int amount) {
    return connection -> executeSql(connection, formatAddition(amount));
  }

  private static String formatAddition(int amount) {
    return formatAddition(amount, "id = 1");
  }

  private static String formatAddition(int amount, String predicate) {
    return "UPDATE stock SET quantity = quantity %s %d WHERE %s"
        .formatted(amount < 0 ? "-" : "+", Math.abs(amount), predicate);
  }
}
