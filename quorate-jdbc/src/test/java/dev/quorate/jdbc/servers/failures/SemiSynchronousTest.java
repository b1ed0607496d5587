package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.servers.AccountService.executeSql;
import static dev.quorate.jdbc.servers.AccountService.queryRows;
import static dev.quorate.jdbc.servers.AccountService.readBalance;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ServerPair;
import dev.quorate.jdbc.servers.TestCluster;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Semi-synchronous replication is accepted only if it never becomes asynchronous. */
final class SemiSynchronousTest {
  private record Setting(String name, String unsafeValue, String safeValue) {}

  private final String name = "shop-" + UUID.randomUUID();

  static Stream<Engine> listEngines() {
    return Engine.listProducts().filter(Engine::isMysqlFamily);
  }

  @ParameterizedTest
  @MethodSource("listEngines")
  void acceptedSettingsCommitNothingWithoutAReplica(Engine engine) throws Exception {
    String prefix = engine.isMysql() ? "rpl_semi_sync_source_" : "rpl_semi_sync_master_";
    try (ServerPair servers = new ServerPair(engine)) {
      String url = servers.primaryUrl;
      servers.enableSynchronousReplication();
      for (Setting setting :
          List.of(
              new Setting(prefix + "timeout", "DEFAULT", "4294967295"),
              new Setting(prefix + "wait_point", "AFTER_COMMIT", "AFTER_SYNC"),
              new Setting(
                  prefix + (engine.isMysql() ? "wait_no_replica" : "wait_no_slave"),
                  "OFF",
                  "ON"))) {
        executeSql(url, "SET GLOBAL " + setting.name + " = " + setting.unsafeValue);
        String remedy = setting.name + " = " + setting.safeValue;
        assertStartupFails(url, remedy);
        executeSql(url, "SET GLOBAL " + remedy);
      }

      assertCommitWaitsForReplica(servers, prefix);

      // A primary that has already fallen back stays asynchronous under safe settings.
      executeSql(servers.standbyUrl, "STOP REPLICA");
      executeSql(
          url,
          "SET GLOBAL " + prefix + "timeout = 1",
          "UPDATE account SET balance = 1",
          "SET GLOBAL " + prefix + "timeout = 4294967295");
      assertStartupFails(url, "has become asynchronous");
    }
  }

  private void assertCommitWaitsForReplica(ServerPair servers, String prefix) throws Exception {
    try (AccountService service = new AccountService(name, servers.primaryUrl)) {
      executeSql(servers.standbyUrl, "STOP REPLICA");
      FutureTask<Boolean> debit =
          new FutureTask<>(
              () -> {
                service.debitAccount().commit();
                return true;
              });
      new Thread(debit).start();
      try {
        String waitCountSql = "SHOW GLOBAL STATUS LIKE '" + prefix + "wait_sessions'";
        createWait()
            .until(() -> !queryRows(servers.primaryUrl, waitCountSql).get(0).endsWith(",0"));
        assertThat(debit).isNotDone();
        assertThat(readBalance(servers.primaryUrl)).isEqualTo(100);
      } finally {
        executeSql(servers.standbyUrl, "START REPLICA");
      }
      assertThat(debit).succeedsWithin(TestCluster.TIMEOUT);
      createWait().until(() -> readBalance(servers.standbyUrl) == 90);
      TestCluster.waitUntilIdle(name);
    }
  }

  private void assertStartupFails(String url, String expectedText) {
    assertThatThrownBy(() -> new AccountService(name, url).close())
        .hasMessageContainingAll("can lose a committed branch in a failover", expectedText);
  }
}
