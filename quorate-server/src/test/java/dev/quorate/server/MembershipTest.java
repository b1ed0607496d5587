package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static dev.quorate.server.ClusterTest.assertAllOutcomesAreCommitted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.raft.storage.disk.FileSystemDisk;
import dev.quorate.raft.storage.node.NodeStorage;
import dev.quorate.server.admin.AdminException;
import dev.quorate.server.admin.AdminRequest;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.GroupStatus;
import dev.quorate.server.admin.MembershipAdmin;
import dev.quorate.server.admin.NodeStatus;
import dev.quorate.server.admin.ReplicaRequests;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeEndpoint;
import dev.quorate.server.core.DataDirectory;
import dev.quorate.server.wire.NodeMetadata;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipTest {
  private static final int GROUP_COUNT = 4;
  private static final long COMMAND_ID = 1;

  @TempDir Path directory;
  private EmbeddedCluster cluster;
  private CheckoutDriver driver;
  private MembershipAdmin admin;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = EmbeddedCluster.start(directory, 3, GROUP_COUNT);
    driver = new CheckoutDriver(configureClient(cluster.getSeeds()));
    admin = new MembershipAdmin(cluster.getAdminClient(), TIMEOUT, change -> {});
  }

  @AfterEach
  void stopCluster() throws IOException {
    driver.close();
    cluster.close();
  }

  @Test
  void interruptedAdditionUnderLoadIsCompletedByASecondRun() throws Exception {
    startNewNode(4, 1);
    MembershipAdmin interrupted =
        new MembershipAdmin(
            cluster.getAdminClient(),
            TIMEOUT,
            change -> {
              throw new CancellationException();
            });
    driver.runUnderLoad(
        () -> {
          assertThatExceptionOfType(CancellationException.class)
              .isThrownBy(() -> interrupted.addNode(4));
          admin.addNode(4);
        });

    waitForPlacement(List.of(1, 2, 3, 4), 3);
    driver.assertAllSettledAsCommitted();
  }

  @Test
  void everyFoundingNodeCanBeReplacedUnderLoad() throws Exception {
    driver.runUnderLoad(
        () -> {
          for (int oldNodeId = 1; oldNodeId <= 3; oldNodeId++) {
            startNewNode(oldNodeId + 3, oldNodeId);
            admin.replaceNode(oldNodeId, oldNodeId + 3);
            cluster.stopNode(oldNodeId);
          }
        });
    driver.assertAllSettledAsCommitted();

    // Their files name only removed nodes, so they must have stored each other's addresses.
    cluster.waitUntil(ClusterStatus::isFullyReplicated);
    for (int nodeId = 4; nodeId <= 6; nodeId++) {
      cluster.stopNode(nodeId);
    }
    for (int nodeId = 4; nodeId <= 6; nodeId++) {
      cluster.startNode(nodeId);
    }
    waitForPlacement(List.of(4, 5, 6), GROUP_COUNT);
    assertAllOutcomesAreCommitted(driver);
  }

  @Test
  void deadNodeIsReplacedAndCannotRejoin() throws Exception {
    driver.commitTransactions(5);
    cluster.killNode(3);
    startNewNode(4, 1);
    admin.replaceNode(3, 4);
    admin.replaceNode(3, 4);
    waitForPlacement(List.of(1, 2, 4), GROUP_COUNT);

    cluster.startNode(3);
    admin.rebalanceReplicas();
    waitForPlacement(List.of(1, 2, 4), GROUP_COUNT);
    assertAllOutcomesAreCommitted(driver);
  }

  @Test
  void leaderKeepsTheReplicaCountAgainstAStalePlan() throws Exception {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> sendToLeader(new AdminRequest.RemoveReplica(0, 3)))
                    .hasMessageContaining("fewer than 3 voters"));
  }

  /** Makes the change of an automatic repair between the two steps of the command's first move. */
  @Test
  void additionPlansAgainAfterAnotherChangeOfItsGroup() throws Exception {
    startNewNode(4, 1);
    AtomicBoolean isFirstChange = new AtomicBoolean(true);
    MembershipAdmin overtaken =
        new MembershipAdmin(
            cluster.getAdminClient(),
            TIMEOUT,
            change -> {
              if (isFirstChange.getAndSet(false)) {
                // The plan takes this replica from node 3.
                changeVoters(new AdminRequest.RemoveReplica(change.groupId(), 1), 2, 3, 4);
              }
            });

    overtaken.addNode(4);

    waitForPlacement(List.of(1, 2, 3, 4), 3);
  }

  @Test
  void removalDoesNotCountAStoppedLearner() throws Exception {
    startNewNode(4, 1);
    startNewNode(5, 1);
    await().atMost(TIMEOUT).until(() -> admin.describeCluster().listNodeIds().size() == 5);
    cluster.killNode(4);
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              sendToLeader(new AdminRequest.AddReplica(0, 4));
              return getFirstGroup().listMemberNodeIds().contains(4);
            });

    admin.removeNode(3);

    assertThat(getFirstGroup().voterNodeIds()).containsExactly(1, 2, 5);
  }

  @Test
  void nodeGetsNoReplicaBetweenTheLastCheckOfAGroupAndItsRemoval() throws Exception {
    startNewNode(4, 1);
    await().atMost(TIMEOUT).until(() -> admin.describeCluster().listNodeIds().size() == 4);
    int lastGroupId = GROUP_COUNT - 1;
    CompletableFuture<Void> drain = new CompletableFuture<>();
    // The last group returns to node 3, so the removal waits there after it has checked group 0.
    MembershipAdmin delayed =
        new MembershipAdmin(
            cluster.getAdminClient(),
            TIMEOUT,
            change -> {
              if (change.groupId() == lastGroupId && !change.isAddition()) {
                changeVoters(new AdminRequest.AddReplica(lastGroupId, 3), 1, 2, 3, 4);
                changeVoters(new AdminRequest.RemoveReplica(lastGroupId, 4), 1, 2, 3);
                drain.complete(null);
              }
            });
    FutureTask<Boolean> removal =
        new FutureTask<>(
            () -> {
              delayed.removeNode(3);
              return true;
            });
    Thread.startVirtualThread(removal);
    assertThat(drain).succeedsWithin(TIMEOUT);

    // Node 3 does not lead group 0, so this request can change nothing.
    var addition = new AdminRequest.AddReplica(0, 3);
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> sendToNode(3, addition))
                    .hasMessageContaining("Node 3 is being removed"));
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> sendToLeader(addition))
                    .hasMessageContaining("Node 3 is being removed"));
    assertThat(removal).isNotDone();
    changeVoters(new AdminRequest.AddReplica(lastGroupId, 4), 1, 2, 4);

    assertThat(removal).succeedsWithin(TIMEOUT);
    waitForPlacement(List.of(1, 2, 4), GROUP_COUNT);
  }

  @Test
  void rebalanceReplacesAVoterThatTheClusterHasForgotten() throws Exception {
    startNewNode(4, 1);
    await().atMost(TIMEOUT).until(() -> admin.describeCluster().listNodeIds().size() == 4);
    cluster.stopNode(3);
    sendToNode(1, new AdminRequest.FenceNode(3, COMMAND_ID));
    sendToNode(1, new AdminRequest.ForgetNode(3, COMMAND_ID));
    await().atMost(TIMEOUT).until(() -> !admin.describeCluster().listNodeIds().contains(3));

    admin.rebalanceReplicas();

    assertThat(cluster.waitUntil(ClusterStatus::isAvailable).groups())
        .allSatisfy(group -> assertThat(group.voterNodeIds()).containsExactly(1, 2, 4));
  }

  /**
   * Sends the last request of a removal in the state that a pause of over 2 minutes permits: the
   * node has no fence, and a rebalance has given it replicas.
   */
  @Test
  void lastRequestOfARemovalIsRefusedAfterARebalanceHasUsedTheNode() throws Exception {
    startNewNode(4, 1);
    await().atMost(TIMEOUT).until(() -> admin.describeCluster().listNodeIds().size() == 4);
    admin.rebalanceReplicas();
    waitForPlacement(List.of(1, 2, 3, 4), 3);

    assertThatExceptionOfType(AdminException.class)
        .isThrownBy(() -> sendToNode(1, new AdminRequest.ForgetNode(4, COMMAND_ID)))
        .withMessageContaining("Node 4 was not removed");
    waitForPlacement(List.of(1, 2, 3, 4), 3);

    admin.removeNode(4);
    waitForPlacement(List.of(1, 2, 3), GROUP_COUNT);
  }

  @Test
  void rebalanceOmitsANodeWhoseRemovalOnlyAnUnreachableNodeKnows() throws Exception {
    startNewNode(4, 1);
    admin.addNode(4);
    admin.removeNode(4);
    for (int nodeId = 1; nodeId <= 4; nodeId++) {
      cluster.stopNode(nodeId);
    }
    for (int nodeId = 2; nodeId <= 4; nodeId++) {
      clearStoredRemovals(nodeId);
      cluster.startNode(nodeId);
    }
    cluster.waitUntil(
        status ->
            status.isAvailable()
                && status.nodes().stream().filter(NodeStatus::isReachable).count() == 3);

    admin.rebalanceReplicas();

    assertThat(cluster.waitUntil(ClusterStatus::isAvailable).groups())
        .allSatisfy(group -> assertThat(group.listMemberNodeIds()).doesNotContain(4));
    assertThatThrownBy(() -> admin.addNode(4)).hasMessageContaining("has excluded it");
    admin.removeNode(4);
    assertThat(admin.describeCluster().listNodeIds()).containsExactly(1, 2, 3);
  }

  @Test
  void leaderThatHasMissedAnExclusionRefusesAStalePlan() throws Exception {
    startNewNode(4, 1);
    admin.addNode(4);
    waitForPlacement(List.of(1, 2, 3, 4), 3);
    GroupStatus group = getFirstGroup();
    int excludedId =
        Stream.of(1, 2, 3, 4)
            .filter(id -> !group.voterNodeIds().contains(id))
            .findFirst()
            .orElseThrow();
    for (int voterId : group.voterNodeIds()) {
      if (voterId != group.leaderNodeId()) {
        sendToNode(voterId, new AdminRequest.ExcludeNode(excludedId));
      }
    }

    await()
        .pollDelay(Duration.ZERO)
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> sendToLeader(new AdminRequest.AddReplica(0, excludedId)))
                    .hasMessageContaining("has excluded it"));

    assertThat(getFirstGroup().listMemberNodeIds()).doesNotContain(excludedId);
  }

  /** Gives a stopped node the state that it has if it receives no gossip about a removal. */
  private void clearStoredRemovals(int nodeId) throws IOException {
    try (DataDirectory dataDirectory =
        DataDirectory.open(
            cluster.getConfig(nodeId),
            new FileSystemDisk(),
            new SecureRandom(),
            Runnable::run,
            _ -> {})) {
      NodeStorage storage = dataDirectory.getStorage();
      NodeMetadata.Builder metadata =
          NodeMetadata.parseFrom(storage.readMetadata().orElseThrow()).toBuilder();
      for (int index = 0; index < metadata.getNodesCount(); index++) {
        metadata.setNodes(index, metadata.getNodes(index).toBuilder().clearIsRemoved());
      }
      storage.writeMetadata(metadata.build().toByteString());
    }
  }

  /** Repeats {@code request} until its group has {@code expectedVoterIds}. */
  private void changeVoters(AdminRequest.ToLeader request, Integer... expectedVoterIds) {
    await()
        .atMost(TIMEOUT)
        .ignoreExceptions()
        .until(
            () -> {
              sendToLeader(request);
              return getGroup(request.groupId()).voterNodeIds().equals(List.of(expectedVoterIds));
            });
  }

  private void sendToLeader(AdminRequest.ToLeader request) throws IOException {
    sendToNode(getGroup(request.groupId()).leaderNodeId(), request);
  }

  private void sendToNode(int nodeId, AdminRequest request) throws IOException {
    ReplicaRequests.sendRequest(
        cluster.getAdminClient(), cluster.getConfig(nodeId).getAdvertisedAddress(), request);
  }

  private GroupStatus getFirstGroup() throws IOException {
    return getGroup(0);
  }

  private GroupStatus getGroup(int groupId) throws IOException {
    return cluster.waitUntil(ClusterStatus::isAvailable).groups().get(groupId);
  }

  @Test
  void founderDoesNotReopenTheGroupsThatItLeft() throws Exception {
    startNewNode(4, 1);
    admin.addNode(4);
    waitForPlacement(List.of(1, 2, 3, 4), 3);
    cluster.stopNode(1);
    cluster.startNode(1);

    waitForPlacement(List.of(1, 2, 3, 4), 3);
  }

  @Test
  void nodeThatRestartsAtAnotherAddressIsFoundAgain() throws Exception {
    cluster.stopNode(3);
    startNewNode(3, 1);

    assertThat(cluster.waitUntil(ClusterStatus::isFullyReplicated).nodes().getLast().address())
        .isEqualTo(cluster.getConfig(3).getAdvertisedAddress());
  }

  @Test
  void removalBelowTheReplicaCountAndOfAnUnknownNodeIsRefused() {
    assertThatExceptionOfType(AdminException.class)
        .isThrownBy(() -> admin.removeNode(3))
        .withMessageContaining("needs 3 replicas");
    assertThatExceptionOfType(AdminException.class)
        .isThrownBy(() -> admin.removeNode(9))
        .withMessageContaining("no node 9");
  }

  @Test
  void refusedRemovalOfAnUnknownNodeDoesNotPreventItsAddition() throws IOException {
    assertThatExceptionOfType(AdminException.class).isThrownBy(() -> admin.removeNode(4));
    startNewNode(4, 1);

    admin.addNode(4);

    waitForPlacement(List.of(1, 2, 3, 4), 3);
  }

  /** Starts a node whose configuration names only itself and {@code seedNodeId}. */
  private void startNewNode(int nodeId, int seedNodeId) throws IOException {
    NodeConfig seed = cluster.getConfig(seedNodeId);
    Address address = EmbeddedCluster.findFreeAddresses(1).getFirst();
    List<NodeEndpoint> nodes =
        List.of(
            new NodeEndpoint(seedNodeId, seed.getAdvertisedAddress()),
            new NodeEndpoint(nodeId, address));
    cluster.startNode(
        NodeConfig.create(
            nodeId, directory.resolve("node-" + nodeId), seed.cluster().withNodes(nodes)));
  }

  private void waitForPlacement(List<Integer> nodeIds, int replicasPerNode) throws IOException {
    ClusterStatus status =
        cluster.waitUntil(
            current ->
                current.isFullyReplicated()
                    && current.nodes().stream().map(NodeStatus::nodeId).toList().equals(nodeIds)
                    && current.nodes().stream()
                        .allMatch(node -> node.replicas().size() == replicasPerNode));
    assertThat(status.groups()).allSatisfy(group -> assertThat(group.voterNodeIds()).hasSize(3));
  }
}
