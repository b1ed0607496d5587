package dev.quorate.jdbc.servers.locks;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.servers.reads.UndecidedWriteTest;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class SuspendedDeadlockTest extends UndecidedWriteTest {
  private static final String UPDATE_SQL = "UPDATE stock SET quantity = 7 WHERE id = ";

  /** A try, or {@code NOT_SUPPORTED} code, writes while its transaction is suspended. */
  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void cycleThroughASuspendedTransactionHasAVictim() throws Exception {
    createStock();
    GlobalTransaction first = beginWriter(UPDATE_SQL + 1);
    GlobalTransaction second = beginWriter(UPDATE_SQL + 2);
    CompletableFuture<?> directWrite = startUpdate(second, 1, /* isSuspended= */ false);
    CompletableFuture<?> localWrite = startUpdate(first, 2, /* isSuspended= */ true);
    CompletableFuture<?> firstResult = CompletableFuture.anyOf(directWrite, localWrite);
    try {
      createWait().until(() -> firstResult.isDone() || wrapped.readStatus().waiterCount() >= 2);

      assertThat(firstResult).succeedsWithin(Duration.ofSeconds(1));
    } finally {
      first.rollback();
      second.rollback();
      CompletableFuture.allOf(directWrite, localWrite).join();
      wrapped.waitUntilSettled();
    }
  }

  /** Completes with the update's failure, or null. */
  private CompletableFuture<?> startUpdate(
      GlobalTransaction transaction, int rowId, boolean isSuspended) {
    return CompletableFuture.supplyAsync(
        () -> catchThrowable(() -> updateRow(transaction, rowId, isSuspended)),
        task -> new Thread(task).start());
  }

  private void updateRow(GlobalTransaction transaction, int rowId, boolean isSuspended)
      throws SQLException {
    try (TransactionContext.Scope ignored = transaction.getContext().bind();
        TransactionContext.Scope ignoredSuspension =
            isSuspended ? TransactionContext.join(null) : null;
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      executeUpdate(connection, UPDATE_SQL + rowId);
    }
  }
}
