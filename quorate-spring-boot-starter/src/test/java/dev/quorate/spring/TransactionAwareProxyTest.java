package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.QuorateClient;
import dev.quorate.jdbc.DataSourceOptions;
import dev.quorate.jdbc.QuorateDataSource;
import dev.quorate.spring.internal.context.InterfaceProxies;
import dev.quorate.testdatabases.DatabaseProduct;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DelegatingDataSource;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.jdbc.datasource.LazyConnectionDataSourceProxy;
import org.springframework.jdbc.datasource.TransactionAwareDataSourceProxy;
import org.springframework.jdbc.support.incrementer.MySQLMaxValueIncrementer;

/** The only data source bean is a proxy that returns the connection of the local transaction. */
class TransactionAwareProxyTest {
  @Import(IncrementerTest.Service.class)
  static class Service {
    @Bean
    DataSource dataSource(@Value("${url}") String url, @Value("${nested}") boolean isNested) {
      DataSource proxy = new TransactionAwareDataSourceProxy(new DriverManagerDataSource(url));
      return isNested ? new LazyConnectionDataSourceProxy(proxy) : proxy;
    }
  }

  @Import(LifecycleTest.Service.class)
  static class DecoratedService {
    @Bean
    DataSource dataSource(
        @Value("${url}") String url, @Value("${wrapper}") String wrapper, QuorateClient client)
        throws SQLException {
      DataSource proxy = new TransactionAwareDataSourceProxy(new DriverManagerDataSource(url));
      return wrapper.equals("manual")
          ? QuorateDataSource.wrap(client, "aware-manual", proxy, DataSourceOptions.DEFAULTS)
          : InterfaceProxies.createProxy(
              DataSource.class,
              proxy,
              (method, target) ->
                  wrapper.equals("opaque") && method.getName().equals("isWrapperFor")
                      ? false
                      : target.proceed());
    }
  }

  @Import(LifecycleTest.Service.class)
  static class SchemaService {
    @Bean
    DataSource dataSource(@Value("${url}") String url) {
      DataSource pool = new DriverManagerDataSource(url);
      new JdbcTemplate(pool).execute("CREATE SCHEMA sales");
      return new DelegatingDataSource(new TransactionAwareDataSourceProxy(pool)) {
        @Override
        public Connection getConnection() throws SQLException {
          Connection connection = super.getConnection();
          connection.setSchema("sales");
          return connection;
        }
      };
    }
  }

  @Test
  void wrapperBorrowsThroughTheDataSourceAboveTheProxy() throws Exception {
    try (var application =
        Applications.startApplication(
            SchemaService.class,
            "url=" + DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, "aware_schema"),
            "quorate.resource-name=aware-schema")) {
      String query = "SELECT schemaname FROM pg_tables WHERE tablename = 'quorate_undo'";

      assertThat(application.getBean(JdbcTemplate.class).queryForList(query, String.class))
          .containsExactly("sales");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"transparent", "opaque", "manual"})
  void proxyBehindAnotherWrapperStopsTheStartup(String wrapper, @TempDir Path directory) {
    String url = Applications.formatUrl(directory.resolve("decorated.db"));

    assertThatThrownBy(
            () ->
                Applications.startApplication(
                        DecoratedService.class,
                        "url=" + url,
                        "wrapper=" + wrapper,
                        "quorate.data-source.strict" + (wrapper.equals("manual") ? "" : "=false"),
                        "quorate.resource-name=aware-" + wrapper)
                    .close())
        .hasStackTraceContaining("make that proxy the outermost");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void idAllocationDoesNotCommitTheBranch(boolean isNested) throws Exception {
    try (var application =
        Applications.startApplication(
            Service.class,
            "url=" + DatabaseServers.createDatabase(DatabaseProduct.MARIADB, "aware_" + isNested),
            "nested=" + isNested,
            "quorate.resource-name=aware-" + isNested)) {
      JdbcTemplate jdbc = application.getBean(JdbcTemplate.class);
      jdbc.execute("CREATE TABLE entry (name varchar(20) PRIMARY KEY)");
      jdbc.execute("CREATE TABLE order_sequence (last_id bigint NOT NULL)");
      jdbc.execute("INSERT INTO order_sequence VALUES (0)");
      DataSource database = application.getBean(DataSource.class);
      Transactions transactions = application.getBean(Transactions.class);
      Transactions.Work branch =
          () -> {
            Applications.insertEntry(database, "first");
            application.getBean(MySQLMaxValueIncrementer.class).nextIntValue();
            try (var connection = database.getConnection();
                var statement = connection.createStatement()) {
              assertThat(statement.executeQuery("SELECT name FROM entry").next()).isTrue();
              statement.execute("INSERT INTO entry VALUES ('second')");
            }
          };

      transactions.runAndRollBack(() -> transactions.runLocal(branch));

      assertThat(Applications.readSettledEntries(database)).isEmpty();
      assertThat(jdbc.queryForObject("SELECT last_id FROM order_sequence", Long.class))
          .isEqualTo(3);

      transactions.runGlobalAndLocal(branch);

      assertThat(Applications.readSettledEntries(database)).containsExactly("first", "second");
    }
  }
}
