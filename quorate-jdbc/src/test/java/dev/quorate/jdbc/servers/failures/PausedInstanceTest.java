package dev.quorate.jdbc.servers.failures;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Rules R3, R8, R10 and R11: an instance pauses before each of its statements in turn, while
 * another applies phase two. The tests deliver the orders themselves, and the cluster never
 * decides.
 */
@ParameterizedClass
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
class PausedInstanceTest {
  private static final long TERM = 1_000;

  @Parameter Engine engine;

  private WrappedDatabase wrapped;
  private ScratchDatabase database;
  private ServiceInstance pausing;
  private ServiceInstance healthy;
  private int lastRowId;

  @AfterEach
  void dropDatabase() throws Exception {
    wrapped.close();
  }

  /** A second undo would restore a row that a later transaction changed in the same way. */
  @Test
  void pausedUndoIsNotAppliedTwice() throws Exception {
    startInstances(TestCluster.TIMEOUT);
    for (int callCount = 0; ; callCount++) {
      int rowId = insertRow();
      PhaseTwoBatch batch = createBatch(TERM, createVotedUndo(rowId));
      pausing.getPausePoint().pauseAfter(callCount);
      CompletableFuture<PhaseTwoReport> pausedUndo = pausing.applyBatch(batch);
      if (!pausing.getPausePoint().waitUntilPaused(pausedUndo)) {
        assertThat(callCount).as("statements of an undo").isGreaterThan(3);
        return;
      }

      boolean isOvertaken = isApplied(healthy.applyBatch(batch));
      if (isOvertaken) {
        assertThat(readQuantity(rowId)).isEqualTo(10);
        database.execute(formatUpdate(rowId));
      }
      pausing.getPausePoint().resume();

      assertThat(isApplied(pausedUndo)).isTrue();
      assertThat(readQuantity(rowId)).as("pause %d", callCount).isEqualTo(isOvertaken ? 9 : 10);
    }
  }

  /** A branch that resumes after its undo has started either fails or is undone. */
  @Test
  void lateLocalCommitNeverSurvivesAndBlocksNoOtherUndo() throws Exception {
    startInstances(TestCluster.TIMEOUT);
    Set<Boolean> branchResults = new HashSet<>();
    for (int callCount = 0; ; callCount++) {
      int otherRowId = insertRow();
      PhaseTwoBatch.Undo otherUndo = createVotedUndo(otherRowId);
      int rowId = insertRow();
      GlobalTransaction transaction = wrapped.beginTransaction();
      pausing.getPausePoint().pauseAfter(callCount);
      CompletableFuture<Void> branch = startBranch(transaction, rowId);
      if (!pausing.getPausePoint().waitUntilPaused(branch)) {
        assertThat(branchResults).as("failed and late commits").containsOnly(true, false);
        return;
      }
      PhaseTwoBatch.Undo undo = createUnvotedUndo(transaction);
      boolean hasCommitted = readQuantity(rowId) == 9;

      boolean isUndone = isApplied(healthy.applyBatch(createBatch(TERM, undo, otherUndo)));
      assertThat(readQuantity(otherRowId)).isEqualTo(10);
      CompletableFuture<PhaseTwoReport> racingUndo = healthy.applyBatch(createBatch(TERM, undo));
      pausing.getPausePoint().resume();
      boolean hasFailed = catchThrowable(branch::join) != null;

      assertThat(hasFailed).as("pause %d", callCount).isEqualTo(isUndone && !hasCommitted);
      if (!isApplied(racingUndo)) {
        waitUntilApplied(createBatch(TERM, undo));
      }
      assertThat(readQuantity(rowId)).as("pause %d", callCount).isEqualTo(10);
      branchResults.add(hasFailed);
    }
  }

  /** At REPEATABLE READ, MySQL would lock the gap in which the next undo record is inserted. */
  @Test
  void pausedUndoBlocksNoLaterBranch() throws Exception {
    startInstances(TestCluster.TIMEOUT);
    PhaseTwoBatch batch = createBatch(TERM, createVotedUndo(insertRow()));
    int laterRowId = insertRow();
    pausing.getPausePoint().pauseBeforeCommit();
    CompletableFuture<PhaseTwoReport> pausedUndo = pausing.applyBatch(batch);
    assertThat(pausing.getPausePoint().waitUntilPaused(pausedUndo)).isTrue();

    assertThat(startBranch(wrapped.beginTransaction(), laterRowId))
        .succeedsWithin(TestCluster.TIMEOUT.dividedBy(2));

    pausing.getPausePoint().resume();
    assertThat(isApplied(pausedUndo)).isTrue();
  }

  @Test
  void idleTimeoutEndsPausedTransactions() throws Exception {
    startInstances(Duration.ofSeconds(2));
    assumeFalse(commitsWithUndoRecord(), "No branch can pause between its record and its commit");
    int rowId = insertRow();
    createVotedUndo(insertRow()); // Loads the table's definition.
    GlobalTransaction transaction = pausing.getClient().beginAsync(Duration.ofSeconds(3)).join();
    pausing.getPausePoint().pauseBeforeCommit();
    CompletableFuture<Void> branch = startBranch(transaction, rowId);
    assertThat(pausing.getPausePoint().waitUntilPaused(branch)).isTrue();

    waitUntilApplied(createBatch(TERM, createUnvotedUndo(transaction)));
    pausing.getPausePoint().resume();

    assertThatThrownBy(branch::join).hasCauseInstanceOf(SQLException.class);
    assertThat(readQuantity(rowId)).isEqualTo(10);
  }

  /** The paused batch holds the term row, which the new leader's batch must raise. */
  @Test
  void newTermOvertakesPausedBatchAndFencesIt() throws Exception {
    startInstances(Duration.ofSeconds(2));
    int rowId = insertRow();
    PhaseTwoBatch.Undo undo = createVotedUndo(rowId);
    pausing.getPausePoint().pauseBeforeCommit();
    CompletableFuture<PhaseTwoReport> pausedUndo = pausing.applyBatch(createBatch(TERM, undo));
    assertThat(pausing.getPausePoint().waitUntilPaused(pausedUndo)).isTrue();

    waitUntilApplied(createBatch(TERM + 1));
    pausing.getPausePoint().resume();

    assertThat(isApplied(pausedUndo)).isFalse();
    assertThat(pausing.applyBatch(createBatch(TERM, undo)).join())
        .isEqualTo(new PhaseTwoReport.Fenced(TERM + 1));
    assertThat(readQuantity(rowId)).isEqualTo(9);
  }

  private void startInstances(Duration idleTransactionTimeout) throws Exception {
    database = new ScratchDatabase(engine);
    database.execute("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)");
    wrapped =
        new WrappedDatabase(
            database,
            pool -> {
              pool.setTransactionIsolation("TRANSACTION_REPEATABLE_READ");
              pool.setAutoCommit(false);
              if (engine == Engine.POSTGRESQL) {
                // With it the commit is a call of its own, before which a branch can pause.
                pool.addDataSourceProperty("autosave", "conservative");
              }
            },
            DataSourceOptions.builder().setIdleTransactionTimeout(idleTransactionTimeout));
    pausing = wrapped.getInstance();
    healthy = wrapped.startInstance();
    pausing.stopClusterDeliveries();
    healthy.stopClusterDeliveries();
    waitUntilApplied(createBatch(TERM));
    assertThat(isApplied(pausing.applyBatch(createBatch(TERM)))).isTrue();
  }

  /** One statement inserts the record and commits. */
  private boolean commitsWithUndoRecord() {
    return engine.isMysqlFamily();
  }

  private int insertRow() throws SQLException {
    database.execute("INSERT INTO stock VALUES (" + ++lastRowId + ", 10)");
    return lastRowId;
  }

  private CompletableFuture<Void> startBranch(GlobalTransaction transaction, int rowId) {
    return wrapped.runAsync(
        transaction,
        connection -> {
          Queries.executeSql(connection, formatUpdate(rowId));
          connection.commit();
        });
  }

  private static String formatUpdate(int rowId) {
    return "UPDATE stock SET quantity = 9 WHERE id = " + rowId;
  }

  private int readQuantity(int rowId) throws SQLException {
    return Integer.parseInt(
        database.queryRows("SELECT quantity FROM stock WHERE id = " + rowId).get(0));
  }

  /** Commits a branch that updates the row, and returns the order that undoes it. */
  private PhaseTwoBatch.Undo createVotedUndo(int rowId) {
    GlobalTransaction transaction = wrapped.beginTransaction();
    startBranch(transaction, rowId).join();
    return new PhaseTwoBatch.Undo(transaction.getId(), List.of(), 1, PhaseTwoBatch.UndoMode.VERIFY);
  }

  private PhaseTwoBatch.Undo createUnvotedUndo(GlobalTransaction transaction) {
    return new PhaseTwoBatch.Undo(
        transaction.getId(), List.of(pausing.getLastBranchId()), 0, PhaseTwoBatch.UndoMode.VERIFY);
  }

  private static PhaseTwoBatch createBatch(long term, PhaseTwoBatch.Undo... undos) {
    return new PhaseTwoBatch(term, List.of(), List.of(), List.of(undos), List.of());
  }

  private void waitUntilApplied(PhaseTwoBatch batch) {
    WrappedDatabase.createWait().until(() -> isApplied(healthy.applyBatch(batch)));
  }

  /** Returns whether no order of the batch was blocked, and asserts that none conflicted. */
  private static boolean isApplied(CompletableFuture<PhaseTwoReport> delivery) throws Exception {
    if (delivery.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)
        instanceof PhaseTwoReport.Applied applied) {
      assertThat(applied.conflicts()).isEmpty();
      return applied.blockedTransactionIds().isEmpty();
    }
    return false;
  }
}
