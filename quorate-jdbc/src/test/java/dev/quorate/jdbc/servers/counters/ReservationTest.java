package dev.quorate.jdbc.servers.counters;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.LockRequest;
import dev.quorate.client.Mark;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.undo.Change;
import dev.quorate.jdbc.internal.undo.Change.CounterChange;
import dev.quorate.jdbc.internal.undo.UndoEncoding;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.UndoOrder;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reservable columns. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
final class ReservationTest extends EngineTest {
  private static final String DEBIT = "UPDATE wallet SET cents = cents - 4 WHERE id = 1";
  private static final String CREDIT = "UPDATE wallet SET cents = cents + 100 WHERE id = 1";

  @Override
  public DataSourceOptions.Builder createOptions() {
    return DataSourceOptions.builder()
        .addReservableColumn("wallet", "cents", 0)
        .addReservableColumn("quota", "used", 0)
        .addReservableColumn("quota", "held", 0)
        .addModificationTime("quota", "updated_at");
  }

  @BeforeEach
  void createWallet() throws SQLException {
    database.execute(
        "CREATE TABLE wallet (id INT PRIMARY KEY, owner VARCHAR(20) UNIQUE,"
            + " cents BIGINT NOT NULL CHECK (cents >= 0), note INT)",
        "INSERT INTO wallet VALUES (1, 'ada', 10, 0)");
  }

  @Test
  void concurrentDebitsStopAtLowerBoundAndReturnedUnitsSellAgain() throws Exception {
    GlobalTransaction first = executeInNewTransaction(DEBIT);
    GlobalTransaction second =
        executeInNewTransaction("UPDATE wallet SET cents = cents + -4 WHERE owner = 'ada'");
    GlobalTransaction third = wrapped.beginTransaction();
    CompletableFuture<Void> thirdDebit = wrapped.executeAsync(third, DEBIT);
    createWait().until(() -> thirdDebit.isDone() || wrapped.readStatus().waiterCount() > 0);
    assertThat(thirdDebit).isNotDone();
    assertThat(readCents()).isEqualTo(2);

    first.rollback();
    thirdDebit.join();
    third.commit();
    second.commit();
    assertThatThrownBy(() -> executeInNewTransaction(DEBIT))
        .extracting("SQLState")
        .isEqualTo("23514");
    wrapped.waitUntilSettled();
    assertThat(readCents()).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"id = 1", "owner = 7"})
  void debitOfNullLeavesNullAndKeepsTheOtherBound(String predicate) throws Exception {
    database.execute(
        "CREATE TABLE quota (id INT PRIMARY KEY, owner INT UNIQUE, used INT, held INT)",
        "INSERT INTO quota VALUES (1, 7, NULL, 5)");
    String sql = "UPDATE quota SET used = used - 1, held = held - %d WHERE " + predicate;
    GlobalTransaction transaction = executeInNewTransaction(sql.formatted(2));
    assertThat(database.queryRows("SELECT held FROM quota WHERE used IS NULL"))
        .containsExactly("3");
    wrapped.rollBack(transaction);

    assertThatThrownBy(() -> executeInNewTransaction(sql.formatted(6)))
        .extracting("SQLState")
        .isEqualTo("23514");
    assertThat(database.queryRows("SELECT held FROM quota WHERE used IS NULL"))
        .containsExactly("5");
  }

  @Test
  void failedGuardAndMissingRowCountZero() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          try (Statement statement = connection.createStatement()) {
            statement.addBatch("UPDATE wallet SET cents = cents - 11 WHERE id = 1 AND cents >= 11");
            statement.addBatch("UPDATE wallet SET cents = cents - 1 WHERE id = 2");
            statement.addBatch("UPDATE wallet SET cents = cents + 1 WHERE id = 2");
            statement.addBatch("UPDATE wallet SET cents = cents - 0 WHERE id = 1");
            assertThat(statement.executeBatch()).containsExactly(0, 0, 0, 1);
          }
        });
    transaction.commit();
    wrapped.waitUntilSettled();
    assertThat(readCents()).isEqualTo(10);
  }

  @Test
  void debitOfZeroInAutocommitModeCountsItsRow() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          try (Statement statement = connection.createStatement()) {
            assertThat(
                    statement.executeUpdate(
                        "UPDATE wallet SET cents = cents - 0, note = note + 0 WHERE id = 1"))
                .isOne();
          }
        });
    wrapped.rollBack(transaction);

    assertThat(readCents()).isEqualTo(10);
  }

  @Test
  void creditCannotBeSpentBeforeCommit() throws Exception {
    executeInNewTransaction(CREDIT).commit();
    GlobalTransaction undone = executeInNewTransaction(CREDIT);
    CompletableFuture<Void> debit =
        wrapped.executeAsync(
            wrapped.beginTransaction(), "UPDATE wallet SET cents = cents - 111 WHERE id = 1");
    WrappedDatabase.createWait()
        .until(() -> debit.isDone() || wrapped.readStatus().waiterCount() > 0);
    assertThat(debit).isNotDone();
    assertThat(readCents()).isEqualTo(210);

    wrapped.rollBack(undone);
    assertThatThrownBy(debit::join).cause().extracting("SQLState").isEqualTo("23514");
    assertThat(readCents()).isEqualTo(110);
  }

  @Test
  void keepDropsOnlyTheStoredCreditThatHasAConflict() throws Exception {
    GlobalTransaction transaction = executeInNewTransaction(DEBIT);
    replaceDebitsByDeferredCredits();
    Connection connection = database.getConnection();
    byte[] payload =
        Queries.queryRows(connection, "SELECT payload FROM quorate_undo", row -> row.getBytes(1))
            .get(0);
    var layout =
        UndoEncoding.decodeRecord(payload).listChanges(CounterChange.class).get(0).layout();
    Change creditOfAbsentRow =
        new CounterChange(layout, new Tuple(new Object[] {2L}), BigDecimal.ONE, true);
    ServiceInstance instance = wrapped.getInstance();
    Branch branch =
        instance
            .getClient()
            .openResource(new ResourceName(database.getName()), instance::applyBatch)
            .openBranch(transaction.getContext());
    branch.acquire(List.of(), List.of());
    String sql =
        "INSERT INTO quorate_undo (transaction_id, branch_id, sequence_number, payload) VALUES (%s, %s, 9, ?)"
            .formatted(transaction.getId(), branch.getBranchId());
    try (PreparedStatement insert = connection.prepareStatement(sql)) {
      insert.setBytes(
          1, UndoEncoding.encodeRecord(new UndoRecord(List.of(List.of(creditOfAbsentRow)))));
      insert.executeUpdate();
    }
    branch.vote(BranchVote.PREPARED_DEFERRED);
    transaction.commit();

    createWait()
        .until(
            () ->
                TestCluster.resolveConflict(
                    database.getName(), transaction.getId(), UndoOrder.Mode.KEEP));
    TestCluster.waitUntilIdle(database.getName());

    assertThat(readCents()).isEqualTo(110);
  }

  @Test
  void repeatedConfirmAppliesCreditOnce() throws Exception {
    wrapped.getInstance().stopClusterDeliveries();
    List<Long> transactionIds = List.of(executeInNewTransaction(DEBIT, DEBIT).getId());
    replaceDebitsByDeferredCredits();
    PhaseTwoBatch batch = new PhaseTwoBatch(1_000, List.of(), transactionIds, List.of(), List.of());

    assertThat(wrapped.getInstance().applyBatch(batch).join())
        .usingRecursiveComparison()
        .ignoringFields("appliedBranches")
        .isEqualTo(PhaseTwoReport.ALL_APPLIED);
    assertThat(wrapped.getInstance().applyBatch(batch).join())
        .usingRecursiveComparison()
        .ignoringFields("appliedBranches")
        .isEqualTo(PhaseTwoReport.ALL_APPLIED);
    assertThat(readCents()).isEqualTo(210);
  }

  /** Returns a transaction with the locks, vote and record that release 0.2 gave a credit. */
  private GlobalTransaction beginDeferredCredit() throws SQLException {
    database.execute("UPDATE wallet SET cents = 10");
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("vote")) {
                arguments[0] = BranchVote.PREPARED_DEFERRED;
              } else if (arguments != null && arguments[0] instanceof LockRequest request) {
                List<Mark> marks = new ArrayList<>(request.marks());
                for (Mark mark : request.marks()) {
                  marks.add(
                      Mark.ofCounter(
                          LockKey.inNamespace("credit").addInteger(mark.hash()).build()));
                }
                arguments[0] =
                    new LockRequest(
                        request.writeKeys(), request.reservationKeys(), marks, request.reads());
              }
              return invocation.call();
            });
    GlobalTransaction credit = executeInNewTransaction(DEBIT);
    wrapped
        .getInstance()
        .setCoordinatorInterceptor((method, arguments, invocation) -> invocation.call());
    replaceDebitsByDeferredCredits();

    return credit;
  }

  @Test
  void failedDebitFollowsOutcomeOfDeferredCredit() throws Exception {
    for (String predicate :
        List.of("id = 1", "id = 1 AND cents >= 50", "owner = 'ada' AND cents >= 50")) {
      debitBeforeDecision(predicate, beginDeferredCredit()::commit);
      assertThat(readCents()).as(predicate).isEqualTo(60);
    }
    debitBeforeDecision("id = 1 AND cents >= 50", beginDeferredCredit()::rollback);
    assertThat(readCents()).isEqualTo(10);
  }

  @Test
  void writeDoesNotDiscardDeferredCreditThatItsReadMissed() throws Exception {
    for (String write :
        List.of(
            "UPDATE wallet SET note = 1, cents = 10 WHERE id = 1",
            "DELETE FROM wallet WHERE id = 1")) {
      for (boolean isAppliedBeforeWrite : List.of(false, true)) {
        assertStale(
            "SELECT cents FROM wallet WHERE id = 1",
            write,
            beginDeferredCredit()::commit,
            isAppliedBeforeWrite);
        assertThat(readCents()).isEqualTo(110);
      }
    }
  }

  private void debitBeforeDecision(String predicate, Runnable decision) {
    GlobalTransaction buyer = wrapped.beginTransaction();
    CompletableFuture<Void> debit =
        wrapped.executeAsync(buyer, "UPDATE wallet SET cents = cents - 50 WHERE " + predicate);
    createWait().until(() -> debit.isDone() || wrapped.readStatus().waiterCount() > 0);
    assertThat(debit).isNotDone();
    decision.run();
    debit.join();
    buyer.commit();
    wrapped.waitUntilSettled();
  }

  @Test
  void writeLockAndReservationWaitForEachOther() throws Exception {
    wrapped.assertWaits(DEBIT, "UPDATE wallet SET cents = 0 WHERE id = 1");
    wrapped.assertWaits(CREDIT, "UPDATE wallet SET cents = cents - 1, note = 1 WHERE id = 1");
    wrapped.assertWaits("UPDATE wallet SET note = 1 WHERE id = 1", DEBIT);
    wrapped.assertWaits("UPDATE wallet SET note = 1 WHERE id = 1", CREDIT);
    wrapped.assertWaits(CREDIT, "UPDATE wallet SET cents = cents - 11 WHERE id = 1");
    wrapped.assertDoesNotWait(CREDIT, DEBIT);
    wrapped.assertDoesNotWait(DEBIT, CREDIT);
    wrapped.assertDoesNotWait(CREDIT, CREDIT);
    wrapped.assertDoesNotWait(DEBIT, DEBIT);
    assertThat(readCents()).isEqualTo(10);
  }

  @Test
  void writeLockAppliesOwnCreditsFirst() throws Exception {
    String[] statements = {
      CREDIT, DEBIT, "UPDATE wallet SET cents = cents * 2 WHERE id = 1", CREDIT, DEBIT
    };
    wrapped.assertUndone("wallet", statements);
    wrapped.assertUndone("wallet", CREDIT, "DELETE FROM wallet WHERE id = 1");

    executeInNewTransaction(statements).commit();
    wrapped.waitUntilSettled();
    assertThat(readCents()).isEqualTo((10 + 100 - 4) * 2 + 100 - 4);
  }

  @Test
  void lockingReadSeesCreditOfSameBranchAndLaterSavepointKeepsIt() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(
        transaction,
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, CREDIT);
          Savepoint savepoint = connection.setSavepoint("before the read");
          assertThat(queryString(connection, "SELECT cents FROM wallet WHERE id = 1 FOR UPDATE"))
              .isEqualTo("110");
          connection.rollback(savepoint);
          connection.commit();
        });
    assertThat(readCents()).isEqualTo(110);
    transaction.commit();
    wrapped.waitUntilSettled();
    assertThat(readCents()).isEqualTo(110);
  }

  @Test
  void lowerBoundAlsoHoldsUnderWriteLock() throws Exception {
    database.execute(
        "CREATE TABLE quota (id INT PRIMARY KEY, used INT, held INT)",
        "INSERT INTO quota VALUES (1, 1, 0)");

    assertThatThrownBy(() -> executeInNewTransaction("UPDATE quota SET used = -1"))
        .extracting("SQLState")
        .isEqualTo("23514");
    assertThat(database.queryRows("SELECT used FROM quota")).containsExactly("1");
  }

  @Test
  void debitMayAlsoAddToCountersAndSetModificationTime() throws Exception {
    database.execute(
        "CREATE TABLE quota (id INT PRIMARY KEY, used INT, held INT, sold INT, updated_at TIMESTAMP NULL, expires_at TIMESTAMP NULL)",
        "INSERT INTO quota VALUES (1, 10, 0, 0, NULL, NULL)");
    String debit = "UPDATE quota SET used = used - 1, %s WHERE id = 1 AND used >= 1";
    String sale = debit.formatted("sold = sold + 1, updated_at = CURRENT_TIMESTAMP");
    GlobalTransaction undone = executeInNewTransaction(sale);
    GlobalTransaction committed = executeInNewTransaction(sale);
    assertThat(database.queryRows("SELECT used, held, sold FROM quota")).containsExactly("8,0,2");
    committed.commit();
    wrapped.rollBack(undone);
    String hold = debit.formatted("held = held + 1");
    wrapped.assertDoesNotWait(sale, hold);
    executeInNewTransaction(hold).commit();

    wrapped.assertWaits(sale, debit.formatted("expires_at = CURRENT_TIMESTAMP"));
    wrapped.assertWaits(sale, debit.formatted("sold = sold - 1"));
    wrapped.assertWaits(sale, debit.formatted("held = held + 1, sold = sold + 1"));
    assertThat(database.queryRows("SELECT used, held, sold, expires_at FROM quota"))
        .containsExactly("8,1,1,null");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void saveDoesNotRestoreUndoneCredit(boolean isUndoneBeforeSave) throws Exception {
    GlobalTransaction credit = executeInNewTransaction(CREDIT);
    assertStale(
        "SELECT cents FROM wallet WHERE id = 1 /* quorate:provisional */",
        "UPDATE wallet SET note = 1, cents = 110 WHERE id = 1",
        credit::rollback,
        isUndoneBeforeSave);
    assertThat(readCents()).isEqualTo(10);
  }

  @Test
  void readerDependsOnAdditionToColumnThatIsNotReservable() throws Exception {
    createStock();
    GlobalTransaction debit =
        executeInNewTransaction(
            "UPDATE wallet SET cents = cents - 4, note = note + 4 WHERE id = 1");
    assertStale(
        "SELECT note FROM wallet WHERE id = 1",
        "UPDATE stock SET depot = 4 WHERE id = 1",
        debit::rollback,
        true);
  }

  @Test
  void deleteDoesNotFollowReadOfUndoneCredit() throws Exception {
    GlobalTransaction credit = executeInNewTransaction(CREDIT);
    assertStale(
        "SELECT cents FROM wallet WHERE id = 1 /* quorate:provisional */",
        "DELETE FROM wallet WHERE id = 1",
        credit::rollback,
        true);
    assertThat(readCents()).isEqualTo(10);
  }

  private void assertStale(
      String query, String update, Runnable decision, boolean isSettledBeforeUpdate) {
    GlobalTransaction reader = wrapped.beginTransaction();
    CompletableFuture<Void> save =
        wrapped.runAsync(
            reader,
            connection -> {
              connection.setAutoCommit(false);
              queryString(connection, query);
              if (isSettledBeforeUpdate) {
                decision.run();
                wrapped.waitUntilSettled();
              }
              executeSql(connection, update);
              connection.commit();
            });
    if (!isSettledBeforeUpdate) {
      createWait().until(() -> save.isDone() || wrapped.readStatus().waiterCount() > 0);
      decision.run();
    }
    assertThatThrownBy(save::join).cause().extracting("SQLState").isEqualTo("40001");
    wrapped.rollBack(reader);
  }

  @Test
  void columnWithUpperBoundIsRefused() throws Exception {
    database.execute(
        "CREATE TABLE quota (id INT PRIMARY KEY, used INT CHECK (used <= 5), held INT)");

    wrapped.assertRefused(
        "quota", "UPDATE quota SET used = used + 1 WHERE id = 1", "not a constant lower bound");
  }

  @Test
  void manyThreadsNeverOversell() throws Exception {
    database.execute("UPDATE wallet SET cents = 100");
    AtomicInteger saleCount = new AtomicInteger();
    List<CompletableFuture<?>> buyers = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      boolean commits = index % 3 != 0;
      buyers.add(
          wrapped
              .executeAsync(transaction, DEBIT)
              .handle(
                  (result, failure) -> {
                    if (failure != null) {
                      assertThat(failure.getCause()).extracting("SQLState").isEqualTo("23514");
                    } else if (commits) {
                      transaction.commit();
                      saleCount.incrementAndGet();
                    }
                    transaction.close();
                    return null;
                  }));
    }
    buyers.forEach(CompletableFuture::join);
    wrapped.waitUntilSettled();

    assertThat(saleCount.get()).isBetween(5, 25);
    assertThat(readCents()).isEqualTo(100 - 4L * saleCount.get());
  }

  /** Stores what release 0.2 recorded for {@link #CREDIT} in place of each debit. */
  private void replaceDebitsByDeferredCredits() throws SQLException {
    Connection connection = database.getConnection();
    byte[] payload =
        Queries.queryRows(
                connection,
                "SELECT payload FROM quorate_undo WHERE payload IS NOT NULL",
                row -> row.getBytes(1))
            .get(0);
    CounterChange debit =
        UndoEncoding.decodeRecord(payload).listChanges(CounterChange.class).get(0);
    Change credit = new CounterChange(debit.layout(), debit.key(), BigDecimal.valueOf(100), true);
    try (PreparedStatement update =
        connection.prepareStatement(
            "UPDATE quorate_undo SET payload = ? WHERE payload IS NOT NULL")) {
      update.setBytes(1, UndoEncoding.encodeRecord(new UndoRecord(List.of(List.of(credit)))));
      update.executeUpdate();
    }
    database.execute("UPDATE wallet SET cents = 10");
  }

  private GlobalTransaction executeInNewTransaction(String... statements) throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, statements);
    return transaction;
  }

  private long readCents() throws SQLException {
    return Long.parseLong(database.queryRows("SELECT cents FROM wallet").get(0));
  }
}
