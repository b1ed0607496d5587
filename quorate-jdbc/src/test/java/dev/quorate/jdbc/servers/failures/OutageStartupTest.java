package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.servers.StockService.assertUnreadable;
import static dev.quorate.jdbc.servers.StockService.readQuantity;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.StockService;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.server.EmbeddedCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Outages at an instance's start, and around the switch to format version 4. */
class OutageStartupTest {
  @TempDir Path directory;

  private ScratchDatabase database;

  @BeforeEach
  void createDatabase() throws Exception {
    database = new ScratchDatabase(Engine.SQLITE);
    StockService.createStock(database.getUrl());
  }

  @AfterEach
  void dropDatabase() throws Exception {
    database.close();
  }

  @Test
  void onlyAUsedDatabaseIsWrappedWithoutItsCoordinator() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1);
        ScratchDatabase unused = new ScratchDatabase(Engine.SQLITE)) {
      try (StockService first = startService(connectClient(cluster), database)) {
        first.prepareUpdate(1, 7);
        createWait()
            .until(
                () ->
                    database
                        .queryRows("SELECT resource_name FROM quorate_checkpoint")
                        .contains(database.getName()));
      }
      ClientConfig config = createConfig(cluster).setRequestTimeout(Duration.ofMillis(100)).build();
      QuorateClient usedClient = QuorateClient.connectOrDefer(config);
      QuorateClient unusedClient = QuorateClient.connectOrDefer(config);
      QuorateClient defaultClient = QuorateClient.connect(config);
      cluster.killNode(1);

      try (StockService service = startService(usedClient, database)) {
        assertThat(readQuantity(service.dataSource, 2)).isEqualTo(10);
        assertUnreadable(service.dataSource, 1);
      }
      assertThatThrownBy(() -> startService(defaultClient, database))
          .hasMessageContaining("did not answer");
      assertThatThrownBy(() -> startService(unusedClient, unused))
          .hasMessageContaining("did not answer");
      assertThatThrownBy(() -> startService(deferClient(cluster), unused))
          .hasMessageContaining("first start on a database");
    }
  }

  @Test
  void deferredClientRefusesAnotherClusterThanThatOfItsDatabase() throws Exception {
    try (EmbeddedCluster otherCluster = EmbeddedCluster.start(directory, 1, 1);
        StockService writer = startService(TestCluster.connectClient(), database)) {
      writer.prepareUpdate(1, 7);
      otherCluster.killNode(1);
      try (StockService service = startService(deferClient(otherCluster), database)) {
        otherCluster.startNode(1);

        createWait()
            .untilAsserted(
                () ->
                    assertThatThrownBy(service::beginTransaction)
                        .hasMessageContaining("The seeds belong to cluster"));
        assertUnreadable(service.dataSource, 1);
        try (TransactionContext.Scope ignored = writer.beginTransaction().getContext().bind();
            Connection connection = service.dataSource.getConnection()) {
          assertThatThrownBy(() -> Queries.executeSql(connection, "DELETE FROM stock WHERE id = 2"))
              .hasMessageContaining("not connected yet");
        }
        assertThat(readQuantity(service.dataSource, 2)).isEqualTo(10);
      }
    }
  }

  @Test
  void outdatedCopyIsRefusedWhenTheCoordinatorReturns() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1)) {
      Path copy = directory.resolve("copy.db");
      try (StockService first = startService(connectClient(cluster), database)) {
        GlobalTransaction undone = first.prepareUpdate(1, 7);
        createWait()
            .until(
                () ->
                    !database
                        .queryRows(
                            "SELECT 1 FROM quorate_checkpoint WHERE resource_name = '"
                                + database.getName()
                                + "'")
                        .isEmpty());
        AccountService.executeSql(database.getUrl(), "VACUUM INTO '" + copy + "'");
        undone.rollback();
        createWait().until(() -> database.queryRows("SELECT 1 FROM quorate_undo").isEmpty());
      }
      cluster.killNode(1);
      String copyUrl = database.getUrl().replaceFirst("jdbc:sqlite:[^?]*", "jdbc:sqlite:" + copy);
      try (StockService service =
              new StockService(
                  deferClient(cluster), database.getName(), copyUrl, StockService.createOptions());
          Connection earlierConnection = service.dataSource.getConnection()) {
        assertThat(readQuantity(service.dataSource, 2)).isEqualTo(10);
        cluster.startNode(1);
        createWait().ignoreExceptions().untilAsserted(() -> service.beginTransaction().rollback());

        assertUnreadable(earlierConnection, 1);
        createWait()
            .untilAsserted(
                () ->
                    assertThatThrownBy(() -> readQuantity(service.dataSource, 2))
                        .isInstanceOf(SQLNonTransientException.class)
                        .hasMessageContaining(database.getName()));
        assertUnreadable(earlierConnection, 1);
      }
    }
  }

  @Test
  void outboxOpensDuringTheOutageAndDeliversAfterIt() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1)) {
      try (StockService first = startService(connectClient(cluster), database);
          Outbox outbox = Outbox.open(first.dataSource);
          Connection connection = first.dataSource.getConnection()) {
        TransactionContext.callLocal(
            () -> outbox.publishEvent(connection, "mail", "order", null, new byte[1]));
        first.prepareUpdate(1, 7).commit();
        createWait().until(() -> database.queryRows("SELECT 1 FROM quorate_undo").isEmpty());
      }
      cluster.killNode(1);

      AtomicInteger deliveryCount = new AtomicInteger();
      try (StockService service = startService(deferClient(cluster), database);
          Outbox outbox = Outbox.open(service.dataSource)) {
        outbox.addListener("mail", event -> deliveryCount.incrementAndGet());
        assertThat(readQuantity(service.dataSource, 1)).isEqualTo(7);
        assertThat(deliveryCount).hasValue(0);

        cluster.startNode(1);
        createWait().until(() -> deliveryCount.get() > 0);
      }
    }
  }

  @Test
  void recordsHaveHashesOnlyAfterTheFormatSwitch() throws Exception {
    try (EmbeddedCluster cluster =
            EmbeddedCluster.startAtFormatVersion(directory, 1, 1, FormatVersions.V3);
        StockService service = startService(connectClient(cluster), database)) {
      GlobalTransaction earlier = service.prepareUpdate(1, 7);
      assertThat(database.queryRows("SELECT hex(substr(payload, 1, 1)) FROM quorate_undo"))
          .containsExactly("02");
      service.withholdCheckReplies();
      assertUnreadable(service.dataSource, 3);

      cluster.enableFormatVersion(FormatVersions.V4);
      createWait().until(() -> service.client.getFormatVersion() == FormatVersions.V4);
      earlier.rollback();
      createWait().until(() -> database.queryRows("SELECT 1 FROM quorate_undo").isEmpty());
      service.prepareUpdate(2, 7);

      assertThat(readQuantity(service.dataSource, 1)).isEqualTo(10);
      assertUnreadable(service.dataSource, 2);
    }
  }

  private static StockService startService(QuorateClient client, ScratchDatabase target)
      throws SQLException {
    return new StockService(
        client,
        target.getName(),
        target.getUrl(),
        StockService.createOptions().setLockWaitTimeout(Duration.ofSeconds(5)));
  }

  private static QuorateClient connectClient(EmbeddedCluster cluster) {
    return QuorateClient.connect(createConfig(cluster).build());
  }

  private static QuorateClient deferClient(EmbeddedCluster cluster) {
    return QuorateClient.connectOrDefer(
        createConfig(cluster).setConnectTimeout(Duration.ofSeconds(1)).build());
  }

  private static ClientConfig.Builder createConfig(EmbeddedCluster cluster) {
    return ClientConfig.builder()
        .setSeeds(cluster.getSeeds())
        .setBeginTimeout(TestCluster.TIMEOUT)
        .setRequestTimeout(TestCluster.TIMEOUT);
  }
}
