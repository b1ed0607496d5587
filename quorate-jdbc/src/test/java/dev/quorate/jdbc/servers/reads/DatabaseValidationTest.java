package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.servers.StockService.assertUnreadable;
import static dev.quorate.jdbc.servers.StockService.readQuantity;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static dev.quorate.jdbc.servers.reads.UndecidedWriteTest.assertSerializationFailure;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.core.Resolution;
import dev.quorate.jdbc.internal.phasetwo.RecordRepair;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.undo.UndoEncoding;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.internal.undo.UndoScanner;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.StockService;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.protocol.Limits;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** Interleavings of a writer with the queries of an instance whose checks get no reply (V9). */
@ParameterizedClass
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
class DatabaseValidationTest {
  private static final int IDLE_ID = 4;

  @Parameter Engine engine;

  private ScratchDatabase database;
  private StockService writer;
  private StockService reader;

  @BeforeEach
  void startServices() throws Exception {
    database = new ScratchDatabase(engine);
    StockService.createStock(database.getUrl());
    writer =
        new StockService(
            TestCluster.connectClient(),
            database.getName(),
            database.getUrl(),
            StockService.createOptions());
    startReader(StockService.createOptions());
  }

  @AfterEach
  void stopServices() throws Exception {
    reader.close();
    writer.close();
    database.close();
  }

  @Test
  void queryCostsOneSummaryAndNoCheckUntilTheProbeIsAnswered() throws Exception {
    writer.prepareUpdate(1, 7);
    writer.prepareWrite("DELETE FROM stock WHERE id = 2");
    writer.close();
    readIdleRow();
    reader.resetCounts();

    for (int count = 0; count < 20; count++) {
      readIdleRow();
    }
    assertThat(reader.queries.count).hasValue(20);
    assertThat(reader.summaries.count).hasValue(20);
    assertUnreadable(reader.dataSource, 2);
    assertThat(reader.listings.count).hasValue(0);
    assertThat(reader.checkCount).hasValue(0);

    reader.releaseCheckReplies();
    waitUntilChecksResume();
  }

  @Test
  void queryDoesNotShareAScanThatPrecedesItsSnapshot() throws Exception {
    var laterRead = new FutureTask<>(() -> readQuantity(reader.dataSource, 1));
    GlobalTransaction transaction = writer.prepareUpdate(1, 7);
    writer.close();
    StockService.Action localCommit = delayLocalCommit(transaction);
    readIdleRow();
    reader.summaries.runAfterNext(
        () -> {
          localCommit.run();
          reader.resetCounts();
          Thread thread = new Thread(laterRead);
          thread.start();
          createWait()
              .until(
                  () ->
                      reader.queries.count.get() == 1 && thread.getState() == Thread.State.WAITING);
        });

    readIdleRow();

    // The third summary follows the listing and the query's first wait.
    createWait().until(() -> laterRead.isDone() || reader.summaries.count.get() >= 3);
    assertThat(laterRead).isNotDone();
    laterRead.cancel(true);
  }

  @Test
  void listingIsNotReusedForOtherRecordsOfEqualCountAndMaximum() throws Exception {
    GlobalTransaction delayed = writer.prepareUpdate(1, 7);
    GlobalTransaction deleted = writer.prepareUpdate(2, 7);
    writer.prepareUpdate(3, 7);
    writer.close();
    StockService.Action localCommit = delayLocalCommit(delayed);
    assertThat(readQuantity(reader.dataSource, 1)).isEqualTo(10);

    localCommit.run();
    database.execute("DELETE FROM quorate_undo WHERE transaction_id = " + deleted.getId());

    assertUnreadable(reader.dataSource, 1);
  }

  @Test
  void queryIsRepeatedAfterAnUndoWhoseBarrierIsDeleted() throws Exception {
    GlobalTransaction transaction = writer.prepareUpdate(1, 7);
    readIdleRow();
    reader.queries.runAfterNext(
        () -> {
          transaction.rollback();
          createWait().until(() -> database.queryRows("SELECT 1 FROM quorate_undo").isEmpty());
        });

    assertThat(readQuantity(reader.dataSource, 1)).isEqualTo(10);
  }

  /** An instance that stops between an undo and its checkpoint leaves this state. */
  @Test
  void queryIsRepeatedAfterAnUndoWithoutACheckpoint() throws Exception {
    writer.prepareUpdate(1, 7);
    writer.close();
    readIdleRow();
    reader.queries.runAfterNext(this::applyUndo);

    assertThat(readQuantity(reader.dataSource, 1)).isEqualTo(10);
  }

  @Test
  void queryIsRepeatedAfterAnUndoThatKeepsTheBarrierCount() throws Exception {
    writer.prepareUpdate(1, 7);
    writer.close();
    database.execute("INSERT INTO quorate_undo VALUES (1, 1, 1, NULL)");
    readIdleRow();
    reader.queries.runAfterNext(
        () -> {
          database.execute("DELETE FROM quorate_undo WHERE payload IS NULL");
          applyUndo();
        });

    assertThat(readQuantity(reader.dataSource, 1)).isEqualTo(10);
  }

  @Test
  void queryIsRepeatedAfterAnUndoBetweenTheSummaryAndTheListing() throws Exception {
    GlobalTransaction transaction = writer.prepareUpdate(1, 7);
    writer.close();
    StockService.Action localCommit = delayLocalCommit(transaction);
    readIdleRow();
    localCommit.run();
    reader.summaries.runAfterNext(this::applyUndo);

    assertThat(readQuantity(reader.dataSource, 1)).isEqualTo(10);
  }

  @Test
  void queryIsRepeatedAfterARollbackByAnOperator() throws Exception {
    GlobalTransaction transaction = writer.prepareUpdate(1, 7);
    writer.close();
    readIdleRow();
    reader.queries.runAfterNext(
        () -> {
          try (var repair = new RecordRepair(database.createDataSource(""), database.getName())) {
            repair.resolveRecords(transaction.getId(), Resolution.ROLLBACK);
          }
        });

    assertThat(readQuantity(reader.dataSource, 1)).isEqualTo(10);
  }

  @Test
  void waitEndsWhenAnotherInstanceSettlesTheCommit() throws Exception {
    GlobalTransaction transaction = writer.prepareUpdate(1, 7);
    reader.listings.runAfterNext(transaction::commit);

    assertThat(readQuantity(reader.dataSource, 1)).isEqualTo(7);
  }

  @Test
  void openSnapshotIsValidatedAgainstItsOwnRecords() throws Exception {
    writer.prepareUpdate(1, 7);
    writer.close();
    try (Connection connection = reader.dataSource.getConnection()) {
      if (engine != Engine.SQLITE) {
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      }
      connection.setAutoCommit(false);
      assertThat(readQuantity(connection, 2, 0)).isEqualTo(10);
      applyUndo();

      assertThat(readQuantity(connection, 3, 0)).isEqualTo(10);
      assertUnreadable(connection, 1);
    }
  }

  @Test
  void snapshotOfAQueryWithoutACheckHasNoStateBetweenTwoBranches() throws Exception {
    GlobalTransaction transfer = writer.prepareUpdate(1, 7);
    readIdleRow();
    try (Connection report = reader.dataSource.getConnection()) {
      if (engine != Engine.SQLITE) {
        report.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      }
      report.setAutoCommit(false);
      assertThat(readQuantity(report, 2, 0)).isEqualTo(10);
      commitCredit(transfer);
      reader.releaseCheckReplies();
      waitUntilChecksResume();

      assertSerializationFailure(() -> readQuantity(report, 1, 0));
    }
  }

  @Test
  void manyQueriesOfOneSnapshotIgnoreAnUnrelatedRecord() throws Exception {
    writer.prepareUpdate(1, 7);
    readIdleRow();
    try (Connection report = reader.dataSource.getConnection()) {
      if (engine != Engine.SQLITE) {
        report.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      }
      report.setAutoCommit(false);

      for (int index = 0; index < 2 * Limits.MAX_RELATED_KEY_COUNT; index++) {
        assertThat(readQuantity(report, 100 + index, 0)).isZero();
      }
    }
  }

  @Test
  void poolOfOneConnectionSuffices() throws Exception {
    reader.close();
    startReader(StockService.createOptions().borrowPhaseTwoConnectionPerBatch());
    reader.pool.getHikariConfigMXBean().setMaximumPoolSize(1);
    reader.pool.getHikariPoolMXBean().softEvictConnections();
    writer.prepareUpdate(1, 7);

    readIdleRow();
    assertUnreadable(reader.dataSource, 1);
  }

  @Test
  void largeRecordMatchesOnlyItsOwnRows() throws Exception {
    writer.prepareWrite(
        IntStream.range(100, 400)
            .mapToObj(id -> "(" + id + ", 7)")
            .collect(joining(", ", "INSERT INTO stock VALUES ", "")));

    readIdleRow();
    assertThat(readQuantity(reader.dataSource, 400)).isZero();
    assertUnreadable(reader.dataSource, 399);
  }

  @Test
  void recordOfRelease03MatchesEveryRead() throws Exception {
    try (PreparedStatement insert =
        database.getConnection().prepareStatement("INSERT INTO quorate_undo VALUES (1, 1, 1, ?)")) {
      insert.setBytes(1, UndoEncoding.encodeRecord(UndoRecord.createEmpty(), database.getName()));
      insert.executeUpdate();
    }

    assertUnreadable(reader.dataSource, IDLE_ID);
  }

  @Test
  void recordsBeyondTheLimitAreNotListed() throws Exception {
    writer.prepareUpdate(1, 7);
    writer.close();
    database.execute("UPDATE quorate_undo SET transaction_id = 0");
    for (int recordCount = 1; recordCount <= UndoScanner.MAX_RECORD_COUNT; recordCount *= 2) {
      database.execute(
          "INSERT INTO quorate_undo SELECT transaction_id + %s, branch_id, 1, payload FROM quorate_undo"
              .formatted(recordCount));
    }

    assertUnreadable(reader.dataSource, IDLE_ID);
    assertThat(reader.listings.count).hasValue(0);
  }

  private void startReader(DataSourceOptions.Builder options) throws SQLException {
    reader =
        new StockService(
            StockService.disablePhaseTwo(TestCluster.connectClient()),
            database.getName(),
            database.getUrl(),
            options);
    reader.withholdCheckReplies();
  }

  private void waitUntilChecksResume() {
    createWait()
        .untilAsserted(
            () -> {
              reader.resetCounts();
              readIdleRow();
              assertThat(reader.checkCount).hasValue(1);
              assertThat(reader.summaries.count).hasValue(0);
            });
  }

  /** Sets row 2 to 13 in another branch of {@code transfer}, and waits for its phase two. */
  private void commitCredit(GlobalTransaction transfer) throws SQLException {
    try (TransactionContext.Scope ignored = transfer.getContext().bind();
        Connection connection = writer.dataSource.getConnection()) {
      Queries.executeSql(connection, "UPDATE stock SET quantity = 13 WHERE id = 2");
    }
    transfer.commit();
    createWait().until(() -> database.queryRows("SELECT 1 FROM quorate_undo").isEmpty());
  }

  private void readIdleRow() throws SQLException {
    assertThat(readQuantity(reader.dataSource, IDLE_ID)).isEqualTo(10);
  }

  /** Reverts the local commit of a branch that has set row 1 to 7, and returns its repetition. */
  private StockService.Action delayLocalCommit(GlobalTransaction transaction) throws SQLException {
    String source = " FROM quorate_undo WHERE transaction_id = " + transaction.getId();
    database.execute(
        "CREATE TABLE delayed_undo AS SELECT *" + source,
        "UPDATE stock SET quantity = 10 WHERE id = 1",
        "DELETE" + source);
    return () ->
        database.execute(
            "INSERT INTO quorate_undo SELECT * FROM delayed_undo",
            "UPDATE stock SET quantity = 7 WHERE id = 1");
  }

  private void applyUndo() throws SQLException {
    database.execute("UPDATE stock SET quantity = 10", "UPDATE quorate_undo SET payload = NULL");
  }
}
