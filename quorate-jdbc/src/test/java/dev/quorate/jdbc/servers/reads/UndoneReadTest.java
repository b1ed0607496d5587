package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.internal.product.Queries.queryStrings;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ProvisionalReads;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** No write commits after a plain read of another transaction's write that is undone. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class UndoneReadTest extends UndecidedWriteTest {
  private static final String WRITE = "UPDATE stock SET quantity = 7 WHERE id = 1";
  private static final String READ = "SELECT quantity FROM stock WHERE id = 1";
  private static final String SCAN = "SELECT MIN(quantity) FROM stock";

  /** It makes the transaction validate its reads at once. */
  private static final String LOCKING_READ = "SELECT total FROM report WHERE id = 2 FOR UPDATE";

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
    database.execute("CREATE TABLE report (id INTEGER PRIMARY KEY, total INT)");
  }

  @Test
  void lockingReadValidatesWhatItTakesFromItsSnapshot() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL || engine.isMysql(), "The others have no such clause");
    database.execute(
        "CREATE TABLE payment (id INT PRIMARY KEY, code INT UNIQUE, cents INT)",
        "CREATE TABLE payout (id INT PRIMARY KEY, amount INT)",
        "INSERT INTO payment VALUES (1, 7, 0)",
        "INSERT INTO payout VALUES (1, 0)");
    String query =
        chooseSql(
            "SELECT cents FROM payment WHERE code = 7 FOR KEY SHARE",
            "SELECT cents FROM payout o JOIN payment p ON p.id = o.id FOR UPDATE OF o SKIP LOCKED");
    GlobalTransaction writer = beginWriter("UPDATE payment SET cents = 60 WHERE id = 1");
    try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
      connection.setAutoCommit(false);
      queryString(connection, "SELECT amount FROM payout WHERE id = 1");
      CompletableFuture.runAsync(writer::rollback).join();
      wrapped.waitUntilSettled();
      executeSql(connection, "UPDATE payout SET amount = " + queryString(connection, query));
      connection.commit();
    }
    assertThat(database.queryRows("SELECT amount FROM payout")).containsExactly("0");
  }

  @Test
  @ProvisionalReads
  void writeOfValueThatIsUndoneLaterFails() throws Exception {
    for (Scope scope : Scope.values()) {
      for (String query : List.of(READ, SCAN)) {
        for (String write :
            List.of(
                "UPDATE stock SET quantity = %s WHERE id = 1",
                "INSERT INTO report VALUES (1, %s)")) {
          ConnectionAction copy =
              connection -> executeSql(connection, write.formatted(queryString(connection, query)));
          assertSerializationFailure(() -> runAfterUndo(WRITE, scope, inTransaction(copy)));
          assertUnchanged();
        }
      }
    }
  }

  @Test
  @ProvisionalReads
  void writeOfValueThatIsAlreadyUndoneFails() throws Exception {
    for (Scope scope : Scope.values()) {
      GlobalTransaction writer = beginWriter(WRITE);
      ConnectionAction debit =
          connection -> {
            String quantity = queryString(connection, READ);
            wrapped.rollBack(writer);
            executeSql(connection, "UPDATE stock SET quantity = " + quantity + " - 1 WHERE id = 1");
          };
      assertSerializationFailure(startReader(scope, inTransaction(debit))::join);
      assertUnchanged();
    }
  }

  @Test
  void writeThatIsRolledBackToASavepointCountsNoUndoneRow() throws Exception {
    database.execute(
        "CREATE TABLE item (id INTEGER PRIMARY KEY, code INT UNIQUE, quantity INT)",
        "INSERT INTO item VALUES (1, 11, 100)");
    ConnectionAction probe =
        connection -> {
          Savepoint savepoint = connection.setSavepoint();
          try (Statement statement = connection.createStatement()) {
            int rowCount =
                statement.executeUpdate(
                    "UPDATE item SET quantity = 0 WHERE code = 11 AND quantity >= 400");
            connection.rollback(savepoint);
            assertThat(rowCount).isZero();
          }
        };

    runAfterUndo("UPDATE item SET quantity = 500 WHERE id = 1", Scope.GLOBAL, inTransaction(probe));
  }

  @Test
  @ProvisionalReads
  void readAfterUndoFromEarlierSnapshotFails() throws Exception {
    for (Scope scope : Scope.values()) {
      GlobalTransaction writer = beginWriter(WRITE);
      ConnectionAction copy =
          connection -> {
            if (engine != Engine.SQLITE) {
              connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
            }
            queryStrings(connection, "SELECT total FROM report");
            wrapped.rollBack(writer);
            assertThat(queryString(connection, READ)).isEqualTo("7");
            executeSql(connection, "INSERT INTO report VALUES (1, 7)");
          };
      assertSerializationFailure(startReader(scope, inTransaction(copy))::join);
      assertUnchanged();
    }
  }

  @Test
  @ProvisionalReads
  void readAfterLastWriteIsValidatedByCommit() throws Exception {
    for (Scope scope : Scope.values()) {
      ConnectionAction action =
          connection -> {
            executeSql(connection, "INSERT INTO report VALUES (1, 0)");
            queryString(connection, READ);
          };
      assertSerializationFailure(() -> runAfterUndo(WRITE, scope, inTransaction(action)));
      assertUnchanged();
    }
  }

  @Test
  void readThatUndoDoesNotChangeSucceeds() throws Exception {
    ConnectionAction action =
        connection -> {
          String depot = queryString(connection, "SELECT depot FROM stock WHERE id = 1");
          executeSql(
              connection, "UPDATE stock SET quantity = quantity + " + depot + " WHERE id = 2");
        };
    runAfterUndo(WRITE, Scope.GLOBAL, inTransaction(action));
    runAfterUndo(WRITE, Scope.LOCAL, inTransaction(action));
    runAfterUndo(WRITE, Scope.GLOBAL, action);
    assertThat(readQuantities()).containsExactly("10", "23", "30");
  }

  @Test
  @ProvisionalReads
  void readInEarlierLocalTransactionFailsLaterBranch() throws Exception {
    ConnectionAction read = connection -> queryString(connection, READ);
    ConnectionAction rolledBackRead =
        connection -> {
          connection.setAutoCommit(false);
          read.runAction(connection);
          connection.rollback();
        };
    for (ConnectionAction earlier : List.of(read, inTransaction(read), rolledBackRead)) {
      ConnectionAction action =
          connection -> {
            try (Connection other = wrapped.getInstance().getDataSource().getConnection()) {
              earlier.runAction(other);
            }
            executeSql(connection, "INSERT INTO report VALUES (1, 7)");
          };
      assertSerializationFailure(() -> runAfterUndo(WRITE, Scope.GLOBAL, action));
      assertUnchanged();
    }
  }

  @Test
  @ProvisionalReads
  void commitRequestValidatesReadsOfOpenAndEndedTransactions() throws Exception {
    for (boolean isAutoCommit : List.of(true, false)) {
      GlobalTransaction writer = beginWriter(WRITE);
      GlobalTransaction reader = beginWriter("INSERT INTO report VALUES (1, 0)");
      wrapped.runInTransaction(
          reader,
          connection -> {
            connection.setAutoCommit(isAutoCommit);
            queryString(connection, READ);
            CompletableFuture<Void> commit = reader.commitAsync();
            writer.rollback();
            assertThatThrownBy(commit::join)
                .hasCauseInstanceOf(TransactionRolledBackException.class);
            assertSerializationFailure(commit::join);
          });
      wrapped.waitUntilSettled();
      assertUnchanged();
    }
  }

  @Test
  @ProvisionalReads
  void participantWithoutDeferralValidatesAtEndOfLocalTransaction() throws Exception {
    runAfterUndo(
        WRITE,
        Scope.GLOBAL,
        asParticipant(connection -> assertThat(queryString(connection, READ)).isEqualTo("10")));
    for (ConnectionAction end :
        List.<ConnectionAction>of(Connection::commit, Connection::rollback)) {
      ConnectionAction action =
          connection -> {
            connection.setAutoCommit(false);
            queryString(connection, READ);
            end.runAction(connection);
          };
      assertSerializationFailure(() -> runAfterUndo(WRITE, Scope.GLOBAL, asParticipant(action)));
    }
  }

  @Test
  void retryNeverCommitsItsOwnUndoneDebit() throws Exception {
    int debitCount = 8;
    ConnectionAction debit =
        inTransaction(
            connection ->
                executeSql(
                    connection,
                    "UPDATE stock SET quantity = "
                        + queryString(connection, READ)
                        + " - 1 WHERE id = 1"));
    for (int index = 0; index < debitCount; index++) {
      try (GlobalTransaction first = wrapped.beginTransaction()) {
        wrapped.runInTransaction(first, debit);
      }
      startReader(Scope.GLOBAL, debit)
          .exceptionallyCompose(failure -> startReader(Scope.GLOBAL, debit))
          .join();
    }
    wrapped.waitUntilSettled();
    assertThat(readQuantities()).containsExactly("" + (10 - debitCount), "20", "30");
  }

  @Test
  @ProvisionalReads
  void scanWaitsOnlyForWritersThatPrecedeIt() throws Exception {
    for (Scope scope : Scope.values()) {
      for (boolean isResultOpen : List.of(false, true)) {
        database.execute("DELETE FROM report", "UPDATE stock SET quantity = 10 WHERE id = 1");
        GlobalTransaction writer = beginWriter(WRITE);
        ConnectionAction copy =
            connection -> {
              try (Statement query = connection.createStatement()) {
                ResultSet rows =
                    query.executeQuery("SELECT quantity FROM stock WHERE id < 3 ORDER BY id");
                rows.next();
                String insert = "INSERT INTO report VALUES (1, " + rows.getInt(1) + ")";
                if (!isResultOpen) {
                  rows.close();
                }
                executeSql(connection, LOCKING_READ);
                executeSql(connection, insert);
                assertThat(isResultOpen && rows.next()).isEqualTo(isResultOpen);
              }
            };
        CompletableFuture<Void> reader = startWaiter(scope, inTransaction(copy));
        GlobalTransaction later = beginWriter("UPDATE stock SET quantity = 31 WHERE id = 3");
        writer.commit();
        reader.join();
        wrapped.rollBack(later);
        assertThat(database.queryRows("SELECT total FROM report")).containsExactly("7");
      }
    }
  }

  @Test
  @ProvisionalReads
  void rowsOfOpenResultThatFollowReplayAreValidatedAgain() throws Exception {
    GlobalTransaction writer = beginWriter(WRITE);
    CompletableFuture<GlobalTransaction> later = new CompletableFuture<>();
    ConnectionAction copy =
        connection -> {
          try (Statement query = connection.createStatement();
              ResultSet rows = query.executeQuery("SELECT quantity FROM stock ORDER BY id")) {
            rows.next();
            executeSql(connection, LOCKING_READ);
            executeSql(connection, "INSERT INTO report VALUES (1, " + rows.getInt(1) + ")");
            rows.next();
            int quantity = rows.getInt(1);
            assertThat(quantity).isEqualTo(21);
            later.join().rollback();
            executeSql(connection, "UPDATE report SET total = " + quantity + " WHERE id = 1");
          }
        };
    CompletableFuture<Void> reader = startWaiter(Scope.GLOBAL, inTransaction(copy));
    later.complete(beginWriter("UPDATE stock SET quantity = 21 WHERE id = 2"));
    writer.commit();
    assertSerializationFailure(reader::join);
    wrapped.waitUntilSettled();
    assertThat(database.queryRows("SELECT * FROM report")).isEmpty();
  }

  @Test
  @ProvisionalReads
  void waitDoesNotHideCommittedChangeOfOverwrittenRow() throws Exception {
    GlobalTransaction writer = beginWriter(WRITE);
    CompletableFuture<Void> reader =
        startWaiter(
            Scope.GLOBAL,
            inTransaction(
                connection ->
                    executeSql(
                        connection,
                        "UPDATE stock SET quantity = "
                            + queryString(connection, READ)
                            + " WHERE id = 1")));
    wrapped.execute(writer, "UPDATE stock SET quantity = 6 WHERE id = 1");
    writer.commit();
    assertSerializationFailure(reader::join);
    assertThat(readQuantities()).containsExactly("6", "20", "30");
  }

  @Test
  @ProvisionalReads
  void valueInSessionVariableIsValidated() throws Exception {
    List<String> assignments =
        engine.isMysqlFamily()
            ? List.of("SET @copy = (" + READ + ")", READ + " INTO @copy")
            : List.of(
                chooseSql(READ, "SELECT set_config('test.copy', (" + READ + ")::text, true)", ""));
    for (String assignment : assignments) {
      ConnectionAction copy =
          connection -> {
            executeSql(connection, assignment);
            String query = chooseSql(READ, "SELECT current_setting('test.copy')", "SELECT @copy");
            executeSql(
                connection,
                "INSERT INTO report VALUES (1, " + queryString(connection, query) + ")");
          };
      assertSerializationFailure(() -> runAfterUndo(WRITE, Scope.GLOBAL, inTransaction(copy)));
      assertUnchanged();
    }
  }

  @Test
  void threadThatRolledBackReadsRestoredRows() throws Exception {
    ServiceInstance instance = wrapped.getInstance();
    for (int index = 0; index < 6; index++) {
      try (Connection connection = instance.getDataSource().getConnection()) {
        try (GlobalTransaction transaction = instance.getClient().begin(TestCluster.TIMEOUT)) {
          executeSql(connection, WRITE);
          if (index % 2 == 0) {
            transaction.rollback();
          }
        }
        assertThat(queryString(connection, READ)).isEqualTo("10");
      }
    }
  }

  @Test
  void waitForSuspendedCallerFailsAtOnce() throws Exception {
    ConnectionAction audit =
        connection -> {
          executeSql(connection, WRITE);
          try (TransactionContext.Scope ignored = TransactionContext.join(null)) {
            connection.setAutoCommit(false);
            executeSql(
                connection, "INSERT INTO report VALUES (1, " + queryString(connection, READ) + ")");
            connection.commit();
          }
        };
    assertThat(catchSqlFailure(startReader(Scope.GLOBAL, audit)::join).getMessage())
        .contains("this thread has suspended");
  }

  @Test
  @ProvisionalReads
  void lockSupersedesEarlierReadOfItsRow() throws Exception {
    for (boolean isReread : List.of(true, false)) {
      GlobalTransaction writer = beginWriter(WRITE);
      ConnectionAction debit =
          connection -> {
            queryString(connection, READ);
            String quantity = isReread ? queryString(connection, READ + " FOR UPDATE") : "quantity";
            executeSql(connection, "UPDATE stock SET quantity = " + quantity + " - 1 WHERE id = 1");
          };
      CompletableFuture<Void> reader = startWaiter(Scope.GLOBAL, inTransaction(debit));
      database.execute("UPDATE stock SET quantity = 6 WHERE id = 1");
      writer.commit();
      if (engine == Engine.SQLITE) {
        assertSerializationFailure(reader::join); // Its only level is SERIALIZABLE.
      } else {
        reader.join();
        assertThat(readQuantities()).containsExactly("5", "20", "30");
      }
    }
  }

  @Test
  @ProvisionalReads
  void mergedReadsAreStillValidated() throws Exception {
    ConnectionAction action =
        connection -> {
          queryString(connection, READ);
          for (int id = 0; id < 300; id++) {
            queryStrings(connection, "SELECT total FROM report WHERE id = 5");
          }
          executeSql(connection, "INSERT INTO report VALUES (1, 7)");
        };
    assertSerializationFailure(() -> runAfterUndo(WRITE, Scope.GLOBAL, action));
    assertSerializationFailure(() -> runAfterUndo(WRITE, Scope.LOCAL, inTransaction(action)));
    assertUnchanged();
  }

  @Test
  @ProvisionalReads
  void readsWithoutWriteNeedNoCoordinator() throws Exception {
    beginWriter(WRITE);
    wrapped.getInstance().getClient().abort();
    ConnectionAction read = connection -> assertThat(queryString(connection, SCAN)).isEqualTo("7");
    startReader(Scope.LOCAL, read).join();
    startReader(Scope.LOCAL, inTransaction(read)).join();
  }

  private static ConnectionAction asParticipant(ConnectionAction action) {
    return connection -> {
      try (OutgoingCall call = TransactionContext.getCurrent().beginCall();
          TransactionContext.Scope scope = TransactionContext.join(call.getHeaderValue())) {
        action.runAction(connection);
        call.recordReceipt(scope.createReceipt());
      }
    };
  }

  private void assertUnchanged() throws SQLException {
    assertThat(readQuantities()).containsExactly("10", "20", "30");
    assertThat(database.queryRows("SELECT * FROM report")).isEmpty();
  }
}
