package dev.quorate.jdbc.servers.undo;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.Interceptors;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Like Druid, the pool skips a rollback unless a statement has run without autocommit. */
final class SkippedRollbackTest {
  @ParameterizedTest
  @MethodSource("dev.quorate.jdbc.servers.Engine#listServers")
  void transactionThatSqlBeganIsRolledBack(Engine engine) throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(engine);
        QuorateClient client = TestCluster.connectClient();
        QuorateDataSource wrapper =
            QuorateDataSource.wrap(
                client,
                database.getName(),
                createPool(database),
                DataSourceOptions.builder().disableStrictMode().build());
        Connection connection = wrapper.getConnection();
        Statement batch = connection.createStatement()) {
      database.execute("CREATE TABLE entry (id INT PRIMARY KEY)");
      connection.setAutoCommit(false);
      for (int id = 1; id <= 4; id++) {
        executeSql(connection, "INSERT INTO entry VALUES (" + id + ")");
        connection.rollback();
      }
      connection.setAutoCommit(true);
      assertThat(database.queryRows("SELECT id FROM entry")).isEmpty();

      batch.addBatch("INSERT INTO entry VALUES (5)");
      batch.addBatch("INSERT INTO entry VALUES (5)");
      assertThatThrownBy(batch::executeBatch).isInstanceOf(SQLException.class);
      executeSql(connection, "INSERT INTO entry VALUES (6)");
      assertThat(database.queryRows("SELECT id FROM entry")).contains("6");
    }
  }

  private static DataSource createPool(ScratchDatabase database) {
    return Interceptors.createProxy(
        DataSource.class,
        database.createDataSource(""),
        (method, arguments, invocation) -> {
          Object result = invocation.call();
          return result instanceof Connection physical ? createHandle(physical) : result;
        });
  }

  private static Connection createHandle(Connection physical) {
    AtomicBoolean hasTransaction = new AtomicBoolean();
    AtomicBoolean isAutoCommit = new AtomicBoolean(true);
    return Interceptors.createProxy(
        Connection.class,
        physical,
        (method, arguments, invocation) -> {
          switch (method.getName()) {
            case "setAutoCommit" -> isAutoCommit.set((Boolean) arguments[0]);
            case "createStatement", "prepareStatement" -> hasTransaction.set(!isAutoCommit.get());
            default -> {}
          }
          return method.getName().equals("rollback") && !hasTransaction.getAndSet(false)
              ? null
              : invocation.call();
        });
  }
}
