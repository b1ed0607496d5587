package dev.quorate.server;

import static dev.quorate.protocol.FormatVersions.V3;
import static dev.quorate.protocol.FormatVersions.V4;
import static dev.quorate.protocol.FormatVersions.V5;
import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.coordinator.format.CommandBatch;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.Hello.Purpose;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.raft.storage.LogEntry;
import dev.quorate.raft.storage.node.NodeStorage;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.AdminCodec;
import dev.quorate.server.admin.AdminException;
import dev.quorate.server.admin.AdminRequest;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.FormatAdmin;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.wire.NodeMetadata;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The switch to a later format version. A Hello without a format version is that of release 0.3.
 */
class FormatSwitchTest {
  private static final ResourceName STOCK = new ResourceName("stock");
  private static final int APPLICATION_ENTRY_TYPE = 0;

  @TempDir Path directory;

  @Test
  void newClusterStartsAtVersion5() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 1);
        QuorateClient client = connectClient(cluster)) {
      assertThat(client.getFormatVersion()).isEqualTo(V5);
      for (Purpose purpose : List.of(Purpose.DISCOVERY, Purpose.CLIENT, Purpose.PEER)) {
        assertThat(readOutdatedRefusal(cluster, purpose))
            .contains("requires format version 5", "upgrade it to Quorate 0.5");
      }
      cluster.enableFormatVersion(V5);
      assertThatThrownBy(() -> cluster.enableFormatVersion(V4))
          .hasMessageContaining("cannot return to version 4");
      assertThatThrownBy(() -> cluster.enableFormatVersion(6))
          .hasMessageContaining("3 to 5, not 6");
    }
  }

  @Test
  void nodeStoresOnlyVersion3UntilTheSwitch() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.startAtFormatVersion(directory, 1, 1, V3);
        CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
      driver.commitTransactions(3);
      cluster.stopNode(1);
      assertThat(listEntryVersions(cluster.getConfig(1))).containsOnly(V3);
      assertThat(readMetadata(cluster.getConfig(1)).getFormatVersion()).isEqualTo(1);
      assertThat(readMetadata(cluster.getConfig(1)).getClusterFormatVersion()).isZero();

      cluster.startNode(1);
      cluster.waitUntil(ClusterStatus::isAvailable);
      cluster.enableFormatVersion(V4);
      driver.commitTransactions(3);
      cluster.stopNode(1);
      assertThat(listEntryVersions(cluster.getConfig(1))).containsOnly(V3, V4).isSorted();
      assertThat(readMetadata(cluster.getConfig(1)).getFormatVersion()).isEqualTo(V4);
    }
  }

  @Test
  void switchUnderLoadFailsNoTransaction() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.startAtFormatVersion(directory, 3, 3, V3);
        CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
      driver.commitTransactions(1);
      assertThat(driver.getClient().getFormatVersion()).isEqualTo(V3);
      driver.runUnderLoad(() -> cluster.enableFormatVersion(V4));
      driver.commitTransactions(1);
      assertThat(driver.getClient().getFormatVersion()).isEqualTo(V4);
      driver.runUnderLoad(() -> cluster.enableFormatVersion(V5));
      driver.commitTransactions(1);
      assertThat(driver.getClient().getFormatVersion()).isEqualTo(V5);
      driver.assertAllSettledAsCommitted();
    }
  }

  @Test
  void outdatedClientAndUnreachableNodePreventTheSwitch() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.startAtFormatVersion(directory, 3, 1, V3)) {
      cluster.stopNode(3);
      try (RawConnection outdated = connectOutdatedClient(cluster)) {
        assertThatThrownBy(() -> cluster.enableFormatVersion(V4))
            .isInstanceOf(AdminException.class)
            .hasMessageContainingAll(
                "Client wallet?1 at 127.0.0.1 runs an earlier release", "Node 3 is unreachable");
        assertThat(cluster.getAdminClient().getClusterStatus().getFormat().requiredVersion())
            .isEqualTo(V3);
        outdated.shutdownOutput();
      }
      cluster.startNode(3);
      cluster.waitUntil(
          status ->
              status.isFullyReplicated() && status.getFormat().outdatedClientNames().isEmpty());
      cluster.enableFormatVersion(V4);
      assertThat(AdminCodec.formatJson(cluster.getAdminClient().getClusterStatus()))
          .contains("\"format\":{\"version\":4,");
    }
  }

  @Test
  void clientOfVersion4IsServedUntilTheSwitchAndPreventsIt() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.startAtFormatVersion(directory, 1, 1, V4);
        RawConnection client = RawConnection.open(cluster.getConfig(1).getAdvertisedAddress())) {
      var hello = RawConnection.createHello(Purpose.CLIENT).setMaxFormatVersion(V4);
      assertThat(client.sendHello(hello).getRefusal()).isEmpty();
      assertThat(sendBegin(client).getReplies(0).getTransactionId()).isNotZero();
      assertThatThrownBy(() -> cluster.enableFormatVersion(V5))
          .hasMessageContaining("runs an earlier release");
      cluster.stopNode(1);
      assertThat(listEntryVersions(cluster.getConfig(1))).containsOnly(V4);
      assertThat(readMetadata(cluster.getConfig(1)).getFormatVersion()).isEqualTo(V4);
    }
  }

  @Test
  void resumedSwitchClosesTheConnectionOfAnOutdatedClient() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.startAtFormatVersion(directory, 1, 1, V3);
        RawConnection served = connectOutdatedClient(cluster);
        RawConnection silent = connectOutdatedClient(cluster)) {
      assertThat(sendBegin(served).getReplies(0).getTransactionId()).isNotZero();
      storeRequiredVersion(cluster);
      cluster.enableFormatVersion(V4);

      assertThat(ReplyBatch.parseFrom(served.readFrame()).hasRedirect()).isTrue();
      assertThat(served.waitUntilClosed()).isZero();
      assertThat(sendBegin(silent).getRepliesList()).isEmpty();
      assertThat(silent.waitUntilClosed()).isZero();
      assertThat(readOutdatedRefusal(cluster, Purpose.CLIENT))
          .contains("requires format version 4");
    }
  }

  @Test
  void clientsSeeVersion3UntilEarlierUndosAreSettled() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.startAtFormatVersion(directory, 1, 2, V3);
        QuorateClient client = connectClient(cluster)) {
      CompletableFuture<PhaseTwoReport> undoReport = new CompletableFuture<>();
      AtomicBoolean isUndoReceived = new AtomicBoolean();
      Resource stock =
          client.openResource(
              STOCK,
              batch -> {
                isUndoReceived.compareAndSet(false, !batch.undos().isEmpty());
                return batch.undos().isEmpty()
                    ? completedFuture(PhaseTwoReport.ALL_APPLIED)
                    : undoReport;
              });
      try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
        stock.openBranch(transaction.getContext()).acquire(List.of(), List.of());
        transaction.rollback();
      }
      await().atMost(TIMEOUT).untilTrue(isUndoReceived);

      FormatAdmin admin = new FormatAdmin(cluster.getAdminClient(), Duration.ofMillis(200));
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> admin.enableFormatVersion(V4))
                      .hasMessageContainingAll("repeat the command", "Resources [stock]"));
      client.begin(TIMEOUT).commit();
      assertThat(stock.getFormatVersion()).isEqualTo(V3);

      undoReport.complete(PhaseTwoReport.ALL_APPLIED);
      cluster.enableFormatVersion(V4);
      await().atMost(TIMEOUT).until(() -> stock.getFormatVersion() == V4);
    }
  }

  @Test
  void nodeWithAnEmptyDiskLearnsTheSwitchThatItMissed() throws IOException {
    try (EmbeddedCluster cluster = EmbeddedCluster.startAtFormatVersion(directory, 3, 2, V3)) {
      storeRequiredVersion(cluster);
      cluster.killNode(3);
      cluster.enableFormatVersion(V4);

      cluster.startNode(
          NodeConfig.create(3, directory.resolve("empty"), cluster.getConfig(3).cluster()));
      cluster.waitUntil(
          status ->
              status.isFullyReplicated()
                  && status.nodes().stream()
                      .allMatch(node -> node.format().clusterVersion() == V4));
    }
  }

  /** The state of a survivor that had heard of the switch, but whose log ends before it. */
  @Test
  void groupThatIsRecoveredWithoutTheSwitchLogsItFirst() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.startAtFormatVersion(directory, 3, 1, V3)) {
      cluster.killNode(2);
      cluster.killNode(3);
      AdminClient admin = cluster.getAdminClient();
      admin.callReachableNodes(
          admin.getClusterStatus(), new AdminRequest.StoreFormatVersions(V4, V4), Boolean.class);
      cluster.killNode(1);
      new OfflineRecovery(cluster.getConfig(1), NodeEnvironment.SYSTEM.disk())
          .recoverGroups(List.of(0), Map.of());
      cluster.startNode(1);
      try (QuorateClient client = connectClient(cluster)) {
        client.begin(TIMEOUT).commit();
        assertThat(client.getFormatVersion()).isEqualTo(V4);
      }
      cluster.stopNode(1);
      assertThat(listEntries(cluster.getConfig(1)))
          .filteredOn(entry -> entry.getBeginTimeoutsMsCount() > 0)
          .extracting(CommandBatch::getFormatVersion)
          .containsOnly(V4);
    }
  }

  /** Leaves the cluster as a command does that is interrupted after its first step. */
  private static void storeRequiredVersion(EmbeddedCluster cluster) throws IOException {
    AdminClient admin = cluster.getAdminClient();
    assertThat(
            admin.callReachableNodes(
                admin.getClusterStatus(),
                new AdminRequest.StoreFormatVersions(V4, V3),
                Boolean.class))
        .containsOnly(true);
  }

  private static QuorateClient connectClient(EmbeddedCluster cluster) {
    return QuorateClient.connect(configureClient(cluster.getSeeds()).build());
  }

  private static RawConnection connectOutdatedClient(EmbeddedCluster cluster) throws IOException {
    RawConnection connection = RawConnection.open(cluster.getConfig(1).getAdvertisedAddress());
    var hello =
        RawConnection.createHello(Purpose.CLIENT)
            .clearMaxFormatVersion()
            .setClientName("wallet\n1");
    assertThat(connection.sendHello(hello).getRefusal()).isEmpty();
    return connection;
  }

  private static String readOutdatedRefusal(EmbeddedCluster cluster, Purpose purpose)
      throws IOException {
    NodeConfig config = cluster.getConfig(1);
    try (RawConnection connection = RawConnection.open(config.getAdvertisedAddress())) {
      var hello = RawConnection.createHello(purpose).clearMaxFormatVersion();
      return connection
          .sendHello(hello.setClusterId(config.cluster().id()).setNodeId(2))
          .getRefusal();
    }
  }

  private static ReplyBatch sendBegin(RawConnection connection) throws IOException {
    var begin = BeginRequest.newBuilder().setRequestId(1).setTimeoutMs(60_000);
    connection.sendFrame(RequestBatch.newBuilder().addBegins(begin).build().toByteArray());
    return ReplyBatch.parseFrom(connection.readFrame());
  }

  private static List<Integer> listEntryVersions(NodeConfig config) throws IOException {
    return listEntries(config).stream().map(CommandBatch::getFormatVersion).toList();
  }

  private static List<CommandBatch> listEntries(NodeConfig config) throws IOException {
    List<CommandBatch> batches = new ArrayList<>();
    for (LogEntry entry : readContent(config).statesByGroupId().get(0).entries()) {
      if (entry.type() == APPLICATION_ENTRY_TYPE && entry.payload().length > 0) {
        batches.add(CommandBatch.parseFrom(entry.payload()));
      }
    }
    return batches;
  }

  private static NodeMetadata readMetadata(NodeConfig config) throws IOException {
    return NodeMetadata.parseFrom(readContent(config).metadata());
  }

  private static NodeStorage.Content readContent(NodeConfig config) throws IOException {
    return NodeStorage.readContent(
        NodeEnvironment.SYSTEM.disk(),
        config.dataDirectory(),
        config.cluster().id(),
        config.nodeId(),
        config.storage());
  }
}
