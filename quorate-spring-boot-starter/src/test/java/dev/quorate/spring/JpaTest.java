package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.spring.Transactions.IntendedFailure;
import dev.quorate.testdatabases.DatabaseProduct;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.Version;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;

/** The most common stack: Flyway, then Hibernate, which writes only when it commits. */
class JpaTest {
  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Catalog {
    @Bean
    PersistenceManagedTypes managedTypes() {
      return PersistenceManagedTypes.of(Product.class.getName());
    }
  }

  @Entity(name = "product")
  public static class Product {
    @Id
    @GeneratedValue(strategy = GenerationType.IDENTITY)
    Long id;

    String name;
    int price;
    @Version int version;
  }

  @ParameterizedTest
  @MethodSource(DatabaseServers.PRODUCTS)
  void entityChangesFollowTheOutcome(DatabaseProduct product) throws Exception {
    try (ConfigurableApplicationContext application =
        Applications.startApplication(
            Catalog.class,
            "spring.autoconfigure.exclude=",
            "spring.datasource.url=" + DatabaseServers.createDatabase(product, "catalog"),
            "spring.flyway.enabled=true",
            "spring.flyway.locations=classpath:db/jpa/"
                + (product == DatabaseProduct.POSTGRESQL ? "postgresql" : "mariadb"),
            "spring.jpa.hibernate.ddl-auto=validate",
            "quorate.resource-name=catalog-" + product)) {
      Transactions transactions = application.getBean(Transactions.class);
      EntityManager entities = application.getBean(EntityManager.class);
      JdbcTemplate jdbc = application.getBean(JdbcTemplate.class);

      assertThatThrownBy(
              () ->
                  transactions.runAndFail(
                      () -> transactions.runLocal(() -> changeProducts(entities))))
          .isInstanceOf(IntendedFailure.class);
      await()
          .atMost(Applications.TIMEOUT)
          .untilAsserted(
              () -> assertThat(readProducts(jdbc)).containsExactly("kettle 30 2", "cup 5 1"));

      transactions.runGlobalAndLocal(() -> changeProducts(entities));
      assertThat(readProducts(jdbc)).containsExactly("kettle 31 3", "pot 0 0");
    }
  }

  private static void changeProducts(EntityManager entities) {
    Product pot = new Product();
    pot.name = "pot";
    entities.persist(pot);
    entities.find(Product.class, 1L).price++;
    entities.remove(entities.find(Product.class, 2L));
  }

  private static List<String> readProducts(JdbcTemplate jdbc) {
    return jdbc.queryForList(
        "SELECT concat_ws(' ', name, price, version) FROM product ORDER BY id", String.class);
  }
}
