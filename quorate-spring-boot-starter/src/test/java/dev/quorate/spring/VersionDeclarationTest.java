package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.spring.Transactions.IntendedFailure;
import java.nio.file.Path;
import java.util.Set;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.beans.factory.InitializingBean;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.data.annotation.Id;
import org.springframework.data.annotation.Version;
import org.springframework.data.relational.core.mapping.RelationalMappingContext;
import org.springframework.jdbc.core.JdbcTemplate;

class VersionDeclarationTest {
  @TempDir private Path directory;

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {
    @Bean
    InitializingBean createTables(JdbcTemplate jdbc) {
      return () -> {
        for (String table : new String[] {"cart", "document"}) {
          jdbc.execute("CREATE TABLE " + table + " (id INTEGER PRIMARY KEY, version INT)");
          jdbc.update("INSERT INTO " + table + " VALUES (1, 1)");
        }
      };
    }
  }

  @Test
  void undeclaredVersionsStopTheStartup() {
    assertThatThrownBy(this::startService)
        .hasStackTraceContaining("[cart.version, document.version]")
        .hasStackTraceContaining("quorate.data-source.version-columns[0].column=version");
  }

  record Cart(@Id long id, @Version int version) {}

  @Import(Service.class)
  static class SpringDataService {
    @Bean
    RelationalMappingContext mappingContext() {
      RelationalMappingContext mapping = new RelationalMappingContext();
      mapping.setInitialEntitySet(Set.of(Cart.class));
      return mapping;
    }
  }

  @Test
  void versionOfSpringDataNeedsNoDeclaration() {
    assertThatThrownBy(
            () ->
                Applications.startWithEntryTable(SpringDataService.class, directory, "spring-data"))
        .hasStackTraceContaining("[document.version]");
  }

  record Wallet(@Id long id, @Version int updateCount) {}

  @Test
  void versionOfEntityThatIsFirstUsedAfterTheStartupIsDeclared() {
    try (ConfigurableApplicationContext service =
        Applications.startWithEntryTable(
            SpringDataService.class,
            directory,
            "late-entity",
            "quorate.data-source.unversioned-tables=document")) {
      JdbcTemplate jdbc = service.getBean(JdbcTemplate.class);
      jdbc.execute("CREATE TABLE wallet (id INTEGER PRIMARY KEY, update_count INT)");
      jdbc.update("INSERT INTO wallet VALUES (1, 1)");
      service.getBean(RelationalMappingContext.class).getRequiredPersistentEntity(Wallet.class);

      service
          .getBean(Transactions.class)
          .runAndRollBack(() -> jdbc.update("UPDATE wallet SET update_count = 2 WHERE id = 1"));

      Applications.waitForPhaseTwo(service.getBean(DataSource.class));
      assertThat(jdbc.queryForObject("SELECT update_count FROM wallet", Integer.class))
          .isGreaterThan(2);
    }
  }

  @Test
  void undoAdvancesVersionOfEveryTableButUnversionedOnes() throws Exception {
    try (ConfigurableApplicationContext service =
        startService(
            "quorate.data-source.version-columns[0].column=version",
            "quorate.data-source.unversioned-tables=document")) {
      JdbcTemplate jdbc = service.getBean(JdbcTemplate.class);
      Transactions transactions = service.getBean(Transactions.class);

      assertThatThrownBy(
              () ->
                  transactions.runAndFail(
                      () -> {
                        jdbc.update("UPDATE cart SET version = 2 WHERE id = 1 AND version = 1");
                        jdbc.update("UPDATE document SET version = version + 1 WHERE id = 1");
                      }))
          .isInstanceOf(IntendedFailure.class);
      Applications.waitForPhaseTwo(service.getBean(DataSource.class));

      assertThat(jdbc.queryForObject("SELECT version FROM cart", Integer.class)).isEqualTo(3);
      assertThat(jdbc.queryForObject("SELECT version FROM document", Integer.class)).isEqualTo(1);
    }
  }

  private ConfigurableApplicationContext startService(String... properties) {
    return Applications.startWithEntryTable(
        Service.class, directory, "versions-" + directory.getFileName(), properties);
  }
}
