package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoBatch.Undo;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Undos that meet locked rows or slow statements, in batches that the tests deliver themselves. */
final class UndoProgressTest {
  /** Above every term of the test cluster. */
  private static final long TERM = 1_000_000;

  private ScratchDatabase database;
  private WrappedDatabase wrapped;

  @AfterEach
  void dropDatabase() throws Exception {
    wrapped.close();
  }

  @Test
  void sharedRowsAreLockedInTheOrderOfTheBranch() throws Exception {
    startDatabase(Engine.POSTGRESQL);
    Undo undo = debitAccounts(1, 2);
    List<String> initialLocker = readLastLocker(2);

    try (Connection ignored = lockRows("account WHERE id = 1")) {
      assertThat(listBlockedIds(undo)).containsExactly(undo.transactionId());
    }

    assertThat(readLastLocker(2)).isEqualTo(initialLocker);
  }

  @Test
  void rowThatAnAttemptHasWaitedForIsLockedFirstByTheNext() throws Exception {
    startDatabase(Engine.POSTGRESQL);
    Undo undo = debitAccounts(1, 2, 3);

    try (Connection ignored = lockRows("account WHERE id = 2")) {
      listBlockedIds(undo);
      List<List<String>> lockers = List.of(readLastLocker(1), readLastLocker(3));
      assertThat(listBlockedIds(undo)).containsExactly(undo.transactionId());
      assertThat(List.of(readLastLocker(1), readLastLocker(3))).isEqualTo(lockers);
    }

    assertThat(listBlockedIds(undo)).isEmpty();
    assertThat(database.queryRows("SELECT DISTINCT balance FROM account")).containsExactly("100");
  }

  @Test
  void localTransactionWithASharedRowWaitsForNoOther() throws Exception {
    startDatabase(Engine.POSTGRESQL);
    Undo[] undos = {debitAccounts(1), debitAccounts(2), debitAccounts(1)};

    try (Connection ignored = lockRows("account WHERE id = 2")) {
      assertThat(listBlockedIds(undos)).containsExactly(undos[1].transactionId());
    }

    assertThat(
            database.queryRows(
                "SELECT count(*) FROM quorate_undo WHERE payload IS NULL GROUP BY xmin::text"))
        .as("barriers per local transaction")
        .containsExactly("2");
  }

  @ParameterizedTest
  @EnumSource(names = {"POSTGRESQL", "MARIADB"})
  void undosPassManyBlockedOnesOfTheirTable(Engine engine) throws Exception {
    startDatabase(engine);
    List<Undo> undos = new ArrayList<>();
    for (int id = 0; id < 20; id++) {
      undos.add(writeBranch("INSERT INTO note VALUES (" + id + ")"));
      undos.add(debitAccounts(1));
    }
    undos.add(writeBranch("INSERT INTO note VALUES (100)"));
    undos.add(debitAccounts(2));
    Undo conflictingUndo = writeBranch("UPDATE account SET name = 'new' WHERE id = 3");
    undos.add(conflictingUndo);
    database.execute("DELETE FROM account WHERE id = 3");

    try (Connection blocker = lockRows("account WHERE id = 1")) {
      for (int id : IntStream.range(0, 20).toArray()) {
        executeSql(blocker, "SELECT * FROM note WHERE id = " + id + " FOR UPDATE");
      }
      PhaseTwoReport.Applied report =
          (PhaseTwoReport.Applied) applyUndos(undos.toArray(Undo[]::new));

      assertThat(report.blockedTransactionIds()).hasSize(40);
      assertThat(report.conflicts())
          .extracting(PhaseTwoReport.Conflict::transactionId)
          .containsExactly(conflictingUndo.transactionId());
    }
  }

  /** The first attempt takes the network timeout of 5 s. */
  @Test
  void undoThatExceededTheNetworkTimeoutContinuesBesideTheOthers() throws Exception {
    startDatabase(Engine.POSTGRESQL);
    database.execute(
        "CREATE TABLE product (id INT PRIMARY KEY)",
        "CREATE TABLE gate AS SELECT true AS is_closed",
        """
        CREATE FUNCTION wait_for_gate() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
          WHILE (SELECT is_closed FROM gate) LOOP PERFORM pg_sleep(0.02); END LOOP;
          RETURN OLD;
        END $$""",
        "CREATE TRIGGER slow BEFORE DELETE ON product FOR EACH ROW EXECUTE FUNCTION wait_for_gate()");
    Undo slowUndo = writeBranch("INSERT INTO product VALUES (1)");
    Undo otherUndo = writeBranch("INSERT INTO note VALUES (1)");
    assertThat(applyUndos(slowUndo)).isInstanceOf(PhaseTwoReport.Failed.class);
    database.execute("UPDATE gate SET is_closed = false");
    database.queryRows("SELECT id FROM product FOR UPDATE"); // Waits for the abandoned statement.
    database.execute("UPDATE gate SET is_closed = true");

    try {
      assertThat(listBlockedIds(slowUndo, otherUndo)).containsExactly(slowUndo.transactionId());
    } finally {
      database.execute("UPDATE gate SET is_closed = false");
    }

    createWait().until(() -> listBlockedIds(slowUndo).isEmpty());
    assertThat(database.dumpTable("product")).isEmpty();
  }

  private void startDatabase(Engine engine) throws Exception {
    database = new ScratchDatabase(engine);
    database.execute(
        "CREATE TABLE account (id INT PRIMARY KEY, balance INT, name VARCHAR(10))",
        "INSERT INTO account VALUES (1, 100, ''), (2, 100, ''), (3, 100, '')",
        "CREATE TABLE note (id INT PRIMARY KEY)");
    wrapped =
        new WrappedDatabase(
            database,
            pool -> {},
            DataSourceOptions.builder()
                .addReservableColumn("account", "balance", 0)
                .declareTriggersSafe("product"));
    wrapped.getInstance().stopClusterDeliveries();
  }

  private Undo debitAccounts(int... ids) throws SQLException {
    return writeBranch(
        IntStream.of(ids)
            .mapToObj(id -> "UPDATE account SET balance = balance - 1 WHERE id = " + id)
            .toArray(String[]::new));
  }

  private Undo writeBranch(String... statements) throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, statements);
    return new Undo(transaction.getId(), List.of(), 1, PhaseTwoBatch.UndoMode.VERIFY);
  }

  private Connection lockRows(String source) throws SQLException {
    Connection blocker = DriverManager.getConnection(database.getUrl());
    blocker.setAutoCommit(false);
    executeSql(blocker, "SELECT * FROM " + source + " FOR UPDATE");
    return blocker;
  }

  /** PostgreSQL keeps the id of a row's last locker, also after that has rolled back. */
  private List<String> readLastLocker(int id) throws SQLException {
    return database.queryRows("SELECT xmax::text FROM account WHERE id = " + id);
  }

  private List<Long> listBlockedIds(Undo... undos) {
    PhaseTwoReport report = applyUndos(undos);
    assertThat(report).isInstanceOf(PhaseTwoReport.Applied.class);
    return ((PhaseTwoReport.Applied) report).blockedTransactionIds();
  }

  private PhaseTwoReport applyUndos(Undo... undos) {
    return wrapped
        .getInstance()
        .applyBatch(new PhaseTwoBatch(TERM, List.of(), List.of(), List.of(undos), List.of()))
        .join();
  }
}
