package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.testdatabases.DatabaseProduct;
import jakarta.persistence.Column;
import jakarta.persistence.Entity;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.Id;
import java.math.BigDecimal;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.beans.factory.annotation.Value;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;

/** Hibernate's {@code ddl-auto} runs while another instance has an undecided transaction. */
class SchemaUpdateTest {
  @Entity(name = "coupon")
  public static class Coupon {
    @Id @GeneratedValue Long id;

    @Column(precision = 10, scale = 2)
    BigDecimal amount;
  }

  @Entity(name = "coupon")
  public static class WidenedCoupon {
    @Id @GeneratedValue Long id;

    @Column(precision = 14, scale = 4)
    BigDecimal amount;
  }

  @Entity(name = "coupon")
  public static class CountryCoupon {
    @Id @GeneratedValue Long id;

    @Column(columnDefinition = "char(2)")
    String country;
  }

  @Entity(name = "coupon")
  public static class RankedCoupon {
    @Id @GeneratedValue Long id;

    @Column(nullable = false)
    int priority;
  }

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {
    @Bean
    PersistenceManagedTypes managedTypes(@Value("${entity-class}") String className) {
      return PersistenceManagedTypes.of(className);
    }
  }

  @ParameterizedTest
  @MethodSource(DatabaseServers.PRODUCTS)
  void onlySchemaChangeWaitsForUndecidedWrite(DatabaseProduct product) throws Exception {
    String url = DatabaseServers.createDatabase(product, "schema_update");
    try (var first = startService(url, Coupon.class, "update", "60s")) {
      JdbcTemplate jdbc = first.getBean(JdbcTemplate.class);
      first
          .getBean(Transactions.class)
          .runGlobal(() -> jdbc.update("INSERT INTO coupon (id) VALUES (1)"));
      GlobalTransaction transaction =
          first.getBean(QuorateClient.class).beginAsync(Duration.ofMinutes(5)).join();
      try (TransactionContext.Scope ignored = transaction.getContext().bind()) {
        jdbc.update("DELETE FROM coupon WHERE id = 1");
      }

      startService(url, Coupon.class, "update", "500ms").close();
      assertThatThrownBy(() -> startService(url, RankedCoupon.class, "update", "500ms").close())
          .hasStackTraceContaining("could invalidate the undo");
      if (product == DatabaseProduct.POSTGRESQL) {
        assertThatThrownBy(() -> startService(url, WidenedCoupon.class, "update", "500ms").close())
            .hasStackTraceContaining("could invalidate the undo");
      }

      transaction.rollback();
      Applications.waitUntilAsserted(
          () -> assertThat(jdbc.queryForList("SELECT id FROM coupon")).hasSize(1));
      startService(url, RankedCoupon.class, "create", "60s").close();
      assertThat(jdbc.queryForList("SELECT priority FROM coupon")).isEmpty();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Hibernate sets the type of a columnDefinition at each startup",
      withExceptions = AssertionError.class)
  void unchangedColumnDefinitionStartsBesideUndecidedWrite() throws Exception {
    DatabaseProduct product = DatabaseProduct.POSTGRESQL;
    String url = DatabaseServers.createDatabase(product, "column_definition");
    try (var first = startService(url, CountryCoupon.class, "update", "60s");
        GlobalTransaction transaction =
            first.getBean(QuorateClient.class).beginAsync(Duration.ofMinutes(5)).join()) {
      try (TransactionContext.Scope ignored = transaction.getContext().bind()) {
        first.getBean(JdbcTemplate.class).update("INSERT INTO coupon (id) VALUES (1)");
      }

      assertThatCode(() -> startService(url, CountryCoupon.class, "update", "500ms").close())
          .doesNotThrowAnyException();
    }
  }

  private static ConfigurableApplicationContext startService(
      String url, Class<?> entityClass, String action, String timeout) {
    return Applications.startApplication(
        Service.class,
        "spring.autoconfigure.exclude=",
        "spring.datasource.url=" + url,
        "spring.jpa.hibernate.ddl-auto=" + action,
        "entity-class=" + entityClass.getName(),
        "quorate.data-source.strict=true",
        "quorate.data-source.lock-wait-timeout=" + timeout,
        "quorate.resource-name=schema-update-" + Integer.toHexString(url.hashCode()));
  }
}
