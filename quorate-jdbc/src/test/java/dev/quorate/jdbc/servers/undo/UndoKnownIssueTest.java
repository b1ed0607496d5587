package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Undos that are known to be inexact or delayed. */
@EnumSource(names = "SQLITE")
final class UndoKnownIssueTest extends EngineTest {
  private static final String UPDATE_SQL = "UPDATE stock SET quantity = 0 WHERE id = 1";

  @BeforeEach
  @Override
  public void createDatabase() throws Exception {
    database = new ScratchDatabase(engine);
    wrapped =
        new WrappedDatabase(
            database,
            pool -> pool.setConnectionInitSql("PRAGMA busy_timeout = 2000"),
            createOptions());
  }

  /** A dead instance cannot be told from a paused one, whose branch the barrier must refuse. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void barrierOfKilledInstanceIsDeleted() throws Exception {
    try (WrappedDatabase postgresql = new WrappedDatabase(Engine.POSTGRESQL)) {
      postgresql.getDatabase().execute("CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)");
      GlobalTransaction transaction = postgresql.beginTransaction();
      try (ServiceInstance killed = postgresql.startInstance();
          TransactionContext.Scope ignored = transaction.getContext().bind()) {
        Connection connection = killed.getDataSource().getConnection();
        connection.setAutoCommit(false);
        executeSql(connection, UPDATE_SQL);
      }

      postgresql.rollBack(transaction);

      assertThat(postgresql.getDatabase().dumpTable("quorate_undo")).isEmpty();
    }
  }

  /** Release 0.1 deleted an applied record, and its orders name no branch ids. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void unreportedUndoOfFirstReleaseIsNotParked() throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.getInstance().stopClusterDeliveries();
    var undo =
        new PhaseTwoBatch.Undo(transaction.getId(), List.of(), 1, PhaseTwoBatch.UndoMode.VERIFY);

    var report =
        (PhaseTwoReport.Applied)
            wrapped
                .getInstance()
                .applyBatch(
                    new PhaseTwoBatch(1_000, List.of(), List.of(), List.of(undo), List.of()))
                .join();

    assertThat(report.conflicts()).isEmpty();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void undoIsAppliedWhileAnotherWriterIsPaused() throws SQLException {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, UPDATE_SQL);
    wrapped.getInstance().stopClusterDeliveries();
    var undo =
        new PhaseTwoBatch.Undo(transaction.getId(), List.of(), 1, PhaseTwoBatch.UndoMode.VERIFY);

    try (Connection pausedWriter = DriverManager.getConnection(database.getUrl())) {
      executeSql(pausedWriter, "BEGIN IMMEDIATE");
      wrapped
          .getInstance()
          .applyBatch(new PhaseTwoBatch(1_000_000, List.of(), List.of(), List.of(undo), List.of()))
          .join();

      assertThat(database.queryRows("SELECT quantity FROM stock WHERE id = 1"))
          .containsExactly("10");
    }
  }

  @Test
  @ExpectedToFail(withExceptions = ConditionTimeoutException.class)
  void undoIsAppliedWhileSessionOfAnotherAccountHoldsItsRow() throws Exception {
    ScratchDatabase server = new ScratchDatabase(Engine.POSTGRESQL);
    String account = server.getName();
    server.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
        "INSERT INTO stock VALUES (1, 10)",
        "CREATE USER " + account + " PASSWORD 'secret'",
        "GRANT ALL ON SCHEMA %1$s TO %1$s".formatted(account),
        "GRANT ALL ON stock TO " + account);
    String url =
        server
            .getUrl()
            .replaceFirst("user=[^&]+(&password=[^&]+)?", "password=secret&user=" + account);
    DataSourceOptions.Builder options =
        DataSourceOptions.builder().setIdleTransactionTimeout(Duration.ofSeconds(1));
    try (WrappedDatabase postgresql =
            new WrappedDatabase(server, pool -> pool.setJdbcUrl(url), options);
        Connection pausedSession = DriverManager.getConnection(server.getUrl())) {
      GlobalTransaction transaction = postgresql.beginTransaction();
      postgresql.execute(transaction, UPDATE_SQL);
      pausedSession.setAutoCommit(false);
      executeSql(pausedSession, "SELECT * FROM stock FOR UPDATE");

      transaction.rollback();

      WrappedDatabase.createWait()
          .atMost(Duration.ofSeconds(4))
          .untilAsserted(
              () -> assertThat(server.queryRows("SELECT * FROM stock")).contains("1,10"));
    }
  }

  @Test
  void undoBehindSeveralBlockedOnesIsAppliedInItsBatch() throws Exception {
    try (WrappedDatabase mariadb = new WrappedDatabase(Engine.MARIADB);
        Connection blocker = DriverManager.getConnection(mariadb.getDatabase().getUrl())) {
      mariadb
          .getDatabase()
          .execute(
              "CREATE TABLE stock (id INT PRIMARY KEY)", "CREATE TABLE note (id INT PRIMARY KEY)");
      List<PhaseTwoBatch.Undo> undos = new ArrayList<>();
      for (String table : List.of("stock", "stock", "stock", "stock", "note")) {
        GlobalTransaction transaction = mariadb.beginTransaction();
        mariadb.execute(transaction, "INSERT INTO " + table + " VALUES (" + undos.size() + ")");
        undos.add(
            new PhaseTwoBatch.Undo(
                transaction.getId(), List.of(), 1, PhaseTwoBatch.UndoMode.VERIFY));
      }
      mariadb.getInstance().stopClusterDeliveries();
      blocker.setAutoCommit(false);
      executeSql(blocker, "SELECT * FROM stock FOR UPDATE");

      mariadb
          .getInstance()
          .applyBatch(new PhaseTwoBatch(1_000_000, List.of(), List.of(), undos, List.of()))
          .join();

      assertThat(mariadb.getDatabase().dumpTable("note")).isEmpty();
    }
  }
}
