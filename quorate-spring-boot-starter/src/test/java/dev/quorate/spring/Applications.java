package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import javax.sql.DataSource;
import org.awaitility.core.ThrowingRunnable;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.util.StringUtils;

/** Starts applications against the {@link DevelopmentCluster}, and reads their databases. */
final class Applications {
  static final Duration TIMEOUT = Duration.ofSeconds(60);

  /** Their names in Spring Boot 3 and 4. */
  private static final String JPA_AUTO_CONFIGURATIONS =
      "org.springframework.boot.autoconfigure.orm.jpa.HibernateJpaAutoConfiguration,"
          + "org.springframework.boot.autoconfigure.data.jpa.JpaRepositoriesAutoConfiguration,"
          + "org.springframework.boot.hibernate.autoconfigure.HibernateJpaAutoConfiguration,"
          + "org.springframework.boot.data.jpa.autoconfigure.DataJpaRepositoriesAutoConfiguration";

  private Applications() {}

  /**
   * Later {@code properties}, each {@code name=value}, override the defaults. A name alone removes
   * one.
   */
  static ConfigurableApplicationContext startApplication(Class<?> source, String... properties) {
    return new SpringApplicationBuilder(source).properties(createProperties(properties)).run();
  }

  static Map<String, Object> createProperties(String... properties) {
    String[] defaults = {
      "quorate.seeds=" + DevelopmentCluster.SEED,
      "quorate.client.begin-timeout=30s",
      "quorate.client.request-timeout=30s",
      "quorate.data-source.strict=false",
      "spring.main.web-application-type=none",
      "spring.main.banner-mode=off",
      "spring.flyway.enabled=false",
      "spring.liquibase.enabled=false",
      "spring.autoconfigure.exclude=" + JPA_AUTO_CONFIGURATIONS,
      "spring.grpc.server.enabled=false",
      "server.address=127.0.0.1",
      "server.port=0",
      "logging.level.root=off"
    };
    Map<String, Object> values = new HashMap<>();
    for (String property : StringUtils.concatenateStringArrays(defaults, properties)) {
      String[] parts = property.split("=", 2);
      values.compute(parts[0], (name, previous) -> parts.length == 2 ? parts[1] : null);
    }
    return values;
  }

  /** Starts an application whose SQLite database is named {@code resourceName}. */
  static ConfigurableApplicationContext startWithEntryTable(
      Class<?> source, Path directory, String resourceName, String... properties) {
    String[] databaseProperties = {
      "spring.datasource.url=" + formatUrl(directory.resolve(resourceName + ".db")),
      "spring.flyway.enabled=true",
      "quorate.resource-name=" + resourceName
    };
    return startApplication(
        source, StringUtils.concatenateStringArrays(databaseProperties, properties));
  }

  static String getBaseUrl(ConfigurableApplicationContext application) {
    return "http://127.0.0.1:" + application.getEnvironment().getProperty("local.server.port");
  }

  static String formatUrl(Path file) {
    return "jdbc:sqlite:" + file + "?journal_mode=WAL&synchronous=FULL&busy_timeout=60000";
  }

  static DataSource createPool(Path file) {
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(formatUrl(file));
    return pool;
  }

  static void insertEntry(DataSource source, String name) {
    new JdbcTemplate(source).update("INSERT INTO entry (name) VALUES (?)", name);
  }

  /** The delay lets a commit that does not wait for this write come first. */
  static void insertEntryAfterDelay(DataSource source, String name) {
    new CompletableFuture<>().completeOnTimeout(null, 300, TimeUnit.MILLISECONDS).join();
    insertEntry(source, name);
  }

  /** Returns the entries once no undo record is left. */
  static List<String> readSettledEntries(DataSource source) {
    waitForPhaseTwo(source);
    return new JdbcTemplate(source).queryForList("SELECT name FROM entry", String.class);
  }

  /** Waits for an undo, but not for the cleanup of commits. */
  static void waitForEntryCount(DataSource source, String namePattern, int expectedCount) {
    JdbcTemplate jdbc = new JdbcTemplate(source);
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(10))
        .untilAsserted(
            () ->
                assertThat(
                        jdbc.queryForList("SELECT name FROM entry WHERE name LIKE ?", namePattern))
                    .hasSize(expectedCount));
  }

  static void waitForPhaseTwo(DataSource source) {
    JdbcTemplate jdbc = new JdbcTemplate(source);
    waitUntilAsserted(() -> assertThat(jdbc.queryForList("SELECT * FROM quorate_undo")).isEmpty());
  }

  static void waitUntilAsserted(ThrowingRunnable assertion) {
    await().atMost(TIMEOUT).pollDelay(Duration.ZERO).untilAsserted(assertion);
  }
}
