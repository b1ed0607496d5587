package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.servers.AccountService.executeSql;
import static dev.quorate.jdbc.servers.AccountService.readBalance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.tcc.ConfirmOnlyAction;
import dev.quorate.client.tcc.TccOptions;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.DatabaseProxy;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ServerPair;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The replication settings that only MariaDB and MySQL have. */
final class MysqlReplicationTest {
  private record Shipment(CompletableFuture<String> parcel) implements ConfirmOnlyAction<String> {
    @Override
    public String getName() {
      return "shipment";
    }

    @Override
    public void confirm(String idempotencyKey, String request) {
      parcel.complete(request);
    }
  }

  @Test
  void undoAndConfirmLeaveAPrimaryThatBecameReadOnly() throws Exception {
    try (ServerPair servers = new ServerPair(Engine.MARIADB);
        DatabaseProxy proxy = new DatabaseProxy(servers.primary.getPort())) {
      servers.enableSynchronousReplication();
      // read_only does not restrict the administrator.
      executeSql(
          servers.primaryUrl,
          "CREATE USER shop@'127.0.0.1'",
          "GRANT ALL ON shop.* TO shop@'127.0.0.1'");
      String url = proxy.convertUrl(servers.primaryUrl).replaceFirst("\\?.*", "?user=shop");
      Shipment shipment = new Shipment(new CompletableFuture<>());
      HikariDataSource storePool = new HikariDataSource();
      storePool.setJdbcUrl(url);
      try (storePool;
          AccountService service = new AccountService("switchover", url);
          TccParticipant participant =
              TccParticipant.start(
                  service.client,
                  JdbcTccStore.open("switchover-tcc", storePool),
                  List.of(shipment),
                  TccOptions.DEFAULTS);
          GlobalTransaction shipping = service.client.begin(TestCluster.TIMEOUT)) {
        participant.confirmAfterCommit(shipment, "parcel");
        GlobalTransaction transaction = service.debitAccount();
        executeSql(servers.primaryUrl, "SET GLOBAL read_only = ON");
        servers.promoteStandby();
        proxy.setTargetPort(servers.standby.getPort());

        transaction.rollback();
        shipping.commit();

        TestCluster.waitUntilIdle("switchover");
        assertThat(readBalance(servers.standbyUrl)).isEqualTo(100);
        assertThat(shipment.parcel).succeedsWithin(Duration.ofSeconds(10)).isEqualTo("parcel");
      }
    }
  }

  @Test
  void accountThatCannotSeeReplicasFailsTheDurabilityCheck() throws Exception {
    assumeTrue(Engine.listAll().anyMatch(Engine::isMysql), "needs MySQL");
    try (DatabaseServer server =
        DatabaseServer.start(
            DatabaseProduct.MYSQL, List.of("--log-bin=binlog", "--sync-binlog=1"))) {
      String administratorUrl = server.createDatabase("shop");
      executeSql(administratorUrl, "CREATE USER shop", "GRANT ALL ON shop.* TO shop");
      String url = administratorUrl.replaceFirst("\\?.*", "?user=shop");

      assertThatThrownBy(() -> new AccountService("hidden-replica", url))
          .hasMessageContaining("GRANT PROCESS");

      executeSql(administratorUrl, "GRANT PROCESS ON *.* TO shop");
      new AccountService("hidden-replica", url).close();
    }
  }

  @Test
  void statementFormatOfTheBinaryLogIsRefused() throws Exception {
    List<String> options =
        List.of("--log-bin=binlog", "--sync-binlog=1", "--binlog-format=STATEMENT");
    try (DatabaseServer server = DatabaseServer.start(DatabaseProduct.MARIADB, options)) {
      String url = server.createDatabase("shop");

      assertThatThrownBy(() -> new AccountService("statement", url))
          .hasMessageContaining("binlog_format");
    }
  }
}
