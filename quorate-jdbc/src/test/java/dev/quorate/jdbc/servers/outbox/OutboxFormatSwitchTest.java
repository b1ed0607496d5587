package dev.quorate.jdbc.servers.outbox;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.server.EmbeddedCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An instance of release 0.3 would undo a branch and leave its events. */
class OutboxFormatSwitchTest {
  @Test
  void eventsAreStoredFromTheSwitchOnAndNeedNoCoordinatorOnceSettled(@TempDir Path directory)
      throws Exception {
    try (var cluster = EmbeddedCluster.startAtFormatVersion(directory, 1, 1, FormatVersions.V3);
        var client =
            QuorateClient.connect(
                ClientConfig.builder()
                    .setSeeds(cluster.getSeeds())
                    .setConnectTimeout(TestCluster.TIMEOUT)
                    .setBeginTimeout(TestCluster.TIMEOUT)
                    .setRequestTimeout(TestCluster.TIMEOUT)
                    .build());
        var database = new ScratchDatabase(Engine.SQLITE);
        var source =
            QuorateDataSource.wrap(client, database.getName(), database.createDataSource(""));
        var outbox = Outbox.open(source);
        var connection = source.getConnection()) {
      assertThatThrownBy(() -> commitEvent(client, outbox, connection))
          .hasMessageContaining("format version 4");
      assertThat(outbox.listBacklogs()).isEmpty();

      cluster.enableFormatVersion(FormatVersions.V4);
      createWait().until(outbox::canStoreEvents);
      UUID id = commitEvent(client, outbox, connection);
      assertThatThrownBy(() -> outbox.publishEvent(connection, "mail", "orders", null, new byte[0]))
          .hasMessageContaining("without a declared scope");
      createWait().until(() -> database.queryRows("SELECT 1 FROM quorate_undo").isEmpty());
      cluster.killNode(1);

      List<UUID> deliveredIds = new CopyOnWriteArrayList<>();
      outbox.addListener("mail", event -> deliveredIds.add(event.id()));
      createWait().until(outbox::listBacklogs, List::isEmpty);
      assertThat(deliveredIds).containsExactly(id);
    }
  }

  private static UUID commitEvent(QuorateClient client, Outbox outbox, Connection connection)
      throws SQLException {
    try (GlobalTransaction transaction = client.begin(TestCluster.TIMEOUT)) {
      UUID id = outbox.publishEvent(connection, "mail", "orders", null, new byte[0]);
      transaction.commit();
      return id;
    }
  }
}
