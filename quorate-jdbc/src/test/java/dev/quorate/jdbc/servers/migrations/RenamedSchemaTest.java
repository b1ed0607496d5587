package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.servers.AccountService.createAccount;
import static dev.quorate.jdbc.servers.AccountService.readBalance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.phasetwo.RecordRepair;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.undo.UndoEncoding;
import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.protocol.wire.UndoOrder;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** A database with a pending undo moves to another schema. SQLite has only one schema name. */
@ParameterizedClass
@MethodSource("listEngines")
final class RenamedSchemaTest {
  private static final String DEBIT_SQL =
      "UPDATE %s.account SET balance = balance - 10 WHERE id = 1";

  @Parameter Engine engine;
  private ScratchDatabase previous;
  private ScratchDatabase copy;
  private String resourceName;

  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE);
  }

  @BeforeEach
  void createDatabases() throws Exception {
    previous = new ScratchDatabase(engine);
    copy = new ScratchDatabase(engine);
    resourceName = previous.getName();
    createAccount(previous.getUrl());
    createAccount(copy.getUrl());
  }

  @AfterEach
  void dropDatabases() throws Exception {
    previous.close();
    copy.close();
  }

  @Test
  void undoReachesTheCopyIfAnotherResourceHasThePreviousName() throws Exception {
    try (AccountService first = startService(previous)) {
      GlobalTransaction transaction = first.debitAccount();
      moveDatabase(first);
      previous.execute("UPDATE quorate_resource SET resource_name = 'other'");

      assertUndoneInCopy(transaction);
    }
  }

  @Test
  void undoReachesTheCopyIfThePreviousSchemaHasNoResourceTable() throws Exception {
    try (AccountService first = startService(previous)) {
      GlobalTransaction transaction = first.debitAccount();
      moveDatabase(first);
      previous.execute("DROP TABLE quorate_resource");

      assertUndoneInCopy(transaction);
    }
  }

  @Test
  void recordWithoutHomeSchemaIsUndoneInTheCopyOfAVisibleOriginal() throws Exception {
    try (AccountService first = startService(previous)) {
      GlobalTransaction transaction = first.debitAccount();
      removeHomeSchemaFromRecord();
      moveDatabase(first);

      assertUndoneInCopy(transaction);
    }
  }

  @Test
  void recordWithoutHomeSchemaIsNotUndoneInAnotherResource() throws Exception {
    try (AccountService first = startService(previous)) {
      GlobalTransaction transaction = first.debitAccount();
      removeHomeSchemaFromRecord();
      moveDatabase(first);
      previous.execute("UPDATE quorate_resource SET resource_name = 'other'");

      try (AccountService second = startService(copy)) {
        assertParked(transaction);
        assertThatThrownBy(second::debitAccount).hasMessageContaining("was named " + resourceName);
        assertThatThrownBy(() -> repairCopy(transaction))
            .hasMessageContaining("may not be the one that the branch wrote");
      }
      assertThat(readBalance(previous.getUrl())).isEqualTo(90);
    }
  }

  @Test
  void recordWithoutHomeSchemaIsNotUndoneInAnOriginalWithoutResourceTable() throws Exception {
    try (AccountService first = startService(previous)) {
      GlobalTransaction transaction = first.debitAccount();
      removeHomeSchemaFromRecord();
      moveDatabase(first);
      previous.execute("DROP TABLE quorate_resource");

      try (AccountService ignored = startService(copy)) {
        assertParked(transaction);
      }
      assertThat(readBalance(previous.getUrl())).isEqualTo(90);
    }
  }

  @Test
  void secondSchemaOfAMovedRecordIsUndoneOnlyByTheOperator() throws Exception {
    try (ScratchDatabase secondSchema = new ScratchDatabase(engine);
        AccountService first = startService(previous)) {
      createAccount(secondSchema.getUrl());
      GlobalTransaction transaction =
          first.prepareWrite(DEBIT_SQL.formatted(secondSchema.getName()));
      moveDatabase(first);

      try (AccountService second = startService(copy)) {
        assertParked(transaction);
        assertThat(readBalance(secondSchema.getUrl())).isEqualTo(90);

        repairCopy(transaction);
        TestCluster.resolveConflict(resourceName, transaction.getId(), UndoOrder.Mode.KEEP);
        TestCluster.waitUntilIdle(resourceName);

        assertThat(readBalance(secondSchema.getUrl())).isEqualTo(100);
        second.debitAccount().commit();
      }
    }
  }

  @Test
  void tablesThatStayedInThePreviousSchemaAreUndoneOnlyByTheOperator() throws Exception {
    try (AccountService first = startService(previous)) {
      GlobalTransaction transaction = first.debitAccount();
      moveDatabase(first);
      copy.execute("DROP TABLE account");
      previous.execute("DROP TABLE quorate_resource");

      try (AccountService ignored = startService(copy)) {
        assertParked(transaction);
        assertThat(readBalance(previous.getUrl())).isEqualTo(90);

        repairCopy(transaction);
      }
      assertThat(readBalance(previous.getUrl())).isEqualTo(100);
    }
  }

  @Test
  void secondSchemaIsNotMistakenForTheNewHomeSchema() throws Exception {
    try (AccountService first = startService(previous)) {
      GlobalTransaction transaction = first.prepareWrite(DEBIT_SQL.formatted(copy.getName()));
      moveDatabase(first);

      try (AccountService ignored = startService(copy)) {
        assertParked(transaction);
      }
      assertThat(readBalance(copy.getUrl())).isEqualTo(100);
    }
  }

  @Test
  void undoReachesSecondSchemaThatAnotherResourceHasTriedToUse() throws Exception {
    try (AccountService first = startService(previous)) {
      GlobalTransaction transaction = first.prepareWrite(DEBIT_SQL.formatted(copy.getName()));
      assertThat(catchThrowable(() -> new AccountService(copy.getName(), copy.getUrl()).close()))
          .hasMessageContaining("resource " + resourceName + " of cluster");

      transaction.rollback();
      WrappedDatabase.createWait()
          .until(
              () -> TestCluster.readStatus(resourceName),
              status -> status.conflictCount() > 0 || status.lockCount() == 0);

      assertThat(TestCluster.readStatus(resourceName).conflictCount()).as("conflicts").isZero();
      assertThat(readBalance(copy.getUrl())).isEqualTo(100);
    }
  }

  @Test
  void secondSchemaHasOneWritingResource() throws Exception {
    try (ScratchDatabase third = new ScratchDatabase(engine);
        AccountService first = startService(previous);
        AccountService other = new AccountService(third.getName(), third.getUrl())) {
      first.prepareWrite(DEBIT_SQL.formatted(copy.getName())).commit();

      assertThat(catchThrowable(() -> other.prepareWrite(DEBIT_SQL.formatted(copy.getName()))))
          .hasMessageContaining("resource " + resourceName + " of cluster");
      assertThat(readBalance(copy.getUrl())).isEqualTo(90);
    }
  }

  @Test
  void refusalOfAnUnclaimedSchemaHasTheStatementsThatClaimIt() throws Exception {
    startService(previous).close();
    String sql = DEBIT_SQL.formatted(copy.getName());
    try (AccountService first =
        new AccountService(
            resourceName, previous.getUrl(), DataSourceOptions.builder().skipTableCreation())) {
      String refusal = catchThrowable(() -> first.prepareWrite(sql)).getMessage();

      copy.execute(refusal.substring(refusal.indexOf("CREATE TABLE")).split("; "));

      first.prepareWrite(sql).commit();
      assertThat(readBalance(copy.getUrl())).isEqualTo(90);
    }
  }

  /** The other resource has its own global locks, so its writes do not wait for the decision. */
  @Test
  void undoKeepsWritesOfTheResourceThatItsSecondSchemaHasBecome() throws Exception {
    try (AccountService first = new AccountService(resourceName, previous.getUrl())) {
      GlobalTransaction transaction = first.prepareWrite(DEBIT_SQL.formatted(copy.getName()));
      copy.execute("DROP TABLE quorate_owner"); // Release 0.3 claims no schema.
      try (AccountService other = new AccountService(copy.getName(), copy.getUrl())) {
        other.prepareWrite("UPDATE account SET balance = 0").commit();
        other.prepareWrite("UPDATE account SET balance = 90").commit();
        TestCluster.waitUntilIdle(copy.getName());
      }

      transaction.rollback();
      WrappedDatabase.createWait()
          .until(
              () -> TestCluster.readStatus(resourceName),
              status -> status.conflictCount() > 0 || status.lockCount() == 0);

      assertThat(readBalance(copy.getUrl())).isEqualTo(90);
    }
  }

  /** The undo of a debit adds its amount without a comparison, so it succeeds in any schema. */
  private AccountService startService(ScratchDatabase database) throws SQLException {
    return new AccountService(
        resourceName,
        database.getUrl(),
        DataSourceOptions.builder().addReservableColumn("account", "balance", 0));
  }

  private void moveDatabase(AccountService first) throws Exception {
    first.dataSource.close();
    Throwable refusal = catchThrowable(() -> startService(copy));
    copy.execute(
        "UPDATE account SET balance = " + readBalance(previous.getUrl()),
        "INSERT INTO quorate_undo SELECT * FROM " + previous.getName() + ".quorate_undo");
    TestCluster.rebindResource(resourceName, refusal.getMessage());
  }

  /** Converts the only record to the format of release 0.2. */
  private void removeHomeSchemaFromRecord() throws SQLException {
    byte[] payload =
        Queries.queryRows(
                previous.getConnection(),
                "SELECT payload FROM quorate_undo",
                row -> row.getBytes(1))
            .get(0);
    try (PreparedStatement update =
        previous.getConnection().prepareStatement("UPDATE quorate_undo SET payload = ?")) {
      update.setBytes(1, UndoEncoding.encodeRecord(UndoEncoding.decodeRecord(payload)));
      update.executeUpdate();
    }
  }

  private void repairCopy(GlobalTransaction transaction) throws SQLException {
    try (RecordRepair repair = new RecordRepair(copy.createDataSource(""), resourceName)) {
      repair.resolveRecords(transaction.getId(), Resolution.ROLLBACK);
    }
  }

  private void assertUndoneInCopy(GlobalTransaction transaction) throws Exception {
    try (AccountService second = startService(copy)) {
      assertThatThrownBy(second::debitAccount).hasMessageContaining("was named " + resourceName);
      transaction.rollback();
      TestCluster.waitUntilIdle(resourceName);

      assertThat(readBalance(copy.getUrl())).isEqualTo(100);
      assertThat(readBalance(previous.getUrl())).isEqualTo(90);
      second.debitAccount().commit();
    }
  }

  private void assertParked(GlobalTransaction transaction) throws Exception {
    transaction.rollback();
    WrappedDatabase.createWait()
        .until(
            () -> TestCluster.readStatus(resourceName),
            status -> status.conflictCount() > 0 || status.lockCount() == 0);
    assertThat(TestCluster.readStatus(resourceName).conflictCount()).isEqualTo(1);
  }
}
