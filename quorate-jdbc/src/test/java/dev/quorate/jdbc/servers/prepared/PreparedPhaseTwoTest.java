package dev.quorate.jdbc.servers.prepared;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.client.CommitNotVisibleException;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.internal.participant.OpenBranches;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.internal.core.BranchRepair;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.repair.BranchRepairs;
import dev.quorate.jdbc.prepared.PreparedDataSource;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.protocol.wire.UndoOrder;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The races of phase two with a prepare, another instance, a former leader and an operator. */
class PreparedPhaseTwoTest extends PreparedEngineTest {
  @Test
  void barrierRefusesPrepareAfterRollback() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    List<SQLException> failures = new ArrayList<>();
    instance.sqlInterceptor =
        (sql, execution) -> {
          if (sql.contains("INSERT INTO")) {
            instance.client.abortTransaction(transaction.getContext());
            createWait()
                .until(() -> database.queryRows("SELECT * FROM quorate_prepared").size() == 1);
            SQLException failure = catchThrowableOfType(SQLException.class, execution::call);
            failures.add(failure);
            throw failure;
          }
          return execution.call();
        };
    instance.serveCall(transaction, DEBIT_SQL);

    assertThat(failures).singleElement().matches(WrappedDatabase::isConstraintViolation);
    assertThat(listPrepared()).isEmpty();
    assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1 FOR UPDATE NOWAIT"))
        .containsExactly("10");
    waitUntilRowsAreDeleted();
  }

  @Test
  void rollbackThatMissesPrepareIsRepeated() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    AtomicInteger attemptCount = new AtomicInteger();
    instance.sqlInterceptor =
        (sql, execution) -> {
          try {
            return execution.call();
          } finally {
            if (sql.startsWith("ROLLBACK PREPARED") || sql.startsWith("XA ROLLBACK")) {
              attemptCount.incrementAndGet();
            }
          }
        };
    OutgoingCall call = transaction.getContext().beginCall();
    TransactionContext callee = TransactionContext.fromHeader(call.getHeaderValue());
    instance.execute(callee, DEBIT_SQL);
    // The witness and the prepare become two round trips, with the rollback between them.
    AtomicReference<Statement> branchStatement = new AtomicReference<>();
    instance.runBound(
        callee,
        connection -> branchStatement.set(connection.unwrap(getDriverType()).createStatement()));
    PreparedInstance.SqlInterceptor counter = instance.sqlInterceptor;
    instance.sqlInterceptor =
        (sql, execution) -> {
          int index = Math.max(sql.indexOf("PREPARE TRANSACTION"), sql.indexOf("XA PREPARE"));
          if (index < 0) {
            return counter.interceptSql(sql, execution);
          } else if (index > 0) {
            branchStatement.get().execute(sql.substring(0, index));
          }
          instance.client.abortTransaction(transaction.getContext());
          createWait().until(() -> attemptCount.get() >= 2);
          return branchStatement.get().execute(sql.substring(index));
        };
    call.recordReceipt(callee.createReceipt());

    waitUntilSettled();
    createWait().until(() -> attemptCount.get() > 2);
    assertThat(readQuantities()).containsExactly("10", "20");
  }

  @Test
  void prepareWithLostReplyIsRolledBack() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.sqlInterceptor =
        (sql, execution) -> {
          Object result = execution.call();
          if (sql.contains("PREPARE TRANSACTION") || sql.startsWith("XA PREPARE")) {
            throw new SQLException("The reply is lost", "08006");
          }
          return result;
        };
    instance.serveCall(transaction, DEBIT_SQL);
    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    waitUntilSettled();
    assertThat(readQuantities()).containsExactly("10", "20");
  }

  @Test
  void otherInstanceCommitsBranchOfCrashedOne() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    try (PreparedInstance crashed = startInstance()) {
      crashed.serveCall(transaction, DEBIT_SQL);
      TestCluster.waitForVotes(transaction.getId());
    }
    transaction.commit();
    assertThat(readQuantities()).containsExactly("9", "20");
  }

  @Test
  void repeatedCommitFindsWitness() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(transaction, DEBIT_SQL);
    AtomicBoolean isReplyLost = new AtomicBoolean();
    instance.sqlInterceptor =
        (sql, execution) -> {
          Object result = execution.call();
          if (sql.matches("(COMMIT PREPARED|XA COMMIT).*") && !isReplyLost.getAndSet(true)) {
            throw new SQLException("The reply is lost", "08006");
          }
          return result;
        };
    transaction.commit();

    assertThat(isReplyLost).isTrue();
    assertThat(instance.conflicts).isEmpty();
    assertThat(readQuantities()).containsExactly("9", "20");
    waitUntilRowsAreDeleted();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void branchThatWasEndedByHandIsParked(boolean commits) throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(transaction, DEBIT_SQL);
    String action = commits ? "ROLLBACK" : "COMMIT";
    database.execute(
        chooseSql(action + " PREPARED '", "XA " + action + " '") + listPrepared().get(0) + "'");
    CompletableFuture<Void> decision =
        commits ? transaction.commitAsync() : transaction.rollbackAsync();

    createWait().until(() -> !instance.conflicts.isEmpty());
    assertThat(instance.conflicts.get(0)).contains("by hand");
    if (commits) {
      assertThatThrownBy(decision::join).hasCauseInstanceOf(CommitNotVisibleException.class);
      assertThatThrownBy(transaction::rollback).isInstanceOf(RuntimeException.class);
      assertThatThrownBy(transaction::commit).isInstanceOf(CommitNotVisibleException.class);
    } else {
      decision.join();
    }
    assertThat(transaction.hasInvisibleWrites()).isEqualTo(commits);
    createWait()
        .until(
            () ->
                TestCluster.resolveConflict(
                    database.getName(), transaction.getId(), UndoOrder.Mode.KEEP));
    waitUntilRowsAreDeleted();
  }

  @Test
  void repeatedBatchReportsNoLossAfterWitnessIsDeleted() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(transaction, DEBIT_SQL);
    transaction.commit();
    waitUntilRowsAreDeleted();
    CompletableFuture<Void> deliveries = instance.holdDeliveries();
    PhaseTwoReport report = instance.applyBatch(instance.lastBatchWithCommit);
    deliveries.complete(null);
    assertThat(((PhaseTwoReport.Applied) report).conflicts()).isEmpty();
  }

  @Test
  void batchOfEarlierTermIsRefused() throws Exception {
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(transaction, DEBIT_SQL);
    long term = waitForTerm();
    PhaseTwoReport report =
        instance.applyBatch(
            new PhaseTwoBatch(
                term - 1, List.of(), List.of(transaction.getId()), List.of(), List.of()));

    assertThat(report).isEqualTo(new PhaseTwoReport.Fenced(term));
    assertThat(listPrepared()).hasSize(1);
    transaction.rollback();
  }

  @Test
  void termCannotRiseWhileCommandRuns() throws Exception {
    long term = waitForTerm();
    try (PreparedInstance other = startInstance()) {
      CompletableFuture<Void> otherDeliveries = other.holdDeliveries();
      GlobalTransaction transaction = instance.beginTransaction();
      instance.serveCall(transaction, DEBIT_SQL);
      List<PhaseTwoReport> reports = new CopyOnWriteArrayList<>();
      instance.sqlInterceptor =
          (sql, execution) -> {
            if (sql.matches("(COMMIT PREPARED|XA COMMIT).*") && reports.isEmpty()) {
              reports.add(
                  other.applyBatch(
                      new PhaseTwoBatch(term + 1, List.of(), List.of(), List.of(), List.of())));
            }
            return execution.call();
          };
      transaction.commit();

      assertThat(reports).singleElement().isInstanceOf(PhaseTwoReport.Failed.class);
      assertThat(waitForTerm()).isEqualTo(term);
      otherDeliveries.complete(null);
    }
  }

  @Test
  void deletionOfWitnessesDoesNotWaitForPreparedBranch() throws Exception {
    GlobalTransaction undecided = instance.client.beginAsync(Duration.ofMinutes(5)).join();
    instance.serveCall(undecided, OTHER_DEBIT_SQL);
    for (int index = 0; index < 5; index++) {
      GlobalTransaction transaction = instance.beginTransaction();
      instance.serveCall(transaction, DEBIT_SQL);
      transaction.commit();
    }
    waitUntilRowsAreDeleted();
    undecided.commit();
  }

  @Test
  void largeBatchIsAppliedCompletely() throws Exception {
    List<GlobalTransaction> transactions = new ArrayList<>();
    for (int id = 100; id < 160; id++) {
      GlobalTransaction transaction = instance.beginTransaction();
      instance.serveCall(transaction, "INSERT INTO stock VALUES (" + id + ", 1)");
      transactions.add(transaction);
    }
    List<CompletableFuture<Void>> decisions = new ArrayList<>();
    for (int index = 0; index < transactions.size(); index++) {
      GlobalTransaction transaction = transactions.get(index);
      decisions.add(index % 3 == 0 ? transaction.rollbackAsync() : transaction.commitAsync());
    }
    decisions.forEach(CompletableFuture::join);

    assertThat(readQuantities()).hasSize(2 + 40);
    waitUntilRowsAreDeleted();
  }

  @ParameterizedTest
  @EnumSource(
      value = Resolution.class,
      names = {"COMMIT", "ROLLBACK"})
  void scanAndRepairFindTransactionThatCoordinatorDoesNotKnow(Resolution resolution)
      throws Exception {
    GlobalTransaction settled = instance.beginTransaction();
    instance.serveCall(settled, OTHER_DEBIT_SQL);
    String globalId = "'" + listPrepared().get(0) + "'";
    settled.rollback();
    waitUntilSettled();
    createWait().until(() -> instance.dataSource.getOldestPreparedAge().isZero());
    // As in a restored copy of the database.
    if (engine.isMysql()) {
      database.execute(
          "XA START " + globalId, DEBIT_SQL, "XA END " + globalId, "XA PREPARE " + globalId);
    } else {
      database.execute("BEGIN", DEBIT_SQL, "PREPARE TRANSACTION " + globalId);
    }
    createWait().until(() -> !instance.dataSource.getOldestPreparedAge().isZero());

    try (BranchRepair repair =
        BranchRepairs.openResource(database.createDataSource(""), database.getName())) {
      repair.checkCluster(instance.client.getClusterId());
      assertThat(repair.listBranches())
          .extracting(PhaseTwoBatch.EndedBranch::transactionId)
          .containsExactly(settled.getId());
      assertThat(repair.describeChanges(settled.getId()))
          .singleElement()
          .asString()
          .contains(globalId);
      repair.resolveRecords(settled.getId(), resolution);
    }
    assertThat(readQuantities())
        .containsExactly(resolution == Resolution.COMMIT ? "9" : "10", "20");
  }

  @Test
  void databaseThatLacksCommitsTakesNoWrite() throws Exception {
    GlobalTransaction first = instance.beginTransaction();
    instance.serveCall(first, OTHER_DEBIT_SQL);
    first.commit();
    waitUntilSettled();
    CompletableFuture<Void> deliveries = instance.holdDeliveries();
    String checkpoint = database.queryRows("SELECT MAX(log_index) FROM quorate_checkpoint").get(0);
    // As after a restore of an old backup into the same server.
    database.execute("UPDATE quorate_checkpoint SET log_index = 1");

    GlobalTransaction second = instance.beginTransaction();
    assertThatThrownBy(
            () -> {
              instance.execute(second.getContext(), DEBIT_SQL);
              second.commit();
            })
        .hasStackTraceContaining("lacks commits");
    try (Connection connection = instance.dataSource.getConnection()) {
      assertThatThrownBy(
              () -> TransactionContext.runLocal(() -> Queries.executeSql(connection, DEBIT_SQL)))
          .hasMessageContaining("lacks commits");
    }
    database.execute("UPDATE quorate_checkpoint SET log_index = " + checkpoint);
    deliveries.complete(null);
    second.close();
    waitUntilSettled();
    assertThat(readQuantities()).containsExactly("10", "19");
  }

  /** Once a second, a batch identifies the server with more statements, so it is repeated. */
  @Test
  void oneCheckpointStatementServesBatchAndOpenBranch() {
    List<String> statements = new CopyOnWriteArrayList<>();
    instance.preparationListener =
        sql -> {
          if (sql.contains("quorate_checkpoint")) {
            statements.add(sql);
          }
        };
    createWait()
        .untilAsserted(
            () -> {
              GlobalTransaction first = instance.beginTransaction();
              instance.serveCall(first, DEBIT_SQL);
              GlobalTransaction second = instance.beginTransaction();
              instance.execute(second.getContext(), OTHER_DEBIT_SQL);
              statements.clear();
              first.commit();
              OpenBranches.prepareForReceipt(second.getContext());
              List<String> observed = List.copyOf(statements);
              second.commit();

              assertThat(observed).singleElement().asString().contains("UPDATE");
            });
  }

  @Test
  void databaseHasOneMode() throws Exception {
    assertThatThrownBy(
            () ->
                QuorateDataSource.wrap(
                    instance.client, database.getName(), database.createDataSource("")))
        .hasMessageContaining("records the mode prepared");
    try (WrappedDatabase undo = new WrappedDatabase(engine)) {
      ScratchDatabase other = undo.getDatabase();
      assertThatThrownBy(() -> new PreparedInstance(other.getUrl(), other.getName()))
          .hasMessageContaining("records the mode undo");
      assertThat(PreparedDataSource.listProblems(other.getConnection()))
          .singleElement()
          .asString()
          .contains("records the mode undo");
    }
  }

  @Test
  void databaseChangesModeOnceItsIdentityIsDeleted() throws Exception {
    instance.close();
    database.execute("DROP TABLE quorate_prepared, quorate_resource, quorate_checkpoint");
    try (QuorateClient client = TestCluster.connectClient()) {
      QuorateDataSource.wrap(client, database.getName() + "-undo", database.createDataSource(""))
          .close();
    }
    database.execute("DROP TABLE quorate_undo, quorate_resource, quorate_checkpoint");
    instance = new PreparedInstance(database.getUrl(), database.getName() + "-prepared");
    GlobalTransaction transaction = instance.beginTransaction();
    instance.serveCall(transaction, DEBIT_SQL);
    transaction.commit();
    TransactionContext.runLocal(
        () -> {
          try (Connection connection = instance.dataSource.getConnection()) {
            Queries.executeSql(connection, "ALTER TABLE stock ADD depot INT");
          }
        });
    assertThat(readQuantities()).containsExactly("9", "20");
  }

  private long waitForTerm() {
    return createWait()
        .until(
            () -> Long.parseLong(database.queryRows("SELECT term FROM quorate_resource").get(0)),
            term -> term > 0);
  }

  private Class<? extends Connection> getDriverType() {
    return database.getConnection().getClass();
  }
}
