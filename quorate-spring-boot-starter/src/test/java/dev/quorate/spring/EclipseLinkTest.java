package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.testdatabases.DatabaseProduct;
import jakarta.persistence.Embeddable;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.TableGenerator;
import java.util.Map;
import javax.sql.DataSource;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.DriverManagerDataSource;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.orm.jpa.LocalContainerEntityManagerFactoryBean;
import org.springframework.orm.jpa.SharedEntityManagerCreator;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.orm.jpa.vendor.EclipseLinkJpaVendorAdapter;

/** A service with EclipseLink starts only if an undo cannot invalidate its state in memory. */
class EclipseLinkTest {
  private static final String ID_TABLES = "sequence,parcel_ids";

  private static String url;

  @Embeddable
  public static class Amount {
    int cents = 100;
  }

  @Entity(name = "invoice")
  public static class Invoice {
    @Id @GeneratedValue Long id;
    Amount amount = new Amount();
  }

  @Entity(name = "parcel")
  public static class Parcel {
    @Id
    @TableGenerator(name = "parcel", table = "parcel_ids")
    @GeneratedValue(strategy = GenerationType.TABLE, generator = "parcel")
    Long id;
  }

  @Entity(name = "label")
  public static class Label {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;
  }

  @Entity(name = "return_label")
  public static class ReturnLabel extends Label {}

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {
    @Bean
    LocalContainerEntityManagerFactoryBean entityManagerFactory(
        DataSource source, @Value("${cache-mode}") String cacheMode) {
      var factory = new LocalContainerEntityManagerFactoryBean();
      factory.setDataSource(source);
      factory.setManagedTypes(
          PersistenceManagedTypes.of(
              Amount.class.getName(),
              Invoice.class.getName(),
              Parcel.class.getName(),
              Label.class.getName(),
              ReturnLabel.class.getName()));
      factory.setJpaVendorAdapter(new EclipseLinkJpaVendorAdapter());
      factory.setJpaPropertyMap(
          Map.of(
              "eclipselink.weaving", "false", "jakarta.persistence.sharedCache.mode", cacheMode));
      return factory;
    }

    @Bean
    JpaTransactionManager transactionManager(EntityManagerFactory factory) {
      return new JpaTransactionManager(factory);
    }
  }

  @BeforeAll
  static void createDatabase() throws Exception {
    url = DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, "eclipselink");
    new JdbcTemplate(new DriverManagerDataSource(url))
        .execute(
            """
            CREATE TABLE label (id bigserial PRIMARY KEY, dtype text);
            CREATE TABLE sequence (seq_name varchar(50) PRIMARY KEY, seq_count decimal(38));
            CREATE TABLE parcel_ids (LIKE sequence);
            INSERT INTO sequence VALUES ('SEQ_GEN', 0)
            """);
  }

  @Test
  void sharedCacheStopsTheStartup() {
    assertThatThrownBy(() -> startService("UNSPECIFIED", ID_TABLES).close())
        .hasStackTraceContaining("sharedCache.mode=NONE");
  }

  @Test
  void undoableIdTableStopsTheStartup() {
    assertThatThrownBy(() -> startService("NONE", "parcel_ids").close())
        .hasStackTraceContaining("undo in the table SEQUENCE");
    assertThatThrownBy(() -> startService("NONE", "sequence").close())
        .hasStackTraceContaining("undo in the table parcel_ids");
  }

  @Test
  void rollbackLeavesNoCachedEntity() {
    try (var service = startService("NONE", ID_TABLES)) {
      Transactions transactions = service.getBean(Transactions.class);
      EntityManager entities =
          SharedEntityManagerCreator.createSharedEntityManager(
              service.getBean(EntityManagerFactory.class));
      Label label = new Label();

      transactions.runAndRollBack(() -> transactions.runLocal(() -> entities.persist(label)));
      Applications.waitForPhaseTwo(service.getBean(DataSource.class));

      assertThat(entities.find(Label.class, label.id)).isNull();
    }
  }

  private static ConfigurableApplicationContext startService(
      String cacheMode, String excludedTables) {
    return Applications.startApplication(
        Service.class,
        "spring.datasource.url=" + url,
        "cache-mode=" + cacheMode,
        "quorate.data-source.excluded-tables=" + excludedTables,
        "quorate.resource-name=eclipselink");
  }
}
