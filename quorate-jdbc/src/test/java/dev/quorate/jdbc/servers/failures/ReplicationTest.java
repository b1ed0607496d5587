package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.servers.AccountService.executeSql;
import static dev.quorate.jdbc.servers.AccountService.queryRows;
import static dev.quorate.jdbc.servers.AccountService.readBalance;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.zaxxer.hikari.util.DriverDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.jdbc.QuorateSchema;
import dev.quorate.jdbc.internal.core.DurabilityMonitor;
import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.DatabaseProxy;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ServerPair;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.protocol.ResourceName;
import dev.quorate.testdatabases.DatabaseServer;
import java.util.List;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/** A resource whose database has a standby or a physical copy. */
@ParameterizedClass
@MethodSource("listEngines")
final class ReplicationTest {
  @Parameter Engine engine;
  private final String name = "shop-" + UUID.randomUUID();
  private ServerPair servers;
  private DatabaseProxy proxy;
  private String serviceUrl;

  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(engine -> engine != Engine.SQLITE);
  }

  @BeforeEach
  void startServers() throws Exception {
    servers = new ServerPair(engine);
    proxy = new DatabaseProxy(servers.primary.getPort());
    serviceUrl = proxy.convertUrl(servers.primaryUrl);
  }

  @AfterEach
  void stopServers() throws Exception {
    proxy.close();
    servers.close();
  }

  @Test
  void onlyASynchronousStandbyIsAcceptedAndTakesOverAPendingUndo() throws Exception {
    assertThatThrownBy(() -> new AccountService(name, serviceUrl))
        .hasMessageContaining("in a failover");
    // An instance that has started before the standby finds the risk, and its end, later.
    AtomicLong nanoClock = new AtomicLong();
    DurabilityMonitor monitor =
        new DurabilityMonitor(
            new DriverDataSource(serviceUrl, null, new Properties(), null, null),
            new ResourceName(name),
            () -> nanoClock.addAndGet(TestCluster.TIMEOUT.toNanos()));
    createWait()
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> monitor.checkDatabase(null))
                    .hasMessageContaining("in a failover"));
    servers.enableSynchronousReplication();
    createWait().ignoreExceptions().untilAsserted(() -> monitor.checkDatabase(null));

    try (AccountService service = new AccountService(name, serviceUrl);
        AccountService other = new AccountService(name, serviceUrl)) {
      GlobalTransaction transaction = service.debitAccount();
      servers.primary.kill();
      transaction.rollback();
      servers.promoteStandby();
      proxy.setTargetPort(servers.standby.getPort());

      TestCluster.waitUntilIdle(name);
      assertThat(readBalance(servers.standbyUrl)).isEqualTo(100);
      createWait().ignoreExceptions().untilAsserted(() -> other.debitAccount().commit());
      assertThat(readBalance(servers.standbyUrl)).isEqualTo(90);
    }
  }

  @Test
  void statusReportsADatabaseThatRefusesWritesWithoutASynchronousStandby() throws Exception {
    assumeTrue(engine == Engine.POSTGRESQL, "The report does not depend on the engine");
    servers.enableSynchronousReplication();
    try (AccountService service = new AccountService(name, serviceUrl)) {
      executeSql(
          servers.primaryUrl,
          "ALTER SYSTEM RESET synchronous_standby_names",
          "SELECT pg_reload_conf()");
      createWait()
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> service.debitAccount().commit())
                      .hasMessageContaining("in a failover"));
      createWait()
          .untilAsserted(
              () ->
                  assertThat(TestCluster.readStatus(name).writeObstacle())
                      .contains("in a failover"));

      servers.enableSynchronousReplication();
      createWait().ignoreExceptions().untilAsserted(() -> service.debitAccount().commit());
      createWait().until(() -> TestCluster.readStatus(name).writeObstacle() == null);
    }
  }

  @Test
  void neitherAReplicaNorACopiedDataDirectoryGetsAnUndo() throws Exception {
    servers.enableSynchronousReplication();
    executeSql(
        servers.primaryUrl,
        QuorateSchema.getStatements(engine.getDialectName()).toArray(String[]::new));
    executeSql(servers.primaryUrl, "UPDATE account SET balance = 200");
    createWait().until(() -> readBalance(servers.standbyUrl) == 200);
    assertThatThrownBy(() -> new AccountService(name, servers.standbyUrl))
        .hasMessageContaining(engine == Engine.POSTGRESQL ? "it is read-only" : "it is a replica");

    try (var initiator = TestCluster.connectClient()) {
      GlobalTransaction transaction;
      try (AccountService service = new AccountService(name, serviceUrl)) {
        transaction = service.debitAccount();
      }
      initiator.abortTransaction(transaction.getContext());
    }
    createWait().until(() -> readBalance(servers.standbyUrl) == 190);
    try (DatabaseServer copy =
        servers.primary.startCopy(
            engine.isMysqlFamily()
                ? List.of("--log-bin=binlog", "--sync-binlog=1", "--server-id=1")
                : List.of(),
            dataDirectory -> {})) {
      for (String url : List.of(servers.standbyUrl, ServerPair.getUrl(copy))) {
        assertThat(queryRows(url, "SELECT count(payload) FROM quorate_undo")).containsExactly("1");
        assertThatThrownBy(() -> new AccountService(name, url))
            .hasMessageContaining("quorate resources rebind " + name);
      }
    }

    try (AccountService ignored = new AccountService(name, serviceUrl)) {
      TestCluster.waitUntilIdle(name);
      assertThat(readBalance(servers.primaryUrl)).isEqualTo(200);
    }
  }
}
