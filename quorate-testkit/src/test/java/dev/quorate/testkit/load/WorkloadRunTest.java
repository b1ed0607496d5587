package dev.quorate.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.ClientRuntime;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import dev.quorate.testkit.check.SafetyChecker;
import dev.quorate.testkit.cluster.Ports;
import dev.quorate.testkit.cluster.Workspace;
import dev.quorate.testkit.history.BranchRecord;
import dev.quorate.testkit.history.BranchResult;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.History;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.history.Settlements;
import dev.quorate.testkit.history.TransactionRecord;
import dev.quorate.testkit.participant.BranchCaller;
import dev.quorate.testkit.participant.ClientFactory;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.participant.memory.MemoryParticipants;
import dev.quorate.testkit.participant.rpc.SocketBranchCaller;
import dev.quorate.testkit.participant.sql.DatabaseSync;
import dev.quorate.testkit.participant.sql.ServiceHost;
import dev.quorate.testkit.participant.sql.ServiceHostSpec;
import dev.quorate.testkit.participant.sql.SqlDatabase;
import dev.quorate.testkit.participant.sql.SqlSettings;
import dev.quorate.testkit.workload.DatabasePartition;
import dev.quorate.testkit.workload.WorkloadSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs a workload that uses every field against a real node, with each kind of participant. */
@Timeout(600)
class WorkloadRunTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final Workspace workspace = Workspace.open(null);
  private final Path historyDirectory = workspace.getDirectory().resolve("history");
  private final Catalog catalog;
  private final EmbeddedCluster cluster;
  private final ClientFactory clientFactory;

  WorkloadRunTest() throws Exception {
    catalog =
        new Catalog(
            WorkloadSource.fromText(
                    Files.readString(Path.of(getClass().getResource("every_field.toml").toURI())))
                .parseWorkload());
    cluster = workspace.addResource(EmbeddedCluster.start(workspace.getDirectory(), 1, 2));
    ClientConfig config =
        ClientConfig.builder().setSeeds(cluster.getSeeds()).setBeginTimeout(TIMEOUT).build();
    ClientRuntime runtime = workspace.addResource(ClientRuntime.create(2));
    clientFactory = _ -> runtime.connect(config);
  }

  @AfterEach
  void closeWorkspace() {
    workspace.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void memoryParticipantsPassTheChecksDespiteInstanceFaults(boolean isReservable)
      throws IOException {
    ParticipantSettings settings = new ParticipantSettings(isReservable, true);
    MemoryParticipants participants =
        workspace.addResource(
            new MemoryParticipants(
                catalog,
                DatabasePartition.ALL,
                settings,
                List.of(clientFactory),
                historyDirectory));

    runLoad(
        settings,
        participants,
        load -> {
          awaitMoreCommits(load);
          participants.pauseInstance(0);
          participants.killInstance(4);
          participants.getFaults(6).setPhaseTwoBlocked(true);
          awaitMoreCommits(load);
          participants.resumeInstance(0);
          participants.restartInstance(4);
          participants.getFaults(6).setPhaseTwoBlocked(false);
        });
    participants.flushHistory();
    participants.exportDatabases();

    assertHistoryIsSafeAndComplete(settings);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void sqliteParticipantsPassTheChecks(boolean isReservable) throws Exception {
    runSqlParticipants(
        isReservable, name -> SqlDatabase.formatSqliteUrl(workspace.getDirectory().resolve(name)));
  }

  @ParameterizedTest
  @CsvSource({"POSTGRESQL, false", "POSTGRESQL, true", "MARIADB, false", "MARIADB, true"})
  void serverParticipantsPassTheChecks(DatabaseProduct product, boolean isReservable)
      throws Exception {
    runSqlParticipants(
        isReservable, workspace.addResource(DatabaseServer.start(product))::createDatabase);
  }

  private interface DatabaseFactory {
    String createDatabase(String name) throws SQLException;
  }

  private void runSqlParticipants(boolean isReservable, DatabaseFactory databaseFactory)
      throws Exception {
    SqlSettings settings =
        new SqlSettings(new ParticipantSettings(isReservable, true), DatabaseSync.NORMAL);
    Map<Integer, String> jdbcUrls = new HashMap<>();
    List<SqlDatabase> databases = new ArrayList<>();
    for (Catalog.Database database : catalog.listDatabases()) {
      jdbcUrls.put(
          database.index(), databaseFactory.createDatabase("database_" + database.index()));
      databases.add(
          new SqlDatabase(catalog, database.index(), jdbcUrls.get(database.index()), settings));
      databases.getLast().createTables();
    }
    List<Integer> instanceIndexes =
        catalog.listInstances().stream().map(Catalog.Instance::index).toList();
    ServiceHostSpec spec =
        new ServiceHostSpec("host", instanceIndexes, jdbcUrls, settings, Ports.LOOPBACK_HOST, 0);
    ServiceHost host =
        workspace.addResource(
            new ServiceHost(catalog, spec, List.of(clientFactory), historyDirectory));
    SocketBranchCaller caller = workspace.addResource(new SocketBranchCaller(catalog, 1));
    instanceIndexes.forEach(index -> caller.setAddresses(Map.of(index, host.getAddress())));

    runLoad(
        settings.participant(),
        caller,
        load -> {
          awaitMoreCommits(load);
          host.getFaults(6).setDatabaseUnreachable(true);
          awaitMoreCommits(load);
          host.getFaults(6).setDatabaseUnreachable(false);
        });
    for (SqlDatabase database : databases) {
      database.exportContent(historyDirectory);
    }

    assertHistoryIsSafeAndComplete(settings.participant());
  }

  /** Repeats the load on the same worker until {@code faultScript} has ended, then drains it. */
  private void runLoad(
      ParticipantSettings settings, BranchCaller caller, Consumer<LoadWorker> faultScript)
      throws IOException {
    LoadWorker load =
        workspace.addResource(
            new LoadWorker(
                catalog,
                new LoadWorkerSpec(0, 1, 2, DatabasePartition.ALL, settings),
                clientFactory,
                caller,
                historyDirectory));
    CompletableFuture<Void> faults =
        CompletableFuture.runAsync(
            () -> faultScript.accept(load), task -> Thread.ofVirtual().start(task));
    do {
      load.startLoad(catalog.getWorkload().phases(), HistoryClock.getTimeUs()).join();
    } while (!faults.isDone());
    faults.join();
    assertThat(load.awaitIdle(TIMEOUT)).isTrue();
    awaitDrain();
    load.probeCluster();
    awaitDrain();
  }

  private void awaitDrain() throws IOException {
    cluster.waitUntil(
        status ->
            status.isAvailable()
                && status.groups().stream()
                    .allMatch(
                        group ->
                            group.openTransactionCount()
                                    + group.unsettledTransactionCount()
                                    + group.sumBacklog()
                                == 0));
  }

  private static void awaitMoreCommits(LoadWorker load) {
    long expectedCount = load.getCounters().committedCount() + 50;
    await().atMost(TIMEOUT).until(() -> load.getCounters().committedCount() >= expectedCount);
  }

  private void assertHistoryIsSafeAndComplete(ParticipantSettings settings) {
    assertThat(new SafetyChecker(catalog, settings, historyDirectory).checkAll().examples())
        .isEmpty();
    History history = new History(historyDirectory);
    Settlements settlements = history.readSettlements();
    List<TransactionRecord> transactions = history.streamTransactions().toList();
    assertThat(transactions)
        .allMatch(transaction -> settlements.getSettleTimeUs(transaction) != HistoryClock.NEVER);
    assertThat(
            transactions.stream()
                .flatMap(transaction -> transaction.branches().stream())
                .map(BranchRecord::result)
                .distinct())
        .contains(
            BranchResult.SUCCEEDED,
            BranchResult.REJECTED,
            BranchResult.MISSING_ROW,
            BranchResult.DUPLICATE_ROW);
  }
}
