package dev.quorate.jdbc.internal.undo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class UndoMemoryBudgetTest {
  private static final int MIB = 1 << 20;
  private static final long TRANSACTION_ID = 1;

  private final UndoMemoryBudget budget = new UndoMemoryBudget(512 * MIB);
  private long storedBytes;
  private int queryCount;

  @Test
  void recordsOfSeveralInstancesAreRefusedTogether() throws SQLException {
    for (int branchId = 0; branchId < 30; branchId++) {
      addRecord(budget, branchId, MIB, 1);
    }

    assertThatThrownBy(() -> addRecord(new UndoMemoryBudget(512 * MIB), 30, 2 * MIB, 1))
        .isInstanceOfSatisfying(
            SQLException.class, failure -> assertThat(failure.getSQLState()).isEqualTo("54000"));
    assertThat(queryCount).isLessThan(25);
  }

  @Test
  void changesCountAndARefusedRecordDoesNot() throws SQLException {
    addRecord(budget, 1, MIB, 300_000);

    assertThatThrownBy(() -> addRecord(budget, 2, MIB, 300_000)).isInstanceOf(SQLException.class);
    addRecord(budget, 3, 100_000, 1_000);
  }

  @Test
  void eachWideRowOfAnUpdateCountsOnce() throws SQLException {
    for (int updateIndex = 0; updateIndex < 500; updateIndex++) {
      addWideRow(updateIndex % 51);
    }

    assertThatThrownBy(() -> addWideRow(51)).isInstanceOf(SQLException.class);
  }

  @Test
  void ordinaryRecordsNeedNoQuery() throws SQLException {
    for (int branchId = 0; branchId < 1_000; branchId++) {
      addRecord(budget, branchId, 500, 5);
    }
    addRecord(budget, 1_000, 100_000, 1_000);

    assertThat(queryCount).isZero();
  }

  @Test
  void undoThatCannotFitIsNotStarted() throws SQLException {
    budget.checkUndo(TRANSACTION_ID, 100 * MIB);

    assertThatThrownBy(() -> budget.checkUndo(TRANSACTION_ID, 200 * MIB))
        .hasMessageContaining("start an instance with a heap of");
  }

  private void addWideRow(long rowHash) throws SQLException {
    WideRows rows = new WideRows();
    rows.putSize(rowHash, MIB);
    budget.addWideRows(TRANSACTION_ID, rows);
  }

  private void addRecord(UndoMemoryBudget instance, long branchId, int bytes, int changeCount)
      throws SQLException {
    instance.addRecord(
        TRANSACTION_ID,
        branchId,
        bytes,
        changeCount,
        () -> {
          queryCount++;
          return storedBytes;
        });
    storedBytes += bytes;
  }
}
