package dev.quorate.jdbc.servers.reads;

import static dev.quorate.jdbc.internal.product.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.servers.Engine;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.EnumSource;

/** A REPEATABLE READ transaction whose later query runs in the snapshot of a replay. */
@EnumSource(
    value = Engine.class,
    names = {"POSTGRESQL", "MYSQL"})
final class ReplayedSnapshotTest extends UndecidedWriteTest {
  @Test
  void reportHasNoStateBetweenTwoBranches() throws SQLException {
    createStock();
    GlobalTransaction undone = beginWriter("UPDATE stock SET depot = 7 WHERE id = 2");
    CompletableFuture<Void> report =
        startWaiter(
            Scope.LOCAL,
            connection -> {
              connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
              connection.setAutoCommit(false);
              queryString(connection, "SELECT quantity FROM stock WHERE id = 1");
              queryString(connection, "SELECT SUM(quantity) FROM stock WHERE id IN (2, 3)");
              connection.commit();
            });
    GlobalTransaction transfer = beginWriter("UPDATE stock SET quantity = 25 WHERE id = 3");
    undone.rollback();
    // The undo ends the first wait, so this is the wait in the replay's snapshot.
    createWait().until(() -> wrapped.readStatus().lockCount() == 1);
    createWait().until(() -> report.isDone() || wrapped.readStatus().waiterCount() > 0);

    wrapped.execute(transfer, "UPDATE stock SET quantity = 15 WHERE id = 1");
    transfer.commit();

    assertSerializationFailure(report::join);
  }
}
