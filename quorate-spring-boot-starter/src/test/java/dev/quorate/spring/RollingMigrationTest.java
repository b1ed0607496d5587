package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.util.StringUtils;

/** An instance starts while another has an undecided transaction. */
class RollingMigrationTest {
  private static final String BACKFILL = "INSERT INTO entry SELECT quantity FROM counter";

  @EnableAutoConfiguration
  static class Service {}

  @EnableAutoConfiguration
  static class ServiceWithStartupWrite {
    @Bean
    Integer writtenRowCount(DataSource source) {
      return new JdbcTemplate(source).update(BACKFILL);
    }
  }

  @Test
  void neitherMigrationNorStartupWriteCopiesUndoneValue(@TempDir Path directory) throws Exception {
    Path migrationDirectory = Files.createDirectory(directory.resolve("migrations"));
    Files.writeString(migrationDirectory.resolve("V2__backfill.sql"), BACKFILL);
    String locations =
        "spring.flyway.locations=classpath:db/migration,filesystem:" + migrationDirectory;
    try (ConfigurableApplicationContext first =
        startService(Service.class, directory, "quorate.data-source.lock-wait-timeout=60s")) {
      JdbcTemplate template = first.getBean(JdbcTemplate.class);
      GlobalTransaction transaction =
          first.getBean(QuorateClient.class).beginAsync(Duration.ofMinutes(5)).join();
      try (TransactionContext.Scope ignored = transaction.getContext().bind()) {
        template.update("UPDATE counter SET quantity = 7 WHERE id = 1");
      }

      assertThatThrownBy(() -> startService(Service.class, directory, locations).close())
          .hasStackTraceContaining("could invalidate the undo");
      String url = Applications.formatUrl(directory.resolve("rolling-migration.db"));
      Path script = Files.writeString(directory.resolve("backfill.sql"), BACKFILL);
      for (String[] properties :
          new String[][] {
            {locations, "spring.flyway.url=" + url},
            {
              "spring.liquibase.enabled=true",
              "spring.liquibase.change-log=file:" + script,
              "spring.liquibase.url=" + url
            },
          }) {
        assertThatThrownBy(
                () -> startService(Service.class, directory, properties).close(),
                "%s",
                properties[1])
            .hasStackTraceContaining("could invalidate the undo");
      }
      assertThatThrownBy(
              () ->
                  startService(
                          ServiceWithStartupWrite.class,
                          directory,
                          "quorate.data-source.strict=true")
                      .close())
          .hasStackTraceContaining("strict mode");

      assertThatThrownBy(
              () ->
                  startService(
                          Service.class,
                          directory,
                          "spring.sql.init.mode=always",
                          "spring.sql.init.data-locations=file:" + script,
                          "spring.sql.init.username=owner",
                          "spring.sql.init.password=secret")
                      .close())
          .hasStackTraceContaining("could invalidate the undo");

      transaction.rollback();
      assertThat(template.queryForObject("SELECT quantity FROM counter", Integer.class))
          .isEqualTo(10);
      startService(Service.class, directory, locations).close();
      assertThat(template.queryForList("SELECT name FROM entry", String.class))
          .containsExactly("10");

      Files.writeString(
          migrationDirectory.resolve("V3__rename.sql"), "UPDATE entry SET name = 'own URL'");
      startService(Service.class, directory, locations, "spring.flyway.url=" + url).close();
      assertThat(template.queryForList("SELECT name FROM entry", String.class))
          .containsExactly("own URL");
    }
  }

  @Test
  void migrationUserNeedsNoUrl(@TempDir Path directory) throws Exception {
    Path script = Files.writeString(directory.resolve("backfill.sql"), BACKFILL);
    Applications.startWithEntryTable(
            Service.class, directory, "migration-user", "spring.flyway.user=owner")
        .close();
    try (ConfigurableApplicationContext application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "migration-user",
            "spring.liquibase.enabled=true",
            "spring.liquibase.change-log=file:" + script,
            "spring.liquibase.user=owner")) {
      DataSource source = application.getBean(DataSource.class);

      assertThat(Applications.readSettledEntries(source)).containsExactly("10");
      assertThat(source.unwrap(DataSource.class)).isSameAs(source);
    }
  }

  private static ConfigurableApplicationContext startService(
      Class<?> source, Path directory, String... properties) {
    return Applications.startWithEntryTable(
        source,
        directory,
        "rolling-migration",
        StringUtils.addStringToArray(properties, "quorate.data-source.lock-wait-timeout=500ms"));
  }
}
