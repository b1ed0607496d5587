package dev.quorate.spring;

import static dev.quorate.spring.Applications.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.testdatabases.DatabaseProduct;
import jakarta.persistence.EntityManagerFactory;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.context.annotation.Primary;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.orm.jpa.LocalContainerEntityManagerFactoryBean;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.orm.jpa.vendor.HibernateJpaVendorAdapter;
import org.springframework.transaction.event.TransactionalEventListener;
import org.springframework.transaction.support.TransactionTemplate;

/** Which of a service's databases stores an event. */
class EventDatabaseTest {
  private static final List<String> NAMES = new CopyOnWriteArrayList<>();
  private static final Map<String, String> URLS = new HashMap<>();

  record Debited(String name) {}

  @ImportAutoConfiguration(QuorateAutoConfiguration.class)
  @Import(Transactions.class)
  static class Service {
    @Bean
    DataSource stock() throws Exception {
      return createPool("stock");
    }

    @Bean
    @Primary
    DataSource orders() throws Exception {
      return createPool("orders");
    }

    @Bean
    LocalContainerEntityManagerFactoryBean stockEntities(@Qualifier("stock") DataSource stock) {
      var factory = new LocalContainerEntityManagerFactoryBean();
      factory.setDataSource(stock);
      factory.setJpaVendorAdapter(new HibernateJpaVendorAdapter());
      factory.setManagedTypes(PersistenceManagedTypes.of());
      return factory;
    }

    @Bean
    JpaTransactionManager stockTransactions(EntityManagerFactory factory) {
      return new JpaTransactionManager(factory);
    }

    @TransactionalEventListener
    void recordDebit(Debited event) {
      NAMES.add(event.name());
    }
  }

  @Test
  void eventIsStoredByItsJpaTransactionOrElseInThePrimaryDatabase() throws Exception {
    try (var service =
        Applications.startApplication(
            Service.class,
            "quorate.resource-name=event-orders",
            "quorate.data-sources.stock.resource-name=event-stock")) {
      var template = new TransactionTemplate(service.getBean(JpaTransactionManager.class));

      service
          .getBean(Transactions.class)
          .runGlobal(
              () -> {
                template.executeWithoutResult(
                    status -> service.publishEvent(new Debited("joined")));
                assertThat(List.of(countEvents("stock"), countEvents("orders")))
                    .containsExactly(1, 0);
                service.publishEvent(new Debited("separate"));
                assertThat(List.of(countEvents("stock"), countEvents("orders")))
                    .containsExactly(1, 1);
              });

      waitUntilAsserted(() -> assertThat(NAMES).containsExactlyInAnyOrder("joined", "separate"));
    }
  }

  private static DataSource createPool(String name) throws Exception {
    URLS.put(name, DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, "event_" + name));
    HikariDataSource pool = new HikariDataSource();
    pool.setJdbcUrl(URLS.get(name));
    return pool;
  }

  private static int countEvents(String name) {
    var source = new DriverManagerDataSource(URLS.get(name));
    return new JdbcTemplate(source)
        .queryForObject("SELECT count(*) FROM quorate_outbox", Integer.class);
  }
}
