package dev.quorate.server.core;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.awaitility.Awaitility.await;

import dev.quorate.raft.RaftSettings;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.simulation.SimulatedDisk;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.NodeEnvironment;
import dev.quorate.server.admin.MembershipAdmin;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HeapLayoutTest {
  private static final Path DATA_PATH = Path.of("/data");
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void heapThatCannotHoldTheLeadersOfAllHostedGroupsIsRefused() throws IOException {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createLayout(3, 640, 512))
        .withMessageContaining("cluster.group_count is 640")
        .withMessageContaining("at least 3296 MiB");
    assertThat(getBudgetMib(createLayout(3, 640, 3_296))).isEqualTo(792);
  }

  @Test
  void addedGroupsCountAgainstTheHeap() throws IOException {
    HeapLayout layout = createLayout(3, 12, 512);

    long groupCount =
        IntStream.range(12, 1_800).takeWhile(id -> layout.tryAddReplica(id + 1)).count();

    assertThat(12 + groupCount).isBetween(200L, 240L);
  }

  @Test
  void leadersReduceTheBudgetByTheNumberOfHostedGroups() throws IOException {
    assertThat(getBudgetMib(createLayout(3, 12, 2_400))).isEqualTo(1_136);
    assertThat(getBudgetMib(createLayout(3, 512, 2_400))).isEqualTo(1_136 - 504);
    assertThat(getBudgetMib(createLayout(12, 512, 2_400))).isEqualTo(1_136 - 120);
  }

  /** The joining node's file lists only itself and one of the other 11 nodes. */
  @Test
  void joiningNodeStartsWithTheHeapOfItsPeers() throws IOException {
    HeapLayout peer = createLayout(12, 512, 1_024);
    List<NodeEndpoint> nodes =
        List.of(
            new NodeEndpoint(1, new Address("localhost", 1)),
            new NodeEndpoint(12, new Address("localhost", 12)));
    NodeConfig config = NodeConfig.create(12, DATA_PATH, new ClusterConfig("test", 512, 3, nodes));

    HeapLayout layout = openLayout(config, new SimulatedDisk(new SplittableRandom(1)), 1_024);

    assertThat(offerReplicas(layout, 128)).isEqualTo(128);
    assertThat(getBudgetMib(layout)).isEqualTo(getBudgetMib(peer));
  }

  /** The file still lists 12 nodes, of which nine are removed. */
  @Test
  void replicasOfRemovedNodesReduceTheBudget() throws IOException {
    HeapLayout layout = createLayout(12, 512, 2_400);

    assertThat(offerReplicas(layout, 384)).isEqualTo(384);
    assertThat(getBudgetMib(layout)).isEqualTo(1_136 - 504);
    assertThat(layout.limitLogSizes(RaftSettings.DEFAULTS))
        .isEqualTo(createLayout(3, 512, 2_400).limitLogSizes(RaftSettings.DEFAULTS));
  }

  @Test
  void replicaThatWouldPreventTheNextStartIsRefused() throws IOException {
    HeapLayout layout = createLayout(12, 512, 1_024);

    assertThat(128 + offerReplicas(layout, 384)).isEqualTo(232);
    assertThat(getBudgetMib(layout)).isEqualTo(448 / 2);
    layout.removeReplica();
    assertThat(offerReplicas(layout, 2)).isOne();
  }

  @Test
  void budgetAndNextStartFollowTheReplicasThatANodeReceives(@TempDir Path directory)
      throws Exception {
    NodeConfig successor;
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 68)) {
      NodeConfig founder = cluster.getConfig(1);
      NodeEndpoint endpoint = new NodeEndpoint(2, EmbeddedCluster.findFreeAddresses(1).getFirst());
      List<NodeEndpoint> nodes = List.of(founder.cluster().nodes().getFirst(), endpoint);
      successor =
          NodeConfig.create(2, directory.resolve("node-2"), founder.cluster().withNodes(nodes));
      cluster.startNode(successor);
      long founderBytes = readBudgetBytes(founder);
      long emptyNodeBytes = readBudgetBytes(successor);
      assertThat(emptyNodeBytes - founderBytes).isEqualTo(68 * 68 * 2_048 - (8 << 20));

      new MembershipAdmin(cluster.getAdminClient(), TIMEOUT, _ -> {}).replaceNode(1, 2);

      assertThat(readBudgetBytes(successor)).isEqualTo(founderBytes);
      await().atMost(TIMEOUT).until(() -> readBudgetBytes(founder) == emptyNodeBytes);
    }
    assertThatIllegalArgumentException()
        .isThrownBy(() -> openLayout(successor, NodeEnvironment.SYSTEM.disk(), 4))
        .withMessageContaining("a node with 68 replicas");
  }

  private static long readBudgetBytes(NodeConfig config) throws IOException {
    URI metrics = URI.create("http://" + config.getAdvertisedAddress() + "/metrics");
    try (InputStream response = metrics.toURL().openStream()) {
      return new String(response.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("quorate_memory_budget_bytes"))
          .map(line -> (long) Double.parseDouble(line.substring(line.lastIndexOf(' '))))
          .findFirst()
          .orElseThrow();
    }
  }

  /** Returns how many were accepted. */
  private static int offerReplicas(HeapLayout layout, int count) {
    return IntStream.range(0, count).map(_ -> layout.tryAddReplica(0) ? 1 : 0).sum();
  }

  private static long getBudgetMib(HeapLayout layout) {
    return layout.getMemoryBudget().getLimitBytes() >> 20;
  }

  private static HeapLayout createLayout(int nodeCount, int groupCount, long heapMib)
      throws IOException {
    List<Address> addresses =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(port -> new Address("localhost", port))
            .toList();
    ClusterConfig cluster = ClusterConfig.create(addresses, groupCount, 3);
    NodeConfig config = NodeConfig.create(1, DATA_PATH, cluster);
    SimulatedDisk disk = new SimulatedDisk(new SplittableRandom(1));
    DataDirectory.formatFoundingNode(config, disk, new SplittableRandom(1));
    return openLayout(config, disk, heapMib);
  }

  private static HeapLayout openLayout(NodeConfig config, Disk disk, long heapMib)
      throws IOException {
    try (DataDirectory directory =
        DataDirectory.open(
            config, disk, new SplittableRandom(1), Runnable::run, Assertions::fail)) {
      HeapLayout layout = new HeapLayout(config, heapMib << 20);
      layout.addInitialReplicas(directory);
      return layout;
    }
  }
}
