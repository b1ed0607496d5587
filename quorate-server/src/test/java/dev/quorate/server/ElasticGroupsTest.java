package dev.quorate.server;

import static dev.quorate.server.CheckoutDriver.TIMEOUT;
import static dev.quorate.server.CheckoutDriver.configureClient;
import static dev.quorate.server.ClusterTest.wipeDataDirectory;
import static dev.quorate.server.admin.ReplicaRequests.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.DuplicateTransactionException;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.QuorateClient;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.AdminRequest;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.GroupAdmin;
import dev.quorate.server.admin.ResourceAdmin;
import dev.quorate.server.admin.ResourceStatus;
import dev.quorate.server.config.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ElasticGroupsTest {
  @TempDir Path directory;

  @Test
  void resourcesMoveToNewGroupsUnderLoadAndStayThereAfterARestart() throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 4, 1);
        CheckoutDriver driver = new CheckoutDriver(configureClient(cluster.getSeeds()));
        QuorateClient idleClient =
            QuorateClient.connect(configureClient(cluster.getSeeds()).build())) {
      GroupAdmin admin = new GroupAdmin(cluster.getAdminClient(), TIMEOUT);
      driver.commitTransactions(1);
      driver.runUnderLoad(
          () -> {
            try {
              admin.addGroups(
                  3,
                  _ -> {
                    throw new CancellationException();
                  });
            } catch (CancellationException interruption) {
              admin.addGroups(3, _ -> {});
            }
            admin.moveResource(new ResourceName("stock-0"), 1);
            admin.moveResource(new ResourceName("stock-0"), 2);
            admin.moveResource(new ResourceName("stock-1"), 1);
            admin.moveResource(new ResourceName("stock-2"), 2);
            admin.moveResource(new ResourceName("stock-2"), 0);
          });
      // A client's transactions follow its first resource.
      long transactionId =
          await()
              .atMost(TIMEOUT)
              .pollInSameThread()
              .until(
                  () -> commitEmptyTransaction(driver), id -> TransactionIds.getGroupId(id) == 2);
      assertThat(idleClient.queryOutcome(transactionId)).isEqualTo(Outcome.COMMITTED);
      assertThat(idleClient.queryOutcome(TransactionIds.create(3, 1))).isEqualTo(Outcome.EXPIRED);
      driver.assertAllSettledAsCommitted();

      for (int nodeId = 1; nodeId <= 4; nodeId++) {
        cluster.killNode(nodeId);
      }
      for (int nodeId = 1; nodeId <= 4; nodeId++) {
        cluster.startNode(nodeId);
      }
      assertThat(cluster.waitUntil(ClusterStatus::isFullyReplicated).groups())
          .hasSize(3)
          .allSatisfy(group -> assertThat(group.voterNodeIds()).hasSize(3));
      ResourceAdmin resources = new ResourceAdmin(cluster.getAdminClient(), TIMEOUT);
      assertThat(resources.listResources()).map(ResourceStatus::groupId).containsExactly(2, 1, 0);
      assertThat(resources.findResource(new ResourceName("stock-0"))).isPresent();
      driver.close();
      try (CheckoutDriver restarted = new CheckoutDriver(configureClient(cluster.getSeeds()))) {
        restarted.commitTransactions(3);
        restarted.assertAllSettledAsCommitted();
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void groupIsFoundedAgainAfterOneOfItsFirstTwoVotersHasLostItsDisk(int nodeId) throws Exception {
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, 1)) {
      AdminClient client = cluster.getAdminClient();
      Address founder =
          cluster.waitUntil(ClusterStatus::isFullyReplicated).nodes().getFirst().address();
      sendRequest(client, founder, new AdminRequest.FoundGroup(1, /* abandonedTerm= */ 0));
      await()
          .atMost(TIMEOUT)
          .ignoreExceptions()
          .until(
              () -> {
                sendRequest(client, founder, new AdminRequest.AddReplica(1, 2));
                return client.getClusterStatus().nodes().get(1).replicas().stream()
                    .anyMatch(each -> each.groupId() == 1 && each.voterNodeIds().size() == 2);
              });
      cluster.killNode(1);
      cluster.killNode(2);
      wipeDataDirectory(cluster.getConfig(nodeId));
      cluster.startNode(1);
      cluster.startNode(2);
      var _ = cluster.waitUntil(ClusterStatus::isFullyReplicated);

      new GroupAdmin(client, TIMEOUT).addGroups(2, _ -> {});

      assertThat(cluster.waitUntil(ClusterStatus::isFullyReplicated).groups())
          .hasSize(2)
          .allSatisfy(group -> assertThat(group.voterNodeIds()).hasSize(3));
    }
  }

  @Test
  void committedBusinessKeysAreStillRefusedAfterGroupsAreAdded() throws Exception {
    List<String> keys = IntStream.range(0, 12).mapToObj(index -> "order-" + index).toList();
    try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 3, 2);
        QuorateClient oldClient =
            QuorateClient.connect(configureClient(cluster.getSeeds()).build())) {
      for (String key : keys) {
        try (GlobalTransaction transaction = oldClient.beginWithKey(key, TIMEOUT)) {
          transaction.commit();
        }
      }

      new GroupAdmin(cluster.getAdminClient(), TIMEOUT).addGroups(3, _ -> {});

      try (QuorateClient newClient =
          QuorateClient.connect(configureClient(cluster.getSeeds()).build())) {
        for (String key : keys) {
          assertThatThrownBy(() -> oldClient.beginWithKey(key, TIMEOUT))
              .isInstanceOf(DuplicateTransactionException.class);
          assertThatThrownBy(() -> newClient.beginWithKey(key, TIMEOUT))
              .isInstanceOf(DuplicateTransactionException.class);
        }
      }
    }
  }

  @Test
  void groupsAreNotAddedBeforeTheSwitchOrWithoutEveryNode() throws IOException {
    try (EmbeddedCluster cluster =
        EmbeddedCluster.startAtFormatVersion(directory, 3, 2, FormatVersions.V3)) {
      GroupAdmin admin = new GroupAdmin(cluster.getAdminClient(), Duration.ZERO);
      assertThatIOException()
          .isThrownBy(() -> admin.addGroups(3, _ -> {}))
          .withMessageContaining("needs format version 4");

      cluster.enableFormatVersion(FormatVersions.V4);
      assertThatIOException()
          .isThrownBy(() -> admin.addGroups(1, _ -> {}))
          .withMessageContaining("cannot be removed");
      cluster.killNode(3);
      assertThatIOException()
          .isThrownBy(() -> admin.addGroups(3, _ -> {}))
          .withMessageContaining("[3] do not answer");
      assertThat(cluster.getAdminClient().getClusterStatus().groups()).hasSize(2);
    }
  }

  private static long commitEmptyTransaction(CheckoutDriver driver) {
    try (GlobalTransaction transaction = driver.getClient().begin(TIMEOUT)) {
      transaction.commit();
      return transaction.getId();
    }
  }
}
