package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.EngineTest;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.TestCluster;
import java.sql.Connection;
import java.sql.DatabaseMetaData;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** A write must claim the database in a transaction whose snapshot precedes the checkpoint. */
@MethodSource("dev.quorate.jdbc.servers.Engine#listProducts")
final class OldSnapshotClaimTest extends EngineTest {
  private final AtomicInteger addressIndex = new AtomicInteger();

  @Test
  void writeIsReplayedAfterAClaimOutsideTheSnapshot() throws Exception {
    createStock();
    database.execute("CREATE TABLE note (id INT PRIMARY KEY)");
    DataSource pool = varyAddress(DataSource.class, database.createDataSource(""));
    try (var client = TestCluster.connectClient();
        var dataSource =
            QuorateDataSource.wrap(
                client, database.getName(), pool, createOptions().disableStrictMode().build())) {
      addressIndex.incrementAndGet();
      try (Connection connection = dataSource.getConnection()) {
        if (engine != Engine.SQLITE) {
          connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        }
        connection.setAutoCommit(false);
        executeSql(connection, "SELECT id FROM note");
        GlobalTransaction other = wrapped.beginTransaction();
        wrapped.execute(other, "UPDATE stock SET quantity = 7 WHERE id = 1");
        wrapped.rollBack(other);

        executeSql(connection, "INSERT INTO note VALUES (1)");
        connection.commit();
      }
    }

    assertThat(database.queryRows("SELECT id FROM note")).containsExactly("1");
  }

  /** A connection with another URL needs a claim of its own, as after a driver's failover. */
  private <T> T varyAddress(Class<T> type, Object target) {
    int index = addressIndex.get();
    return Interceptors.createProxy(
        type,
        target,
        (method, arguments, invocation) -> {
          Object result = invocation.call();
          return switch (method.getName()) {
            case "getConnection" ->
                type == DataSource.class ? varyAddress(Connection.class, result) : result;
            case "getMetaData" -> varyAddress(DatabaseMetaData.class, result);
            case "getURL" -> ((String) result).replaceFirst("\\?|$", "#" + index + "$0");
            default -> result;
          };
        });
  }
}
