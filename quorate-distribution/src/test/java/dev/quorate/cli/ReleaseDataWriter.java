package dev.quorate.cli;

import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.tcc.TccAction;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.disk.FileIdentity;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.NodeEnvironment;
import dev.quorate.server.QuorateServer;
import dev.quorate.server.config.NodeConfig;
import dev.quorate.server.config.NodeConfigFile;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import javax.sql.DataSource;
import org.sqlite.SQLiteDataSource;

/**
 * Writes the content of an archive of {@link ReleaseDataTest}. It uses only the API of release 0.1:
 * {@code java -cp 'RELEASE/lib/*' ReleaseDataWriter.java DIRECTORY SNAPSHOT_THRESHOLD_BYTES}.
 */
final class ReleaseDataWriter {
  static final Duration TIMEOUT = Duration.ofSeconds(60);
  static final DataSourceOptions OPTIONS =
      DataSourceOptions.builder()
          .addReservableColumn("account", "balance", 0)
          .setLockWaitTimeout(TIMEOUT)
          .build();

  /** File identities never change, so an extracted directory is not taken for a restored copy. */
  static final NodeEnvironment ENVIRONMENT =
      new NodeEnvironment(
          (Disk)
              Proxy.newProxyInstance(
                  Disk.class.getClassLoader(),
                  new Class<?>[] {Disk.class},
                  (_, method, arguments) ->
                      method.getReturnType() == FileIdentity.class
                          ? new FileIdentity(1, 1)
                          : method.invoke(NodeEnvironment.SYSTEM.disk(), arguments)),
          _ -> {});

  /** Records its callbacks, and fails those of the request {@code failingRequest}. */
  record Payment(List<String> callbacks, String failingRequest)
      implements TccAction<String, String> {
    @Override
    public String getName() {
      return "payment";
    }

    @Override
    public String executeTry(String idempotencyKey, String request) {
      return request + " result";
    }

    @Override
    public void confirm(String idempotencyKey, String request, String result) {
      recordCallback(request, "confirm " + result);
    }

    @Override
    public void cancel(String idempotencyKey, String request, String result) {
      recordCallback(request, "cancel " + result);
    }

    private void recordCallback(String request, String callback) {
      callbacks.add(callback);
      if (request.equals(failingRequest)) {
        throw new IllegalStateException("Injected failure");
      }
    }
  }

  private final QuorateClient client;
  private final QuorateDataSource accounts;
  private final List<String> expectedOutcomes = new CopyOnWriteArrayList<>();

  private ReleaseDataWriter(QuorateClient client, DataSource database) throws SQLException {
    this.client = client;
    accounts = QuorateDataSource.wrap(client, "accounts", database, OPTIONS);
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[0]));
    NodeConfig config = configureNode(directory, Long.parseLong(arguments[1]));
    QuorateServer.formatFoundingNode(config, ENVIRONMENT);
    var _ = QuorateServer.start(config, ENVIRONMENT);
    DataSource database = openDatabase(directory);
    executeSql(database, "CREATE TABLE account (id INTEGER PRIMARY KEY, balance INTEGER NOT NULL)");
    for (int id = 1; id <= 8; id++) {
      executeSql(database, "INSERT INTO account VALUES (" + id + ", 100)");
    }
    ReleaseDataWriter writer = new ReleaseDataWriter(connectClient(config), database);
    writer.writeActions(database);
    writer.writeBranches(database, config);
    Files.write(directory.resolve("outcomes.txt"), writer.expectedOutcomes);
    Runtime.getRuntime().halt(0);
  }

  static NodeConfig configureNode(Path directory, long snapshotThresholdBytes) throws Exception {
    String text =
        """
        node_id = 1
        data_directory = "node"
        raft.snapshot_threshold_bytes = %d
        [cluster]
        id = "released"
        group_count = 2
        replicas_per_group = 1
        nodes = [{id = 1, address = "%s"}]
        """
            .formatted(snapshotThresholdBytes, EmbeddedCluster.findFreeAddresses(1).getFirst());
    return NodeConfigFile.read(Files.writeString(directory.resolve("node.toml"), text));
  }

  static QuorateClient connectClient(NodeConfig config) {
    return QuorateClient.connect(
        ClientConfig.builder()
            .setSeeds(List.of(config.getAdvertisedAddress().toString()))
            .setConnectTimeout(TIMEOUT)
            .setBeginTimeout(TIMEOUT)
            .setRequestTimeout(TIMEOUT)
            .build());
  }

  static DataSource openDatabase(Path directory) {
    SQLiteDataSource database = new SQLiteDataSource();
    database.setUrl(
        "jdbc:sqlite:" + directory.resolve("shop.db") + "?journal_mode=WAL&busy_timeout=60000");
    return database;
  }

  static TccParticipant startParticipant(QuorateClient client, DataSource database, Payment payment)
      throws SQLException {
    return TccParticipant.start(
        client, JdbcTccStore.open("payments", database), List.of(payment), TccOptions.DEFAULTS);
  }

  static void executeSql(DataSource source, String sql) throws SQLException {
    try (Connection connection = source.getConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Leaves one transaction half confirmed and one half cancelled. */
  private void writeActions(DataSource database) throws Exception {
    Payment payment = new Payment(new CopyOnWriteArrayList<>(), "pending");
    TccParticipant participant = startParticipant(client, database, payment);
    try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
      participant.executeTry(payment, "finished");
      participant.executeTry(payment, "pending");
      transaction.commit();
    }
    try (GlobalTransaction transaction = client.begin(TIMEOUT)) {
      participant.executeTry(payment, "pending");
      participant.executeTry(payment, "finished");
      transaction.rollback();
    }
    while (Set.copyOf(payment.callbacks).size() < 4) {
      Thread.sleep(100);
    }
  }

  private void writeBranches(DataSource database, NodeConfig config) throws Exception {
    prepareTransaction(Outcome.COMMITTED, 1, "1").commit();
    GlobalTransaction parked = prepareTransaction(Outcome.ROLLED_BACK, 2, "1");
    executeSql(database, "UPDATE account SET balance = 7 WHERE id = 2");
    parked.rollback();
    Thread.sleep(5_000);
    GlobalTransaction credit =
        prepareTransaction(Outcome.COMMITTED, 3, "balance + 30", "balance + 5");
    GlobalTransaction cleanup = prepareTransaction(Outcome.COMMITTED, 4, "4");
    GlobalTransaction undo = prepareTransaction(Outcome.ROLLED_BACK, 5, "3", "balance - 1");
    GlobalTransaction reservation =
        prepareTransaction(Outcome.ROLLED_BACK, 6, "balance + 30", "balance - 5");
    prepareTransaction(Outcome.ROLLED_BACK, 7, "balance - 5");
    prepareTransaction(Outcome.ROLLED_BACK, 8, "8");
    // These two wait in the lock queue.
    for (int count = 0; count < 2; count++) {
      Thread.startVirtualThread(
          new FutureTask<>(() -> prepareTransaction(Outcome.ROLLED_BACK, 8, "9")));
    }
    Thread.sleep(1_000);
    // Phase two cannot write from now on.
    database.getConnection().createStatement().execute("BEGIN IMMEDIATE");
    credit.commit();
    cleanup.commit();
    undo.rollback();
    reservation.rollback();
    // These fill both logs, so that snapshots follow if their threshold is low.
    for (int clientCount = 0; clientCount < 8; clientCount++) {
      try (QuorateClient other = connectClient(config)) {
        for (int count = 0; count < 120; count++) {
          other.beginAsync(TIMEOUT).join().commit();
        }
      }
    }
    Thread.sleep(1_000);
  }

  private GlobalTransaction prepareTransaction(Outcome expected, int accountId, String... balances)
      throws Exception {
    GlobalTransaction transaction = client.beginAsync(TIMEOUT).join();
    expectedOutcomes.add(transaction.getId() + " " + expected);
    try (var call = transaction.getContext().beginCall();
        var scope = TransactionContext.join(call.getHeaderValue())) {
      for (String balance : balances) {
        executeSql(
            accounts, "UPDATE account SET balance = " + balance + " WHERE id = " + accountId);
      }
      call.recordReceipt(scope.createReceipt());
    }
    return transaction;
  }
}
