package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.server.admin.NodeStatus;
import dev.quorate.server.admin.RepairAdmin;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The automatic repair on real nodes. Nodes 1 and 4 share a zone; the others have their own. */
class RepairTest {
  private static final int GROUP_COUNT = 4;

  /** Exceeds the time after which four nodes find a peer lost, at the shortest repair delay. */
  private static final Duration REPAIR_TIME = Duration.ofSeconds(4);

  @TempDir Path directory;
  private EmbeddedCluster cluster;
  private RepairAdmin admin;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory, 4, GROUP_COUNT, RepairTest::configureNode, null);
    admin = new RepairAdmin(cluster.getAdminClient(), TIMEOUT);
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void lostNodeIsRepairedUnderLoadAndGetsItsReplicasBack() throws Exception {
    List<List<Integer>> initialVoters = listVoters(cluster.waitUntil(ClusterStatus::isAvailable));
    try (CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
      driver.runUnderLoad(
          () -> {
            cluster.killNode(1);
            cluster.waitUntil(RepairTest::isRepaired);
            // Without the repair, the groups of node 1 would now have no majority.
            cluster.killNode(2);
            driver.commitTransactions(3);
            cluster.startNode(2);
            cluster.startNode(1);
            cluster.waitUntil(
                status -> status.isFullyReplicated() && listVoters(status).equals(initialVoters));
          });
      driver.assertAllSettledAsCommitted();
    }
  }

  @Test
  void pauseSurvivesRestartsAndReachesANodeThatMissedIt() throws Exception {
    cluster.stopNode(4);
    admin.setPaused(true);
    cluster.killNode(1);
    cluster.killNode(2);
    cluster.killNode(3);
    for (int nodeId = 2; nodeId <= 4; nodeId++) {
      cluster.startNode(nodeId);
    }
    cluster.waitUntil(
        status ->
            status.isAvailable()
                && status.nodes().stream()
                    .filter(NodeStatus::isReachable)
                    .allMatch(node -> node.health() != null && node.health().repairEpoch() > 0));

    await()
        .during(REPAIR_TIME)
        .atMost(TIMEOUT)
        .until(() -> countMemberships(cluster.getAdminClient().getClusterStatus(), 4) <= 2);
    assertThat(cluster.getAdminClient().getClusterStatus().isRepairPaused()).isTrue();

    admin.setPaused(false);
    assertThat(cluster.waitUntil(RepairTest::isRepaired).isRepairPaused()).isFalse();
  }

  @Test
  void pauseFailsWithoutAMajorityOfEveryGroup() throws IOException {
    cluster.killNode(2);
    cluster.killNode(3);

    assertThatIOException()
        .isThrownBy(() -> new RepairAdmin(cluster.getAdminClient(), Duration.ZERO).setPaused(true))
        .withMessageContaining("no majority of groups 0, 1, 2, 3");
  }

  private static boolean isRepaired(ClusterStatus status) {
    return status.isAvailable()
        && status.groups().stream().allMatch(group -> group.learnerNodeIds().isEmpty())
        && listVoters(status).stream().allMatch(List.of(2, 3, 4)::equals);
  }

  private static long countMemberships(ClusterStatus status, int nodeId) {
    return status.groups().stream()
        .filter(group -> group.listMemberNodeIds().contains(nodeId))
        .count();
  }

  private static List<List<Integer>> listVoters(ClusterStatus status) {
    return status.groups().stream().map(GroupStatus::voterNodeIds).toList();
  }

  private static NodeConfig configureNode(NodeConfig node) {
    List<NodeEndpoint> endpoints =
        node.cluster().nodes().stream()
            .map(each -> new NodeEndpoint(each.id(), each.address(), "zone-" + each.id() % 3))
            .toList();
    return NodeConfig.create(
            node.nodeId(), node.dataDirectory(), node.cluster().withNodes(endpoints))
        .withRuntime(node.runtime().withRepairDelay(Duration.ofSeconds(1)));
  }
}
