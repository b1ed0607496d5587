package dev.quorate.jdbc.servers.migrations;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.ServiceInstance;
import dev.quorate.jdbc.servers.WrappedDatabase;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The statement that commits also reads the checkpoint. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
final class CommitPreconditionsTest extends EngineTest {
  private static final String QUANTITY_SQL = "SELECT quantity FROM stock WHERE id <= 2 ORDER BY id";

  @BeforeEach
  void createCheckpoint() throws SQLException {
    createStock();
    GlobalTransaction transaction = wrapped.beginTransaction();
    wrapped.execute(transaction, "UPDATE stock SET quantity = 10");
    transaction.commit();
    wrapped.waitUntilSettled();
  }

  /** Phase two locks that row in every batch. */
  @Test
  void commitDoesNotWaitForTheCheckpointRow() throws SQLException {
    wrapped.getInstance().stopClusterDeliveries();
    try (Connection locker = DriverManager.getConnection(database.getUrl());
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      locker.setAutoCommit(false);
      executeSql(locker, "SELECT * FROM quorate_checkpoint FOR UPDATE");

      executeSql(connection, "UPDATE stock SET quantity = 3 WHERE id = 2");
      wrapped.execute(wrapped.beginTransaction(), "UPDATE stock SET quantity = 0 WHERE id = 1");
    }

    assertThat(database.queryRows(QUANTITY_SQL)).containsExactly("0", "3");
  }

  /** The first check fails, and the coordinator then accepts the database. */
  @Test
  void writesAreAppliedOnceAfterASpuriousRejection() throws Exception {
    wrapped.getInstance().stopClusterDeliveries();
    ServiceInstance instance = wrapped.getInstance();
    AtomicBoolean isInflated = new AtomicBoolean();
    instance.setCoordinatorInterceptor(
        (method, arguments, invocation) ->
            method.getName().equals("getMinCheckpoint") && isInflated.getAndSet(false)
                ? (Object) (Long.MAX_VALUE / 2)
                : invocation.call());
    GlobalTransaction transaction = wrapped.beginTransaction();

    for (boolean isAutoCommit : List.of(true, false)) {
      for (int id = 1; id <= 2; id++) {
        String sql = "UPDATE stock SET quantity = quantity - 1 WHERE id = " + id;
        WrappedDatabase.ConnectionAction write =
            connection -> {
              connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
              connection.setAutoCommit(isAutoCommit);
              isInflated.set(true);
              executeSql(connection, sql);
              if (!isAutoCommit) {
                connection.commit();
              }
            };
        if (id == 1) {
          wrapped.runInTransaction(transaction, write);
        } else {
          try (Connection connection = instance.getDataSource().getConnection()) {
            write.runAction(connection);
          }
        }
        assertThat(isInflated).isFalse();
      }
    }

    assertThat(database.queryRows(QUANTITY_SQL)).containsExactly("8", "8");
    assertThat(database.queryRows("SELECT count(*) FROM quorate_undo WHERE payload IS NOT NULL"))
        .containsExactly("2");
  }
}
