package dev.quorate.jdbc.servers.drivers;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A driver can call the application's code inside a write, which has inspected the stack. */
final class DriverCallbackTest {
  @Test
  void dependentStageInsideAWriteCannotUseItsTransaction() throws Exception {
    try (WrappedDatabase wrapped = new WrappedDatabase(Engine.POSTGRESQL)) {
      wrapped.getDatabase().execute("CREATE TABLE entry (id INTEGER PRIMARY KEY)");
      GlobalTransaction transaction = wrapped.beginTransaction();
      TransactionContext context = transaction.getContext();
      CompletableFuture<Void> future = new CompletableFuture<>();
      // Every resource makes this call before it opens a branch.
      CompletableFuture<Void> stage = future.thenRun(context::verifyBinding);
      Thread writer = Thread.currentThread();
      wrapped
          .getInstance()
          .getPausePoint()
          .setExecutionListener(
              sql -> {
                if (sql.contains("INSERT INTO") && Thread.currentThread().equals(writer)) {
                  future.complete(null);
                }
              });

      wrapped.runInTransaction(
          transaction, connection -> executeSql(connection, "INSERT INTO entry VALUES (1)"));
      wrapped.rollBack(transaction);

      assertThat(stage).isDone();
      assertThatThrownBy(stage::join).hasMessageContaining("dependent stage");
    }
  }
}
