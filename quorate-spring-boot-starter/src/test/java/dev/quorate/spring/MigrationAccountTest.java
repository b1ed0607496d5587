package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.testdatabases.DatabaseProduct;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.util.StringUtils;

/** Flyway's connections have another default schema, or other privileges, than the service's. */
class MigrationAccountTest {
  @TempDir Path migrationDirectory;

  @EnableAutoConfiguration
  static class Service {}

  @Test
  void migrationCreatesTheSchemaOfItsSearchPath() throws Exception {
    String url =
        DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, "new_schema")
            + "&currentSchema=new_schema";
    assertBackfillIsGuarded("new_schema", url, url);
  }

  @Test
  void accountHasAnotherSearchPathAndCannotReadUndoRecords() throws Exception {
    String url = DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, "other_path");
    new JdbcTemplate(new DriverManagerDataSource(url))
        .execute(
            "CREATE USER migrator PASSWORD 'migrator'; CREATE SCHEMA other_path AUTHORIZATION migrator");
    assertBackfillIsGuarded(
        "other_path",
        url + "&currentSchema=other_path",
        url.replaceAll("(user|password)=[^&]*", "$1=migrator"));
  }

  @Test
  void migrationWithoutDefaultDatabaseCreatesThatOfTheService() throws Exception {
    String url = DatabaseServers.createDatabase(DatabaseProduct.MARIADB, "neighbor");
    // Another service's table must not make the guard depend on a database that does not exist yet.
    new JdbcTemplate(new DriverManagerDataSource(url))
        .execute("CREATE TABLE quorate_undo (id INT)");
    assertBackfillIsGuarded(
        "new_database", url.replace("/neighbor", "/new_database"), url.replace("/neighbor", "/"));
  }

  private void assertBackfillIsGuarded(String schema, String serviceUrl, String migrationUrl)
      throws Exception {
    String[] properties = {
      "quorate.resource-name=" + schema.replace('_', '-'),
      "spring.datasource.url=" + serviceUrl,
      "spring.datasource.hikari.maximum-pool-size=4",
      "spring.flyway.enabled=true",
      "spring.flyway.url=" + migrationUrl,
      "spring.flyway.schemas=" + schema,
      "spring.flyway.locations=filesystem:" + migrationDirectory
    };
    Files.writeString(
        migrationDirectory.resolve("V1__create.sql"),
        "CREATE TABLE wallet (id INT PRIMARY KEY, balance INT, cents INT); INSERT INTO wallet VALUES (1, 100, 0);");
    try (ConfigurableApplicationContext first = startService(properties, "60s")) {
      JdbcTemplate template = first.getBean(JdbcTemplate.class);
      GlobalTransaction transaction =
          first.getBean(QuorateClient.class).beginAsync(Duration.ofMinutes(5)).join();
      try (TransactionContext.Scope ignored = transaction.getContext().bind()) {
        template.update("UPDATE wallet SET balance = 1 WHERE id = 1");
      }
      Files.writeString(
          migrationDirectory.resolve("V2__backfill.sql"),
          "UPDATE wallet SET cents = balance * 100");

      assertThatThrownBy(() -> startService(properties, "200ms").close())
          .hasStackTraceContaining("could invalidate the undo");

      transaction.rollback();
      template.update("DELETE FROM flyway_schema_history WHERE NOT success"); // Flyway's repair.
      startService(properties, "60s").close();
      assertThat(template.queryForObject("SELECT cents FROM wallet", Integer.class))
          .isEqualTo(10_000);
    }
  }

  private static ConfigurableApplicationContext startService(
      String[] properties, String lockWaitTimeout) {
    return Applications.startApplication(
        Service.class,
        StringUtils.addStringToArray(
            properties, "quorate.data-source.lock-wait-timeout=" + lockWaitTimeout));
  }
}
