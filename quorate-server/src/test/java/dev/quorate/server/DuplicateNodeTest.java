package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.NodeProcess;
import dev.quorate.protocol.wire.Welcome;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.Problem;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two processes with one node id. */
class DuplicateNodeTest {
  private static final int SILENT_NODE_ID = 9;

  @TempDir Path directory;
  private EmbeddedCluster cluster;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory, 3, 3);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  /** A peer adopts the connections of a lower id, so the lowest and the highest one differ. */
  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void replacementKeepsItsVoteWhenThePreviousMachineReturns(int nodeId) throws Exception {
    NodeConfig previous = cluster.getConfig(nodeId);
    NodeConfig replacement = createReplacement(previous);
    cluster.killNode(nodeId);
    cluster.startNode(replacement);
    cluster.waitUntil(ClusterStatus::isFullyReplicated);
    String expectedProblem =
        "Two processes run as node %d; stop the older one, at %s"
            .formatted(nodeId, previous.getAdvertisedAddress());

    try (QuorateServer _ = QuorateServer.start(previous, NodeEnvironment.SYSTEM)) {
      ClusterStatus status =
          cluster.waitUntil(
              current ->
                  current.isFullyReplicated() && listProblems(current).contains(expectedProblem));
      assertThat(status.nodes().get(nodeId - 1).address())
          .isEqualTo(replacement.getAdvertisedAddress());

      cluster.killNode(2);
      List<String> seeds = List.of(previous.getAdvertisedAddress().toString(), getSeed(4 - nodeId));
      try (CheckoutDriver driver = new CheckoutDriver(configureClient(seeds))) {
        driver.commitTransactions(6);
        driver.assertAllSettledAsCommitted();
      }
      cluster.startNode(2);
    }

    cluster.waitUntil(status -> status.describeHealth().equals("healthy"));
  }

  @Test
  void statusWithoutALeaderDoesNotAdviseToStopTheIntactProcess() throws Exception {
    NodeConfig previous = cluster.getConfig(2);
    cluster.killNode(3);
    cluster.killNode(2);
    cluster.startNode(createReplacement(previous));

    try (QuorateServer _ = QuorateServer.start(previous, NodeEnvironment.SYSTEM)) {
      ClusterStatus status =
          cluster.waitUntil(
              current ->
                  current.describeHealth().equals("unavailable")
                      && listProblems(current).toString().contains("Two processes"));

      assertThat(listProblems(status).toString())
          .contains("stop the newer one")
          .doesNotContain("stop the older one");
    }
  }

  @Test
  void olderDirectoryRejoinsOnceTheNewerOneHasStopped() throws IOException {
    NodeConfig original = cluster.getConfig(3);
    cluster.killNode(3);
    cluster.startNode(createReplacement(original));
    cluster.waitUntil(ClusterStatus::isFullyReplicated);
    cluster.killNode(3);

    cluster.startNode(original);

    cluster.waitUntil(status -> status.describeHealth().equals("healthy"));
  }

  @Test
  void idleConnectionOfAFailedMachineExcludesNoProcess() throws IOException {
    try (RawConnection silent = openConnection()) {
      assertThat(sendHello(silent, 2).getRefusal()).isEmpty();
      assertThat(connectOlderProcess().getRefusal()).contains("the older process");

      await().atMost(TIMEOUT).until(() -> connectOlderProcess().getRefusal().isEmpty());
    }
  }

  private Welcome connectOlderProcess() throws IOException {
    try (RawConnection connection = openConnection()) {
      return sendHello(connection, 1);
    }
  }

  private RawConnection openConnection() throws IOException {
    return RawConnection.open(cluster.getConfig(1).getAdvertisedAddress());
  }

  private Welcome sendHello(RawConnection connection, long directoryTimeNs) throws IOException {
    return connection.sendHello(
        RawConnection.createHello(Hello.Purpose.PEER)
            .setClusterId(cluster.getConfig(1).cluster().id())
            .setNodeId(SILENT_NODE_ID)
            .setProcess(
                NodeProcess.newBuilder()
                    .setDirectoryTimeNs(directoryTimeNs)
                    .setAddress("127.0.0.1:1")));
  }

  private String getSeed(int nodeId) {
    return cluster.getConfig(nodeId).getAdvertisedAddress().toString();
  }

  private static List<String> listProblems(ClusterStatus status) {
    return status.listProblems().stream().map(Problem::description).toList();
  }

  private NodeConfig createReplacement(NodeConfig previous) throws IOException {
    Address address = EmbeddedCluster.findFreeAddresses(1).getFirst();
    List<NodeEndpoint> endpoints =
        previous.cluster().nodes().stream()
            .map(
                node ->
                    node.id() == previous.nodeId() ? new NodeEndpoint(node.id(), address) : node)
            .toList();
    return NodeConfig.create(
            previous.nodeId(),
            directory.resolve("replacement"),
            previous.cluster().withNodes(endpoints))
        .withRuntime(previous.runtime());
  }
}
