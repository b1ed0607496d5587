package dev.quorate.server;

import static dev.quorate.server.NodeEnvironment.SYSTEM;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.quorate.raft.storage.StorageSettings;
import dev.quorate.raft.storage.simulation.SimulatedDisk;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.core.LoopCore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class StartupTest {
  @TempDir Path directory;
  private NodeConfig config;

  @BeforeEach
  void configureSingleNode() throws IOException {
    config = createConfig(ClusterConfig.create(EmbeddedCluster.findFreeAddresses(1), 2, 1));
  }

  @Test
  void usedPortIsNamedAndTheDirectoryIsReleased() throws IOException {
    Address address = config.getListenAddress();
    try (ServerSocket _ = new ServerSocket(address.port(), 1, InetAddress.getLoopbackAddress())) {
      assertStartFails(config, "Cannot listen on " + address, "in use");
    }
    QuorateServer.start(config, SYSTEM).close();
  }

  @Test
  void directoryInUseIsRefused() throws IOException {
    try (QuorateServer _ = QuorateServer.start(config, SYSTEM)) {
      assertStartFails(config, directory.toString(), "in use");
    }
  }

  @Test
  void directoryOfAnotherClusterIsRefused() throws IOException {
    QuorateServer.formatFoundingNode(config, SYSTEM);
    ClusterConfig other = ClusterConfig.create(List.of(config.getListenAddress()), 2, 1);

    assertStartFails(createConfig(other), config.cluster().id(), other.id());
  }

  @Test
  void changedGroupCountIsRefused() throws IOException {
    QuorateServer.formatFoundingNode(config, SYSTEM);
    ClusterConfig changed =
        new ClusterConfig(config.cluster().id(), 3, 1, config.cluster().nodes());

    assertStartFails(createConfig(changed), "cluster.group_count is 3", "2 groups");
  }

  @Test
  void formattingTwiceIsRefused() throws IOException {
    QuorateServer.formatFoundingNode(config, SYSTEM);

    assertThatIOException()
        .isThrownBy(() -> QuorateServer.formatFoundingNode(config, SYSTEM))
        .withMessageContaining("already formatted");
  }

  @Test
  void addressBeyondLoopbackNeedsTls() {
    Address wildcard = new Address("0.0.0.0", config.getListenAddress().port());

    assertStartFails(
        createConfig(ClusterConfig.create(List.of(wildcard), 2, 1)), "[tls]", "loopback");
  }

  @Test
  void nodeOnAnEmptyDirectoryFoundsNoGroup() throws IOException {
    try (QuorateServer node = QuorateServer.start(config, SYSTEM)) {
      assertThat(node.getLoops().callOnEveryLoop(LoopCore::listGroups).join())
          .allSatisfy(groups -> assertThat(groups).isEmpty());
      assertThat(createAdminClient().getClusterStatus().isAvailable()).isFalse();
    }
  }

  @Test
  void fullDiskStopsTheNodeWithItsReason() throws IOException {
    SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    NodeEnvironment environment = new NodeEnvironment(disk, channel -> {});
    QuorateServer.formatFoundingNode(config, environment);
    disk.setCapacityBytes(1);

    assertThatIOException()
        .isThrownBy(() -> QuorateServer.start(config, environment).awaitTermination())
        .withMessageContaining(directory.toString())
        .withMessageMatching("(?i).*(full|no space).*");
  }

  @Test
  void exceptionOnAnEventLoopStopsTheNode() throws IOException {
    QuorateServer.formatFoundingNode(config, SYSTEM);
    try (QuorateServer node = QuorateServer.start(config, SYSTEM)) {
      createAdminClient().waitUntil(ClusterStatus::isFullyReplicated, CheckoutDriver.TIMEOUT);
      var _ = node.getLoops().callOnLoop(0, core -> core.findGroup(-1));

      assertThatIOException()
          .isThrownBy(node::awaitTermination)
          .withCauseInstanceOf(IndexOutOfBoundsException.class);
      assertThatIOException().isThrownBy(createAdminClient()::getClusterStatus);
    }
  }

  private NodeConfig createConfig(ClusterConfig cluster) {
    return NodeConfig.create(1, directory, cluster).withStorage(StorageSettings.SMALL);
  }

  private AdminClient createAdminClient() throws IOException {
    return AdminClient.create(List.of(config.getListenAddress()), null, CheckoutDriver.TIMEOUT);
  }

  private static void assertStartFails(NodeConfig config, String... messageParts) {
    assertThatIOException()
        .isThrownBy(() -> QuorateServer.start(config, SYSTEM))
        .withMessageContainingAll(messageParts);
  }
}
