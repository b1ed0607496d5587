package dev.quorate.jdbc.servers.counters;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.transaction.Participant;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.SqlWrite;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.lang.reflect.Field;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Concurrent debits of one row share local commits, and keep their own outcomes. */
@ParameterizedClass
@MethodSource("listEngines")
final class CombinedDebitTest {
  private static final int STOCK = 100_000;
  private static final WrappedDatabase.ConnectionAction COMMIT = Connection::commit;

  @Parameter Engine engine;
  private ScratchDatabase database;
  private WrappedDatabase wrapped;

  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE);
  }

  @BeforeEach
  void createDatabase() throws Exception {
    database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, sku VARCHAR(9) UNIQUE, quantity INT, sold SMALLINT, version INT)",
        "INSERT INTO stock VALUES (1, 'cup', " + STOCK + ", 0, 0)");
    wrapped =
        new WrappedDatabase(
            database,
            pool -> {},
            DataSourceOptions.builder()
                .addReservableColumn("stock", "quantity", 0)
                .addVersionColumn("stock", "version"));
    disableGroupTimeout();
  }

  /** On a busy machine, forming a group can take longer than its followers would wait. */
  private void disableGroupTimeout() throws ReflectiveOperationException {
    setGroupTimeout(Duration.ofMinutes(5));
  }

  private void setGroupTimeout(Duration timeout) throws ReflectiveOperationException {
    Field field = QuorateDataSource.class.getDeclaredField("participant");
    field.setAccessible(true);
    ((Participant) field.get(wrapped.getInstance().getDataSource()))
        .hotRows()
        .setGroupTimeoutMs(timeout.toMillis());
  }

  @Test
  void followerLeavesAStalledLeader() throws Exception {
    setGroupTimeout(Duration.ofMillis(10));
    List<Buyer> buyers = List.of(new Buyer(1, 0), new Buyer(1, 0), new Buyer(4, 0));
    try (Connection holder = DriverManager.getConnection(database.getUrl())) {
      holder.setAutoCommit(false);
      Queries.executeSql(holder, "SELECT * FROM stock FOR UPDATE");
      for (int index = 0; index < buyers.size(); index++) {
        buyers.get(index).startDebitAtRow(index + 1);
      }
    }

    commitOthers(buyers, -1);
    assertSold(6);
  }

  @AfterEach
  void dropDatabase() throws Exception {
    wrapped.close();
  }

  @Test
  void debitsShareACommitAndAreUndoneSeparately() throws Exception {
    if (engine.isMysqlFamily()) {
      database.execute(
          "ALTER TABLE quorate_undo ADD writer_id BIGINT",
          "CREATE TRIGGER record_writer BEFORE INSERT ON quorate_undo FOR EACH ROW SET NEW.writer_id = CONNECTION_ID()");
    }
    String writerColumn = engine.isMysqlFamily() ? "writer_id" : "xmin";
    List<Buyer> buyers =
        runGroup(List.of(new Buyer(2, 0), new Buyer(4, 0), new Buyer(8, 0)), () -> {});

    buyers.forEach(buyer -> buyer.work.join());
    assertThat(
            database.queryRows(
                "SELECT count(*) FROM quorate_undo GROUP BY " + writerColumn + " ORDER BY 1"))
        .containsExactly("1", "4");
    buyers.get(3).transaction.rollback();
    commitOthers(buyers, 3);
    assertSold(1 + 1 + 2 + 8);
    assertThat(database.queryRows("SELECT version FROM stock")).containsExactly("6");
  }

  /** The first follower has no margin, and the second has one because of the debit between them. */
  @Test
  void creditsShareACommitWithAndWithoutAMargin() throws Exception {
    String credit = "UPDATE stock SET quantity = quantity + ? WHERE id = 1";
    GlobalTransaction debit = wrapped.beginTransaction();
    List<GlobalTransaction> transactions = new ArrayList<>();
    List<CompletableFuture<Void>> works = new ArrayList<>();
    try (Connection holder = DriverManager.getConnection(database.getUrl())) {
      holder.setAutoCommit(false);
      Queries.executeSql(holder, "SELECT * FROM stock FOR UPDATE");
      for (int amount : List.of(1, 2, 4, 8)) {
        if (amount == 8) {
          works.add(
              wrapped.executeAsync(
                  debit, "UPDATE stock SET quantity = quantity - 16 WHERE id = 1"));
          waitForRowLockWaiters(3);
        }
        GlobalTransaction transaction = wrapped.beginTransaction();
        CompletableFuture<Thread> thread = new CompletableFuture<>();
        transactions.add(transaction);
        works.add(
            wrapped.runAsync(
                transaction,
                connection -> {
                  thread.complete(Thread.currentThread());
                  assertThat(
                          new SqlWrite(credit, List.of(List.of(amount)), false).execute(connection))
                      .containsExactly(1);
                }));
        if (amount <= 2) {
          createWait().until(() -> thread.isDone() && isInFrame(thread.join(), "attemptStep"));
          waitForRowLockWaiters(amount);
        } else {
          createWait()
              .until(
                  () ->
                      works.get(works.size() - 1).isDone()
                          || isInFrame(thread.join(), "awaitOutcome"));
        }
      }
    }
    works.forEach(CompletableFuture::join);

    transactions.remove(2).rollback();
    transactions.forEach(GlobalTransaction::commit);
    wrapped.rollBack(debit);
    assertThat(database.queryRows("SELECT quantity, version FROM stock"))
        .containsExactly((STOCK + 1 + 2 + 8) + ",7");
  }

  /** The awaited debit could itself await one of the leader's followers. */
  @Test
  void leaderThatAwaitsAnOppositeAmountDelaysNoOtherCredit() throws Exception {
    GlobalTransaction debit = wrapped.beginTransaction();
    wrapped.execute(debit, "UPDATE stock SET quantity = quantity - 16 WHERE id = 1");
    List<Creditor> creditors = new ArrayList<>();
    try (Connection holder = DriverManager.getConnection(database.getUrl())) {
      holder.setAutoCommit(false);
      Queries.executeSql(holder, "UPDATE stock SET quantity = 0");
      for (int count = 1; count <= 2; count++) {
        Creditor creditor = new Creditor();
        creditors.add(creditor);
        createWait().until(() -> creditor.isInMethod("attemptStep"));
        waitForRowLockWaiters(count);
      }
      creditors.add(new Creditor());
      createWait().until(() -> creditors.get(2).isInMethod("awaitOutcome"));
      holder.commit();
    }
    createWait()
        .until(() -> creditors.stream().allMatch(each -> each.isInMethod("awaitEarlierAmounts")));
    database.execute("UPDATE stock SET quantity = 1000");

    Creditor latest = new Creditor();
    while (!latest.work.isDone()) {
      assertThat(latest.isInMethod("awaitOutcome")).as("follows the waiting leader").isFalse();
      Thread.sleep(1);
    }

    creditors.add(latest);
    debit.commit();
    for (Creditor creditor : creditors) {
      creditor.work.join();
      creditor.transaction.commit();
    }
    assertThat(database.queryRows("SELECT quantity FROM stock")).containsExactly("1004");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void safeTriggerFiresOnAnotherConnectionOnlyIfDeclared(boolean isCombinable) throws Exception {
    database.execute("CREATE TABLE history (writer_id BIGINT)");
    if (engine.isMysqlFamily()) {
      database.execute(
          "CREATE TRIGGER record_debit AFTER UPDATE ON stock FOR EACH ROW INSERT INTO history VALUES (CONNECTION_ID())");
    } else {
      database.execute(
          "CREATE FUNCTION record_debit() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN INSERT INTO history VALUES (pg_backend_pid()); RETURN NULL; END'",
          "CREATE TRIGGER record_debit AFTER UPDATE ON stock FOR EACH ROW EXECUTE FUNCTION record_debit()");
    }
    DataSourceOptions.Builder options =
        DataSourceOptions.builder()
            .addReservableColumn("stock", "quantity", 0)
            .addVersionColumn("stock", "version")
            .declareTriggersSafe("stock");
    wrapped.getInstance().close();
    wrapped =
        new WrappedDatabase(
            database,
            pool -> {},
            isCombinable ? options.declareTriggersCombinable("stock") : options);
    disableGroupTimeout();
    List<Buyer> buyers = List.of(new Buyer(1, 0), new Buyer(1, 0), new Buyer(1, 0));
    try (Connection holder = DriverManager.getConnection(database.getUrl())) {
      holder.setAutoCommit(false);
      Queries.executeSql(holder, "SELECT * FROM stock FOR UPDATE");
      for (int index = 0; index < buyers.size(); index++) {
        if (isCombinable && index == 2) {
          buyers.get(index).startDebit();
          createWait().until(buyers.get(index)::isWaitingOrDone);
        } else {
          buyers.get(index).startDebitAtRow(index + 1);
        }
      }
    }
    buyers.forEach(buyer -> buyer.work.join());
    buyers.forEach(buyer -> buyer.transaction.commit());

    assertThat(database.queryRows("SELECT count(*), count(DISTINCT writer_id) FROM history"))
        .containsExactly(isCombinable ? "3,2" : "3,3");
  }

  @Test
  void followerWhoseGuardNoLongerHoldsFailsAlone() throws Exception {
    List<Buyer> buyers = runGroup(List.of(new Buyer(2, STOCK), new Buyer(4, 0)), () -> {});

    assertFailsAlone(buyers, "40001");
  }

  /** Each guard holds for the row that the leader leaves, but not after the other follower. */
  @Test
  void sumOfTheFollowersMustLeaveRoomForEachGuard() throws Exception {
    // Only the first of the last two passes its guard, in whichever order they run.
    List<Buyer> buyers =
        runGroup(
            List.of(new Buyer(1, 0), new Buyer(4, STOCK - 5), new Buyer(4, STOCK - 5)), () -> {});
    createWait().until(() -> buyers.get(3).hasSucceeded() || buyers.get(4).hasSucceeded());
    int failingIndex = buyers.get(3).hasSucceeded() ? 4 : 3;

    commitOthers(buyers, failingIndex);
    assertThatThrownBy(buyers.get(failingIndex).work::join)
        .cause()
        .extracting("SQLState")
        .isEqualTo("40001");
    assertSold(1 + 1 + 1 + 4);
  }

  @Test
  void followersShareOneUpdateUnlessTheVersionWrapsAround() throws Exception {
    List<String> updates = new CopyOnWriteArrayList<>();
    wrapped.getInstance().getPausePoint().setExecutionListener(updates::add);
    for (int version : List.of(0, Integer.MAX_VALUE - 3)) {
      updates.clear();
      database.execute("UPDATE stock SET version = " + version);
      commitOthers(
          runGroup(List.of(new Buyer(2, 5), new Buyer(4, 9), new Buyer(8, 0)), () -> {}), -1);
      assertThat(database.queryRows("SELECT version FROM stock"))
          .containsExactly(String.valueOf(version + 5));
      // PostgreSQL sends single updates as one batch.
      assertThat(updates)
          .filteredOn(sql -> sql.contains("quantity = quantity - ?"))
          .hasSize(version == 0 ? 2 : engine.isMysqlFamily() ? 5 : 3);
    }
    assertSold(32);
  }

  @Test
  void followersOfAFailedLeaderAreAppliedOnce() throws Exception {
    List<Buyer> followers = List.of(new Buyer(2, 0), new Buyer(4, 0), new Buyer(8, 0));
    AtomicBoolean isFailureDue = new AtomicBoolean(true);

    // The leader fails before its statement, once the others have joined its group.
    wrapped
        .getInstance()
        .getPausePoint()
        .setExecutionListener(
            sql -> {
              if (isInFrame(Thread.currentThread(), "runWithPermit")
                  && isFailureDue.getAndSet(false)) {
                followers.forEach(Buyer::startDebit);
                createWait().until(() -> followers.stream().allMatch(Buyer::isWaitingOrDone));
                throw new IllegalStateException("injected failure");
              }
            });
    List<Buyer> buyers = new ArrayList<>(List.of(new Buyer(1, 0), new Buyer(16, 0)));
    try (Connection holder = DriverManager.getConnection(database.getUrl())) {
      holder.setAutoCommit(false);
      Queries.executeSql(holder, "SELECT * FROM stock FOR UPDATE");
      buyers.get(0).startDebitAtRow(1);
      buyers.get(1).startDebit();
      assertThatThrownBy(buyers.get(1).work::join).rootCause().hasMessage("injected failure");
    }
    buyers.addAll(followers);
    buyers.get(1).transaction.close();

    commitOthers(buyers, 1);
    assertSold(1 + 2 + 4 + 8);
  }

  @Test
  void followerWithABarrierFailsAlone() throws Exception {
    Buyer late = new Buyer(2, 0);
    List<Buyer> buyers =
        runGroup(
            List.of(late, new Buyer(4, 0)),
            () -> {
              late.transaction.rollback();
              createWait().until(() -> !database.dumpTable("quorate_undo").isEmpty());
            });

    assertFailsAlone(buyers, "40000");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recordsOfManyFollowersAreInsertedExceptForABarrier(boolean hasBarrier) throws Exception {
    List<Buyer> followers = Stream.of(2, 4, 8, 16, 32).map(amount -> new Buyer(amount, 0)).toList();
    List<Buyer> buyers =
        runGroup(
            followers,
            () -> {
              if (hasBarrier) {
                followers.get(1).transaction.rollback();
                createWait().until(() -> !database.dumpTable("quorate_undo").isEmpty());
              }
            });

    buyers.forEach(buyer -> buyer.work.exceptionally(failure -> null).join());
    assertThat(followers.get(1).work.isCompletedExceptionally()).isEqualTo(hasBarrier);
    followers.get(1).transaction.close();
    commitOthers(buyers, 3);
    assertSold(1 + 1 + 2 + 8 + 16 + 32);
  }

  @Test
  void followerThatRaisesAnErrorFailsAlone() throws Exception {
    database.execute("UPDATE stock SET sold = 32700, quantity = quantity - 32700");
    List<Buyer> buyers = runGroup(List.of(new Buyer(67, 0), new Buyer(4, 0)), () -> {});

    commitOthers(buyers, 2);
    assertThatThrownBy(buyers.get(2).work::join)
        .rootCause()
        .hasMessageMatching("(?is).*out of range.*");
    assertSold(32_700 + 1 + 1 + 4);
  }

  @Test
  void lostConnectionInTheCommitRollsBackTheWholeGroup() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "needs a trigger that fires in the commit");
    database.execute(
        """
        CREATE FUNCTION end_session() RETURNS trigger LANGUAGE plpgsql AS
          'BEGIN PERFORM pg_terminate_backend(pg_backend_pid()) FROM stock WHERE sold > 1; PERFORM pg_sleep(0.01); RETURN NULL; END'
        """,
        "CREATE CONSTRAINT TRIGGER end_session AFTER INSERT ON quorate_undo INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION end_session()");
    List<Buyer> buyers = runGroup(List.of(new Buyer(2, 0)), () -> {});

    assertThatThrownBy(buyers.get(2).work::join).cause().extracting("SQLState").isEqualTo("08007");
    assertThatThrownBy(buyers.get(2).transaction::commit).isInstanceOf(QuorateException.class);
    commitOthers(buyers.subList(0, 2), 1);
    assertSold(1);
  }

  @Test
  void laterQueryFollowsThePostponedDebitAndLocalRollbackFailsTheTransaction() throws Exception {
    Buyer reader = new Buyer(20, 0);
    reader.ending =
        connection -> {
          // A read that overtook an earlier buyer would differ in the replay, and fail with 40001.
          createWait().until(() -> database.queryRows("SELECT sold FROM stock").contains("2"));
          if (engine.isMysqlFamily()) {
            assertThat(Queries.queryString(connection, "SELECT ROW_COUNT()")).isEqualTo("1");
          }
          assertThat(Queries.queryString(connection, "SELECT sold FROM stock")).isEqualTo("22");
          connection.commit();
        };
    Buyer rolledBack = new Buyer(4, 0);
    rolledBack.ending = Connection::rollback;
    List<Buyer> buyers = runGroup(List.of(reader, rolledBack), () -> {});

    assertThatThrownBy(rolledBack.transaction::commit).isInstanceOf(QuorateException.class);
    commitOthers(buyers, 3);
    assertSold(1 + 1 + 20);
  }

  @Test
  void queryInADependentStageRunsThePostponedDebit() throws Exception {
    Buyer reader = new Buyer(20, 0);
    reader.ending =
        connection -> {
          FutureTask<String> query =
              new FutureTask<>(() -> Queries.queryString(connection, "SELECT sku FROM stock"));
          CompletableFuture<Void> input = new CompletableFuture<>();
          var unused = input.thenRun(query);
          input.complete(null);
          assertThat(query).succeedsWithin(Duration.ZERO).isEqualTo("cup");
          connection.commit();
        };
    List<Buyer> buyers = runGroup(List.of(reader), () -> {});

    for (Buyer buyer : buyers) {
      buyer.work.join();
      buyer.transaction.commit();
    }
    wrapped.waitUntilSettled();
    assertSold(1 + 1 + 20);
  }

  @Test
  void concurrentBuyersSellExactlyTheStock() throws Exception {
    database.execute("UPDATE stock SET quantity = 1600");
    AtomicInteger soldCount = new AtomicInteger();
    List<CompletableFuture<Void>> buyers =
        IntStream.range(0, 24)
            .mapToObj(
                seed ->
                    CompletableFuture.runAsync(
                        () -> buyUntilSoldOut(new Random(seed), soldCount),
                        task -> new Thread(task).start()))
            .toList();

    buyers.forEach(CompletableFuture::join);
    wrapped.waitUntilSettled();

    assertThat(soldCount.get()).isBetween(1_400, 1_600);
    assertThat(database.queryRows("SELECT 1600 - quantity FROM stock"))
        .containsExactly(soldCount.toString());
  }

  private void buyUntilSoldOut(Random random, AtomicInteger soldCount) {
    for (AtomicInteger updateCount = new AtomicInteger(1); updateCount.get() > 0; ) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      int amount = soldCount.get() < 700 ? 1 : 7;
      wrapped
          .runAsync(
              transaction,
              connection -> {
                connection.setAutoCommit(random.nextBoolean());
                if (random.nextInt(4) == 0) {
                  Queries.queryString(connection, "SELECT sku FROM stock WHERE id = 1");
                }
                try (Statement statement = connection.createStatement()) {
                  updateCount.set(
                      statement.executeUpdate(
                          "UPDATE stock SET quantity = quantity - %1$d WHERE id = 1 AND quantity >= %1$d"
                              .formatted(amount)));
                }
                connection.setAutoCommit(true);
              })
          .join();
      if (random.nextInt(10) == 0) {
        transaction.rollback();
      } else {
        transaction.commit();
        soldCount.addAndGet(amount * updateCount.get());
      }
    }
  }

  /**
   * Returns a buyer that waits for the row, the next one as a leader, and its {@code followers}.
   */
  private List<Buyer> runGroup(List<Buyer> followers, Runnable whileRowIsLocked) throws Exception {
    List<Buyer> buyers = new ArrayList<>(List.of(new Buyer(1, 0), new Buyer(1, 0)));
    try (Connection holder = DriverManager.getConnection(database.getUrl())) {
      holder.setAutoCommit(false);
      Queries.executeSql(holder, "SELECT * FROM stock FOR UPDATE");
      for (int index = 0; index < 2; index++) {
        buyers.get(index).startDebitAtRow(index + 1);
      }
      for (Buyer follower : followers) {
        follower.startDebit();
        createWait().until(follower::isWaitingOrDone);
      }
      whileRowIsLocked.run();
    }
    buyers.addAll(followers);
    return buyers;
  }

  private static boolean isInFrame(Thread thread, String methodName) {
    return Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getMethodName().equals(methodName));
  }

  private void waitForRowLockWaiters(int count) {
    String sql =
        engine.isMysqlFamily()
            ? "SELECT count(*) FROM information_schema.processlist WHERE db = DATABASE() AND id <> CONNECTION_ID() AND info REGEXP 'FOR UPDATE|UPDATE stock|^CALL '"
            : "SELECT count(*) FROM pg_locks WHERE locktype = 'tuple' AND relation = 'stock'::regclass";
    createWait().until(() -> database.queryRows(sql).equals(List.of(Integer.toString(count))));
  }

  private void assertFailsAlone(List<Buyer> buyers, String expectedState) throws SQLException {
    commitOthers(buyers, 2);
    assertThatThrownBy(buyers.get(2).work::join)
        .cause()
        .extracting("SQLState")
        .isEqualTo(expectedState);
    assertSold(1 + 1 + 4);
  }

  private void commitOthers(List<Buyer> buyers, int excludedIndex) {
    for (Buyer buyer : buyers) {
      if (buyers.indexOf(buyer) != excludedIndex) {
        buyer.work.join();
        buyer.transaction.commit();
      }
    }
    wrapped.waitUntilSettled();
  }

  private void assertSold(int expectedCount) throws SQLException {
    assertThat(database.queryRows("SELECT quantity, sold FROM stock"))
        .containsExactly((STOCK - expectedCount) + "," + expectedCount);
  }

  /** Starts a credit of 1 in autocommit mode. */
  private final class Creditor {
    final GlobalTransaction transaction = wrapped.beginTransaction();
    final CompletableFuture<Thread> thread = new CompletableFuture<>();
    final CompletableFuture<Void> work =
        wrapped.runAsync(
            transaction,
            connection -> {
              thread.complete(Thread.currentThread());
              Queries.executeSql(
                  connection, "UPDATE stock SET quantity = quantity + 1 WHERE id = 1");
            });

    boolean isInMethod(String methodName) {
      return isInFrame(thread.join(), methodName);
    }
  }

  private final class Buyer {
    final GlobalTransaction transaction = wrapped.beginTransaction();
    final int amount;
    final int minQuantity;
    WrappedDatabase.ConnectionAction ending = COMMIT;
    CompletableFuture<Void> work;
    final CompletableFuture<Thread> thread = new CompletableFuture<>();
    volatile Thread endingThread;

    Buyer(int amount, int minQuantity) {
      this.amount = amount;
      this.minQuantity = minQuantity;
    }

    void startDebit() {
      SqlWrite debit =
          new SqlWrite(
              "UPDATE stock SET quantity = quantity - ?, sold = sold + ? WHERE sku = 'cup' AND quantity >= ?",
              List.of(List.of(amount, amount, minQuantity)),
              false);
      work =
          wrapped.runAsync(
              transaction,
              connection -> {
                thread.complete(Thread.currentThread());
                connection.setAutoCommit(false);
                assertThat(debit.execute(connection)).containsExactly(1);
                endingThread = Thread.currentThread();
                ending.runAction(connection);
              });
    }

    /** The server's list alone can also show a statement that precedes the debit's group. */
    void startDebitAtRow(int waiterCount) {
      startDebit();
      createWait().until(() -> thread.isDone() && isInFrame(thread.join(), "attemptStep"));
      waitForRowLockWaiters(waiterCount);
    }

    boolean hasSucceeded() {
      return work.isDone() && !work.isCompletedExceptionally();
    }

    /** Another ending than the commit blocks in the test's own code, or at the row. */
    boolean isWaitingOrDone() {
      if (work.isDone() || endingThread == null) {
        return work.isDone();
      }
      return ending.equals(COMMIT)
          ? isInFrame(endingThread, "awaitOutcome")
          : endingThread.getState() == Thread.State.TIMED_WAITING
              || wrapped.getInstance().getPool().getHikariPoolMXBean().getActiveConnections() > 3;
    }
  }
}
