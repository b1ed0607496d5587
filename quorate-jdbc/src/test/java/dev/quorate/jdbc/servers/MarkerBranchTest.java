package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.internal.dialect.support.Queries.queryString;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import java.sql.Connection;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** The empty branches with which a callee shows the executions of its callers. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class MarkerBranchTest extends UndecidedWriteTest {
  @Test
  void markerBlocksNoReaderOfAnotherTable() throws Exception {
    createStock();
    database.execute(
        "CREATE INDEX stock_depot ON stock (depot)", "CREATE TABLE audit (id INT PRIMARY KEY)");
    GlobalTransaction writer = wrapped.beginTransaction();
    TransactionContext relay = TransactionContext.fromHeader(writer.getContext().getHeaderValue());
    try (TransactionContext.Scope ignored = TransactionContext.join(relay.getHeaderValue());
        Connection connection = wrapped.getInstance().getDataSource().getConnection()) {
      executeUpdate(connection, "INSERT INTO audit VALUES (7)");
    }
    CompletableFuture<Void> reader =
        startReader(
            Scope.GLOBAL,
            connection ->
                queryString(connection, "SELECT MIN(quantity) FROM stock WHERE depot = 1"));
    createWait().until(() -> reader.isDone() || wrapped.readStatus().waiterCount() > 0);
    boolean hasWaited = !reader.isDone();
    writer.commit();
    reader.join();
    wrapped.waitUntilSettled();
    assertThat(hasWaited).as("hasWaited").isFalse();
  }
}
