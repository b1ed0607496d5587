package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.zaxxer.hikari.HikariDataSource;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import javax.sql.DataSource;
import org.springframework.boot.builder.SpringApplicationBuilder;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.jdbc.core.JdbcTemplate;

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

  /** Later {@code properties}, each {@code name=value}, override the defaults. */
  static ConfigurableApplicationContext startApplication(Class<?> source, String... properties) {
    return new SpringApplicationBuilder(source)
        .properties(
            "quorate.seeds=" + DevelopmentCluster.SEED,
            "quorate.client.begin-timeout=30s",
            "quorate.client.request-timeout=30s",
            "spring.main.web-application-type=none",
            "spring.main.banner-mode=off",
            "spring.flyway.enabled=false",
            "spring.liquibase.enabled=false",
            "spring.autoconfigure.exclude=" + JPA_AUTO_CONFIGURATIONS,
            "spring.grpc.server.enabled=false",
            "server.address=127.0.0.1",
            "server.port=0",
            "logging.level.root=off")
        .properties(properties)
        .run();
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

  /** Returns the entries once no undo record is left. */
  static List<String> readSettledEntries(DataSource source) {
    waitForPhaseTwo(source);
    return new JdbcTemplate(source).queryForList("SELECT name FROM entry", String.class);
  }

  static void waitForPhaseTwo(DataSource source) {
    JdbcTemplate jdbc = new JdbcTemplate(source);
    await()
        .atMost(TIMEOUT)
        .pollDelay(Duration.ZERO)
        .untilAsserted(() -> assertThat(jdbc.queryForList("SELECT * FROM quorate_undo")).isEmpty());
  }
}
