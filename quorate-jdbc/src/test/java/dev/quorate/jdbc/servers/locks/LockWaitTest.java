package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateConnection;
import dev.quorate.jdbc.RowKey;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** What a local transaction does when a global lock is held by another transaction. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listAll")
final class LockWaitTest extends EngineTest {
  private static final String DEBIT_FIRST_ROW =
      "UPDATE stock SET quantity = quantity - 1 WHERE id = 1";

  private GlobalTransaction holder;

  @BeforeEach
  void lockFirstRow() throws SQLException {
    createStock();
    holder = wrapped.beginTransaction();
    wrapped.execute(holder, DEBIT_FIRST_ROW);
  }

  @Test
  void lockingReadReturnsValueAfterUndo() throws Exception {
    List<String> quantities = new ArrayList<>();
    GlobalTransaction reader = wrapped.beginTransaction();
    undoHolderDuring(
        reader,
        connection ->
            quantities.add(
                queryString(connection, "SELECT quantity FROM stock WHERE depot = 1 FOR UPDATE")));

    assertThat(quantities).containsExactly("10");
    reader.commit();
    wrapped.waitUntilSettled();
  }

  @Test
  void waitersHoldNoConnectionAndAreAllServed() throws Exception {
    int waiterCount = 3 * wrapped.getInstance().getPool().getMaximumPoolSize();
    List<CompletableFuture<Void>> waiters = new ArrayList<>();
    for (int index = 0; index < waiterCount; index++) {
      GlobalTransaction transaction = wrapped.beginTransaction();
      String predicate = index % 2 == 0 ? "id = 1" : "depot = 1";
      waiters.add(
          wrapped
              .executeAsync(
                  transaction, "UPDATE stock SET quantity = quantity + 1 WHERE " + predicate)
              .thenRun(transaction::commit));
    }
    waitForWaiters(waiterCount, CompletableFuture.anyOf(waiters.toArray(CompletableFuture[]::new)));

    assertThat(countBorrowedConnections()).as("the connection of phase two").isEqualTo(1);
    holder.rollback();
    waiters.forEach(CompletableFuture::join);
    wrapped.waitUntilSettled();
    assertThat(readQuantities()).containsExactly("" + (10 + waiterCount), "20", "30");
  }

  @Test
  void laterStatementReleasesDatabaseLocksAndReplays() throws Exception {
    GlobalTransaction waiter = wrapped.beginTransaction();
    CompletableFuture<Void> branch =
        wrapped.runAsync(
            waiter,
            connection -> {
              connection.setAutoCommit(false);
              executeSql(connection, "UPDATE stock SET quantity = quantity + 5 WHERE id = 2");
              Savepoint savepoint = connection.setSavepoint();
              executeSql(connection, "DELETE FROM stock WHERE id = 3");
              connection.rollback(savepoint);
              executeSql(connection, DEBIT_FIRST_ROW);
              connection.commit();
            });
    waitForWaiters(1, branch);

    assertThat(countBorrowedConnections()).isEqualTo(1);
    holder.rollback();
    branch.join();
    assertThat(readQuantities()).containsExactly("9", "25", "30");
    wrapped.rollBack(waiter);
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  @Test
  void openResultSetContinuesAfterReplay() throws Exception {
    GlobalTransaction waiter = wrapped.beginTransaction();
    undoHolderDuring(
        waiter,
        connection -> {
          connection.setAutoCommit(false);
          try (Statement query = connection.createStatement();
              ResultSet rows = query.executeQuery("SELECT id FROM stock ORDER BY id % 3 DESC")) {
            while (rows.next()) {
              executeSql(
                  connection,
                  "UPDATE stock SET quantity = quantity + 1 WHERE id = " + rows.getInt(1));
            }
          }
          connection.commit();
        });

    waiter.commit();
    assertThat(readQuantities()).containsExactly("11", "21", "31");
  }

  @Test
  void replayKeepsGeneratedKeyThatApplicationHasReceived() throws Exception {
    database.execute("CREATE TABLE purchase (" + getGeneratedKeyDefinition() + ", note INT)");
    List<String> keys = new ArrayList<>();
    GlobalTransaction waiter = wrapped.beginTransaction();
    undoHolderDuring(
        waiter,
        connection -> {
          connection.setAutoCommit(false);
          try (PreparedStatement insert =
              connection.prepareStatement(
                  "INSERT INTO purchase (note) VALUES (?)", Statement.RETURN_GENERATED_KEYS)) {
            insert.setInt(1, 5);
            insert.executeUpdate();
            ResultSet generated = insert.getGeneratedKeys();
            assertThat(generated.next()).isTrue();
            keys.add(generated.getLong(1) + ",5");
          }
          executeSql(connection, DEBIT_FIRST_ROW);
          connection.commit();
        });

    assertThat(database.queryRows("SELECT * FROM purchase")).isEqualTo(keys);
    wrapped.rollBack(waiter);
    assertThat(database.queryRows("SELECT * FROM purchase")).isEmpty();
  }

  @Test
  void replayNeverCommitsAnotherKeyThanSessionHasReported() throws Exception {
    database.execute("CREATE TABLE purchase (" + getGeneratedKeyDefinition() + ", note INT)");
    String lastKey = chooseSql("last_insert_rowid()", "lastval()", "@@identity");
    List<String> keys = new ArrayList<>();
    Throwable failure =
        catchThrowable(
            () ->
                undoHolderDuring(
                    wrapped.beginTransaction(),
                    connection -> {
                      connection.setAutoCommit(false);
                      executeSql(connection, "INSERT INTO purchase (note) VALUES (0)");
                      String key = queryString(connection, "SELECT " + lastKey);
                      executeSql(connection, DEBIT_FIRST_ROW);
                      connection.commit();
                      keys.add(key);
                    }));

    if (failure != null) {
      assertThat(failure).cause().extracting("SQLState").isEqualTo("40001");
    }
    assertThat(database.queryRows("SELECT id FROM purchase")).isEqualTo(keys);
  }

  @Test
  void replayWithAnotherResultFailsWithSerializationFailure() throws Exception {
    GlobalTransaction waiter = wrapped.beginTransaction();
    CompletableFuture<Void> branch =
        wrapped.runAsync(
            waiter,
            connection -> {
              connection.setAutoCommit(false);
              executeSql(connection, "UPDATE stock SET quantity = 0 WHERE id = 2");
              String quantity =
                  queryString(
                      connection,
                      "SELECT quantity FROM stock WHERE id = 1 /* quorate:provisional */");
              executeSql(
                  connection, "UPDATE stock SET quantity = " + quantity + " - 1 WHERE id = 1");
              connection.commit();
            });
    waitForWaiters(1, branch);
    holder.rollback();

    assertThatThrownBy(branch::join).cause().extracting("SQLState").isEqualTo("40001");
    assertThatThrownBy(waiter::commit).isInstanceOf(TransactionRolledBackException.class);
    wrapped.waitUntilSettled();
    assertThat(readQuantities()).containsExactly("10", "20", "30");
  }

  @Test
  void defaultQueryAfterAWriteWaitsForTheUndoOfItsRow() throws Exception {
    GlobalTransaction waiter = wrapped.beginTransaction();
    undoHolderDuring(
        waiter,
        connection -> {
          connection.setAutoCommit(false);
          executeSql(connection, "UPDATE stock SET quantity = 0 WHERE id = 2");
          String quantity = queryString(connection, "SELECT quantity FROM stock WHERE id = 1");
          executeSql(connection, "UPDATE stock SET quantity = " + quantity + " - 1 WHERE id = 1");
          connection.commit();
        });
    waiter.commit();

    wrapped.waitUntilSettled();
    assertThat(readQuantities()).containsExactly("9", "0", "30");
  }

  @Test
  void replayWithAnotherResultOfADefaultQueryFails() throws Exception {
    GlobalTransaction waiter = wrapped.beginTransaction();
    CompletableFuture<Void> branch =
        wrapped.runAsync(
            waiter,
            connection -> {
              connection.setAutoCommit(false);
              executeSql(connection, "UPDATE stock SET quantity = 0 WHERE id = 2");
              String quantity = queryString(connection, "SELECT quantity FROM stock WHERE id = 3");
              executeSql(connection, "UPDATE stock SET quantity = " + quantity + " WHERE id = 1");
              connection.commit();
            });
    waitForWaiters(1, branch);
    database.execute("UPDATE stock SET quantity = 31 WHERE id = 3");
    holder.rollback();

    assertThatThrownBy(branch::join).cause().extracting("SQLState").isEqualTo("40001");
    assertThatThrownBy(waiter::commit).isInstanceOf(TransactionRolledBackException.class);
    wrapped.waitUntilSettled();
    assertThat(readQuantities()).containsExactly("10", "20", "31");
  }

  @Test
  void declaredRowsAreLockedBeforeAnyStatement() throws Exception {
    GlobalTransaction waiter = wrapped.beginTransaction();
    undoHolderDuring(
        waiter,
        connection -> {
          connection.setAutoCommit(false);
          connection
              .unwrap(QuorateConnection.class)
              .lockRows(List.of(RowKey.of("stock", 2), RowKey.of("stock", 1L)));
          String quantity = queryString(connection, "SELECT quantity FROM stock WHERE id = 1");
          executeSql(connection, "UPDATE stock SET quantity = " + quantity + " WHERE id = 2");
          connection.commit();
        });

    waiter.commit();
    assertThat(readQuantities()).containsExactly("10", "10", "30");
  }

  @Test
  void localWriteWaitsForUndo() throws Exception {
    CompletableFuture<Void> write =
        CompletableFuture.runAsync(
            () -> {
              try (Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
                executeSql(connection, "UPDATE stock SET quantity = quantity + 1 WHERE id < 3");
                assertThat(TransactionContext.getCurrent()).isNull();
              } catch (SQLException failure) {
                throw new CompletionException(failure);
              }
            },
            task -> new Thread(task).start());
    waitForWaiters(1, write);
    assertThat(readQuantities()).containsExactly("9", "20", "30");
    holder.rollback();
    write.join();

    wrapped.waitUntilSettled();
    assertThat(readQuantities()).containsExactly("11", "21", "30");
  }

  @Test
  void generatedKeyOfSessionIsNeverReadFromAnotherConnection() throws Exception {
    database.execute("CREATE TABLE purchase (" + getGeneratedKeyDefinition() + ", note INT)");
    String lastKey = chooseSql("last_insert_rowid()", "lastval()", "LAST_INSERT_ID()");
    GlobalTransaction waiter = wrapped.beginTransaction();
    CompletableFuture<Void> branches =
        wrapped.runAsync(
            waiter,
            connection -> {
              executeSql(connection, "INSERT INTO purchase (note) VALUES (0)");
              executeSql(connection, "UPDATE stock SET depot = " + lastKey + " + 6 WHERE id = 1");
            });
    waitForWaiters(1, branches);
    assertThat(countBorrowedConnections()).isEqualTo(2);
    holder.rollback();
    branches.join();
    assertThat(database.queryRows("SELECT depot FROM stock WHERE id = 1")).containsExactly("7");

    GlobalTransaction next = wrapped.beginTransaction();
    CompletableFuture<Void> lost =
        wrapped.runAsync(
            next,
            connection -> {
              executeSql(connection, "INSERT INTO purchase (note) VALUES (0)");
              executeSql(connection, DEBIT_FIRST_ROW);
              queryString(connection, "SELECT " + lastKey);
            });
    waitForWaiters(1, lost);
    waiter.commit();
    assertThatThrownBy(lost::join).cause().hasMessageContaining("last generated key was lost");
  }

  @Test
  void lockWaitTimeoutFailsBranchAndItsTransaction() throws Exception {
    DataSourceOptions options =
        DataSourceOptions.builder().setLockWaitTimeout(Duration.ofMillis(50)).build();
    try (ServiceInstance instance = new ServiceInstance(database, pool -> {}, options);
        GlobalTransaction waiter = instance.getClient().begin(TestCluster.TIMEOUT);
        Connection connection = instance.getDataSource().getConnection()) {
      assertThatThrownBy(() -> executeSql(connection, DEBIT_FIRST_ROW))
          .extracting("SQLState")
          .isEqualTo("40001");
      assertThatThrownBy(waiter::commit).isInstanceOf(TransactionRolledBackException.class);
    }
  }

  /** Runs {@code action}, which must wait for the holder, and rolls the holder back meanwhile. */
  private void undoHolderDuring(GlobalTransaction waiter, WrappedDatabase.ConnectionAction action) {
    CompletableFuture<Void> work = wrapped.runAsync(waiter, action);
    waitForWaiters(1, work);
    holder.rollback();
    work.join();
  }

  private void waitForWaiters(int waiterCount, CompletableFuture<?> work) {
    createWait().until(() -> work.isDone() || wrapped.readStatus().waiterCount() >= waiterCount);
    assertThat(work).isNotDone();
  }

  private int countBorrowedConnections() {
    return wrapped.getInstance().getPool().getHikariPoolMXBean().getActiveConnections();
  }

  private List<String> readQuantities() throws SQLException {
    return database.queryRows("SELECT quantity FROM stock ORDER BY id");
  }
}
