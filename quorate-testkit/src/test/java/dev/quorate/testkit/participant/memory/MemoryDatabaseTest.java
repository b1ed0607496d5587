package dev.quorate.testkit.participant.memory;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.BranchWrite;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.participant.BranchCall;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.workload.Statement;
import dev.quorate.testkit.workload.WorkloadSource;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MemoryDatabaseTest {
  private static final Catalog CATALOG =
      new Catalog(
          WorkloadSource.fromText(
                  """
                  name = "wallet"
                  seed = 1
                  duration_s = 1
                  warmup_s = 0
                  load = { phases = [{ duration_s = 1, rate_per_s = 1 }] }
                  topology = { replicas_per_group = 3, wallet = { databases = 1, instances = 2 } }
                  keys = { wallet = { service = "wallet", row_count = 1_000_000_000_000, lower_bound = 0 } }
                  [[transaction]]
                  name = "credit"
                  weight = 1
                  branches = [{ table = "wallet", statement = "counter_delta", delta = 1 }]
                  """)
              .parseWorkload());
  private static final long ROW = 999_999_999_999L;
  private static final long BRANCH_ID = 7;

  private MemoryDatabase database;

  @BeforeEach
  void createDatabase(@TempDir Path directory) {
    database =
        new MemoryDatabase(
            CATALOG, CATALOG.getDatabase(0), new ParticipantSettings(true, false), directory);
  }

  @AfterEach
  void closeDatabase() {
    database.close();
  }

  @Test
  void undoOfUnvotedBranchFailsItsLateCommit() {
    database.applyBatch(createBatch(1, List.of(), List.of(createUndo(1))));

    assertThat(commitBranch(1, Statement.COUNTER_DELTA, 5)).isEqualTo(BranchResult.FAILED);
    assertThat(database.countUnsettledTransactions()).isZero();
  }

  @Test
  void batchOfOlderTermChangesNothing() {
    commitBranch(1, Statement.COUNTER_DELTA, 5);
    database.applyBatch(createBatch(3, List.of(), List.of()));

    assertThat(database.applyBatch(createBatch(2, List.of(1L), List.of())))
        .isEqualTo(new PhaseTwoReport.Fenced(3));
    assertThat(database.countUnsettledTransactions()).isEqualTo(1);
  }

  @Test
  void creditIsAppliedOnceByItsLocalCommit() {
    commitBranch(1, Statement.COUNTER_DELTA, 5);
    assertThat(commitBranch(3, Statement.COUNTER_DELTA, -5)).isEqualTo(BranchResult.SUCCEEDED);
    PhaseTwoBatch cleanup = new PhaseTwoBatch(1, List.of(1L), List.of(), List.of(), List.of());
    database.applyBatch(cleanup);
    database.applyBatch(cleanup);
    assertThat(commitBranch(4, Statement.COUNTER_DELTA, -1)).isEqualTo(BranchResult.REJECTED);
  }

  @Test
  void undoOfCreditIsAppliedOnce() {
    commitBranch(1, Statement.COUNTER_DELTA, 5);
    commitBranch(2, Statement.COUNTER_DELTA, 3);
    database.applyBatch(createBatch(1, List.of(), List.of(createUndo(2))));
    database.applyBatch(createBatch(1, List.of(), List.of(createUndo(2))));

    assertThat(commitBranch(3, Statement.COUNTER_DELTA, -6)).isEqualTo(BranchResult.REJECTED);
    assertThat(commitBranch(4, Statement.COUNTER_DELTA, -5)).isEqualTo(BranchResult.SUCCEEDED);
  }

  @Test
  void undoOfOverwrittenRowIsConflict() {
    commitBranch(1, Statement.ABSOLUTE_UPDATE, 5);
    commitBranch(2, Statement.ABSOLUTE_UPDATE, 6);

    PhaseTwoReport.Applied report =
        (PhaseTwoReport.Applied)
            database.applyBatch(createBatch(1, List.of(), List.of(createUndo(1))));

    assertThat(report.conflicts())
        .extracting(PhaseTwoReport.Conflict::transactionId)
        .containsExactly(1L);
    assertThat(database.countUnsettledTransactions()).isEqualTo(2);
  }

  private BranchResult commitBranch(long transactionId, Statement statement, long operand) {
    return database.commitBranch(
        new BranchCall(
            transactionId,
            /* transactionHeader= */ "",
            0,
            new BranchWrite(0, 0, statement, operand, LongList.of(ROW)),
            0),
        BRANCH_ID);
  }

  private static PhaseTwoBatch.Undo createUndo(long transactionId) {
    return new PhaseTwoBatch.Undo(
        transactionId, List.of(BRANCH_ID), 0, PhaseTwoBatch.UndoMode.VERIFY);
  }

  private static PhaseTwoBatch createBatch(
      long term, List<Long> confirmIds, List<PhaseTwoBatch.Undo> undos) {
    return new PhaseTwoBatch(term, List.of(), confirmIds, undos, List.of());
  }
}
