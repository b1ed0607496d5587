package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * While the pool is exhausted, a branch's first update gets its hinted lock before its connection.
 */
final class ExhaustedPoolHintTest {
  private final AtomicInteger requestCount = new AtomicInteger();
  private WrappedDatabase wrapped;
  private ScratchDatabase database;

  @BeforeEach
  void createTable() throws Exception {
    database = new ScratchDatabase(Engine.MARIADB);
    // Phase two keeps one connection.
    wrapped =
        new WrappedDatabase(
            database, pool -> pool.setMaximumPoolSize(2), DataSourceOptions.builder());
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, sku INT UNIQUE, quantity INT)",
        "INSERT INTO stock VALUES (1, 7, 10)");
    wrapped
        .getInstance()
        .setCoordinatorInterceptor(
            (method, arguments, invocation) -> {
              requestCount.addAndGet(method.getName().equals("acquire") ? 1 : 0);
              return invocation.call();
            });
  }

  @AfterEach
  void dropDatabase() throws Exception {
    wrapped.close();
  }

  @Test
  void requestPrecedesTheBorrowAndIsNotRepeated() {
    createWait().until(this::runDebitBehindBorrower);

    assertThat(requestCount).hasValue(1);
  }

  @Test
  void wrongHintLocksAndUndoesTheRowThatTheUpdateFinds() {
    createWait()
        .until(
            () -> {
              runDebitBehindBorrower(); // Removes the wrong hint of an earlier attempt.
              runDebitBehindBorrower();
              database.execute("UPDATE stock SET id = id + 1");
              return runDebitBehindBorrower();
            });

    assertThat(requestCount).hasValue(2);
  }

  /** Runs and undoes a debit, and returns whether its request preceded its wait for the pool. */
  private boolean runDebitBehindBorrower() throws SQLException {
    List<String> initialRows = database.dumpTable("stock");
    GlobalTransaction transaction = wrapped.beginTransaction();
    // The pool counts as exhausted for a second after a borrower has waited.
    GlobalTransaction borrower = wrapped.beginTransaction();
    CompletableFuture<Void> query;
    try (Connection blocker = holdConnection()) {
      query = wrapped.executeAsync(borrower, "SELECT 1");
      waitForBorrower();
      blocker.rollback();
    }
    query.join();
    CompletableFuture<Void> debit;
    boolean hasRequested;
    try (Connection blocker = holdConnection()) {
      requestCount.set(0);
      debit = wrapped.runAsync(transaction, ExhaustedPoolHintTest::debitStock);
      waitForBorrower();
      hasRequested = requestCount.get() > 0;
      blocker.rollback();
    }
    borrower.rollback();
    debit.join();
    assertThat(database.queryRows("SELECT quantity FROM stock")).containsExactly("9");
    wrapped.rollBack(transaction);
    assertThat(database.dumpTable("stock")).isEqualTo(initialRows);
    return hasRequested;
  }

  private Connection holdConnection() throws SQLException {
    Connection connection = wrapped.getInstance().getDataSource().getConnection();
    connection.setAutoCommit(false);
    executeSql(connection, "SELECT 1");
    return connection;
  }

  private void waitForBorrower() {
    var pool = wrapped.getInstance().getPool().getHikariPoolMXBean();
    createWait().until(() -> pool.getThreadsAwaitingConnection() > 0);
  }

  private static void debitStock(Connection connection) throws SQLException {
    try (PreparedStatement debit =
        connection.prepareStatement("UPDATE stock SET quantity = quantity - 1 WHERE sku = ?")) {
      debit.setInt(1, 7);
      assertThat(debit.executeUpdate()).isOne();
    }
  }
}
