package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.configureClient;
import static dev.quorate.server.ClusterTest.assertAllOutcomesAreCommitted;
import static dev.quorate.server.ClusterTest.wipeDataDirectory;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.OfflineRecovery.StoredReplica;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.MembershipAdmin;
import dev.quorate.server.admin.ReplicaStatus;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OfflineRecoveryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir Path directory;
  private EmbeddedCluster cluster;
  private CheckoutDriver driver;
  private OfflineRecovery recovery;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory, 3, 2);
    driver = new CheckoutDriver(configureClient(cluster.getSeeds()));
    recovery = new OfflineRecovery(cluster.getConfig(1), NodeEnvironment.SYSTEM.disk());
  }

  @AfterEach
  void stopCluster() throws IOException {
    driver.close();
    cluster.close();
  }

  @Test
  void survivorServesAloneAndWipedNodesRejoin() throws Exception {
    driver.commitTransactions(10);
    driver.assertAllSettledAsCommitted();
    cluster.waitUntil(OfflineRecoveryTest::haveAllReplicasAppliedTheSame);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.killNode(nodeId);
    }
    wipeDataDirectory(cluster.getConfig(2));
    wipeDataDirectory(cluster.getConfig(3));

    assertThat(recovery.listReplicas()).extracting(StoredReplica::groupId).containsExactly(0, 1);
    recovery.recoverGroups(List.of(0, 1), Map.of());
    cluster.startNode(1);
    driver.commitTransactions(5);
    cluster.startNode(2);
    cluster.startNode(3);
    cluster.waitUntil(ClusterStatus::isFullyReplicated);
    cluster.killNode(1);

    assertAllOutcomesAreCommitted(driver);
  }

  @Test
  void staleSurvivorReissuesNoIdAndSupersedesLongerLogs() throws Exception {
    cluster.killNode(1);
    driver.commitTransactions(10);
    Set<Long> lostIds = driver.getCommittedIds();
    cluster.killNode(2);
    cluster.killNode(3);

    recovery.recoverGroups(List.of(0, 1), Map.of());
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.startNode(nodeId);
    }
    cluster.waitUntil(
        status ->
            status.isFullyReplicated()
                && status.groups().stream().allMatch(group -> group.term() > 1_000));
    driver.commitTransactions(20);

    assertThat(driver.getCommittedIds()).hasSize(lostIds.size() + 20);
  }

  @Test
  void groupIsRecoveredFromArchiveOfSupersededLog() throws Exception {
    cluster.killNode(1);
    driver.commitTransactions(1);
    int groupId = TransactionIds.getGroupId(driver.getCommittedIds().iterator().next());
    recovery.recoverGroups(List.of(0, 1), Map.of());
    cluster.startNode(1);
    cluster.waitUntil(
        status ->
            status.isFullyReplicated()
                && status.groups().stream().allMatch(group -> group.term() > 1_000));
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.killNode(nodeId);
    }

    NodeConfig node = cluster.getConfig(2);
    Path previousDirectory = Files.move(node.dataDirectory(), directory.resolve("previous"));
    Files.move(
        previousDirectory.resolve("superseded/group-" + groupId + "-1"), node.dataDirectory());
    new OfflineRecovery(node, NodeEnvironment.SYSTEM.disk()).recoverGroups(List.of(0, 1), Map.of());
    cluster.startNode(2);

    assertAllOutcomesAreCommitted(driver);
  }

  @Test
  void secondRecoveryFromTheSameStateReissuesNoId() throws Exception {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.killNode(nodeId);
    }
    for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
      Files.move(cluster.getConfig(1).dataDirectory(), directory.resolve("lost-" + restoreCount));
      cluster.startNode(1);
      cluster.killNode(1);
      recovery.recoverGroups(List.of(0, 1), Map.of());
      cluster.startNode(1);
      driver.commitTransactions(5);
      cluster.killNode(1);
    }

    assertThat(driver.getCommittedIds()).hasSize(10);
  }

  @Test
  void replacedNodesStopServingAfterRecovery() throws Exception {
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      cluster.killNode(nodeId);
    }
    recovery.recoverGroups(List.of(0, 1), Map.of());
    cluster.startNode(1);
    MembershipAdmin admin = new MembershipAdmin(cluster.getAdminClient(), TIMEOUT, _ -> {});
    for (int nodeId : List.of(2, 3)) {
      cluster.startNode(createJoiningConfig(nodeId + 2));
      admin.replaceNode(nodeId, nodeId + 2);
    }

    cluster.startNode(2);
    cluster.startNode(3);

    waitUntilArchived(List.of(2, 3));
  }

  @Test
  void replicasOutsideOfRecoveredGroupStopServing() throws Exception {
    NodeConfig survivor = createJoiningConfig(4);
    cluster.startNode(survivor);
    cluster.killNode(4);
    new OfflineRecovery(survivor, NodeEnvironment.SYSTEM.disk())
        .recoverGroups(List.of(0, 1), Map.of());

    cluster.startNode(4);

    waitUntilArchived(List.of(1, 2, 3));
  }

  @Test
  void listingChangesNoFile() throws Exception {
    cluster.stopNode(1);
    Map<Path, Long> expected = readModificationTimes();

    assertThat(recovery.listReplicas()).hasSize(2);

    assertThat(readModificationTimes()).isEqualTo(expected);
  }

  @Test
  void runningNodeIsRefused() {
    assertThatIOException()
        .isThrownBy(() -> recovery.recoverGroups(List.of(0), Map.of()))
        .withMessageContaining("in use");
  }

  private NodeConfig createJoiningConfig(int nodeId) throws IOException {
    ClusterConfig founders = cluster.getConfig(1).cluster();
    NodeEndpoint endpoint =
        new NodeEndpoint(nodeId, EmbeddedCluster.findFreeAddresses(1).getFirst());
    return NodeConfig.create(
        nodeId,
        directory.resolve("node-" + nodeId),
        founders.withNodes(List.of(founders.nodes().getFirst(), endpoint)));
  }

  private void waitUntilArchived(List<Integer> nodeIds) throws IOException {
    for (int nodeId : nodeIds) {
      for (String name : List.of("group-0-1", "group-1-1")) {
        Path archive =
            cluster.getConfig(nodeId).dataDirectory().resolve("superseded").resolve(name);
        cluster.waitUntil(_ -> Files.exists(archive));
      }
    }
  }

  private Map<Path, Long> readModificationTimes() throws IOException {
    try (Stream<Path> files = Files.walk(cluster.getConfig(1).dataDirectory())) {
      return files.collect(toMap(file -> file, file -> file.toFile().lastModified()));
    }
  }

  private static boolean haveAllReplicasAppliedTheSame(ClusterStatus status) {
    return status.isFullyReplicated()
        && status.nodes().stream()
                .map(node -> node.replicas().stream().map(ReplicaStatus::appliedIndex).toList())
                .distinct()
                .count()
            == 1;
  }
}
