package dev.quorate.seata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.Ending;
import dev.quorate.testkit.load.TransactionPlan;
import dev.quorate.testkit.workload.Statement;
import dev.quorate.testkit.workload.WorkloadSource;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ReplayTest {
  private static final int STOCK_TABLE_INDEX = 1;
  private static final long ROW = 0;
  private static final long BRANCH_ID = 7;

  private final Catalog catalog =
      new Catalog(
          WorkloadSource.fromText(WorkloadSource.readText(Path.of("../../../workloads/checkout.toml")))
              .parseWorkload());
  private final MemoryDatabases databases = new MemoryDatabases(catalog);
  private final TransactionTracker tracker = new TransactionTracker();

  @Test
  void replaysCommitsInRequestOrderWhenPhaseTwoIsReordered() {
    TrackedTransaction first = runBranch("first", 10);
    tracker.recordCommitRequest(first);
    TrackedTransaction second = runBranch("second", 20);
    tracker.recordCommitRequest(second);
    settleTransaction("second", second, true);
    settleTransaction("first", first, true);

    assertThat(tracker.getSettledCommitCount()).isEqualTo(2);
    assertThat(countDifferingRows()).isZero();
  }

  @Test
  void reportsRollbackUntilItsWriteIsUndone() {
    TrackedTransaction transaction = runBranch("xid", 10);
    settleTransaction("xid", transaction, false);
    assertThat(countDifferingRows()).isOne();

    databases.undoWrites(transaction);
    assertThat(countDifferingRows()).isZero();
  }

  @Test
  void reportsCommitWhoseWriteWasUndone() {
    TrackedTransaction transaction = runBranch("xid", 10);
    databases.undoWrites(transaction);
    settleTransaction("xid", transaction, true);

    assertThat(countDifferingRows()).isOne();
  }

  private TrackedTransaction runBranch(String xid, long value) {
    int databaseIndex = catalog.getDatabaseIndex(catalog.getTable(STOCK_TABLE_INDEX), ROW);
    BranchWrite write =
        new BranchWrite(
            databaseIndex, STOCK_TABLE_INDEX, Statement.ABSOLUTE_UPDATE, value, LongList.of(ROW));
    var branches = List.of(new TransactionPlan.PlannedBranch(write, 0, 0, false));
    TrackedTransaction transaction =
        new TrackedTransaction(
            new TransactionPlan(0, 0, 0, false, 1, Ending.COMMIT, 1, false, branches, List.of()));
    tracker.recordBegin(xid, transaction);
    transaction.addBranch(BRANCH_ID);
    assertThat(databases.applyWrite(transaction, write)).isEqualTo(BranchResult.SUCCEEDED);
    return transaction;
  }

  /** The initiator gets no reply, so the order alone tells the outcome. */
  private void settleTransaction(String xid, TrackedTransaction transaction, boolean isCommit) {
    tracker.recordInitiatorEnd(xid, transaction, false);
    assertThat(tracker.findTransaction(xid)).isSameAs(transaction);
    tracker.recordPhaseTwo(xid, BRANCH_ID, isCommit);
    assertThat(tracker.findTransaction(xid)).isNull();
  }

  private long countDifferingRows() {
    return Replay.countDifferingRows(catalog, tracker.listCommittedPlans(), databases::readRows);
  }
}
