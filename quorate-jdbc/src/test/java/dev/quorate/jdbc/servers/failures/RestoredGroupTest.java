package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.servers.AccountService.executeSql;
import static dev.quorate.jdbc.servers.AccountService.queryRows;
import static dev.quorate.jdbc.servers.AccountService.readBalance;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.ClientConfig;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.protocol.wire.LogPosition;
import dev.quorate.raft.Role;
import dev.quorate.raft.storage.disk.Disk;
import dev.quorate.raft.storage.disk.FileIdentity;
import dev.quorate.server.EmbeddedCluster;
import dev.quorate.server.NodeEnvironment;
import dev.quorate.server.OfflineRecovery;
import dev.quorate.server.QuorateServer;
import dev.quorate.server.admin.AdminClient;
import dev.quorate.server.admin.ClusterStatus;
import dev.quorate.server.config.Address;
import dev.quorate.server.config.ClusterConfig;
import dev.quorate.server.config.NodeConfig;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Which positions that a database has stored halt a group. */
class RestoredGroupTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(1);
  private static final String POSITION_PREDICATE = " WHERE resource_name LIKE '~position:%'";

  /** File identities never change, as after a block-level restore. */
  private static final NodeEnvironment ENVIRONMENT =
      new NodeEnvironment(
          (Disk)
              Proxy.newProxyInstance(
                  Disk.class.getClassLoader(),
                  new Class<?>[] {Disk.class},
                  (proxy, method, arguments) ->
                      method.getReturnType() == FileIdentity.class
                          ? new FileIdentity(1, 1)
                          : method.invoke(NodeEnvironment.SYSTEM.disk(), arguments)),
          NodeEnvironment.SYSTEM.channelCustomizer());

  @TempDir Path directory;
  private NodeConfig config;
  private AdminClient admin;
  private QuorateServer server;

  @BeforeEach
  void createNode() throws Exception {
    List<Address> addresses = EmbeddedCluster.findFreeAddresses(1);
    config = NodeConfig.create(1, directory.resolve("node"), ClusterConfig.create(addresses, 1, 1));
    admin = AdminClient.create(addresses, null, TIMEOUT);
    QuorateServer.formatFoundingNode(config, ENVIRONMENT);
    startNode();
    AccountService.createAccount(getUrl("wallet"));
    AccountService.createAccount(getUrl("stock"));
  }

  @AfterEach
  void stopNode() {
    server.abort();
  }

  @Test
  void laterDatabaseHaltsRestoredGroupBeforeAnotherGetsUndo() throws Exception {
    try (Service wallet = new Service("wallet", TIMEOUT)) {
      GlobalTransaction transaction = wallet.client.beginAsync(TIMEOUT).join();
      try (Service stock = new Service("stock", TIMEOUT)) {
        stock.debitAccount(transaction);
      }
      transaction.rollback();
    }
    saveBackup();
    commitDebit();
    restoreBackup();

    createWait()
        .untilAsserted(
            () -> {
              assertWrapFails("wallet");
              assertThat(getRole()).isEqualTo(Role.HALTED);
            });
    assertWrapFails("stock");
    assertThat(readBalance(getUrl("stock"))).isEqualTo(90);
  }

  @Test
  void wrongStoredPositionHaltsNothingAndIsReplaced() throws Exception {
    commitDebit();
    LogPosition signed = LogPosition.parseFrom(HexFormat.of().parseHex(readPositions().get(0)));

    for (String wrongPosition :
        List.of(
            "malformed",
            HexFormat.of().formatHex(signed.toBuilder().setTerm(1_000).build().toByteArray()),
            HexFormat.of().formatHex(signed.toBuilder().setIndex(1 << 30).build().toByteArray()))) {
      executeSql(
          getUrl("wallet"),
          "UPDATE quorate_checkpoint SET cluster_id = '"
              + wrongPosition
              + "'"
              + POSITION_PREDICATE);
      commitDebit();
      assertThat(readPositions()).hasSize(1).doesNotContain(wrongPosition);
    }
    assertThat(getRole()).isEqualTo(Role.LEADER);
  }

  /** Only one node can have the address, so the recovered group's rows are stored afterwards. */
  @Test
  void oldGroupCommitsNoBranchInADatabaseThatTheRecoveredGroupHasReached() throws Exception {
    String url = getUrl("wallet");
    commitDebit();
    saveBackup();
    executeSql(url, "CREATE TABLE old_checkpoint AS SELECT * FROM quorate_checkpoint");
    server.close();
    new OfflineRecovery(config, ENVIRONMENT.disk()).recoverGroups(List.of(0), Map.of());
    startNode();
    commitDebit();
    executeSql(url, "CREATE TABLE recovered_checkpoint AS SELECT * FROM quorate_checkpoint");
    replaceCheckpoints(url, "old_checkpoint");
    executeSql(url, "UPDATE quorate_resource SET term = 0");
    restoreBackup();

    try (Service wallet = new Service("wallet", SHORT_TIMEOUT.multipliedBy(5))) {
      GlobalTransaction transaction = wallet.client.beginAsync(TIMEOUT).join();
      replaceCheckpoints(url, "recovered_checkpoint");

      assertThatThrownBy(() -> wallet.debitAccount(transaction)).isInstanceOf(SQLException.class);
      assertThat(readBalance(url)).isEqualTo(80);
      createWait().until(() -> getRole() == Role.HALTED);
      wallet.client.abort();
    }
  }

  private static void replaceCheckpoints(String url, String sourceTable) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url)) {
      connection.setAutoCommit(false);
      Queries.executeSql(connection, "DELETE FROM quorate_checkpoint");
      Queries.executeSql(connection, "INSERT INTO quorate_checkpoint SELECT * FROM " + sourceTable);
      connection.commit();
    }
  }

  private void assertWrapFails(String resourceName) {
    assertThatThrownBy(() -> new Service(resourceName, SHORT_TIMEOUT).close())
        .isInstanceOf(SQLException.class);
  }

  private void commitDebit() throws SQLException {
    try (Service wallet = new Service("wallet", TIMEOUT)) {
      GlobalTransaction transaction = wallet.client.beginAsync(TIMEOUT).join();
      wallet.debitAccount(transaction);
      transaction.commit();
      waitForCleanup("wallet");
    }
  }

  private void waitForCleanup(String resourceName) {
    String sql = "SELECT 1 FROM quorate_undo WHERE payload IS NOT NULL";
    createWait().until(() -> queryRows(getUrl(resourceName), sql).isEmpty());
  }

  private List<String> readPositions() throws SQLException {
    return queryRows(
        getUrl("wallet"), "SELECT cluster_id FROM quorate_checkpoint" + POSITION_PREDICATE);
  }

  private String getUrl(String resourceName) {
    return "jdbc:sqlite:"
        + directory.resolve(resourceName + ".db")
        + "?journal_mode=WAL&synchronous=FULL&busy_timeout=60000";
  }

  private void saveBackup() throws IOException {
    server.close();
    try (Stream<Path> files = Files.walk(config.dataDirectory())) {
      for (Path file : files.toList()) {
        Files.copy(
            file, directory.resolve("backup").resolve(config.dataDirectory().relativize(file)));
      }
    }
    startNode();
  }

  private void restoreBackup() throws IOException {
    server.close();
    Files.move(config.dataDirectory(), directory.resolve("lost"));
    Files.move(directory.resolve("backup"), config.dataDirectory());
    startNode();
  }

  private void startNode() throws IOException {
    server = QuorateServer.start(config, ENVIRONMENT);
    admin.waitUntil(ClusterStatus::isAvailable, TIMEOUT);
  }

  private Role getRole() throws IOException {
    return admin.getClusterStatus().nodes().get(0).replicas().get(0).role();
  }

  /** An instance with a new client, which has witnessed no position itself. */
  private final class Service implements AutoCloseable {
    private final QuorateClient client;
    private final HikariDataSource pool = new HikariDataSource();
    private final QuorateDataSource dataSource;

    Service(String resourceName, Duration requestTimeout) throws SQLException {
      client =
          QuorateClient.connect(
              ClientConfig.builder()
                  .setSeeds(config.getAdvertisedAddress().toString())
                  .setConnectTimeout(TIMEOUT)
                  .setBeginTimeout(TIMEOUT)
                  .setRequestTimeout(requestTimeout)
                  .build());
      pool.setJdbcUrl(getUrl(resourceName));
      try {
        dataSource =
            QuorateDataSource.wrap(
                client,
                resourceName,
                pool,
                DataSourceOptions.builder().disableStrictMode().build());
      } catch (SQLException failure) {
        pool.close();
        client.abort();
        throw failure;
      }
    }

    void debitAccount(GlobalTransaction transaction) throws SQLException {
      try (TransactionContext.Scope ignored = transaction.getContext().bind();
          Connection connection = dataSource.getConnection()) {
        Queries.executeSql(connection, "UPDATE account SET balance = balance - 10 WHERE id = 1");
      }
    }

    @Override
    public void close() {
      dataSource.close();
      client.close();
      pool.close();
    }
  }
}
