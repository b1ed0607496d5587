package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.servers.AccountService.createAccount;
import static dev.quorate.jdbc.servers.AccountService.readBalance;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.phasetwo.RecordRepair;
import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import dev.quorate.protocol.wire.UndoOrder;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which database a resource's name stands for. */
@ParameterizedClass
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
final class DatabaseIdentityTest {
  @Parameter Engine engine;
  private ScratchDatabase database;
  private ScratchDatabase otherDatabase;
  private String name;

  @BeforeEach
  void createDatabases() throws Exception {
    database = new ScratchDatabase(engine);
    otherDatabase = new ScratchDatabase(engine);
    name = database.getName();
    createAccount(database.getUrl());
    createAccount(otherDatabase.getUrl());
  }

  @AfterEach
  void dropDatabases() throws Exception {
    database.close();
    otherDatabase.close();
  }

  @Test
  void secondDatabaseIsRefusedUntilAnOperatorRebindsAndThenTheFirstIs() throws Exception {
    try (AccountService first = new AccountService(name, database.getUrl())) {
      first.debitAccount().rollback();
      Throwable refusal = catchThrowable(() -> new AccountService(name, otherDatabase.getUrl()));
      assertThat(refusal).hasMessageContaining("quorate resources rebind " + name);
      assertThat(otherDatabase.queryRows("SELECT * FROM quorate_resource")).isEmpty();
      TestCluster.waitUntilIdle(name);

      TestCluster.rebindResource(name, refusal.getMessage());

      assertThatThrownBy(first::debitAccount).hasMessageContaining("WRONG_DATABASE");
      try (AccountService second = new AccountService(name, otherDatabase.getUrl())) {
        second.debitAccount().commit();
        second.debitAccount().rollback();
        TestCluster.waitUntilIdle(name);
      }
      assertThat(readBalance(database.getUrl())).isEqualTo(100);
      assertThat(readBalance(otherDatabase.getUrl())).isEqualTo(90);
    }
  }

  @Test
  void undoOfAVotedBranchWithoutARowIsParked() throws Exception {
    try (AccountService service = new AccountService(name, database.getUrl())) {
      GlobalTransaction transaction = service.debitAccount();
      database.execute("DELETE FROM quorate_undo");

      transaction.rollback();

      createWait().until(() -> TestCluster.readStatus(name).conflictCount() == 1);
      assertThat(TestCluster.readStatus(name).lockCount()).isPositive();
      assertThat(TestCluster.resolveConflict(name, transaction.getId(), UndoOrder.Mode.KEEP))
          .isTrue();
      TestCluster.waitUntilIdle(name);
    }
  }

  @Test
  void backupThatIsRestoredIntoTheRunningServerStopsWritesUntilARebind() throws Exception {
    try (AccountService service = new AccountService(name, database.getUrl())) {
      service.debitAccount().commit();
      TestCluster.waitUntilIdle(name);
      GlobalTransaction undecided = service.debitAccount();

      // A checkpoint that is being stored can overwrite one attempt.
      String failure =
          createWait()
              .until(
                  () -> {
                    database.execute("UPDATE quorate_checkpoint SET log_index = 1");
                    return String.valueOf(TestCluster.readStatus(name).lastFailure());
                  },
                  text -> text.contains("lacks commits"));
      undecided.commit();

      assertThatThrownBy(service::debitAccount).hasMessageContaining("lacks commits");
      TestCluster.rebindResource(name, failure);
      service.debitAccount().commit();
      assertThat(readBalance(database.getUrl())).isEqualTo(70);
    }
  }

  @Test
  void backupThatIsRestoredUnderAnIdleInstanceTakesNoWrite() throws Exception {
    try (AccountService service = new AccountService(name, database.getUrl())) {
      createWait().until(() -> !readCheckpoints().isEmpty());

      database.execute("UPDATE quorate_checkpoint SET log_index = 1");

      createWait()
          .until(
              () ->
                  String.valueOf(TestCluster.readStatus(name).lastFailure())
                      .contains("lacks commits"));
      assertThatThrownBy(service::debitAccount).hasMessageContaining("lacks commits");
    }
  }

  @Test
  void restoredDatabaseIsRepairedWhileItIsRefusedAndThenRebound() throws Exception {
    List<String> tables = List.of("account", "quorate_undo", "quorate_checkpoint");
    GlobalTransaction transaction;
    try (AccountService service = new AccountService(name, database.getUrl())) {
      transaction = service.debitAccount();
      for (String table : tables) {
        database.execute("CREATE TABLE backup_%1$s AS SELECT * FROM %1$s".formatted(table));
      }
      // The second new checkpoint follows the report of the first.
      for (int count = 0; count < 2; count++) {
        List<String> checkpoint = readCheckpoints();
        createWait().until(() -> !readCheckpoints().equals(checkpoint));
      }
      transaction.rollback();
      TestCluster.waitUntilIdle(name);
    }
    for (String table : tables) {
      database.execute(
          "DELETE FROM " + table, "INSERT INTO %1$s SELECT * FROM backup_%1$s".formatted(table));
    }

    Throwable refusal = catchThrowable(() -> new AccountService(name, database.getUrl()));
    assertThat(refusal).hasMessageContaining("lacks commits");
    try (RecordRepair repair = new RecordRepair(database.createDataSource(""), name)) {
      repair.resolveRecords(transaction.getId(), Resolution.ROLLBACK);
    }
    TestCluster.rebindResource(name, refusal.getMessage());

    try (AccountService service = new AccountService(name, database.getUrl())) {
      service.debitAccount().commit();
    }
    assertThat(readBalance(database.getUrl())).isEqualTo(90);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void copyFromJustBeforeASettledOrderIsRefused(boolean commits) throws Exception {
    String checkpoint;
    try (AccountService service = new AccountService(name, database.getUrl())) {
      service.debitAccount().commit();
      TestCluster.waitUntilIdle(name);
      GlobalTransaction transaction = service.debitAccount();
      checkpoint = readCheckpoints().get(0);
      if (commits) {
        transaction.commit();
      } else {
        transaction.rollback();
      }
      TestCluster.waitUntilIdle(name);
    }
    database.execute("UPDATE quorate_checkpoint SET log_index = " + checkpoint);

    assertThatThrownBy(() -> new AccountService(name, database.getUrl()))
        .hasMessageContaining("lacks commits");
  }

  @Test
  void databaseOfTheFirstReleaseGetsItsCheckpointTable() throws Exception {
    new AccountService(name + "-old", database.getUrl()).close();
    database.execute(
        "DROP TABLE quorate_checkpoint",
        "UPDATE quorate_resource SET resource_name = '" + name + "'");

    assertThatThrownBy(
            () ->
                new AccountService(
                    name, database.getUrl(), DataSourceOptions.builder().skipTableCreation()))
        .hasMessageContainingAll("quorate_checkpoint", "quorate schema");
    try (AccountService service = new AccountService(name, database.getUrl())) {
      service.debitAccount().rollback();
      TestCluster.waitUntilIdle(name);
      assertThat(readBalance(database.getUrl())).isEqualTo(100);
    }
  }

  @Test
  void failedBatchIsReportedWithoutTheErrorTextOfTheDatabase() throws Exception {
    try (AccountService ignored = new AccountService(name, database.getUrl())) {
      database.execute("DROP TABLE quorate_checkpoint");

      createWait()
          .untilAsserted(
              () ->
                  assertThat(TestCluster.readStatus(name).lastFailure())
                      .contains("SQLSTATE")
                      .doesNotContain("quorate_checkpoint"));
    }
  }

  @Test
  void tccStoreSharesItsNameWithNoOtherStoreOrDataSource() throws Exception {
    try (QuorateClient client = TestCluster.connectClient();
        TccParticipant ignored = startParticipant(client, database)) {
      assertThatThrownBy(() -> startParticipant(client, otherDatabase))
          .hasMessageContaining("WRONG_DATABASE");
      assertThatThrownBy(() -> new AccountService(name, database.getUrl()))
          .hasMessageContaining("WRONG_DATABASE");
    }
  }

  private TccParticipant startParticipant(QuorateClient client, ScratchDatabase storage)
      throws SQLException {
    return TccParticipant.start(
        client,
        JdbcTccStore.open(name, storage.createDataSource("")),
        List.of(),
        TccOptions.DEFAULTS);
  }

  private List<String> readCheckpoints() throws Exception {
    return database.queryRows(
        "SELECT log_index FROM quorate_checkpoint WHERE resource_name NOT LIKE '~%'");
  }
}
