package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static dev.quorate.jdbc.servers.reads.UndecidedWriteTest.catchSqlFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import dev.quorate.protocol.TransactionHeader;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which global transactions an exhausted pool serves. It has one connection beside phase two's. */
final class PoolQueueTest {
  private final List<Integer> servedTimeouts = new CopyOnWriteArrayList<>();
  private final Map<Integer, CompletableFuture<Void>> borrowers = new TreeMap<>();
  private WrappedDatabase wrapped;
  private Connection blocker;

  @BeforeEach
  void exhaustPool() throws Exception {
    wrapped =
        new WrappedDatabase(
            new ScratchDatabase(Engine.SQLITE),
            pool -> pool.setMaximumPoolSize(2),
            DataSourceOptions.builder());
    wrapped.getDatabase().execute("CREATE TABLE stock (id INTEGER PRIMARY KEY)");
    wrapped.assertUndone("stock", "INSERT INTO stock VALUES (1)");
    blocker = wrapped.getInstance().getDataSource().getConnection();
    executeSql(blocker, "SELECT 1");
  }

  @AfterEach
  void closeDatabase() throws Exception {
    blocker.close();
    wrapped.close();
  }

  @Test
  void burstIsServedByDeadline() throws Exception {
    List.of(600, 601, 603, 602, 500, 400, 300).forEach(this::startBorrower);
    assertThat(wrapped.getInstance().getPool().getHikariPoolMXBean().getThreadsAwaitingConnection())
        .isEqualTo(2);
    blocker.close();

    borrowers.values().forEach(CompletableFuture::join);
    assertThat(servedTimeouts).hasSize(7);
    // The pool chooses between its two waiters, so only one of the earlier five can be passed.
    assertThat(servedTimeouts.indexOf(603)).isGreaterThanOrEqualTo(5);
  }

  @Test
  void timeoutShortensQueueUntilPoolHasNoWaiter() throws Exception {
    List.of(600, 601, 603, 602, 500, 400).forEach(this::startBorrower);
    startBorrower(1);
    List.of(1, 602, 603).forEach(timeout -> assertRefused(timeout, ErrorCode.OVERLOADED));
    startBorrower(604);
    assertRefused(604, ErrorCode.OVERLOADED);
    blocker.close();
    borrowers.values().forEach(CompletableFuture::join);
    assertThat(servedTimeouts).containsExactlyInAnyOrder(600, 601, 400, 500);

    blocker = wrapped.getInstance().getDataSource().getConnection();
    executeSql(blocker, "SELECT 1");
    List.of(700, 701, 702, 703, 704, 705).forEach(this::startBorrower);
    blocker.close();
    borrowers.values().forEach(CompletableFuture::join);
  }

  @Test
  void expiredTransactionTakesNoLockOrConnection() throws Exception {
    startBorrower(0);
    assertRefused(0, ErrorCode.TRANSACTION_CLOSED);
    startBorrower(0, "INSERT INTO stock VALUES (1)");
    assertRefused(0, ErrorCode.TRANSACTION_CLOSED);
    assertThat(wrapped.readStatus().lockCount()).isZero();
  }

  private void assertRefused(int timeoutSeconds, ErrorCode expectedCode) {
    SQLException refusal = catchSqlFailure(borrowers.remove(timeoutSeconds)::join);
    assertThat(refusal.getSQLState()).isEqualTo("40000");
    assertThat(refusal.getCause()).extracting("code").isEqualTo(expectedCode);
  }

  private void startBorrower(int timeoutSeconds) {
    startBorrower(timeoutSeconds, "SELECT 1");
  }

  /** Returns once the borrower waits or has ended. */
  private void startBorrower(int timeoutSeconds, String sql) {
    TransactionContext begun = wrapped.beginTransaction().getContext();
    TransactionContext context =
        TransactionContext.fromHeader(
            new TransactionHeader(
                begun.getTransactionId(),
                begun.getSignature(),
                Duration.ofSeconds(timeoutSeconds)));
    CompletableFuture<Void> result = new CompletableFuture<>();
    Thread thread =
        new Thread(
            () -> {
              try (TransactionContext.Scope ignored = context.bind();
                  Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
                executeSql(connection, sql);
                servedTimeouts.add(timeoutSeconds);
              } catch (SQLException failure) {
                result.completeExceptionally(failure);
              }
              result.complete(null);
            });
    thread.start();
    createWait().until(() -> result.isDone() || thread.getState() == Thread.State.TIMED_WAITING);
    borrowers.put(timeoutSeconds, result);
  }
}
