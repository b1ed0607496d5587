package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static dev.quorate.spring.Applications.startApplication;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.Transactions.IntendedFailure;
import java.nio.file.Path;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.context.annotation.Primary;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;

class ConfigurationTest {
  @TempDir private Path directory;

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class TwoDatabases {
    @Bean
    @Primary
    DataSource ordersDataSource(@Value("${directory}") String directory) {
      return Applications.createPool(Path.of(directory, "orders.db"));
    }

    @Bean
    DataSource auditDataSource(@Value("${directory}") String directory) {
      return Applications.createPool(Path.of(directory, "audit.db"));
    }

    @Bean
    DataSource lazyAuditDataSource(@Qualifier("auditDataSource") DataSource audit) {
      return new LazyConnectionDataSourceProxy(audit);
    }
  }

  static class EarlyDataSource {
    @Bean
    static DataSource earlyDataSource(@Value("${directory}") String directory) {
      return Applications.createPool(Path.of(directory, "early.db"));
    }

    @Bean
    static BeanPostProcessor auditPostProcessor(@Qualifier("earlyDataSource") DataSource source) {
      return new BeanPostProcessor() {};
    }
  }

  static class EarlyExecutor {
    @Bean
    static ThreadPoolTaskExecutor earlyExecutor() {
      return new ThreadPoolTaskExecutor();
    }

    @Bean
    static BeanPostProcessor taskPostProcessor(ThreadPoolTaskExecutor earlyExecutor) {
      return new BeanPostProcessor() {};
    }
  }

  @Test
  void dataSourceThatPrecedesThePostProcessorsStopsTheStartup() {
    assertThatThrownBy(
            () ->
                startTwoDatabases(
                        "spring.main.sources=" + EarlyDataSource.class.getName(),
                        "quorate.data-sources.auditDataSource.resource-name=audit-${suffix}")
                    .close())
        .hasStackTraceContaining("'earlyDataSource' was created for a BeanPostProcessor");
  }

  @Test
  void executorThatPrecedesThePostProcessorsPropagates() throws Exception {
    try (ConfigurableApplicationContext application =
        startTwoDatabases(
            "spring.main.sources=" + EarlyExecutor.class.getName(),
            "quorate.data-sources.auditDataSource.resource-name=audit-${suffix}")) {
      ThreadPoolTaskExecutor executor =
          application.getBean("earlyExecutor", ThreadPoolTaskExecutor.class);
      application
          .getBean(Transactions.class)
          .runGlobal(
              () -> assertThat(executor.submit(TransactionContext::getCurrent).get()).isNotNull());
    }
  }

  @Test
  void severalDataSourcesRollBackTogetherAfterLiquibase() throws Exception {
    HikariDataSource pool;
    try (ConfigurableApplicationContext application =
        startTwoDatabases(
            "quorate.data-sources.auditDataSource.resource-name=audit-${suffix}",
            "spring.liquibase.enabled=true",
            "spring.liquibase.analytics-enabled=false",
            "spring.liquibase.change-log=classpath:db/changelog/changelog.sql",
            "spring.main.lazy-initialization=true",
            "quorate.data-source.strict=true")) {
      DataSource orders = application.getBean(DataSource.class);
      DataSource audit = application.getBean("lazyAuditDataSource", DataSource.class);
      pool = orders.unwrap(HikariDataSource.class);
      new JdbcTemplate(audit).execute("CREATE TABLE entry (name TEXT PRIMARY KEY NOT NULL)");
      Transactions transactions = application.getBean(Transactions.class);

      transactions.runGlobal(() -> insertIntoBoth(orders, audit, "committed"));
      assertThatThrownBy(
              () -> transactions.runAndFail(() -> insertIntoBoth(orders, audit, "undone")))
          .isInstanceOf(IntendedFailure.class);

      assertThat(readSettledEntries(orders)).containsExactly("committed");
      assertThat(readSettledEntries(audit)).containsExactly("committed");
      assertThatThrownBy(() -> insertEntry(orders, "local"))
          .hasMessageContaining("global transaction");
    }
    assertThat(pool.isClosed()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "quorate.timeout=1s, Set quorate.data-sources.auditDataSource.resource-name",
    "quorate.data-sources.auditDataSource.resource-name=orders-${suffix}, is bound to server",
    "quorate.data-sources.auditDataSource.resource-name=audit-${suffix};quorate.data-sources.other.strict=true, names no pool",
    "quorate.data-sources.auditDataSource.resource-name=audit-${suffix};quorate.data-sources.ordersDataSource.strict=true;quorate.data-source.strict=true, applies to none",
    "quorate.resource-nmae=orders, quorate.resource-nmae",
    "quorate.seeds=, Set quorate.seeds",
    "quorate.timeout=2h, quorate.timeout must be",
    "quorate.tls.ca-certificate-file=ca.pem, quorate.tls.certificate-file is not set",
    "quorate.client-file=client.toml, quorate.client-file excludes",
  })
  void invalidPropertyStopsTheStartup(String properties, String expectedMessage) {
    assertThatThrownBy(() -> startTwoDatabases(properties.split(";")))
        .hasStackTraceContaining(expectedMessage);
  }

  @Test
  void disabledStarterLeavesTheApplicationAlone() {
    try (ConfigurableApplicationContext application = startTwoDatabases("quorate.enabled=false")) {
      assertThat(application.getBeanNamesForType(QuorateClient.class)).isEmpty();
      assertThat(application.getBean(DataSource.class)).isInstanceOf(HikariDataSource.class);
    }
  }

  private ConfigurableApplicationContext startTwoDatabases(String... properties) {
    Stream<String> defaults =
        Stream.of(
            "directory=" + directory,
            "suffix=" + directory.getFileName(),
            "quorate.resource-name=orders-${suffix}",
            "quorate.data-sources.auditDataSource.strict=false");
    return startApplication(
        TwoDatabases.class, Stream.concat(defaults, Stream.of(properties)).toArray(String[]::new));
  }

  private static void insertIntoBoth(DataSource first, DataSource second, String name) {
    insertEntry(first, name);
    insertEntry(second, name);
  }
}
