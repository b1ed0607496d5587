package dev.quorate.jdbc.servers.failures;

import static dev.quorate.jdbc.servers.AccountService.executeSql;
import static dev.quorate.jdbc.servers.AccountService.queryRows;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.tcc.TccStore;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.servers.AccountService;
import dev.quorate.jdbc.servers.DatabaseProxy;
import dev.quorate.jdbc.servers.Engine;
import dev.quorate.jdbc.servers.ScratchDatabase;
import dev.quorate.jdbc.servers.ServerPair;
import dev.quorate.jdbc.servers.TestCluster;
import dev.quorate.jdbc.tcc.JdbcTccStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.UUID;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A branch counts only once the standby has it, and a query counts only on the primary. */
final class StandbyTest {
  private static final String BALANCE_SQL = "SELECT balance FROM account WHERE id = 1";

  private final String name = "shop-" + UUID.randomUUID();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "&options=-c%20client_min_messages=error",
        "&options=-c%20client_min_messages=error&prepareThreshold=0"
      })
  void branchFailsIfItsWaitForTheStandbyIsCancelled(String urlOptions) throws Exception {
    try (ServerPair servers = new ServerPair(Engine.POSTGRESQL)) {
      servers.enableSynchronousReplication();
      try (AccountService service = new AccountService(name, servers.primaryUrl + urlOptions)) {
        service.debitAccount().commit();
        servers.standby.sendSignal("STOP");
        FutureTask<?> debit = new FutureTask<>(service::debitAccount);
        new Thread(debit).start();

        createWait()
            .until(
                () -> {
                  queryRows(
                      servers.primaryUrl,
                      "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
                  return debit.isDone();
                });
        servers.standby.sendSignal("CONT");

        assertThatThrownBy(debit::get).hasStackTraceContaining("synchronous standby was cancelled");
        createWait().until(() -> AccountService.readBalance(servers.primaryUrl) == 90);
      }
    }
  }

  @Test
  void promotedStandbyThatWasDisconnectedIsRefused() throws Exception {
    try (ServerPair servers = new ServerPair(Engine.POSTGRESQL);
        DatabaseProxy proxy = new DatabaseProxy(servers.primary.getPort())) {
      String url = proxy.convertUrl(servers.primaryUrl);
      servers.enableSynchronousReplication();
      try (AccountService service = new AccountService(name, url)) {
        service.debitAccount().commit();
        TestCluster.waitUntilIdle(name);
        servers.standby.kill();
        AccountService.executeSql(
            servers.primaryUrl,
            "ALTER SYSTEM RESET synchronous_standby_names",
            "SELECT pg_reload_conf()");
        createWait().ignoreExceptions().untilAsserted(() -> service.debitAccount().commit());
        TestCluster.waitUntilIdle(name);

        servers.primary.kill();
        servers.standby.restart();
        servers.promoteStandby();
        proxy.setTargetPort(servers.standby.getPort());

        createWait()
            .untilAsserted(
                () ->
                    assertThatThrownBy(service::debitAccount)
                        .hasMessageContaining("WRONG_DATABASE"));
      }
      assertThatThrownBy(() -> new AccountService(name, url)).hasMessageContaining("lacks commits");
      assertThat(AccountService.readBalance(servers.standbyUrl)).isEqualTo(90);
    }
  }

  @Test
  void queryIsRefusedOnANewConnectionToTheStandby() throws Exception {
    try (ServerPair servers = new ServerPair(Engine.POSTGRESQL);
        DatabaseProxy proxy = new DatabaseProxy(servers.primary.getPort())) {
      servers.enableSynchronousReplication();
      try (AccountService service =
          new AccountService(name, proxy.convertUrl(servers.primaryUrl))) {
        proxy.setTargetPort(servers.standby.getPort());
        service.pool.getHikariPoolMXBean().softEvictConnections();

        assertThatThrownBy(() -> readBalance(service)).hasMessageContaining("WRONG_DATABASE");
      }
    }
  }

  @Test
  void connectionsToTheFormerPrimaryAreEvictedAfterASwitchover() throws Exception {
    try (ServerPair servers = new ServerPair(Engine.POSTGRESQL);
        DatabaseProxy proxy = new DatabaseProxy(servers.primary.getPort())) {
      servers.enableSynchronousReplication();
      try (AccountService service =
          new AccountService(name, proxy.convertUrl(servers.primaryUrl))) {
        Connection retained = service.dataSource.getConnection();
        retained.setAutoCommit(false);
        assertThat(Queries.queryString(retained, BALANCE_SQL)).isEqualTo("100");
        service.debitAccount().rollback();
        createWait().until(() -> readBalance(service).equals("100"));
        TestCluster.waitUntilIdle(name);

        executeSql(
            servers.primaryUrl,
            "ALTER SYSTEM SET default_transaction_read_only = on",
            "SELECT pg_reload_conf()");
        servers.promoteStandby();
        proxy.setTargetPort(servers.standby.getPort());
        createWait().ignoreExceptions().untilAsserted(() -> service.debitAccount().commit());
        retained.close();

        assertThat(readBalance(service)).isEqualTo("90");
      }
    }
  }

  @Test
  void storeOfActionsOverridesAnAsynchronousCommitOfItsSession() throws Exception {
    try (ScratchDatabase database = new ScratchDatabase(Engine.POSTGRESQL);
        HikariDataSource pool = new HikariDataSource()) {
      pool.setJdbcUrl(database.getUrl());
      pool.setMaximumPoolSize(1);
      TccStore store = JdbcTccStore.open("payments", pool);
      store.registerCluster("cluster");
      database.execute(
          "CREATE TABLE setting (value TEXT)",
          "CREATE FUNCTION record_setting() RETURNS TRIGGER LANGUAGE plpgsql AS $$BEGIN INSERT INTO setting VALUES (current_setting('synchronous_commit')); RETURN NEW; END$$",
          "CREATE TRIGGER record AFTER UPDATE ON quorate_tcc_resource FOR EACH ROW EXECUTE FUNCTION record_setting()");
      try (Connection connection = pool.getConnection()) {
        Queries.executeSql(connection, "SET synchronous_commit = off");
      }

      store.raiseTerm(7);

      assertThat(database.queryRows("SELECT value FROM setting")).containsExactly("on");
    }
  }

  private static String readBalance(AccountService service) throws SQLException {
    try (Connection connection = service.dataSource.getConnection()) {
      return Queries.queryString(connection, BALANCE_SQL);
    }
  }
}
