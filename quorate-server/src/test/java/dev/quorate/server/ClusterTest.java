package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.configureClient;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.Outcome;
import dev.quorate.protocol.wire.BeginRequest;
import dev.quorate.protocol.wire.Hello;
import dev.quorate.protocol.wire.ReplyBatch;
import dev.quorate.protocol.wire.RequestBatch;
import dev.quorate.raft.RaftSettings;
import dev.quorate.raft.storage.StorageSettings;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.server.config.NodeConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClusterTest {
  @TempDir Path directory;

  @Test
  void singleNodeSettlesTransactions() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, 2);
        CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
      driver.commitTransactions(20);
      driver.assertAllSettledAsCommitted();
    }
  }

  @Test
  void nodesWithDifferentLoopCountsServeGroupsThatTheSeedDoesNotHost() throws Exception {
    try (EmbeddedCluster cluster =
            EmbeddedCluster.start(
                directory,
                6,
                6,
                node -> node.withRuntime(node.runtime().withEventLoopCount(1 + node.nodeId() % 3)),
                null);
        CheckoutDriver driver =
            new CheckoutDriver(configureClient(List.of(cluster.getSeeds().getLast())))) {
      driver.commitTransactions(20);
      driver.assertAllSettledAsCommitted();
      assertThat(cluster.waitUntil(ClusterTest::hasBalancedLeaders).nodes())
          .allSatisfy(node -> assertThat(node.replicas()).hasSize(3));
    }
  }

  @Test
  void restartedClusterBalancesItsLeadersWithoutTheUsualDelay() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, 6)) {
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster.killNode(nodeId);
      }
      cluster.startNode(1);
      cluster.startNode(2);
      cluster.waitUntil(ClusterStatus::isAvailable);
      long startNanos = System.nanoTime();
      cluster.startNode(3);
      cluster.waitUntil(ClusterTest::hasBalancedLeaders);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
          .isLessThan(Duration.ofSeconds(5));
    }
  }

  @Test
  void transactionsCommitWhileEachNodeCrashesInTurn() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, 6);
        CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
      driver.runUnderLoad(
          () -> {
            for (int nodeId = 1; nodeId <= 3; nodeId++) {
              cluster.killNode(nodeId);
              driver.commitTransactions(10);
              cluster.startNode(nodeId);
              cluster.waitUntil(ClusterStatus::isFullyReplicated);
            }
          });
      driver.assertAllSettledAsCommitted();
    }
  }

  @Test
  void outcomesSurviveARestartOfAllNodes() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, 3);
        CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
      driver.commitTransactions(10);
      for (int nodeId = 1; nodeId <= 3; nodeId++) {
        cluster.killNode(nodeId);
      }
      cluster.startNode(1);
      cluster.startNode(2);

      assertAllOutcomesAreCommitted(driver);
    }
  }

  @Test
  void wipedNodeCatchesUpFromSnapshotsAndThenCompletesAMajority() throws Exception {
    try (EmbeddedCluster cluster =
            EmbeddedCluster.start(directory, 3, 3, ClusterTest::useFrequentSnapshots, null);
        CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
      driver.commitTransactions(100);
      cluster.killNode(3);
      wipeDataDirectory(cluster.getConfig(3));
      cluster.startNode(3);
      cluster.waitUntil(ClusterStatus::isFullyReplicated);
      cluster.killNode(1);

      assertAllOutcomesAreCommitted(driver);
    }
  }

  @Test
  void followerKeepsAProbeOpenUntilItSendsARequest() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, 1)) {
      cluster.killNode(1);
      cluster.killNode(2);
      cluster.waitUntil(status -> !status.isAvailable());
      try (RawConnection probe = RawConnection.open(cluster.getConfig(3).getListenAddress())) {
        probe.sendHello(RawConnection.createHello(Hello.Purpose.CLIENT));
        for (int pingCount = 0; pingCount < 3; pingCount++) {
          probe.sendFrame(RequestBatch.getDefaultInstance().toByteArray());
          assertThat(ReplyBatch.parseFrom(probe.readFrame()).hasRedirect()).isTrue();
        }

        probe.sendFrame(
            RequestBatch.newBuilder()
                .addBegins(BeginRequest.newBuilder().setTimeoutMs(1))
                .build()
                .toByteArray());

        assertThat(ReplyBatch.parseFrom(probe.readFrame()).hasRedirect()).isTrue();
        assertThat(probe.waitUntilClosed()).isZero();
      }
    }
  }

  @Test
  void newLeaderAnswersAStandbyWithoutAnotherPing() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, 1)) {
      cluster.killNode(1);
      try (CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
        driver.commitTransactions(1); // Node 1 lacks it, so only node 3 can win below.
      }
      cluster.killNode(2);
      cluster.waitUntil(status -> !status.isAvailable());
      try (RawConnection standby = RawConnection.open(cluster.getConfig(3).getListenAddress())) {
        standby.sendHello(RawConnection.createHello(Hello.Purpose.CLIENT));
        standby.sendFrame(RequestBatch.getDefaultInstance().toByteArray());
        assertThat(ReplyBatch.parseFrom(standby.readFrame()).hasRedirect()).isTrue();

        cluster.startNode(1);

        assertThat(ReplyBatch.parseFrom(standby.readFrame()).getPosition().getTerm()).isPositive();
      }
    }
  }

  @Test
  void restartedNodeGetsItsShareOfLeadersBack() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, 6)) {
      cluster.waitUntil(ClusterTest::hasBalancedLeaders);

      cluster.stopNode(1);
      cluster.waitUntil(ClusterStatus::isAvailable);

      cluster.startNode(1);
      assertThat(cluster.waitUntil(ClusterTest::hasBalancedLeaders).nodes()).hasSize(3);
    }
  }

  @Test
  void stoppingLeaderHandsOverFirst() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, 1)) {
      cluster.killNode(3);
      GroupStatus before = cluster.waitUntil(ClusterStatus::isAvailable).groups().getFirst();
      cluster.stopNode(before.leaderNodeId());

      // The last node alone would fail every pre-vote, so only a handover can have raised its term.
      GroupStatus after = cluster.getAdminClient().getClusterStatus().groups().getFirst();
      assertThat(after.term()).isGreaterThan(before.term());
    }
  }

  static void assertAllOutcomesAreCommitted(CheckoutDriver driver) {
    assertThat(driver.getCommittedIds())
        .isNotEmpty()
        .allSatisfy(
            id -> assertThat(driver.getClient().queryOutcome(id)).isEqualTo(Outcome.COMMITTED));
  }

  static void wipeDataDirectory(NodeConfig node) throws IOException {
    Files.move(node.dataDirectory(), node.dataDirectory().resolveSibling("lost-" + node.nodeId()));
  }

  private static boolean hasBalancedLeaders(ClusterStatus status) {
    int expectedCount = status.groups().size() / status.nodes().size();
    return status.isFullyReplicated()
        && status.nodes().stream().allMatch(node -> node.countLeaders() == expectedCount);
  }

  private static NodeConfig useFrequentSnapshots(NodeConfig node) {
    RaftSettings defaults = RaftSettings.DEFAULTS;
    return node.withStorage(StorageSettings.SMALL)
        .withRaft(
            new RaftSettings(
                defaults.heartbeatIntervalMs(),
                defaults.electionTimeoutMs(),
                defaults.maxBatchBytes(),
                defaults.maxInFlightBytes(),
                defaults.maxUnappliedBytes(),
                /* maxRetainedBytes= */ 1 << 10,
                defaults.maxCatchUpBytes(),
                /* snapshotThresholdBytes= */ 1 << 10));
  }
}
