package dev.quorate.jdbc.servers.counters;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule D5: a debit fails only if no undecided debit has taken its amount. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class FailedDebitTest extends UndecidedWriteTest {
  private static final String DEBIT_PREFIX = "UPDATE stock SET quantity = quantity - 1 WHERE ";
  private static final String DEBIT = DEBIT_PREFIX + "id = 1 AND quantity >= 1";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().addReservableColumn("stock", "quantity", 0);
  }

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, code INT NOT NULL UNIQUE, quantity INT)",
        "INSERT INTO stock VALUES (1, 11, 1), (2, 12, 100)",
        "CREATE TABLE purchase (id INT PRIMARY KEY, amount INT)");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id = 1 AND quantity >= 1",
        "id = 1",
        "code = 11 AND quantity >= 1",
        "code = 11",
        "id IN (1, 2) AND quantity >= 1"
      })
  void debitGetsTheAmountThatAnUndoReturns(String predicate) throws SQLException {
    runAfterUndo(
        DEBIT, Scope.GLOBAL, connection -> executeSql(connection, DEBIT_PREFIX + predicate));

    assertThat(readQuantities()).startsWith("0");
  }

  @Test
  void localDebitGetsTheAmountThatAnUndoReturns() throws SQLException {
    runAfterUndo(DEBIT, Scope.LOCAL, inTransaction(connection -> buyItem(connection, 1)));

    assertThat(database.queryRows("SELECT amount FROM purchase")).containsExactly("1");
  }

  @Test
  void debitCountsNoRowOnceTheOtherHasCommitted() throws SQLException {
    GlobalTransaction first = beginWriter(DEBIT);
    CompletableFuture<Void> second =
        startWaiter(Scope.GLOBAL, inTransaction(connection -> buyItem(connection, 1)));

    first.commit();
    second.join();

    assertThat(database.queryRows("SELECT amount FROM purchase")).containsExactly("0");
  }

  @Test
  void debitFailsRetryablyIfTheOtherStaysUndecided() throws SQLException {
    GlobalTransaction first = beginWriter(DEBIT);

    try (ServiceInstance instance =
            new ServiceInstance(
                database,
                pool -> {},
                createOptions().setLockWaitTimeout(Duration.ofMillis(200)).build());
        Connection connection = instance.getDataSource().getConnection()) {
      assertSerializationFailure(() -> executeSql(connection, DEBIT));
    }
    wrapped.rollBack(first);
  }

  /** Each failed buyer holds the marks of its addition, so two such waits would be a deadlock. */
  @ParameterizedTest
  @ValueSource(strings = {"id = 1 AND quantity >= 1", "code = 11 AND 0 < quantity"})
  void failedDebitIgnoresTheAdditionOfAnotherFailedBuyer(String predicate) throws SQLException {
    database.execute("ALTER TABLE stock ADD sold INT NOT NULL DEFAULT 0", DEBIT);
    String sql = "UPDATE stock SET quantity = quantity - 1, sold = sold + 1 WHERE " + predicate;
    GlobalTransaction first = beginWriter(sql);

    try (ServiceInstance instance =
            new ServiceInstance(
                database,
                pool -> {},
                createOptions().setLockWaitTimeout(Duration.ofMillis(500)).build());
        GlobalTransaction second = instance.getClient().begin(TestCluster.TIMEOUT);
        Connection connection = instance.getDataSource().getConnection()) {
      assertThat(executeUpdate(connection, sql)).isZero();
      second.commit();
    } finally {
      wrapped.rollBack(first);
    }
  }

  @Test
  void undoBetweenTheDebitAndItsCheckIsNoticed() throws SQLException {
    GlobalTransaction first = beginWriter(DEBIT);
    AtomicBoolean isFirstCheck = new AtomicBoolean(true);
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("listMarkHolders") && isFirstCheck.getAndSet(false)) {
                first.rollback();
                if (engine
                    == Engine.POSTGRESQL) { // Elsewhere, the failed debit's lock blocks the undo.
                  createWait()
                      .until(
                          () ->
                              readQuantities().get(0).equals("1")
                                  && database.queryRows("SELECT 1 FROM quorate_undo").isEmpty());
                }
              }
              return invocation.call();
            });

    startReader(Scope.GLOBAL, connection -> buyItem(connection, 1)).join();

    assertThat(database.queryRows("SELECT amount FROM purchase")).containsExactly("1");
  }

  @Test
  void undecidedBuyersOfASoldOutRowDoNotWaitForEachOther() throws SQLException {
    database.execute(DEBIT);
    List<GlobalTransaction> buyers = new ArrayList<>();

    for (int id : List.of(1, 2, 3)) {
      GlobalTransaction buyer = beginWriter(DEBIT_PREFIX + "id = 2");
      wrapped.runInTransaction(buyer, inTransaction(connection -> buyItem(connection, id)));
      buyers.add(buyer);
    }
    buyers.forEach(GlobalTransaction::commit);

    assertThat(database.queryRows("SELECT amount FROM purchase")).containsExactly("0", "0", "0");
  }

  @Test
  void undosOfFailedBuyersDoNotFailOthers() {
    AtomicInteger saleCount = new AtomicInteger();
    Runnable buyer =
        () -> {
          for (int count = 0; count < 10; count++) {
            try (GlobalTransaction transaction = wrapped.beginTransaction()) {
              wrapped.runInTransaction(
                  transaction,
                  connection -> {
                    executeSql(connection, DEBIT_PREFIX + "id = 2");
                    if (executeUpdate(connection, DEBIT) == 1) {
                      transaction.commit();
                      saleCount.incrementAndGet();
                    }
                  });
            } catch (SQLException failure) {
              throw new IllegalStateException(failure);
            }
          }
        };

    IntStream.range(0, 8)
        .mapToObj(index -> CompletableFuture.runAsync(buyer, task -> new Thread(task).start()))
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(saleCount).hasValue(1);
    wrapped.waitUntilSettled();
  }

  @Test
  void undosOfFailedBuyersCauseAtMostOneRepetition() throws SQLException {
    database.execute(DEBIT);
    List<GlobalTransaction> failedBuyers = new ArrayList<>();
    for (int id : List.of(1, 2, 3)) {
      GlobalTransaction buyer = wrapped.beginTransaction();
      wrapped.runInTransaction(buyer, inTransaction(connection -> buyItem(connection, id)));
      failedBuyers.add(buyer);
    }
    AtomicInteger checkCount = new AtomicInteger();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("listMarkHolders")) {
                int index = checkCount.getAndIncrement();
                if (engine != Engine.SQLITE) { // There the debit's write lock blocks the undo.
                  long id = failedBuyers.get(index).getId();
                  failedBuyers.get(index).rollback();
                  createWait()
                      .until(
                          () ->
                              !((List<?>) ((Optional<?>) invocation.call()).orElseThrow())
                                  .contains(id));
                }
              }
              return invocation.call();
            });

    startReader(Scope.GLOBAL, connection -> assertThat(executeUpdate(connection, DEBIT)).isZero())
        .join();

    assertThat(checkCount).hasValue(engine == Engine.POSTGRESQL ? 2 : 1);
    failedBuyers.forEach(GlobalTransaction::close);
    wrapped.waitUntilSettled();
  }

  @Test
  void concurrentDebitsShareOneCheck() throws SQLException {
    database.execute(DEBIT);
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    AtomicInteger checkCount = new AtomicInteger();
    CompletableFuture<Void> second = startPausedBuyer(resumption, checkCount);

    beginWriter(DEBIT).commit();
    resumption.complete(true);
    second.join();

    assertThat(database.queryRows("SELECT amount FROM purchase")).containsExactly("0");
    assertThat(checkCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void failureThatItsOwnTransactionCausedIsNotShared(boolean isOneBranch) throws SQLException {
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    CompletableFuture<Void> second = startPausedBuyer(resumption, new AtomicInteger());
    GlobalTransaction first = wrapped.beginTransaction();
    ConnectionAction debits =
        connection -> {
          assertThat(executeUpdate(connection, DEBIT)).isOne();
          assertThat(executeUpdate(connection, DEBIT)).isZero();
        };
    wrapped.runInTransaction(first, isOneBranch ? inTransaction(debits) : debits);

    resumption.complete(true);
    createWait().until(() -> second.isDone() || wrapped.readStatus().waiterCount() > 0);
    first.rollback();
    second.join();

    assertThat(database.queryRows("SELECT amount FROM purchase")).containsExactly("1");
  }

  @Test
  void failureFromBeforeTheDebitIsNotShared() throws SQLException {
    database.execute(DEBIT);
    List.of(beginWriter(DEBIT), beginWriter(DEBIT)).forEach(GlobalTransaction::commit);
    beginWriter("UPDATE stock SET quantity = 1 WHERE id = 1").commit();

    runAfterUndo(DEBIT, Scope.GLOBAL, connection -> buyItem(connection, 1));

    assertThat(database.queryRows("SELECT amount FROM purchase")).containsExactly("1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 1 AND quantity >= 1", "code = 11 AND quantity >= 1"})
  void buyersOfASoldOutRowQueueWithoutConnections(String predicate) throws SQLException {

    database.execute(DEBIT);
    beginWriter(DEBIT_PREFIX + predicate).commit();
    wrapped.waitUntilSettled();
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    AtomicInteger checkCount = new AtomicInteger();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("listMarkHolders")) {
                checkCount.incrementAndGet();
                resumption.join();
              }
              return invocation.call();
            });
    int buyerCount = 2 * wrapped.getInstance().getPool().getMaximumPoolSize();
    List<Thread> threads = new CopyOnWriteArrayList<>();
    ConnectionAction purchase =
        connection -> {
          threads.add(Thread.currentThread());
          assertThat(executeUpdate(connection, DEBIT_PREFIX + predicate)).isZero();
        };
    List<CompletableFuture<Void>> buyers =
        IntStream.range(0, buyerCount)
            .mapToObj(index -> startReader(Scope.GLOBAL, purchase))
            .toList();
    try {
      createWait()
          .until(
              () ->
                  threads.stream().filter(FailedDebitTest::awaitsPermit).count() >= buyerCount - 2);
      // Phase two keeps one connection.
      createWait()
          .until(
              () ->
                  wrapped.getInstance().getPool().getHikariPoolMXBean().getActiveConnections()
                      <= 3);
    } finally {
      resumption.complete(true);
    }
    buyers.forEach(CompletableFuture::join);

    assertThat(checkCount).as("checks, which the queue shares").hasValueLessThan(buyerCount / 2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 1 AND quantity >= 1", "id = 1"})
  void buyersOfASoldOutRowShareAnAttemptAndRequestNoReservation(String predicate)
      throws SQLException {
    database.execute(DEBIT);
    List<Thread> threads = new CopyOnWriteArrayList<>();
    List<String> results = new CopyOnWriteArrayList<>();
    ConnectionAction purchase =
        connection -> {
          threads.add(Thread.currentThread());
          try {
            results.add("count " + executeUpdate(connection, DEBIT_PREFIX + predicate));
          } catch (SQLException failure) {
            results.add(failure.getSQLState());
          }
        };
    List<GlobalTransaction> buyers =
        IntStream.range(0, 40).mapToObj(index -> wrapped.beginTransaction()).toList();
    wrapped.runInTransaction(buyers.get(0), purchase);
    AtomicInteger acquireCount = new AtomicInteger();
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("acquire") && acquireCount.incrementAndGet() == 1) {
                resumption.join();
              }
              return invocation.call();
            });

    List<CompletableFuture<Void>> purchases =
        buyers.stream().skip(1).map(buyer -> wrapped.runAsync(buyer, purchase)).toList();
    try {
      createWait().until(() -> threads.size() == buyers.size());
    } finally {
      resumption.complete(true);
    }
    purchases.forEach(CompletableFuture::join);

    assertThat(results)
        .hasSize(buyers.size())
        .containsOnly(predicate.equals("id = 1") ? "23514" : "count 0");
    assertThat(acquireCount).hasValueLessThan(buyers.size() / 2);
    buyers.forEach(GlobalTransaction::close);
    wrapped.waitUntilSettled();
  }

  @Test
  void holderOfTheLastUnitDoesNotQueueBehindTheBuyersThatAwaitIt() throws SQLException {
    GlobalTransaction first = beginWriter(DEBIT);
    CompletableFuture<Void> second =
        startWaiter(Scope.GLOBAL, connection -> buyItem(connection, 1));

    wrapped.runInTransaction(
        first, connection -> assertThat(executeUpdate(connection, DEBIT)).isZero());
    first.rollback();
    second.join();

    assertThat(database.queryRows("SELECT amount FROM purchase")).containsExactly("1");
  }

  @Test
  void queuedBuyersGetEveryUnitOfARestock() throws SQLException {
    GlobalTransaction first = beginWriter(DEBIT);
    List<CompletableFuture<Void>> buyers = new ArrayList<>();
    buyers.add(startWaiter(Scope.GLOBAL, inTransaction(connection -> buyItem(connection, 0))));
    for (int id : List.of(1, 2, 3, 4, 5)) {
      buyers.add(startReader(Scope.GLOBAL, inTransaction(connection -> buyItem(connection, id))));
    }

    database.execute("UPDATE stock SET quantity = quantity + 3 WHERE id = 1");
    first.rollback();
    buyers.forEach(CompletableFuture::join);

    assertThat(database.queryRows("SELECT sum(amount), count(*) FROM purchase"))
        .containsExactly("4,6");
  }

  @Test
  void refundDoesNotQueueBehindTheBuyersOfASoldOutRow() throws SQLException {
    database.execute(DEBIT);
    beginWriter(DEBIT).commit();
    wrapped.waitUntilSettled();
    CompletableFuture<Boolean> resumption = new CompletableFuture<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("listMarkHolders")) {
                resumption.join();
              }
              return invocation.call();
            });
    List<Thread> buyerThreads = new CopyOnWriteArrayList<>();
    List<Thread> refundThreads = new CopyOnWriteArrayList<>();
    List<CompletableFuture<Void>> writers = new ArrayList<>();
    AtomicInteger saleCount = new AtomicInteger();
    ConnectionAction purchase =
        connection -> {
          buyerThreads.add(Thread.currentThread());
          saleCount.addAndGet(executeUpdate(connection, DEBIT));
        };
    try {
      for (int index = 0; index < 3; index++) {
        writers.add(startReader(Scope.GLOBAL, purchase));
      }
      createWait().until(() -> buyerThreads.stream().anyMatch(FailedDebitTest::awaitsPermit));
      writers.add(
          startWriter("UPDATE stock SET quantity = quantity + 1 WHERE id = 1", refundThreads));

      // It is blocked by a buyer's database lock, or awaits the buyers' amounts.
      createWait()
          .until(
              () ->
                  refundThreads.stream()
                      .anyMatch(
                          thread ->
                              isInMethod(thread, "attemptStep")
                                  || isInMethod(thread, "awaitEarlierAmounts")));
    } finally {
      resumption.complete(true);
    }
    writers.forEach(CompletableFuture::join);

    // A queued buyer has no reservation yet, so it may follow the refund and take its unit.
    assertThat(saleCount).hasValueLessThanOrEqualTo(1);
    assertThat(readQuantities().get(0)).isEqualTo(String.valueOf(1 - saleCount.get()));
  }

  @Test
  void successfulDebitSendsOnlyItsAcquire() throws SQLException {
    List<String> requests = new CopyOnWriteArrayList<>();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().matches("(acquire|check|listMarkHolders|declare)(Async)?")) {
                requests.add(method.getName());
              }
              return invocation.call();
            });

    beginWriter(DEBIT).commit();

    assertThat(requests).containsExactly("acquire");
  }

  /** Returns once the buyer has its reservation. Its debit runs after {@code resumption}. */
  private CompletableFuture<Void> startPausedBuyer(
      CompletableFuture<Boolean> resumption, AtomicInteger checkCount) {
    AtomicBoolean isPaused = new AtomicBoolean();
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              Object result = invocation.call();
              if (method.getName().equals("listMarkHolders")) {
                checkCount.incrementAndGet();
              } else if (method.getName().equals("acquire")
                  && isPaused.compareAndSet(false, true)) {
                resumption.join();
              }
              return result;
            });
    CompletableFuture<Void> buyer = startReader(Scope.GLOBAL, connection -> buyItem(connection, 1));
    createWait().until(isPaused::get);
    return buyer;
  }

  private CompletableFuture<Void> startWriter(String sql, List<Thread> threads) {
    return startReader(
        Scope.GLOBAL,
        connection -> {
          threads.add(Thread.currentThread());
          executeSql(connection, sql);
        });
  }

  private static boolean awaitsPermit(Thread thread) {
    return isInMethod(thread, "awaitPermit");
  }

  private static boolean isInMethod(Thread thread, String methodName) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals(methodName));
  }

  private static void buyItem(Connection connection, int purchaseId) throws SQLException {
    int amount = executeUpdate(connection, DEBIT);
    executeSql(connection, "INSERT INTO purchase VALUES (" + purchaseId + ", " + amount + ")");
  }
}
