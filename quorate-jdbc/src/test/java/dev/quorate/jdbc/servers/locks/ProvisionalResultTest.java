package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.WrappedDatabase.ConnectionAction;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** With provisional results, only a commit is final. */
@MethodSource("dev.quorate.jdbc.servers.locks.StatementWaitTest#listEngines")
final class ProvisionalResultTest extends UndecidedWriteTest {
  private static final String CREDIT = "UPDATE stock SET quantity = quantity + 5 WHERE id = 1";
  private static final String LOCKING_READ = "SELECT quantity FROM stock WHERE id = 1 FOR UPDATE";

  private final AtomicInteger requestCount = new AtomicInteger();

  @Override
  public DataSourceOptions.Builder createOptions() {
    return super.createOptions().returnProvisionalResults();
  }

  @BeforeEach
  void createTables() throws SQLException {
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT, sku INT UNIQUE)",
        "INSERT INTO stock VALUES (1, 10, 1), (2, 20, 2)");
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              if (method.getName().equals("acquire") || method.getName().equals("check")) {
                requestCount.incrementAndGet();
              }
              return invocation.call();
            });
  }

  @Test
  void branchWaitsOnce() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();

    wrapped.runInTransaction(
        transaction,
        inTransaction(
            connection -> {
              queryString(connection, LOCKING_READ);
              executeSql(connection, "UPDATE stock SET quantity = 0 WHERE sku = 2");
              queryString(connection, "SELECT quantity FROM stock WHERE id = 2");
              executeSql(connection, "INSERT INTO stock VALUES (3, 30, 3)");
              assertThat(requestCount).hasValue(0);
            }));

    assertThat(requestCount).hasValue(1);
    wrapped.rollBack(transaction);
    assertThat(readQuantities()).containsExactly("10", "20");
  }

  @Test
  void commitWithoutWriteTakesTheLockOfItsRead() throws Exception {
    GlobalTransaction transaction = wrapped.beginTransaction();

    wrapped.runInTransaction(
        transaction, inTransaction(connection -> queryString(connection, LOCKING_READ)));

    assertThat(wrapped.readStatus().lockCount()).isOne();
    wrapped.rollBack(transaction);
  }

  @Test
  void countOfUndoneWriteFailsTheCommit() throws Exception {
    String debit = "UPDATE stock SET quantity = quantity - 11 WHERE sku = 1 AND quantity >= 11";
    ConnectionAction action = connection -> assertThat(executeUpdate(connection, debit)).isOne();

    assertSerializationFailure(() -> runAfterUndo(CREDIT, Scope.GLOBAL, inTransaction(action)));

    assertThat(readQuantities()).containsExactly("10", "20");
  }

  @Test
  void rowOfUndoneWriteIsNotSaved() throws Exception {
    ConnectionAction action =
        connection -> {
          String quantity = queryString(connection, LOCKING_READ);
          executeSql(connection, "UPDATE stock SET quantity = " + quantity + " WHERE id = 2");
        };

    assertSerializationFailure(() -> runAfterUndo(CREDIT, Scope.GLOBAL, inTransaction(action)));

    assertThat(readQuantities()).containsExactly("10", "20");
  }

  /** The replay's rollback frees the row, and the holder changes it again. */
  @Test
  void replayLosesNoUpdate() throws Exception {
    GlobalTransaction holder = beginWriter(CREDIT);
    ConnectionAction action =
        connection -> {
          int quantity = Integer.parseInt(queryString(connection, LOCKING_READ));
          executeSql(connection, "UPDATE stock SET quantity = " + (quantity + 1) + " WHERE id = 1");
        };
    CompletableFuture<Void> writer = startWaiter(Scope.GLOBAL, inTransaction(action));

    wrapped.execute(holder, CREDIT);
    holder.commit();

    assertSerializationFailure(writer::join);
    assertThat(readQuantities()).containsExactly("20", "20");
  }

  @Test
  void absentRowIsLockedBeforeItsQueryReturns() throws Exception {
    List<Integer> quantities = new CopyOnWriteArrayList<>();
    ConnectionAction action =
        connection -> {
          try (var statement = connection.createStatement();
              var rows = statement.executeQuery(LOCKING_READ)) {
            quantities.add(rows.next() ? rows.getInt(1) : -1);
          }
        };

    runAfterUndo("DELETE FROM stock WHERE id = 1", Scope.GLOBAL, inTransaction(action));

    assertThat(quantities).containsExactly(10);
  }
}
