package dev.quorate.jdbc.servers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.quorate.client.PhaseTwoBatch.EndedBranch;
import dev.quorate.client.tcc.BranchRecord;
import dev.quorate.client.tcc.TccStore;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.dialect.DefinitionProbes.Checks;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.DialectProvider;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.dialect.ServerInspector;
import dev.quorate.jdbc.internal.session.BarrierExpiry;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.undo.UndoRecord;
import dev.quorate.jdbc.internal.undo.UndoTable;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A barrier is deleted only after the database would refuse its branch anyway. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class BarrierExpiryTest extends EngineTest {
  private final long nowS = Instant.now().getEpochSecond();

  @Test
  void undoRecordIsRefusedAfterItsDeadline() throws Exception {
    Dialect dialect = findProvider().createDialect(database.getConnection());
    UndoTable table = new UndoTable(dialect);
    try (Session session =
        new SessionSource(database.createDataSource(""), dialect, TestCluster.TIMEOUT)
            .openSession()) {
      table.insertRecord(session, 1, 1, nowS + 600, UndoRecord.createEmpty(), Checks.NONE);

      assertThatThrownBy(
              () ->
                  table.insertRecord(
                      session, 1, 2, nowS - 1, UndoRecord.createEmpty(), Checks.NONE))
          .hasMessageContaining("branch_id");
    }
    assertThat(QuorateSchema.listUndoRecords(database.getConnection()))
        .extracting(QuorateSchema.UndoEntry::branchId)
        .containsExactly(1L);
  }

  @Test
  void tccRecordIsRefusedAfterItsDeadline() throws Exception {
    TccStore store = JdbcTccStore.open("payments", database.createDataSource(""));
    BranchRecord record =
        new BranchRecord(
            1,
            2,
            0,
            1,
            "payment",
            "{}",
            BranchRecord.TryState.RUNNING,
            null,
            new BranchRecord.Progress(false, 0, 0, 0));

    assertThatThrownBy(() -> store.insertRecord(record, nowS - 1))
        .hasMessageContaining("branch_id");
    assertThat(store.insertRecord(record, nowS + 600)).isTrue();
    assertThat(store.readRecords(1)).containsExactly(record);
  }

  @Test
  void barrierExpiresAnHourAfterTheLastDeadlineByBothClocks() throws Exception {
    database.execute("CREATE TABLE clock (step_s INT)", "INSERT INTO clock VALUES (0)");
    ServerInspector steppedServer =
        Interceptors.createProxy(
            ServerInspector.class,
            findProvider().getServerInspector(),
            (method, arguments, getTimeSql) -> getTimeSql.call() + " + (SELECT step_s FROM clock)");
    AtomicLong nanoClock = new AtomicLong();
    BarrierExpiry expiry =
        new BarrierExpiry(
            steppedServer, "SELECT transaction_id, branch_id FROM quorate_undo", nanoClock::get);
    Connection connection = database.getConnection();
    insertBarrier(1);
    assertThat(expiry.takeExpiredBarriers(connection)).isEmpty();
    insertBarrier(2);

    database.execute("UPDATE clock SET step_s = 7200");
    assertThat(expiry.takeExpiredBarriers(connection)).isEmpty();
    database.execute("UPDATE clock SET step_s = 6600");
    nanoClock.set(Duration.ofHours(2).toNanos());
    assertThat(expiry.takeExpiredBarriers(connection)).isEmpty();
    database.execute("UPDATE clock SET step_s = 7200");

    assertThat(expiry.takeExpiredBarriers(connection)).containsExactly(new EndedBranch(1, 1));
    assertThat(expiry.computeDeadlineS()).isCloseTo(nowS + 7_200 + 3_600, within(600L));
  }

  @Test
  void newInstanceDeletesBarriersThatWereDatedOverAWeekAgo() throws Exception {
    wrapped.getInstance().getDataSource().close();
    long day = Duration.ofSeconds(nowS).toDays();
    insertBarrier(1);
    database.execute(
        "INSERT INTO quorate_undo (transaction_id, branch_id, sequence_number) VALUES (1, 2, %s), (1, 3, %s)"
            .formatted(6 - day, 8 - day));
    try (AccountService service = new AccountService(database.getName(), database.getUrl())) {
      AccountService.createAccount(database.getUrl());
      service.debitAccount().commit();
      TestCluster.waitUntilIdle(database.getName());
    }

    assertThat(
            database.queryRows(
                "SELECT branch_id FROM quorate_undo WHERE sequence_number < -1 ORDER BY 1"))
        .containsExactly("1", "2");
  }

  private void insertBarrier(long branchId) throws SQLException {
    database.execute(
        "INSERT INTO quorate_undo (transaction_id, branch_id, sequence_number) VALUES (1, "
            + branchId
            + ", -1)");
  }

  private DialectProvider findProvider() throws SQLException {
    return Dialects.findProvider(database.getConnection().getMetaData());
  }
}
