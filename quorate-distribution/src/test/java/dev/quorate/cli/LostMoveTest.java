package dev.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.protocol.BusinessKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.NodeEnvironment;
import dev.quorate.server.OfflineRecovery;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.admin.GroupAdmin;
import dev.quorate.server.admin.ResourceAdmin;
import dev.quorate.server.admin.ResourceStatus;
import dev.quorate.server.admin.TransactionAdmin;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rule G6: a forced recovery from node 3 loses the moves that this node has missed. */
class LostMoveTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final ResourceName STOCK = new ResourceName("stock");
  private static final int GROUP_COUNT = 3;

  /** The first owner, and the two other groups. */
  private static final List<Integer> GROUP_IDS =
      Stream.of(0, 1, 2)
          .map(offset -> (STOCK.computeGroupId(GROUP_COUNT) + offset) % GROUP_COUNT)
          .toList();

  @TempDir Path directory;
  private EmbeddedCluster cluster;
  private DataSource database;

  private record Instance(QuorateClient client, QuorateDataSource source) implements AutoCloseable {
    GlobalTransaction beginUpdate(int quantity) throws SQLException {
      GlobalTransaction transaction = client.begin(Duration.ofMinutes(10));
      try {
        ReleaseDataWriter.executeSql(source, "UPDATE item SET quantity = " + quantity);
        return transaction;
      } catch (SQLException failure) {
        transaction.close();
        throw failure;
      }
    }

    @Override
    public void close() {
      source.close();
      client.close();
    }
  }

  @BeforeEach
  void startCluster() throws Exception {
    cluster = EmbeddedCluster.start(directory, 3, GROUP_COUNT);
    database = ReleaseDataWriter.openDatabase(directory);
    ReleaseDataWriter.executeSql(
        database, "CREATE TABLE item (id INTEGER PRIMARY KEY, quantity INTEGER)");
    ReleaseDataWriter.executeSql(database, "INSERT INTO item VALUES (1, 100)");
  }

  @AfterEach
  void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void recoveredSourceIsRefusedAndTheMoveKeepsTheLocksOfTheOwner() throws Exception {
    try (Instance running = startInstance(TIMEOUT)) {
      rollBackUpdate(running);
      stopThirdNode();
      moveResource(GROUP_IDS.get(1));
      rollBackUpdate(running);
      recoverGroups(GROUP_IDS.subList(0, 1));
      try (GlobalTransaction _ = running.beginUpdate(1)) {
        assertThatStartIsRefused();

        moveResource(GROUP_IDS.get(2));

        assertThat(new ResourceAdmin(cluster.getAdminClient(), TIMEOUT).listResources())
            .singleElement()
            .returns(GROUP_IDS.get(2), ResourceStatus::groupId)
            .returns(1L, ResourceStatus::lockCount);
      }
      waitForInitialQuantity();
    }
    try (Instance started = startInstance(TIMEOUT)) {
      rollBackUpdate(started);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void oneCommandRepairsTwoMovesThatEveryGroupHasLost(int lastGroupIndex) throws Exception {
    try (Instance instance = startInstance(TIMEOUT)) {
      rollBackUpdate(instance);
      stopThirdNode();
      for (int groupIndex : List.of(1, lastGroupIndex)) {
        moveResource(GROUP_IDS.get(groupIndex));
        rollBackUpdate(instance);
      }
    }
    recoverGroups(GROUP_IDS);
    assertThatStartIsRefused();

    moveResource(GROUP_IDS.get(lastGroupIndex));

    try (Instance instance = startInstance(TIMEOUT)) {
      rollBackUpdate(instance);
    }
  }

  @Test
  void moveThatNoInstanceHasUsedDoesNotReplaceALaterOne() throws Exception {
    stopThirdNode();
    try (Instance instance = startInstance(TIMEOUT)) {
      rollBackUpdate(instance);
    }
    moveResource(GROUP_IDS.get(1));
    recoverGroups(GROUP_IDS.subList(0, 1));

    try (Instance instance = startInstance(TIMEOUT)) {
      try (GlobalTransaction _ = instance.beginUpdate(1)) {
        moveResource(GROUP_IDS.get(1));
      }
      waitForInitialQuantity();
    }
  }

  /** The source has dropped its copy, so the target's log has the only record of the undo. */
  @Test
  void runbookAppliesAnUndoThatTheTargetOfAMoveHasLost() throws Exception {
    String transactionId;
    stopThirdNode();
    try (Instance instance = startInstance(TIMEOUT)) {
      rollBackUpdate(instance);
      moveResource(GROUP_IDS.get(1));
      rollBackUpdate(instance);
      transactionId = createPendingUndo(instance, /* homeGroupId= */ GROUP_IDS.get(2));
    }
    recoverGroups(GROUP_IDS.subList(1, 2));

    moveResource(GROUP_IDS.get(1));
    startInstance(TIMEOUT).close();
    assertThat(runRecoverCommand("undo-records")).contains(transactionId, "ROLLED_BACK");
    runRecoverCommand("resolve", transactionId, "rollback");

    waitForInitialQuantity();
    assertThat(runRecoverCommand("undo-records")).doesNotContain(transactionId);
    try (Instance instance = startInstance(TIMEOUT)) {
      rollBackUpdate(instance);
    }
  }

  /** Closes the instance's data source, and returns once the home group keeps only the outcome. */
  private String createPendingUndo(Instance instance, int homeGroupId) throws SQLException {
    String key =
        Stream.iterate(0, index -> index + 1)
            .map(index -> new BusinessKey("order-" + index))
            .filter(
                each -> BusinessKey.computeGroupId(each.computeHash(), GROUP_COUNT) == homeGroupId)
            .findFirst()
            .orElseThrow()
            .value();
    try (GlobalTransaction transaction =
        instance.client().beginWithKey(key, Duration.ofMinutes(10))) {
      ReleaseDataWriter.executeSql(instance.source(), "UPDATE item SET quantity = 1");
      instance.source().close();
      transaction.rollback();
      TransactionAdmin admin = new TransactionAdmin(cluster.getAdminClient(), TIMEOUT);
      List<Long> ids = List.of(transaction.getId());
      await()
          .atMost(TIMEOUT)
          .until(() -> admin.inspectTransactions(ids).getFirst().transaction() == null);
      return TransactionIds.format(transaction.getId());
    }
  }

  private String runRecoverCommand(String subcommand, String... arguments) throws IOException {
    Path clientFile =
        Files.writeString(
            directory.resolve("seeds.toml"), "seeds = [\"" + cluster.getSeeds().getFirst() + "\"]");
    String url = "jdbc:sqlite:" + directory.resolve("shop.db") + "?busy_timeout=60000";
    return InProcessCommands.runCommand(
        0,
        Stream.concat(
                Stream.of("recover", subcommand, "--config", clientFile, STOCK.value(), url),
                Stream.of(arguments))
            .toArray());
  }

  private Instance startInstance(Duration requestTimeout) throws SQLException {
    QuorateClient client =
        QuorateClient.connect(
            ClientConfig.builder()
                .setSeeds(cluster.getSeeds())
                .setConnectTimeout(TIMEOUT)
                .setBeginTimeout(TIMEOUT)
                .setRequestTimeout(requestTimeout)
                .build());
    try {
      return new Instance(
          client,
          QuorateDataSource.wrap(client, "stock", database, DataSourceOptions.builder().build()));
    } catch (SQLException failure) {
      client.close();
      throw failure;
    }
  }

  private void assertThatStartIsRefused() throws IOException {
    await()
        .atMost(TIMEOUT)
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> startInstance(Duration.ofMillis(500)).close())
                    .hasMessageContaining("lacks the resource's latest move"));
    assertThat(cluster.getAdminClient().getClusterStatus().listProblems())
        .anyMatch(problem -> problem.description().contains("lacks the resource's latest move"));
  }

  /** The undo stores the owner's term. */
  private void rollBackUpdate(Instance instance) throws SQLException {
    instance.beginUpdate(2).close();
    waitForInitialQuantity();
  }

  private void waitForInitialQuantity() {
    await()
        .atMost(TIMEOUT)
        .until(
            () -> {
              try (Connection connection = database.getConnection();
                  Statement statement = connection.createStatement();
                  ResultSet row = statement.executeQuery("SELECT quantity FROM item")) {
                return row.next() && row.getInt(1) == 100;
              }
            });
    await()
        .atMost(TIMEOUT)
        .until(
            () ->
                new ResourceAdmin(cluster.getAdminClient(), TIMEOUT)
                    .listResources().stream().allMatch(each -> each.lockCount() == 0));
  }

  private void moveResource(int groupId) throws IOException {
    new GroupAdmin(cluster.getAdminClient(), TIMEOUT).moveResource(STOCK, groupId);
  }

  private void stopThirdNode() throws IOException {
    var _ = cluster.waitUntil(ClusterStatus::isFullyReplicated);
    cluster.stopNode(3);
    var _ = cluster.waitUntil(ClusterStatus::isAvailable);
  }

  private void recoverGroups(List<Integer> groupIds) throws Exception {
    cluster.stopNode(1);
    cluster.stopNode(2);
    new OfflineRecovery(cluster.getConfig(3), NodeEnvironment.SYSTEM.disk())
        .recoverGroups(groupIds, Map.of());
    for (int nodeId : List.of(3, 1, 2)) {
      cluster.startNode(nodeId);
    }
    var _ = cluster.waitUntil(ClusterStatus::isFullyReplicated);
  }
}
