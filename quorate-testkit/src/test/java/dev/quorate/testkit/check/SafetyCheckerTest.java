package dev.quorate.testkit.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.DatabaseEntry;
import dev.quorate.testkit.history.Ending;
import dev.quorate.testkit.history.OutcomeRecord;
import dev.quorate.testkit.history.ProbeRecord;
import dev.quorate.testkit.history.TransactionResult;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.participant.sql.DatabaseSync;
import dev.quorate.testkit.participant.sql.SqlDatabase;
import dev.quorate.testkit.participant.sql.SqlSettings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The checks that need no audit trail. */
class SafetyCheckerTest {
  private static final ParticipantSettings SETTINGS = new ParticipantSettings(false, false);

  @TempDir Path directory;
  private HistoryFixture history;

  @BeforeEach
  void createHistory() {
    history = new HistoryFixture(directory);
  }

  @Test
  void halfAppliedCheckoutInSqliteViolatesAtomicity() throws SQLException {
    history.addCheckout(1, Ending.COMMIT, TransactionResult.COMMITTED);
    history.saveHistory();
    SafetyChecker checker = new SafetyChecker(HistoryFixture.CATALOG, SETTINGS, directory);
    exportSqliteDatabase(HistoryFixture.ORDERS, "orders", "INSERT INTO orders VALUES (1, 1)");

    exportSqliteDatabase(
        HistoryFixture.STOCK, "applied", "UPDATE stock SET amount = 1 WHERE id = 0");
    assertThat(checker.checkAll().violationCounts()).isEmpty();

    exportSqliteDatabase(
        HistoryFixture.STOCK, "unapplied", "UPDATE stock SET amount = 2 WHERE id = 0");
    assertThat(checker.checkAll().examples())
        .containsExactly(
            "check 2, stock-00: row 0 of stock is 2, expected 1",
            "check 1, stock-00: transaction 0000000000000001 committed, but row 0 of stock does not match that outcome of branch 1");

    exportSqliteDatabase(
        HistoryFixture.STOCK,
        "deleted",
        "UPDATE stock SET amount = 1 WHERE id = 0",
        "DELETE FROM stock WHERE id = 2");
    assertThat(checker.checkAll().examples())
        .containsExactly("check 2, stock-00: row 2 of stock is absent, expected 2");
  }

  @Test
  void consistentHistoryPassesAndReportsTheFirstRow() {
    history.addCheckout(1, Ending.COMMIT, TransactionResult.COMMITTED);
    history.addCheckout(2, Ending.ROLLBACK, TransactionResult.ROLLED_BACK);
    history.addOrderRow(1);
    history.setStock(1);

    CheckResult result = history.checkHistory(SETTINGS);

    assertThat(result.violationCounts()).isEmpty();
    assertThat(result.firstRowValues()).isEqualTo(Map.of("stock", 1L));
  }

  @Test
  void remainingBranchOfRollbackViolatesAtomicity() {
    history.addCheckout(1, Ending.ROLLBACK, TransactionResult.ROLLED_BACK);
    history.addOrderRow(1);
    assertViolations(SafetyCheck.ATOMICITY, SafetyCheck.REPLAY);
  }

  @Test
  void branchAppliedTwiceViolatesAtomicity() {
    history.addCommit(1, 0, 10, HistoryFixture.createDebit(BranchResult.SUCCEEDED));
    history.setStock(0);
    assertViolations(SafetyCheck.ATOMICITY, SafetyCheck.REPLAY);
  }

  @Test
  void unknownReplyIsJudgedByTheQueriedOutcome() {
    history.addCheckout(1, Ending.COMMIT, TransactionResult.UNKNOWN);
    assertViolations(SafetyCheck.ATOMICITY);

    history.outcomes.add(new OutcomeRecord(1, TransactionResult.COMMITTED));
    assertViolations(SafetyCheck.ATOMICITY, SafetyCheck.REPLAY);

    history.addOrderRow(1);
    history.setStock(1);
    assertViolations();
  }

  @Test
  void contradictingRepliesViolateAtomicity() {
    history.addCheckout(1, Ending.COMMIT, TransactionResult.ROLLED_BACK);
    history.outcomes.add(new OutcomeRecord(1, TransactionResult.COMMITTED));
    assertViolations(SafetyCheck.ATOMICITY);
  }

  @ParameterizedTest
  @CsvSource({"ROLLED_BACK, 31, true", "ROLLED_BACK, 29, false", "UNKNOWN, 31, false"})
  void onlyAKnownOutcomeMayExpireAndOnlyAfterTheRetention(
      TransactionResult result, long replyTimeS, boolean isValid) {
    history.addCheckout(1, Ending.COMMIT, result);
    history.outcomes.add(new OutcomeRecord(1, TransactionResult.UNKNOWN, replyTimeS * 1_000_000));
    if (isValid) {
      assertViolations();
    } else {
      assertViolations(SafetyCheck.ATOMICITY);
    }
  }

  @Test
  void retentionOfACommitStartsAtItsRequest() {
    history.addCommit(1, 0, 900_000);
    history.outcomes.add(new OutcomeRecord(1, TransactionResult.UNKNOWN, 30_500_000));
    assertViolations(SafetyCheck.ATOMICITY);
  }

  @Test
  void unansweredQueryOfAKnownOutcomeViolatesAtomicity() {
    history.addCheckout(1, Ending.COMMIT, TransactionResult.ROLLED_BACK);
    history.outcomes.add(new OutcomeRecord(1, TransactionResult.UNKNOWN));
    assertViolations(SafetyCheck.ATOMICITY);
  }

  @Test
  void commitAfterRollbackRequestViolatesAtomicity() {
    history.addTransaction(1, 0, 10, Ending.ROLLBACK, TransactionResult.COMMITTED);
    assertViolations(SafetyCheck.ATOMICITY);
  }

  @Test
  void idIssuedTwiceViolatesAtomicity() {
    history.addRollback(1, 0, 10);
    history.addRollback(1, 20, 30);
    assertViolations(SafetyCheck.ATOMICITY);
  }

  @Test
  void oversoldRowViolatesReplay() {
    for (long id = 1; id <= 3; id++) {
      history.addCommit(
          id, id * 10, id * 10 + 5, HistoryFixture.createDebit(BranchResult.SUCCEEDED));
    }
    history.setStock(-1);
    assertViolations(SafetyCheck.REPLAY);
  }

  @Test
  void absoluteUpdatesReplayInTheOrderOfCommitRequests() {
    history.addCommit(1, 0, 30, HistoryFixture.createUpdate(100));
    history.addCommit(2, 10, 20, HistoryFixture.createUpdate(200));
    history.setStock(100);
    assertViolations();

    history.setStock(200);
    assertThat(history.checkHistory(SETTINGS).violationCounts()).containsKey(SafetyCheck.REPLAY);
  }

  @ParameterizedTest
  @EnumSource(names = {"COMMITTED", "UNKNOWN"})
  void abandonedTransactionThatDoesNotRollBackViolatesTimeout(TransactionResult outcome) {
    history.addTransaction(1, 0, 10, Ending.ABANDON, TransactionResult.UNKNOWN);
    history.outcomes.add(new OutcomeRecord(1, outcome));
    assertViolations(SafetyCheck.TIMEOUT);
  }

  @Test
  void commitOverOneHundredMillisecondsLateViolatesTimeout() {
    long limitUs = HistoryFixture.TIMEOUT_MS * 1_000L + 100_000;
    history.addCommit(1, 0, limitUs);
    assertViolations();

    history.addCommit(2, 0, limitUs + 1);
    assertViolations(SafetyCheck.TIMEOUT);
  }

  @Test
  void remainingUndoRecordViolatesCleanup() {
    history.stockDatabase.add(new DatabaseEntry.UndoRecord(1));
    assertViolations(SafetyCheck.CLEANUP);
  }

  @Test
  void refusedOrMissingProbeViolatesCleanup() {
    history.addCheckout(1, Ending.ROLLBACK, TransactionResult.ROLLED_BACK);
    history.probes.clear();
    assertViolations(SafetyCheck.CLEANUP);

    history.probes.add(new ProbeRecord(HistoryFixture.STOCK, 0, BranchResult.LOCK_REFUSED));
    assertViolations(SafetyCheck.CLEANUP);
  }

  @Test
  void databaseThatWasNotExportedFails() throws IOException {
    history.saveHistory();
    Files.delete(directory.resolve("stock-00.database"));
    assertThat(
            new SafetyChecker(HistoryFixture.CATALOG, SETTINGS, directory)
                .checkAll()
                .violationCounts())
        .containsOnlyKeys(SafetyCheck.REPLAY);
  }

  @Test
  void rejectionIsValidOnlyIfCommittedAndConcurrentDebitsExhaustTheRow() {
    history.addCommit(1, 0, 10, HistoryFixture.createDebit(BranchResult.SUCCEEDED));
    history.addRollback(2, 20, 30, HistoryFixture.createDebit(BranchResult.REJECTED));
    history.addCommit(3, 40, 70, HistoryFixture.createDebit(BranchResult.SUCCEEDED));
    history.addRollback(4, 50, 60, HistoryFixture.createDebit(BranchResult.REJECTED));
    history.addRollback(5, 80, 90, HistoryFixture.createDebit(BranchResult.REJECTED));
    history.setStock(0);

    assertThat(history.checkHistory(SETTINGS).invalidRejectionIds()).containsExactly(2L);
  }

  private void assertViolations(SafetyCheck... checks) {
    assertThat(history.checkHistory(SETTINGS).violationCounts().keySet())
        .containsExactlyInAnyOrder(checks);
  }

  private void exportSqliteDatabase(int databaseIndex, String fileName, String... statements)
      throws SQLException {
    String url = SqlDatabase.formatSqliteUrl(directory.resolve(fileName + " #1.db"));
    SqlDatabase database =
        new SqlDatabase(
            HistoryFixture.CATALOG,
            databaseIndex,
            url,
            new SqlSettings(SETTINGS, DatabaseSync.NORMAL));
    database.createTables();
    try (Connection connection = DriverManager.getConnection(url);
        var statement = connection.createStatement()) {
      for (String sql : statements) {
        statement.execute(sql);
      }
    }
    database.exportContent(directory);
  }
}
