package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The open limits of reads, reservations and replays. The manual lists them as known issues. */
@MethodSource("listEngines")
final class SessionKnownIssueTest extends UndecidedWriteTest {
  private static final String DEBIT =
      "UPDATE stock SET quantity = quantity - 10 WHERE id = 1 AND quantity >= 10";

  static List<Engine> listEngines() {
    return List.of(Engine.POSTGRESQL);
  }

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions()
        .addReservableColumn("stock", "quantity", 0)
        .addVersionColumn("wallet", "version");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  @ProvisionalReads
  void writeBesideAnOpenResultIgnoresAnUndoThatItDidNotSee() throws Exception {
    createStock();
    DataSource source = wrapped.getInstance().getDataSource();
    GlobalTransaction writer = beginWriter("UPDATE stock SET depot = 7 WHERE id = 1");
    try (Connection earlier = source.getConnection()) {
      Queries.queryString(earlier, "SELECT depot FROM stock WHERE id = 1");
    }
    wrapped.rollBack(writer);
    try (Connection connection = source.getConnection();
        Statement query = connection.createStatement();
        ResultSet rows = query.executeQuery("SELECT id, depot FROM stock ORDER BY id")) {
      rows.next();

      assertThatCode(() -> executeSql(connection, "UPDATE stock SET depot = 0 WHERE id = 1"))
          .doesNotThrowAnyException();
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void rangeWriteDoesNotWaitForRowOutsideItsRange() throws Exception {
    createStock();
    GlobalTransaction writer = beginWriter("UPDATE stock SET depot = 7 WHERE id = 3");
    CompletableFuture<Void> other =
        startReader(
            Scope.GLOBAL,
            connection -> executeSql(connection, "UPDATE stock SET depot = 0 WHERE id < 3"));
    WrappedDatabase.createWait()
        .until(() -> other.isDone() || wrapped.readStatus().waiterCount() > 0);
    boolean hasWaited = !other.isDone();
    writer.rollback();
    other.join();
    assertThat(hasWaited).isFalse();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void insertDoesNotWaitForLockOfOtherPartition() throws Exception {
    database.execute(
        "CREATE TABLE event (id INT PRIMARY KEY) PARTITION BY RANGE (id)",
        "CREATE TABLE event_old PARTITION OF event FOR VALUES FROM (0) TO (10)",
        "CREATE TABLE event_new PARTITION OF event FOR VALUES FROM (10) TO (20)");
    wrapped.assertUndone("event", "INSERT INTO event VALUES (11)");
    try (Connection maintenance = database.createDataSource("").getConnection()) {
      maintenance.setAutoCommit(false);
      executeSql(maintenance, "LOCK TABLE event_old");
      database.execute("INSERT INTO event VALUES (12)");
      CompletableFuture<Void> insert =
          startReader(
              Scope.GLOBAL, connection -> executeSql(connection, "INSERT INTO event VALUES (11)"));
      String waitQuery =
          "SELECT 1 FROM pg_locks WHERE relation = 'event_old'::regclass AND NOT granted";
      WrappedDatabase.createWait()
          .until(() -> insert.isDone() || !database.queryRows(waitQuery).isEmpty());
      boolean hasWaited = !insert.isDone();
      maintenance.rollback();
      insert.join();
      assertThat(hasWaited).isFalse();
    }
  }

  @Test
  void saveOfUndoneInsertOnAnotherThreadMatchesNoLaterRow() throws Exception {
    database.execute("CREATE TABLE wallet (id INT PRIMARY KEY, cents INT, version INT)");
    GlobalTransaction writer = beginWriter("INSERT INTO wallet VALUES (1, 500, 0)");
    List<String> versions = new ArrayList<>();
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.LOCAL,
            connection ->
                versions.addAll(
                    queryStrings(connection, "SELECT version FROM wallet WHERE id = 1")));
    wrapped.rollBack(writer);
    reader.join();
    beginWriter("INSERT INTO wallet VALUES (1, 20, 0)").commit();
    for (String version : versions) {
      startReader(
              Scope.LOCAL,
              connection ->
                  executeSql(
                      connection,
                      "UPDATE wallet SET cents = 495, version = version + 1 WHERE id = 1 AND version = "
                          + version))
          .join();
    }
    assertThat(versions).isEmpty();
    assertThat(database.queryRows("SELECT cents FROM wallet")).containsExactly("20");
  }

  @Test
  void guardOfDebitWaitsForAmountThatUndoReturns() throws Exception {
    createStock();
    runAfterUndo(DEBIT, Scope.GLOBAL, connection -> executeSql(connection, DEBIT));
    assertThat(readQuantities()).containsExactly("0", "20", "30");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void writeFollowsLocalRollback() throws Exception {
    createStock();
    ConnectionAction action =
        connection -> {
          executeSql(connection, DEBIT);
          connection.rollback();
          executeSql(connection, DEBIT);
        };
    assertThat(catchThrowable(startReader(Scope.GLOBAL, inTransaction(action))::join)).isNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void writeFollowsHandledErrorInAutocommitMode() throws Exception {
    createStock();
    ConnectionAction action =
        connection -> {
          try {
            executeSql(connection, "INSERT INTO stock VALUES (1, 0, 0)");
          } catch (SQLException duplicate) {
            executeSql(connection, DEBIT);
          }
        };
    assertThat(catchThrowable(startReader(Scope.GLOBAL, action)::join)).isNull();
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void transactionThatReleasesSessionLockAfterAWriteWaitsForGlobalLock() throws Exception {
    createStock();
    String write = "UPDATE stock SET quantity = 5 WHERE id = 1";
    runAfterUndo(
        write,
        Scope.LOCAL,
        inTransaction(
            connection -> {
              executeSql(connection, "SELECT pg_advisory_lock_shared(1)");
              executeSql(connection, "UPDATE stock SET depot = 0 WHERE id = 2");
              executeSql(connection, "SELECT pg_advisory_unlock_shared(1)");
              executeSql(connection, write);
            }));
    assertThat(readQuantities()).containsExactly("5", "20", "30");
  }
}
