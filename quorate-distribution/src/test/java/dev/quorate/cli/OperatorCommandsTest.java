package dev.quorate.cli;

import static dev.quorate.cli.InProcessCommands.runCommand;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.quorate.client.Branch;
import dev.quorate.client.BranchVote;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.DatabaseIdentity;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.Resource;
import dev.quorate.client.tcc.BranchRecord;
import dev.quorate.client.tcc.CallbackFailure;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import dev.quorate.protocol.TransactionIds;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.NodeEnvironment;
import dev.quorate.server.QuorateServer;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.NodeConfigFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs an operator's commands against three real nodes with TLS, set up by {@code init}. */
class OperatorCommandsTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final List<LockKey> KEYS =
      List.of(LockKey.inNamespace("stock").addInteger(42).build());

  @TempDir Path directory;
  private final Map<Integer, QuorateServer> nodes = new TreeMap<>();
  private final Queue<PhaseTwoBatch.UndoMode> appliedModes = new ConcurrentLinkedQueue<>();
  private ClusterFiles files;

  @BeforeEach
  void startCluster() throws IOException {
    files = new ClusterFiles(directory);
    List<String> addresses =
        EmbeddedCluster.findFreeAddresses(3).stream().map(Address::toString).toList();
    runCommand(
        0, "init", "--nodes", String.join(",", addresses), "--groups", 4, "--directory", directory);
    for (int nodeId = 1; nodeId <= 3; nodeId++) {
      runCommand(0, "init", files.getNodeFile(nodeId));
      startNode(nodeId);
    }
    waitUntilHealthy();
  }

  @AfterEach
  void stopCluster() {
    nodes.values().forEach(QuorateServer::abort);
  }

  @Test
  void nodeFileIsPrivate() throws IOException {
    assertThat(Files.getPosixFilePermissions(files.getNodeFile(1)))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
  }

  @Test
  void transactionIsListedShownAndItsConflictResolved() throws IOException {
    try (QuorateClient client = connectClient(ClientConfig.load(files.getClientFile()).tls())) {
      Resource stock = client.openResource(new ResourceName("stock-1"), this::reportConflicts);
      GlobalTransaction holder = prepareBranch(client, stock);
      String id = TransactionIds.format(holder.getId());
      assertThat(runOnCluster(0, "status")).containsPattern("LOCKS.*\\Rstock-1 +0 +1 ");
      GlobalTransaction waiter = client.begin(TIMEOUT);
      var grant = stock.openBranch(waiter.getContext()).acquireAsync(KEYS, List.of());

      assertThat(readJson("transactions", "list").findValuesAsText("transaction_id"))
          .hasSize(2)
          .contains(id);
      JsonNode firstPage = readJson("transactions", "list", "--limit", 1);
      assertThat(
              readJson(
                  "transactions", "list", "--after", firstPage.at("/0/transaction_id").asText()))
          .hasSize(1)
          .doesNotContain(firstPage.get(0));
      assertThat(runOnCluster(0, "transactions", "show", id))
          .contains("UNDECIDED", "stock-1", "OPEN");
      await()
          .atMost(TIMEOUT)
          .until(() -> runOnCluster(0, "transactions", "waits").contains("stock/42"));
      assertThat(readJson("transactions", "waits").at("/0/blocker_transaction_ids/0").asText())
          .isEqualTo(id);

      holder.getContext().markRollbackOnly("out of \u001b[31m stock");
      holder.rollback();
      await().atMost(TIMEOUT).until(() -> readJson("transactions", "conflicts").size() == 1);
      assertThat(runOnCluster(0, "transactions", "conflicts"))
          .contains(id, "PARKED", "row  [31m differs");
      assertThat(runOnCluster(0, "status")).contains("is unhealthy", "stock-1 has 1 parked");
      runOnCluster(0, "transactions", "resolve", id, "stock-1", "restore", "--note", "ticket 7");

      assertThat(grant).succeedsWithin(TIMEOUT);
      assertThat(appliedModes).contains(PhaseTwoBatch.UndoMode.RESTORE);
      assertThat(runOnCluster(0, "transactions", "resolutions"))
          .contains(id, "CN=operator", "ticket 7");
      assertThat(runOnCluster(1, "transactions", "resolve", id, "stock-1", "keep"))
          .contains("not parked");
      assertThat(readJson("transactions", "show", id).get("outcome").asText())
          .isEqualTo("ROLLED_BACK");
      assertThat(runOnCluster(0, "transactions", "show", id))
          .contains("Reason: Client client rolled back: out of  [31m stock");
      assertThat(readJson("transactions", "rollbacks").findValuesAsText("transaction_id"))
          .containsExactly(id);
      try (GlobalTransaction keyed = client.beginWithKey("checkout/7", TIMEOUT)) {
        assertThat(runOnCluster(0, "transactions", "show", "--key", "checkout/7"))
            .contains("Transaction " + keyed + " is UNDECIDED");
      }
      runOnCluster(1, "transactions", "show", "--key", "checkout/unknown");
      assertThat(runOnCluster(0, "transactions", "show", "0000000000000001"))
          .contains("NOT_ISSUED");
    }
  }

  @Test
  void failingCallbackIsListedRetriedAndSkipped(@TempDir Path storeDirectory) throws Exception {
    String url = "jdbc:sqlite:" + storeDirectory.resolve("store.db");
    JdbcTccStore store =
        JdbcTccStore.open(
            "payments",
            new DatabaseAccount().createDataSource(url),
            DataSourceOptions.builder().skipDurabilityCheck().build());
    store.registerCluster("cluster");
    var state = BranchRecord.TryState.SUCCEEDED;
    store.saveFailure(
        new BranchRecord(
            0x2a, 7, 0, 1, "capture", "{}", state, null, new BranchRecord.Progress(true, 0, 0, 0)),
        new CallbackFailure(
            state,
            CallbackFailure.Callback.CONFIRM,
            CallbackFailure.State.PERMANENT,
            3,
            0,
            "Expired"));
    String id = "000000000000002a";

    assertThat(runCommand(0, "actions", "list", "payments", url))
        .contains(id, "capture", "PERMANENT", "Expired");
    assertThat(runCommand(1, "actions", "list", "payment", url)).contains("[payments]");
    runCommand(0, "actions", "retry", "payments", url, "all");
    assertThat(runCommand(0, "actions", "list", "payments", url, "--json"))
        .contains(id, "RETRYING");
    runCommand(0, "actions", "skip", "payments", url, id);
    assertThat(runCommand(1, "actions", "retry", "payments", url, id)).contains("no such callback");
  }

  @Test
  void resourceIsReboundAndRetired() throws IOException {
    ResourceName name = new ResourceName("stock-1");
    DatabaseIdentity copy =
        new DatabaseIdentity("copy", "second", 0, DatabaseIdentity.Role.PRIMARY);
    String copyId = "%016x".formatted(DatabaseIdentity.computeId(copy.server()));
    try (QuorateClient client = connectClient(ClientConfig.load(files.getClientFile()).tls())) {
      client.claimDatabase(
          name, new DatabaseIdentity("original", "first", 0, DatabaseIdentity.Role.PRIMARY));
      assertThatThrownBy(() -> client.claimDatabase(name, copy))
          .hasMessageContaining("rebind stock-1 " + copyId);

      assertThat(runOnCluster(2, "resources", "rebind", name, "copy")).contains("hexadecimal");
      assertThat(runOnCluster(1, "resources", "rebind", "stock-2", copyId))
          .contains("no resource stock-2");
      runOnCluster(0, "resources", "rebind", name, copyId);
      assertThat(readJson("resources", "rebind", name.value(), copyId).get("resource").asText())
          .isEqualTo("stock-1");
      client.claimDatabase(name, copy);
      assertThat(runOnCluster(1, "resources", "retire", name)).contains("stop its service");
      assertThat(runOnCluster(0, "resources", "show", name)).contains("No declarations");
      assertThat(runOnCluster(1, "resources", "show", "stock-2")).contains("no resource stock-2");
      try (var resource =
          client.openResource(
              name, batch -> CompletableFuture.completedFuture(PhaseTwoReport.ALL_APPLIED))) {
        resource.declareAsync(0, "excluded audit", TIMEOUT).join();
      }
      assertThat(runOnCluster(0, "resources", "show", name)).contains("  excluded audit");
      assertThat(runOnCluster(0, "resources", "list")).contains("stock-1");
    }

    await()
        .atMost(TIMEOUT)
        .untilAsserted(() -> runOnCluster(0, "resources", "retire", name, "--json"));
    assertThat(readJson("resources", "list")).isEmpty();
  }

  @Test
  void listsFailWithoutAMajority() throws IOException {
    try (QuorateClient client = connectClient(ClientConfig.load(files.getClientFile()).tls())) {
      client.claimDatabase(
          new ResourceName("stock-1"),
          new DatabaseIdentity("original", "first", 0, DatabaseIdentity.Role.PRIMARY));
    }
    nodes.remove(3).abort();
    ClusterFiles.createAdminClient(files.getOperatorFile(), TIMEOUT)
        .waitUntil(ClusterStatus::isAvailable, TIMEOUT);
    assertThat(runOnCluster(0, "resources", "list")).contains("stock-1");
    assertThat(runOnCluster(0, "transactions", "rollbacks")).contains("Only 2 of 3 nodes");

    nodes.remove(2).abort();

    // The commands wait for a leader until their timeout, so they run concurrently.
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      var list = executor.submit(() -> runOnCluster(1, "resources", "list", "--json"));
      var retire = executor.submit(() -> runOnCluster(1, "resources", "retire", "stock-1"));
      assertThat(runOnCluster(1, "transactions", "rollbacks")).contains("of 3 nodes answered");
      assertThat(runOnCluster(1, "transactions", "slow")).contains("of 3 nodes answered");
      assertThat(list).succeedsWithin(TIMEOUT).asString().contains("Timed out");
      assertThat(retire).succeedsWithin(TIMEOUT).asString().contains("Timed out");
    }
  }

  @Test
  void invalidArgumentsAreUsageErrors() {
    Path certificates = files.getCertificateDirectory();

    assertThat(runOnCluster(2, "transactions", "show", "nonsense")).contains("hexadecimal");
    assertThat(runOnCluster(2, "transactions", "show", "7ff0000000000001"))
        .contains("another cluster");
    assertThat(runOnCluster(2, "transactions", "list", "--limit", 0)).contains("--limit");
    Path rejected = directory.resolve("two-zones");
    assertThat(
            runCommand(
                1,
                "init",
                "--nodes",
                "127.0.0.1:1,127.0.0.1:2,127.0.0.1:3",
                "--zones",
                "a,b,a",
                "--directory",
                rejected))
        .contains("would hold a majority");
    assertThat(rejected).doesNotExist();
    assertThat(runOnCluster(2, "node", "replace", 1, 1)).contains("empty data directory");
    assertThat(runCommand(2, "certificates", "operator", "../ca", "--directory", certificates))
        .contains("certificate name");
    assertThat(
            runCommand(
                2,
                "certificates",
                "service",
                "a",
                "--resources",
                "a*b",
                "--directory",
                certificates))
        .contains("resource name");
    assertThat(runCommand(1, "certificates", "authority", certificates))
        .contains("already contains");
  }

  @Test
  void nodesAreAddedReplacedAndRemoved() throws IOException {
    configureAndStartNode(4);
    assertThat(runOnCluster(0, "node", "add", 4)).contains("added node 4");
    assertThat(readJson("node", "add", 4)).isEmpty();

    configureAndStartNode(5);
    nodes.remove(1).abort();
    assertThat(readJson("node", "replace", 1, 5)).hasSize(6);
    assertThat(runOnCluster(0, "node", "remove", 2)).contains("Node 2 is removed");
    assertThat(runOnCluster(1, "node", "remove", 3)).contains("needs 3 replicas");
    assertThat(readJson("node", "rebalance")).isEmpty();

    assertThat(waitUntilHealthy().groups())
        .allSatisfy(group -> assertThat(group.voterNodeIds()).containsExactly(3, 4, 5));
  }

  @Test
  void issuedCertificatesAreAccepted() throws IOException {
    Path certificates = files.getCertificateDirectory();
    String serviceTls =
        runCommand(
            0,
            "certificates",
            "service",
            "stock",
            "--resources",
            "stock-*",
            "--directory",
            certificates);
    String operatorTls =
        runCommand(0, "certificates", "operator", "alice", "--directory", certificates);
    runCommand(
        0,
        "certificates",
        "node",
        3,
        "--hosts",
        "127.0.0.1,localhost",
        "--directory",
        certificates);
    nodes.remove(3).close();
    startNode(3);
    waitUntilHealthy();

    Path serviceFile = writeClientFile("stock.toml", serviceTls);
    try (QuorateClient client = connectClient(ClientConfig.load(serviceFile).tls())) {
      prepareBranch(client, client.openResource(new ResourceName("stock-1"), this::reportConflicts))
          .commit();
    }
    runCommand(0, "node", "rebalance", "--config", writeClientFile("alice.toml", operatorTls));
    assertThat(runCommand(1, "status", "--config", serviceFile)).contains("does not permit");
  }

  @Test
  void groupsAreRecoveredAndForgottenUndoRecordsListed() throws Exception {
    Path survivorFile = files.getNodeFile(1);
    assertThat(runOnCluster(1, "recover", "groups", survivorFile)).contains("in use");
    nodes.remove(1).close();
    ClusterFiles.createAdminClient(files.getOperatorFile(), TIMEOUT)
        .waitUntil(ClusterStatus::isAvailable, TIMEOUT);
    assertRefusedForLeader("recover", "groups", survivorFile, "--groups", 0, "--accept-data-loss");

    String databaseUrl = "jdbc:sqlite:" + directory.resolve("stock.db");
    QuorateClient client = connectClient(ClientConfig.load(files.getClientFile()).tls());
    long lostId =
        prepareBranch(
                client, client.openResource(new ResourceName("stock-1"), this::reportConflicts))
            .getId();
    insertUndoRecord(databaseUrl, lostId);
    assertThat(readJson("recover", "undo-records", "stock-1", databaseUrl).get("records"))
        .isEmpty();
    client.abort();
    nodes.remove(2).abort();
    nodes.remove(3).abort();

    assertThat(runOnCluster(1, "recover", "groups", survivorFile)).contains("Nothing was changed");
    assertThat(readJson("recover", "groups", survivorFile, "--accept-data-loss").get("replicas"))
        .hasSize(4);
    startNode(1);
    assertThat(runOnCluster(0, "recover", "undo-records", "stock-1", databaseUrl))
        .contains(TransactionIds.format(lostId));
  }

  @Test
  void recoveryNeedsEvidenceThatGroupHasNoLeader() throws Exception {
    Path survivorFile = files.getNodeFile(1);
    Object[] recovery = {"recover", "groups", survivorFile, "--groups", 0, "--accept-data-loss"};
    nodes.remove(1).close();
    Path otherDirectory = directory.resolve("other");
    runCommand(0, "init", "--nodes", getAddress(1), "--directory", otherDirectory);
    Path untrustedFile = new ClusterFiles(otherDirectory).getOperatorFile();
    assertThat(runCommand(1, appendArguments(recovery, "--config", untrustedFile)))
        .contains("--down");

    // Only the data directory and the operator's seeds now name the running nodes.
    List<Address> unusedAddresses = EmbeddedCluster.findFreeAddresses(2);
    Files.writeString(
        survivorFile,
        Files.readString(survivorFile)
            .replace(getAddress(2), unusedAddresses.get(0).toString())
            .replace(getAddress(3), unusedAddresses.get(1).toString()));
    assertRefusedForLeader(recovery);

    runCommand(
        0,
        appendArguments(
            recovery, "--config", untrustedFile, "--down", getAddress(2) + "," + getAddress(3)));
  }

  /**
   * Every attempt must be refused. One at which a busy node misses the command's timeout gives that
   * as its reason, and is repeated.
   */
  private void assertRefusedForLeader(Object... recovery) {
    await()
        .pollInSameThread()
        .pollDelay(Duration.ZERO)
        .atMost(TIMEOUT)
        .until(() -> runOnCluster(1, recovery), output -> output.contains("has a leader"));
  }

  private String getAddress(int nodeId) throws IOException {
    return NodeConfigFile.read(files.getNodeFile(nodeId)).getAdvertisedAddress().toString();
  }

  private CompletionStage<PhaseTwoReport> reportConflicts(PhaseTwoBatch batch) {
    List<PhaseTwoReport.Conflict> conflicts = new ArrayList<>();
    for (PhaseTwoBatch.Undo undo : batch.undos()) {
      appliedModes.add(undo.mode());
      if (undo.mode() == PhaseTwoBatch.UndoMode.VERIFY) {
        conflicts.add(new PhaseTwoReport.Conflict(undo.transactionId(), "row \u001b[31m differs"));
      }
    }
    return completedFuture(new PhaseTwoReport.Applied(List.of(), conflicts, List.of()));
  }

  private static GlobalTransaction prepareBranch(QuorateClient client, Resource resource) {
    GlobalTransaction transaction = client.begin(TIMEOUT);
    Branch branch = resource.openBranch(transaction.getContext());
    branch.acquire(KEYS, List.of());
    branch.vote(BranchVote.PREPARED);
    return transaction;
  }

  private void insertUndoRecord(String url, long transactionId) throws IOException, SQLException {
    try (Connection database = DriverManager.getConnection(url);
        Statement schema = database.createStatement()) {
      schema.execute(
          "CREATE TABLE quorate_undo(transaction_id, branch_id, sequence_number, payload)");
      schema.execute(
          "CREATE TABLE quorate_resource AS SELECT 1 id, 'stock-1' resource_name, '%s' cluster_id, 0 term"
              .formatted(NodeConfigFile.read(files.getNodeFile(1)).cluster().id()));
      try (PreparedStatement insert =
          database.prepareStatement("INSERT INTO quorate_undo VALUES (?, 1, 1, x'01')")) {
        insert.setLong(1, transactionId);
        insert.executeUpdate();
      }
    }
  }

  private QuorateClient connectClient(ClientConfig.Tls tls) {
    return QuorateClient.connect(
        ClientConfig.builder()
            .setSeeds(
                ClientConfig.load(files.getClientFile()).seeds().stream()
                    .map(Object::toString)
                    .toList())
            .setTls(tls)
            .setConnectTimeout(TIMEOUT)
            .setBeginTimeout(TIMEOUT)
            .setRequestTimeout(TIMEOUT)
            .setLockWait(TIMEOUT)
            .build());
  }

  private Path writeClientFile(String name, String tlsTable) throws IOException {
    String seeds = Files.readAllLines(files.getClientFile()).getFirst();
    return Files.writeString(directory.resolve(name), seeds + "\n" + tlsTable);
  }

  private void configureAndStartNode(int nodeId) throws IOException {
    Address address = EmbeddedCluster.findFreeAddresses(1).getFirst();
    runOnCluster(0, "node", "configure", nodeId, address, "--directory", directory);
    startNode(nodeId);
  }

  private void startNode(int nodeId) throws IOException {
    nodes.put(
        nodeId,
        QuorateServer.start(
            NodeConfigFile.read(files.getNodeFile(nodeId)), NodeEnvironment.SYSTEM));
  }

  private ClusterStatus waitUntilHealthy() throws IOException {
    return ClusterFiles.createAdminClient(files.getOperatorFile(), TIMEOUT)
        .waitUntil(ClusterStatus::isFullyReplicated, TIMEOUT);
  }

  private JsonNode readJson(Object... arguments) throws IOException {
    return new JsonMapper().readTree(runOnCluster(0, appendArguments(arguments, "--json")));
  }

  private String runOnCluster(int expectedExitCode, Object... arguments) {
    return runCommand(
        expectedExitCode, appendArguments(arguments, "--config", files.getOperatorFile()));
  }

  private static Object[] appendArguments(Object[] arguments, Object... more) {
    return Stream.concat(Stream.of(arguments), Stream.of(more)).toArray();
  }
}
