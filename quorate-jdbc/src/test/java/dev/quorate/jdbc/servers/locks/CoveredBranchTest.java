package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** An initiator's branch whose locks and marks are held sends no request (M5). */
@MethodSource("listEngines")
final class CoveredBranchTest extends EngineTest {
  private static final ConnectionAction INCREMENT =
      connection -> {
        connection.setAutoCommit(false);
        executeSql(connection, "UPDATE stock SET quantity = quantity + 1 WHERE id = 1");
        connection.commit();
      };

  static Stream<Engine> listEngines() {
    return Stream.of(Engine.POSTGRESQL);
  }

  @BeforeEach
  void createTables() throws SQLException {
    createStock();
  }

  @Test
  void commitIncludesEveryBranch() throws SQLException {
    for (int index = 0; index < 20; index++) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      for (int branchIndex = 0; branchIndex < 3; branchIndex++) {
        wrapped.runInTransaction(transaction, INCREMENT);
      }
      transaction.commit();
    }

    wrapped.waitUntilSettled();
    assertThat(readQuantities()).containsExactly("70", "20", "30");
  }

  @Test
  void localCommitFailsAfterUndo() throws SQLException {
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(transaction, INCREMENT);
    failOtherParticipant(transaction);
    wrapped.waitUntilSettled();

    assertThatThrownBy(() -> wrapped.runInTransaction(transaction, INCREMENT))
        .hasMessageContaining("rolled back before this branch committed");

    assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  @Test
  void concurrentRollbackUndoesEveryBranch() throws SQLException {
    for (int index = 0; index < 10; index++) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      wrapped.runInTransaction(transaction, INCREMENT);
      CompletableFuture<Void> branches =
          wrapped.runAsync(
              transaction,
              connection -> {
                while (true) {
                  INCREMENT.runAction(connection);
                }
              });

      failOtherParticipant(transaction);

      assertThatThrownBy(branches::join).hasCauseInstanceOf(SQLException.class);
      wrapped.rollBack(transaction);
      assertThat(readQuantities()).containsExactly("10", "20", "30");
    }
  }

  /** A plain connection does what such a branch does, with the record of another transaction. */
  @Test
  void undoIncludesRecordThatCommitsDuringItsClaim() throws SQLException {
    String update = "UPDATE stock SET quantity = 0 WHERE id = 2";
    GlobalTransaction template = wrapped.beginTransaction();
    wrapped.execute(template, update);
    database.execute("CREATE TABLE saved_record AS SELECT payload FROM quorate_undo");
    wrapped.rollBack(template);
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.runInTransaction(transaction, INCREMENT);

    try (Connection branch = DriverManager.getConnection(database.getUrl())) {
      branch.setAutoCommit(false);
      executeSql(branch, update);
      executeSql(branch, "SELECT FROM quorate_undo WHERE payload IS NOT NULL FOR SHARE");
      executeSql(
          branch,
          "INSERT INTO quorate_undo SELECT %d, 1, %d, payload FROM saved_record"
              .formatted(transaction.getId(), Long.MAX_VALUE));
      transaction.rollback();
      createWait()
          .until(() -> !database.queryRows("SELECT 1 FROM pg_locks WHERE NOT granted").isEmpty());
      branch.commit();
    }

    wrapped.waitUntilSettled();
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  /** Rolls {@code transaction} back without the knowledge of its initiator's context. */
  private void failOtherParticipant(GlobalTransaction transaction) throws SQLException {
    wrapped.runInTransaction(
        transaction,
        connection -> {
          try (OutgoingCall call = transaction.getContext().beginCall();
              TransactionContext.Scope scope = TransactionContext.join(call.getHeaderValue())) {
            call.recordReceipt(scope.createReceipt());
            connection.setAutoCommit(false);
            executeSql(connection, "UPDATE stock SET quantity = 0 WHERE id = 3");
            connection.rollback();
          }
        });
  }

  private List<String> readQuantities() throws SQLException {
    return database.queryRows("SELECT quantity FROM stock ORDER BY id");
  }
}
