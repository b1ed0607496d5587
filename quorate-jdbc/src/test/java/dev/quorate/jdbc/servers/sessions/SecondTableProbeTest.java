package dev.quorate.jdbc.servers.sessions;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/** Under MySQL's REPEATABLE READ, an open transaction cannot load a definition itself. */
@DisabledIfSystemProperty(named = "quorate.test.mysql", matches = "false")
final class SecondTableProbeTest {
  @Test
  void writeNeedsNoOtherConnectionWhilePhaseTwoIsBlocked() throws Exception {
    ScratchDatabase database = new ScratchDatabase(Engine.MYSQL);
    database.execute(
        "CREATE TABLE stock (id INT PRIMARY KEY, quantity INT)",
        "CREATE TABLE sale (id INT PRIMARY KEY)",
        "INSERT INTO stock VALUES (1, 10)");
    try (WrappedDatabase wrapped =
        new WrappedDatabase(
            database,
            pool -> pool.setMaximumPoolSize(2),
            DataSourceOptions.builder().addReservableColumn("stock", "quantity", 0))) {
      wrapped.assertUndone("stock", "UPDATE stock SET quantity = quantity - 1 WHERE id = 1");
      wrapped.assertUndone("sale", "INSERT INTO sale VALUES (1)");
      wrapped.getInstance().getPool().getHikariPoolMXBean().softEvictConnections();
      CompletableFuture<Void> resumption = new CompletableFuture<>();
      GlobalTransaction transaction = wrapped.beginTransaction();
      try {
        blockPhaseTwo(wrapped, resumption);
        CompletableFuture<Void> checkout =
            wrapped.runAsync(transaction, SecondTableProbeTest::runCheckout);

        assertThatCode(() -> checkout.get(25, TimeUnit.SECONDS)).doesNotThrowAnyException();
      } finally {
        resumption.complete(null);
      }
      transaction.commit();
      wrapped.waitUntilSettled();
      assertThat(database.queryRows("SELECT quantity, sale.id FROM stock, sale"))
          .containsExactly("9,1");
    }
  }

  /** Even an idle resource gets a batch each second. */
  private static void blockPhaseTwo(WrappedDatabase wrapped, CompletableFuture<Void> resumption) {
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    wrapped
        .getInstance()
        .getPausePoint()
        .setExecutionListener(
            sql -> {
              if (Thread.currentThread().getName().equals("quorate-phase-two")) {
                blocked.complete(null);
                resumption.join();
              }
            });
    WrappedDatabase.createWait().until(blocked::isDone);
  }

  private static void runCheckout(Connection connection) throws Exception {
    connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    connection.setAutoCommit(false);
    executeSql(connection, "UPDATE stock SET quantity = quantity - 1 WHERE id = 1");
    executeSql(connection, "INSERT INTO sale VALUES (1)");
    connection.commit();
  }
}
