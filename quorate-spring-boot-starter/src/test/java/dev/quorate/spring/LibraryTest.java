package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alibaba.druid.pool.DruidDataSource;
import com.baomidou.dynamic.datasource.DynamicRoutingDataSource;
import com.baomidou.dynamic.datasource.ds.ItemDataSource;
import com.baomidou.dynamic.datasource.toolkit.DynamicDataSourceContextHolder;
import dev.quorate.spring.Transactions.IntendedFailure;
import dev.quorate.testdatabases.DatabaseProduct;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.cloud.context.properties.ConfigurationPropertiesRebinder;
import org.springframework.cloud.context.refresh.ContextRefresher;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;

/** Druid, dynamic-datasource and Spring Cloud's refresh. */
class LibraryTest {
  @TempDir static Path directory;

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {}

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class DruidService {
    @Bean
    DataSource dataSource(@Value("${spring.datasource.url}") String url) throws SQLException {
      DruidDataSource pool = new DruidDataSource();
      pool.setUrl(url);
      pool.setFilters("wall");
      pool.setRemoveAbandoned(true);
      pool.setValidationQuery("SELECT 1");
      return pool;
    }
  }

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class RoutingService {
    @Bean
    DynamicRoutingDataSource dataSource() {
      var router =
          new DynamicRoutingDataSource(
              List.of(
                  () -> Map.of("orders", createItem("orders"), "wallets", createItem("wallets"))));
      router.setPrimary("orders");
      return router;
    }
  }

  @Test
  void druidWallChecksOnlyTheApplicationsSql() throws Exception {
    try (var service = startDruidService("druid_wall")) {
      DataSource source = service.getBean(DataSource.class);
      Transactions transactions = service.getBean(Transactions.class);

      transactions.runGlobalAndLocal(() -> insertEntry(source, "committed"));
      assertThatThrownBy(() -> transactions.runAndFail(() -> insertEntry(source, "undone")))
          .isInstanceOf(IntendedFailure.class);
      assertThatThrownBy(() -> new JdbcTemplate(source).execute("DELETE FROM entry; SELECT 1"))
          .hasMessageContaining("sql injection violation");

      assertThat(readSettledEntries(source)).containsExactly("committed");
    }
  }

  @Test
  void connectionThatDruidHasReclaimedIsNotUsedAgain() throws Exception {
    try (var service = startDruidService("druid_abandoned")) {
      DataSource source = service.getBean(DataSource.class);
      DruidDataSource pool = source.unwrap(DruidDataSource.class);
      String sql = "SELECT @@sql_mode";
      String poolMode = new JdbcTemplate(source).queryForObject(sql, String.class);
      pool.setRemoveAbandonedTimeoutMillis(1);
      Applications.waitUntilAsserted(
          () -> assertThat(pool.removeAbandoned() + pool.getRemoveAbandonedCount()).isPositive());
      pool.setRemoveAbandonedTimeoutMillis(600_000);

      service.getBean(Transactions.class).runGlobal(() -> insertEntry(source, "committed"));

      assertThat(new JdbcTemplate(source).queryForObject(sql, String.class)).isEqualTo(poolMode);
      assertThat(readSettledEntries(source)).containsExactly("committed");
    }
  }

  @Test
  void eachTargetOfDynamicDataSourceIsAResource() throws Exception {
    assertThatThrownBy(
            () ->
                Applications.startApplication(
                    RoutingService.class, "quorate.resource-name=dynamic-orders"))
        .hasStackTraceContaining("Set quorate.data-sources.wallets.resource-name");
    try (var service =
        Applications.startApplication(
            RoutingService.class,
            "quorate.resource-name=dynamic-orders",
            "quorate.data-sources.wallets.resource-name=dynamic-wallets")) {
      DynamicRoutingDataSource router = service.getBean(DynamicRoutingDataSource.class);
      Transactions transactions = service.getBean(Transactions.class);

      transactions.runGlobal(() -> insertInBoth(router, "committed"));
      assertThatThrownBy(() -> transactions.runAndFail(() -> insertInBoth(router, "undone")))
          .isInstanceOf(IntendedFailure.class);

      for (String name : List.of("orders", "wallets")) {
        assertThat(readSettledEntries(router.getDataSource(name))).containsExactly("committed");
      }
      router.addDataSource("late", createItem("late"));
      assertThatThrownBy(() -> transactions.runGlobal(() -> insertEntry(router, "refused")))
          .hasStackTraceContaining("has a target whose writes cannot be undone");
    }
  }

  @Test
  void refreshLeavesTheDataSourceUsable() throws Exception {
    try (var service = Applications.startWithEntryTable(Service.class, directory, "refresh")) {
      service.getBean(ContextRefresher.class).refresh();

      assertThat(service.getBean(ConfigurationPropertiesRebinder.class).getErrors()).isEmpty();
      DataSource source = service.getBean(DataSource.class);
      service.getBean(Transactions.class).runGlobal(() -> insertEntry(source, "committed"));
      assertThat(readSettledEntries(source)).containsExactly("committed");
    }
  }

  private static ConfigurableApplicationContext startDruidService(String name) throws Exception {
    String url = DatabaseServers.createDatabase(DatabaseProduct.MARIADB, name);
    new JdbcTemplate(new DriverManagerDataSource(url))
        .execute("CREATE TABLE entry (name VARCHAR(32) PRIMARY KEY)");
    return Applications.startApplication(
        DruidService.class, "spring.datasource.url=" + url, "quorate.resource-name=" + name);
  }

  private static DataSource createItem(String name) {
    DataSource pool = Applications.createPool(directory.resolve(name + ".db"));
    new JdbcTemplate(pool).execute("CREATE TABLE IF NOT EXISTS entry (name TEXT PRIMARY KEY)");
    return new ItemDataSource(name, pool, pool, false, false, null);
  }

  private static void insertInBoth(DataSource router, String name) {
    insertEntry(router, name);
    DynamicDataSourceContextHolder.push("wallets");
    try {
      insertEntry(router, name);
    } finally {
      DynamicDataSourceContextHolder.poll();
    }
  }
}
