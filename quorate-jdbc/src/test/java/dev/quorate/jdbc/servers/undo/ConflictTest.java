package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.protocol.wire.UndoOrder;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Undo after a writer that bypasses the wrapper, and the operator's choices. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
final class ConflictTest extends EngineTest {
  private GlobalTransaction transaction;

  @BeforeEach
  void changeTwoRows() throws SQLException {
    createStock();
    transaction = wrapped.beginTransaction();
    wrapped.execute(
        transaction,
        "UPDATE stock SET quantity = 9 WHERE id = 1",
        "DELETE FROM stock WHERE id = 2");
  }

  @Test
  void conflictShowsThreeVersionsAndChangesNothing() throws Exception {
    database.execute("UPDATE stock SET quantity = 50 WHERE id = 1");
    transaction.rollback();

    assertThat(wrapped.waitForConflictRows(transaction))
        .contains(
            "before: {id=1, quantity=10}",
            "after: {id=1, quantity=9}",
            "current: {id=1, quantity=50}");
    assertThat(readStock()).containsExactly("1,50,1", "3,30,2");
    // On MariaDB a delete also locks its key as a value that a new foreign key could reference.
    assertThat(wrapped.readStatus().lockCount())
        .isEqualTo(engine.getDialectName().equals("mariadb") ? 3 : 2);
  }

  @Test
  void writeThatRestoresBeforeImageIsConflict() throws Exception {
    database.execute("UPDATE stock SET quantity = quantity + 1 WHERE id = 1");
    transaction.rollback();

    assertThat(wrapped.waitForConflictRows(transaction)).contains("current: {id=1, quantity=10}");
  }

  @Test
  void writeToAnotherColumnSurvivesUndo() throws Exception {
    database.execute("UPDATE stock SET depot = 7 WHERE id = 1");
    wrapped.rollBack(transaction);

    assertThat(readStock()).containsExactly("1,10,7", "2,20,2", "3,30,2");
  }

  @Test
  void conflictStaysParkedWhileOtherTransactionsSettle() throws Exception {
    database.execute("UPDATE stock SET quantity = 50 WHERE id = 1");
    transaction.rollback();
    wrapped.waitForConflict();
    database.execute("UPDATE stock SET quantity = 9 WHERE id = 1");
    GlobalTransaction other = wrapped.beginTransaction();
    wrapped.execute(other, "DELETE FROM stock WHERE id = 3");
    other.rollback();

    createWait().untilAsserted(() -> assertThat(readStock()).containsExactly("1,9,1", "3,30,2"));
    resolveConflict(UndoOrder.Mode.VERIFY);
    assertThat(readStock()).containsExactly("1,10,1", "2,20,2", "3,30,2");
  }

  @Test
  void restoreOverwritesChangedAndRecreatedRows() throws Exception {
    database.execute(
        "UPDATE stock SET quantity = 50 WHERE id = 1", "INSERT INTO stock VALUES (2, 0, 0)");
    transaction.rollback();
    resolveConflict(UndoOrder.Mode.RESTORE);

    assertThat(readStock()).containsExactly("1,10,1", "2,20,2", "3,30,2");
  }

  @Test
  void everyChangedRowIsReportedAndOnlyDatabaseShowsValues() throws Exception {
    wrapped.execute(transaction, "UPDATE stock SET quantity = 29 WHERE id = 3");
    database.execute("UPDATE stock SET quantity = 987654");
    transaction.rollback();

    assertThat(wrapped.waitForConflict()).contains("2 rows", "[quantity]").doesNotContain("987654");
    assertThat(wrapped.waitForConflictRows(transaction))
        .contains("current: {id=1, quantity=987654}", "current: {id=3, quantity=987654}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE stock SET quantity = 51 WHERE id = 1",
        "INSERT INTO stock VALUES (2, 0, 0)"
      })
  void restoreOverwritesNothingThatChangedAfterReport(String laterWrite) throws Exception {
    database.execute("UPDATE stock SET quantity = 50 WHERE id = 1");
    transaction.rollback();
    wrapped.waitForConflict();
    database.execute(laterWrite);
    List<String> unreportedRows = readStock();

    // A choice is accepted only once the one before it has parked the transaction again.
    for (UndoOrder.Mode mode :
        List.of(UndoOrder.Mode.RESTORE, UndoOrder.Mode.RESTORE, UndoOrder.Mode.VERIFY)) {
      submitChoice(mode);
    }
    assertThat(readStock()).isEqualTo(unreportedRows);
    resolveConflict(UndoOrder.Mode.RESTORE);
    assertThat(readStock()).containsExactly("1,10,1", "2,20,2", "3,30,2");
  }

  @Test
  void lateDuplicateOfTheUndoDoesNotExtendRestore() throws Exception {
    database.execute("UPDATE stock SET quantity = 50 WHERE id = 1");
    transaction.rollback();
    wrapped.waitForConflict();
    database.execute("INSERT INTO stock VALUES (2, 0, 0)");
    long term = Long.parseLong(database.queryRows("SELECT term FROM quorate_resource").get(0));
    var undo =
        new PhaseTwoBatch.Undo(transaction.getId(), List.of(), 2, PhaseTwoBatch.UndoMode.VERIFY);
    wrapped
        .getInstance()
        .applyBatch(new PhaseTwoBatch(term, List.of(), List.of(), List.of(undo), List.of()))
        .join();

    submitChoice(UndoOrder.Mode.RESTORE);

    assertThat(readStockOnceParkedOrSettled()).containsExactly("1,50,1", "2,0,0", "3,30,2");
  }

  @Test
  void restoreInsertsNoRowThatWasDeletedAfterReport() throws Exception {
    wrapped.execute(transaction, "INSERT INTO stock VALUES (2, 0, 0)");
    database.execute("UPDATE stock SET quantity = 50 WHERE id = 1");
    transaction.rollback();
    wrapped.waitForConflict();
    database.execute("DELETE FROM stock WHERE id = 2");

    submitChoice(UndoOrder.Mode.RESTORE);

    assertThat(readStockOnceParkedOrSettled()).containsExactly("1,50,1", "3,30,2");
  }

  @Test
  void keepResolvesUnreadableRecord() throws Exception {
    database.execute("UPDATE quorate_undo SET payload = " + chooseSql("x'09'", "'\\x09'", "x'09'"));
    transaction.rollback();

    assertThat(wrapped.waitForConflict()).contains("its version is 9");
    resolveConflict(UndoOrder.Mode.KEEP);
    assertThat(readStock()).containsExactly("1,9,1", "3,30,2");
  }

  @Test
  void uniqueValueTakenOutsideWrapperIsConflict() throws Exception {
    database.execute(
        "CREATE TABLE alias (id INT PRIMARY KEY, code INT UNIQUE)",
        "INSERT INTO alias VALUES (1, 987654)");
    wrapped.execute(transaction, "DELETE FROM alias WHERE id = 1");
    database.execute("INSERT INTO alias VALUES (2, 987654)");
    transaction.rollback();

    assertThat(wrapped.waitForConflict())
        .contains("alias cannot be restored")
        .doesNotContain("987654");
    assertThat(readStock()).containsExactly("1,9,1", "3,30,2");
  }

  @Test
  void undoNeverCascadesToRowOfAnotherWriter() throws Exception {
    database.execute(
        "CREATE TABLE purchase (id INT PRIMARY KEY)",
        "CREATE TABLE line (id INT PRIMARY KEY, purchase_id INT,"
            + " FOREIGN KEY (purchase_id) REFERENCES purchase (id) ON DELETE CASCADE)");
    wrapped.execute(
        transaction, "INSERT INTO purchase VALUES (1)", "INSERT INTO line VALUES (1, 1)");
    database.execute("INSERT INTO line VALUES (2, 1)");
    transaction.rollback();

    assertThat(wrapped.waitForConflictRows(transaction))
        .contains("Row {id=2} of", "line was written outside");
    assertThat(database.queryRows("SELECT id FROM line ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void undoNeverCascadesToRowWhoseReferenceAnotherWriterSet() throws Exception {
    database.execute(
        "CREATE TABLE purchase (id INT PRIMARY KEY)",
        "CREATE TABLE line (id INT PRIMARY KEY, purchase_id INT, quantity INT,"
            + " FOREIGN KEY (purchase_id) REFERENCES purchase (id) ON DELETE CASCADE)",
        "INSERT INTO line VALUES (1, NULL, 1)");
    wrapped.execute(transaction, "INSERT INTO purchase VALUES (1)", "UPDATE line SET quantity = 2");
    database.execute("UPDATE line SET purchase_id = 1");
    transaction.rollback();

    assertThat(wrapped.waitForConflict()).contains("line was written outside");
    assertThat(database.queryRows("SELECT * FROM line")).containsExactly("1,1,2");
  }

  @Test
  void restoreLeavesUpdatedRowDeletedAndRestoresOthers() throws Exception {
    database.execute("DELETE FROM stock WHERE id = 1");
    transaction.rollback();
    resolveConflict(UndoOrder.Mode.RESTORE);

    assertThat(readStock()).containsExactly("2,20,2", "3,30,2");
  }

  private List<String> readStockOnceParkedOrSettled() throws SQLException {
    createWait()
        .until(
            wrapped::readStatus, status -> status.conflictCount() > 0 || status.lockCount() == 0);
    return readStock();
  }

  private void submitChoice(UndoOrder.Mode mode) {
    createWait()
        .until(() -> TestCluster.resolveConflict(database.getName(), transaction.getId(), mode));
  }

  private void resolveConflict(UndoOrder.Mode mode) {
    submitChoice(mode);
    createWait().until(() -> QuorateSchema.listUndoRecords(database.getConnection()).isEmpty());
  }

  private List<String> readStock() throws SQLException {
    return database.queryRows("SELECT * FROM stock ORDER BY id");
  }
}
