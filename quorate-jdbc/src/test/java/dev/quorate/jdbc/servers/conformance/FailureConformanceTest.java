package dev.quorate.jdbc.servers.conformance;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Both modes give a failed or unscoped statement the same consequences. */
@MethodSource("listWrappedModes")
final class FailureConformanceTest extends ConformanceTest {
  @Test
  void caughtFailureOfAutocommitWriteRollsBack() throws Exception {
    assertRollsBack(this::insertDuplicate);
  }

  @Test
  void localRollbackOfFailedWriteRollsBack() throws Exception {
    assertRollsBack(
        connection -> {
          connection.setAutoCommit(false);
          insertDuplicate(connection);
          connection.rollback();
        });
  }

  @Test
  void closeWithoutCommitRollsBack() throws Exception {
    assertRollsBack(
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, OTHER_DEBIT_SQL);
        });
  }

  @Test
  void localCommitOfFailedBatchRollsBack() throws Exception {
    assertRollsBack(
        connection -> {
          connection.setAutoCommit(false);
          try (Statement statement = connection.createStatement()) {
            statement.addBatch(OTHER_DEBIT_SQL);
            statement.addBatch(DUPLICATE_SQL);
            assertThatThrownBy(statement::executeBatch).isInstanceOf(SQLException.class);
          }
          assertThatThrownBy(connection::commit).isInstanceOf(SQLException.class);
        });
  }

  /** A failed statement aborts a transaction of PostgreSQL, and has no effect on one of MySQL. */
  @Test
  void localCommitAfterFailedStatementFollowsDatabase() throws Exception {
    boolean isCommitted =
        tryCommit(
            connection -> {
              connection.setAutoCommit(false);
              executeSql(connection, DEBIT_SQL);
              insertDuplicate(connection);
              var unused = catchThrowable(connection::commit);
            });
    assertThat(isCommitted).isEqualTo(engine.isMysql());
    assertQuantities(isCommitted ? "9" : "10", "20");
  }

  @Test
  void rollbackToSavepointCoversFailedWrite() throws Exception {
    runInScope(
        /* isGlobal= */ true,
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, DEBIT_SQL);
          Savepoint savepoint = connection.setSavepoint();
          executeSql(connection, OTHER_DEBIT_SQL);
          insertDuplicate(connection);
          connection.rollback(savepoint);
          connection.commit();
        });
    assertQuantities("9", "20");
  }

  @Test
  void failedQueryAndRollbackOfReadsKeepTransaction() throws Exception {
    runInScope(
        /* isGlobal= */ true,
        connection -> {
          executeSql(connection, DEBIT_SQL);
          assertThatThrownBy(() -> executeSql(connection, "SELECT max(missing) FROM stock"))
              .isInstanceOf(SQLException.class);
          connection.setAutoCommit(false);
          queryString(connection, "SELECT quantity FROM stock WHERE id = 2 FOR UPDATE");
          connection.rollback();
          executeSql(connection, OTHER_DEBIT_SQL);
          connection.commit();
        });
    assertQuantities("9", "19");
  }

  @Test
  void writeInRolledBackTransactionIsNoConflict() throws Exception {
    GlobalTransaction transaction = client.beginAsync(TestCluster.TIMEOUT).join();
    transaction.rollback();
    try (TransactionContext.Scope ignored = transaction.getContext().bind()) {
      SQLException failure =
          catchThrowableOfType(
              SQLException.class,
              () -> runOnConnection(connection -> executeSql(connection, DEBIT_SQL)));
      assertThat(failure.getSQLState()).isEqualTo("40000");
    }
  }

  @Test
  void callbackCannotWriteInLocalTransactionOfCompletingThread() throws Exception {
    runLocal(
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, DEBIT_SQL);
          CompletableFuture<String> quote = new CompletableFuture<>();
          CompletableFuture<Throwable> failure =
              quote.thenApply(sql -> catchThrowable(() -> executeSql(connection, sql)));
          quote.complete(OTHER_DEBIT_SQL);
          assertThat(failure.join()).hasMessageContaining("without a declared scope");
          connection.commit();
        });
    assertQuantities("9", "20");
  }

  private void insertDuplicate(Connection connection) {
    assertThatThrownBy(() -> executeSql(connection, DUPLICATE_SQL))
        .matches(WrappedDatabase::isConstraintViolation);
  }

  private void assertRollsBack(ConnectionAction failure) throws Exception {
    boolean isCommitted =
        tryCommit(
            connection -> {
              executeSql(connection, DEBIT_SQL);
              runOnConnection(failure);
            });
    assertThat(isCommitted).isFalse();
    assertQuantities("10", "20");
  }
}
