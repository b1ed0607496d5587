package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.testdatabases.DatabaseProduct;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.util.StringUtils;

/** The first DDL of a migration blocks a transaction that its backfill must wait for. */
class BlockedBackfillTest {
  private static final String MIGRATION =
      """
      --liquibase formatted sql
      --changeset service:2
      ALTER TABLE wallet ADD cents INT;
      ALTER TABLE setting ADD amount INT;
      UPDATE wallet SET cents = balance * 100;
      """;

  @EnableAutoConfiguration
  static class Service {}

  @ParameterizedTest
  @ValueSource(strings = {"flyway", "liquibase"})
  void migrationAndTransactionSucceed(String tool, @TempDir Path directory) throws Exception {
    String url = DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, "blocked_" + tool);
    JdbcTemplate owner = new JdbcTemplate(new DriverManagerDataSource(url));
    owner.execute(
        """
        CREATE TABLE wallet (id INT PRIMARY KEY, balance INT);
        CREATE TABLE payment (id INT PRIMARY KEY, wallet_id INT REFERENCES wallet);
        CREATE TABLE note (id INT PRIMARY KEY);
        CREATE TABLE setting (id INT PRIMARY KEY);
        INSERT INTO wallet VALUES (1, 100)
        """);
    Path script = Files.writeString(directory.resolve("V2__backfill.sql"), MIGRATION);
    String[] properties = {
      "quorate.resource-name=blocked-" + tool,
      "quorate.data-source.lock-wait-timeout=60s",
      "spring.datasource.url=" + url,
      "spring.datasource.hikari.maximum-pool-size=4",
      "spring.flyway.baseline-on-migrate=true",
      "spring.flyway.locations=filesystem:" + directory,
      "spring.liquibase.change-log=file:" + script
    };
    String[] migrationProperties =
        StringUtils.addStringToArray(properties, "spring." + tool + ".enabled=true");
    try (ConfigurableApplicationContext first =
            Applications.startApplication(Service.class, properties);
        Connection blocker = DriverManager.getConnection(url)) {
      JdbcTemplate template = first.getBean(JdbcTemplate.class);
      blocker.setAutoCommit(false);
      blocker.createStatement().execute("LOCK TABLE setting IN ACCESS SHARE MODE");
      FutureTask<Boolean> migration =
          new FutureTask<>(
              () -> Applications.startApplication(Service.class, migrationProperties).close(),
              true);
      new Thread(migration).start();
      waitForLockRequest(owner, "setting");

      GlobalTransaction transaction =
          first.getBean(QuorateClient.class).beginAsync(Duration.ofMinutes(5)).join();
      FutureTask<Boolean> writer =
          new FutureTask<>(
              () -> {
                try (TransactionContext.Scope ignored = transaction.getContext().bind()) {
                  template.update("INSERT INTO note VALUES (1)");
                  template.update("UPDATE wallet SET balance = 1 WHERE id = 1");
                }
                transaction.rollback();
              },
              true);
      new Thread(writer).start();
      waitForLockRequest(owner, "wallet");
      blocker.commit();

      migration.get();
      writer.get();
      assertThat(owner.queryForObject("SELECT cents FROM wallet", Integer.class)).isEqualTo(10_000);
    }
  }

  private static void waitForLockRequest(JdbcTemplate owner, String table) {
    String sql = "SELECT 1 FROM pg_locks WHERE relation = ?::regclass AND NOT granted";
    Applications.waitUntilAsserted(() -> assertThat(owner.queryForList(sql, table)).isNotEmpty());
  }
}
