package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.servers.StockService.readQuantity;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.StockService;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.server.EmbeddedCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The pool's connections stay available to queries while writers wait for the coordinator. */
class OutagePoolTest {
  @ParameterizedTest
  @EnumSource(names = {"POSTGRESQL", "MYSQL"})
  void localWriterWaitsWithoutItsConnection(Engine engine, @TempDir Path directory)
      throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1);
        ScratchDatabase database = new ScratchDatabase(engine)) {
      StockService.createStock(database.getUrl());
      ClientConfig config =
          ClientConfig.builder()
              .setSeeds(cluster.getSeeds())
              .setRequestTimeout(TestCluster.TIMEOUT)
              .build();
      try (StockService service =
              new StockService(
                  QuorateClient.connect(config),
                  database.getName(),
                  database.getUrl(),
                  StockService.createOptions());
          Connection connection = service.dataSource.getConnection()) {
        connection.setAutoCommit(false);
        incrementQuantity(connection, 1);
        // Phase two retains the other connection.
        createWait().until(() -> service.pool.getHikariPoolMXBean().getActiveConnections() == 2);
        cluster.killNode(1);

        FutureTask<Integer> write = new FutureTask<>(() -> incrementQuantity(connection, 2));
        new Thread(write).start();
        createWait().until(() -> service.pool.getHikariPoolMXBean().getActiveConnections() == 1);
        assertThat(readQuantity(service.dataSource, 3)).isEqualTo(10);
        assertThat(write).isNotDone();

        cluster.startNode(1);
        assertThat(write.get(TestCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS)).isEqualTo(1);
        connection.commit();
        assertThat(database.queryRows("SELECT quantity FROM stock WHERE id < 3"))
            .containsExactly("11", "11");
      }
    }
  }

  private static int incrementQuantity(Connection connection, int id) throws SQLException {
    try (var statement = connection.createStatement()) {
      return TransactionContext.callLocal(
          () ->
              statement.executeUpdate("UPDATE stock SET quantity = quantity + 1 WHERE id = " + id));
    }
  }
}
