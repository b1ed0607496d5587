package dev.quorate.jdbc.tcc;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.client.tcc.TccStore;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.server.EmbeddedCluster;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TccOutageStartupTest {
  @Test
  void instanceThatStartsDuringAnOutageConfirmsAfterIt(@TempDir Path directory) throws Exception {
    ExternalSystem external = new ExternalSystem();
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1);
        ScratchDatabase database = new ScratchDatabase(Engine.SQLITE)) {
      long id;
      try (TccInstance first =
              new TccInstance(
                  cluster.getSeeds(),
                  openStore(database, "payments"),
                  external,
                  TccOptions.DEFAULTS);
          GlobalTransaction transaction = first.client.begin(TccInstance.TIMEOUT)) {
        first.gateway.beforeCall =
            operation -> {
              throw new IllegalStateException("The carrier is down");
            };
        id = transaction.getId();
        first.participant.confirmAfterCommit(
            first.gateway.shipment, new ExternalSystem.Order(id, ""));
        transaction.commit();
        createWait()
            .until(() -> !database.queryRows("SELECT 1 FROM quorate_tcc_failure").isEmpty());
      }
      cluster.killNode(1);
      ClientConfig config =
          ClientConfig.builder()
              .setSeeds(cluster.getSeeds())
              .setConnectTimeout(Duration.ofSeconds(1))
              .build();
      var actions = List.of(external.new Gateway().shipment);

      try (QuorateClient client = QuorateClient.connectOrDefer(config);
          TccParticipant ignored =
              TccParticipant.start(
                  client, openStore(database, "payments"), actions, TccOptions.DEFAULTS)) {
        assertThatThrownBy(
                () ->
                    TccParticipant.start(
                        client, openStore(database, "new"), actions, TccOptions.DEFAULTS))
            .hasMessageContaining("not connected yet");
        cluster.startNode(1);

        createWait()
            .until(() -> external.getOperations(id).equals(List.of(ExternalSystem.Operation.SHIP)));
      }
    }
  }

  private static TccStore openStore(ScratchDatabase database, String name) throws SQLException {
    return JdbcTccStore.open(name, database.createDataSource(""));
  }
}
