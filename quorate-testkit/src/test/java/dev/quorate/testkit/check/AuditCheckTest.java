package dev.quorate.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testkit.history.BranchRecord;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.workload.Statement;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The checks of the audit trail. In most of these histories the final rows are correct. */
class AuditCheckTest {
  private static final ParticipantSettings EXCLUSIVE = new ParticipantSettings(false, true);
  private static final ParticipantSettings RESERVABLE = new ParticipantSettings(true, true);
  private static final BranchRecord DEBIT = HistoryFixture.createDebit(BranchResult.SUCCEEDED);

  private HistoryFixture history;

  @BeforeEach
  void createHistory(@TempDir Path directory) {
    history = new HistoryFixture(directory);
  }

  @Test
  void writesAfterUndoAndAfterCommitRequestPass() {
    history.addRollback(1, 0, 10, DEBIT);
    history.addCommit(2, 0, 30, DEBIT);
    history.addCommit(3, 0, 40, DEBIT);
    history.auditWrite(1, 5, 2, 1);
    history.auditUndo(1, 1, 2);
    history.auditWrite(2, 20, 2, 1);
    history.auditWrite(3, 30, 1, 0);
    history.setStock(0);
    assertViolations(EXCLUSIVE);
  }

  @Test
  void writeBeforeAnotherCommitRequestViolatesIsolationUnlessBothAreReservations() {
    history.addCommit(1, 0, 30, DEBIT);
    history.addCommit(2, 0, 40, DEBIT);
    history.auditWrite(1, 10, 2, 1);
    history.auditWrite(2, 29, 1, 0);
    history.setStock(0);
    assertViolations(EXCLUSIVE, SafetyCheck.ISOLATION);
    assertViolations(RESERVABLE);
    assertThat(history.checkHistory(RESERVABLE).overlappingDeltaCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "1, -1", "-1, 1"})
  void creditOverlapsAnotherDeltaOnlyOnAReservableColumn(long firstDelta, long secondDelta) {
    history.addCommit(1, 0, 30, createDelta(firstDelta));
    history.addCommit(2, 0, 40, createDelta(secondDelta));
    history.auditWrite(1, 10, 2, 2 + firstDelta);
    history.auditWrite(2, 20, 2 + firstDelta, 2 + firstDelta + secondDelta);
    history.setStock(2 + firstDelta + secondDelta);

    assertViolations(RESERVABLE);
    assertViolations(EXCLUSIVE, SafetyCheck.ISOLATION);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void debitThatSpendsAnUndecidedCreditViolatesIsolation(boolean isUndecided) {
    history.addCommit(1, 0, 30, createDelta(5));
    history.addCommit(2, 0, 50, createDelta(-3));
    history.auditWrite(1, 10, 2, 7);
    history.auditWrite(2, isUndecided ? 29 : 30, 7, 4);
    history.setStock(4);

    assertViolations(
        RESERVABLE, isUndecided ? new SafetyCheck[] {SafetyCheck.ISOLATION} : new SafetyCheck[0]);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void combinedWriteMustHaveTheAmountOfABranch(int amount) {
    history.addCommit(1, 0, 30, createDelta(1));
    history.stockDatabase.add(
        new DatabaseEntry.AuditedWrite(
            1, DatabaseEntry.COMBINED_BRANCH, 10, HistoryFixture.STOCK, 0, 2, 2 + amount));
    history.setStock(2 + amount);

    assertThat(
            history.checkHistory(RESERVABLE).violationCounts().containsKey(SafetyCheck.ATOMICITY))
        .isEqualTo(amount != 1);
  }

  @Test
  void creditThatIsWrittenTwiceViolatesAtomicity() {
    history.addRollback(1, 0, 10, createDelta(1));
    history.auditWrite(1, 5, 2, 3);
    history.auditWrite(1, 6, 3, 4);
    history.auditUndo(1, 4, 2);

    assertViolations(RESERVABLE, SafetyCheck.ATOMICITY);
  }

  @Test
  void absoluteUpdateDuringReservationViolatesIsolation() {
    history.addCommit(1, 0, 30, DEBIT);
    history.addCommit(2, 0, 40, HistoryFixture.createUpdate(9));
    history.auditWrite(1, 10, 2, 1);
    history.auditWrite(2, 20, 1, 9);
    history.setStock(9);
    assertViolations(RESERVABLE, SafetyCheck.ISOLATION);
  }

  @Test
  void writeAfterRollbackRequestButBeforeUndoViolatesIsolation() {
    history.addRollback(1, 0, 10, DEBIT);
    history.addCommit(2, 0, 40, DEBIT);
    history.auditWrite(1, 5, 2, 1);
    history.auditWrite(2, 20, 1, 0);
    history.auditUndo(1, 0, 1);
    history.setStock(1);
    assertViolations(EXCLUSIVE, SafetyCheck.ISOLATION);
  }

  @Test
  void skippedUndoThatLaterUpdateOverwritesViolatesAtomicity() {
    history.addRollback(1, 0, 10, HistoryFixture.createUpdate(7));
    history.addCommit(2, 0, 40, HistoryFixture.createUpdate(9));
    history.auditWrite(1, 5, 2, 7);
    history.stockDatabase.add(new DatabaseEntry.AuditedOrder(1, 1));
    history.auditWrite(2, 20, 7, 9);
    history.setStock(9);
    assertViolations(EXCLUSIVE, SafetyCheck.ATOMICITY);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void committedBranchThatIsNotWrittenOnceViolatesAtomicity(int writeCount) {
    history.addCommit(1, 0, 10, HistoryFixture.createUpdate(2));
    for (int index = 0; index < writeCount; index++) {
      history.auditWrite(1, 5, 2, 2);
    }
    assertViolations(EXCLUSIVE, SafetyCheck.ATOMICITY);
  }

  @Test
  void writeOfUnknownTransactionViolatesAtomicity() {
    history.auditWrite(1, 5, 2, 2);
    assertViolations(EXCLUSIVE, SafetyCheck.ATOMICITY);
  }

  @Test
  void temporaryValueBelowTheLowerBoundViolatesReplay() {
    history.addRollback(
        1,
        0,
        10,
        HistoryFixture.createBranch(
            HistoryFixture.STOCK, Statement.COUNTER_DELTA, 0, -3, BranchResult.SUCCEEDED));
    history.auditWrite(1, 5, 2, -1);
    history.auditUndo(1, -1, 2);
    assertViolations(RESERVABLE, SafetyCheck.REPLAY);
  }

  @Test
  void orderOfOlderTermViolatesFencing() {
    history.stockDatabase.add(new DatabaseEntry.AuditedOrder(1, 3));
    history.stockDatabase.add(new DatabaseEntry.AuditedOrder(2, 3));
    assertViolations(EXCLUSIVE);

    history.stockDatabase.add(new DatabaseEntry.AuditedOrder(3, 2));
    assertViolations(EXCLUSIVE, SafetyCheck.FENCING);
  }

  private static BranchRecord createDelta(long delta) {
    return HistoryFixture.createBranch(
        HistoryFixture.STOCK, Statement.COUNTER_DELTA, 0, delta, BranchResult.SUCCEEDED);
  }

  private void assertViolations(ParticipantSettings settings, SafetyCheck... checks) {
    assertThat(history.checkHistory(settings).violationCounts().keySet())
        .containsExactlyInAnyOrder(checks);
  }
}
