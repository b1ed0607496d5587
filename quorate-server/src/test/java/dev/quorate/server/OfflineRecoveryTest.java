package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.configureClient;
import static dev.quorate.server.ClusterTest.assertAllOutcomesAreCommitted;
import static dev.quorate.server.ClusterTest.wipeDataDirectory;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.quorate.server.OfflineRecovery.StoredReplica;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.ReplicaStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OfflineRecoveryTest {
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
    recovery.recoverGroups(List.of(0, 1));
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

    recovery.recoverGroups(List.of(0, 1));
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
  void runningNodeIsRefused() {
    assertThatIOException()
        .isThrownBy(() -> recovery.recoverGroups(List.of(0)))
        .withMessageContaining("in use");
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
