package dev.quorate.jdbc.servers;

import static dev.quorate.jdbc.servers.AccountService.executeSql;
import static dev.quorate.jdbc.servers.AccountService.readBalance;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.testdatabases.DatabaseProduct;
import dev.quorate.testdatabases.DatabaseServer;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The replication settings that only MariaDB and MySQL have. */
final class MysqlReplicationTest {
  @Test
  void undoLeavesAPrimaryThatBecameReadOnly() throws Exception {
    try (ServerPair servers = new ServerPair(Engine.MARIADB);
        DatabaseProxy proxy = new DatabaseProxy(servers.primary.getPort())) {
      servers.enableSynchronousReplication();
      // read_only does not restrict the administrator.
      executeSql(
          servers.primaryUrl,
          "CREATE USER shop@'127.0.0.1'",
          "GRANT ALL ON shop.* TO shop@'127.0.0.1'");
      String url = proxy.convertUrl(servers.primaryUrl).replaceFirst("\\?.*", "?user=shop");
      try (AccountService service = new AccountService("switchover", url)) {
        GlobalTransaction transaction = service.debitAccount();
        executeSql(servers.primaryUrl, "SET GLOBAL read_only = ON");
        servers.promoteStandby();
        proxy.setTargetPort(servers.standby.getPort());

        transaction.rollback();

        TestCluster.waitUntilIdle("switchover");
        assertThat(readBalance(servers.standbyUrl)).isEqualTo(100);
      }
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
