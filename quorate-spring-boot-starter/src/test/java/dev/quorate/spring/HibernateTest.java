package dev.quorate.spring;

import static dev.quorate.spring.Applications.waitForPhaseTwo;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.testdatabases.DatabaseProduct;
import jakarta.persistence.Cacheable;
import jakarta.persistence.Column;
import jakarta.persistence.ElementCollection;
import jakarta.persistence.Entity;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.persistence.FetchType;
import jakarta.persistence.GeneratedValue;
import jakarta.persistence.GenerationType;
import jakarta.persistence.Id;
import jakarta.persistence.Inheritance;
import jakarta.persistence.InheritanceType;
import jakarta.persistence.LockModeType;
import jakarta.persistence.OptimisticLockException;
import jakarta.persistence.Version;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.hibernate.annotations.Cache;
import org.hibernate.annotations.CacheConcurrencyStrategy;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.transaction.support.TransactionSynchronizationManager;

/** The state that Hibernate keeps in memory stays correct after an undo. */
@ParameterizedClass
@MethodSource(DatabaseServers.PRODUCTS)
class HibernateTest {
  private static final int ID_BLOCK_SIZE = 50;

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static EntityManager entities;

  @Parameter DatabaseProduct product;

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Shop {
    @Bean
    PersistenceManagedTypes managedTypes() {
      return PersistenceManagedTypes.of(
          Stream.of(HibernateTest.class.getDeclaredClasses())
              .filter(type -> type.isAnnotationPresent(Entity.class))
              .map(Class::getName)
              .toArray(String[]::new));
    }
  }

  @Entity(name = "invoice")
  public static class Invoice {
    @Id
    @GeneratedValue(strategy = GenerationType.TABLE)
    Long id;
  }

  /** On MySQL, its ids come from a table without a primary key. */
  @Entity(name = "parcel")
  public static class Parcel {
    @Id @GeneratedValue Long id;
  }

  @Entity(name = "account")
  public static class Account {
    @Id int id;
    int balance = 100;
  }

  @Entity(name = "voucher")
  @Inheritance(strategy = InheritanceType.JOINED)
  public static class Voucher {
    @Id int id;

    @Version
    @Column(name = "`Revision`")
    long version;
  }

  @Entity(name = "coupon")
  public static class Coupon extends Voucher {
    int remaining = 100;
  }

  @Entity(name = "price")
  @Cacheable
  @Cache(usage = CacheConcurrencyStrategy.READ_WRITE, region = "price")
  public static class Price {
    @Id int id;
    int cents = 100;

    @ElementCollection(fetch = FetchType.EAGER)
    @Column(nullable = false)
    @Cache(usage = CacheConcurrencyStrategy.READ_WRITE, region = "tags")
    Set<String> tags = new HashSet<>();
  }

  @Entity(name = "country")
  @Cacheable
  @Cache(usage = CacheConcurrencyStrategy.READ_WRITE, region = "country")
  public static class Country {
    @Id int id;
  }

  @BeforeParameterizedClassInvocation
  static void startShop(DatabaseProduct product) throws Exception {
    application =
        Applications.startApplication(
            Shop.class,
            "spring.autoconfigure.exclude=",
            "spring.datasource.url=" + DatabaseServers.createDatabase(product, "shop"),
            "spring.jpa.hibernate.ddl-auto=update",
            "spring.jpa.properties.hibernate.cache.region.factory_class=jcache",
            "spring.jpa.properties.hibernate.cache.use_query_cache=true",
            "quorate.data-source.strict=true",
            "quorate.data-source.excluded-tables=country",
            "quorate.resource-name=shop-" + product);
    transactions = application.getBean(Transactions.class);
    entities = application.getBean(EntityManager.class);
  }

  @AfterParameterizedClassInvocation
  static void stopShop() {
    application.close();
  }

  @Test
  void idAllocationSurvivesTheRollback() throws Exception {
    for (Supplier<Object> factory : List.<Supplier<Object>>of(Invoice::new, Parcel::new)) {
      Transactions.Work insertion =
          () -> Stream.generate(factory).limit(ID_BLOCK_SIZE + 5).forEach(entities::persist);
      runAndUndo(insertion, () -> {});

      for (int index = 0; index < 3; index++) {
        transactions.runGlobalAndLocal(insertion);
      }
    }

    for (String entity : List.of("invoice", "parcel")) {
      assertThat(entities.createQuery("SELECT count(*) FROM " + entity).getSingleResult())
          .isEqualTo(3L * (ID_BLOCK_SIZE + 5));
    }
  }

  @Test
  void secondLevelCacheKeepsNoUndoneValue() throws Exception {
    transactions.runGlobalAndLocal(() -> entities.persist(new Price()));

    runAndUndo(
        () -> {
          Price price = entities.find(Price.class, 0);
          price.cents = 1;
          price.tags.add("sale");
        },
        () -> assertThat(describePrice()).isEqualTo("1 [sale] 1"));

    assertThat(describePrice()).isEqualTo("100 [] 100");
  }

  @Test
  void openEntityManagerKeepsNoUndoneValue() throws Exception {
    transactions.runGlobalAndLocal(() -> entities.persist(new Account()));
    Transactions.Work debit =
        () -> entities.find(Account.class, 0, LockModeType.PESSIMISTIC_WRITE).balance -= 10;
    EntityManagerFactory factory = application.getBean(EntityManagerFactory.class);

    // This is the binding that spring.jpa.open-in-view makes for a request.
    try (EntityManager requestEntities = factory.createEntityManager()) {
      TransactionSynchronizationManager.bindResource(
          factory, new EntityManagerHolder(requestEntities));
      runAndUndo(debit, () -> {});
      transactions.runGlobalAndLocal(debit);
    } finally {
      TransactionSynchronizationManager.unbindResource(factory);
    }

    assertThat(entities.find(Account.class, 0).balance).isEqualTo(90);
  }

  @Test
  void versionOfUndoneWriteIsNeverValidAgain() throws Exception {
    transactions.runGlobalAndLocal(() -> entities.persist(new Coupon()));
    AtomicReference<Coupon> undoneCoupon = new AtomicReference<>();
    runAndUndo(
        () -> entities.find(Coupon.class, 0).remaining += 1_000,
        () -> undoneCoupon.set(entities.find(Coupon.class, 0)));
    transactions.runGlobalAndLocal(() -> entities.find(Coupon.class, 0).remaining -= 30);

    assertThatThrownBy(
            () -> transactions.runGlobalAndLocal(() -> entities.merge(undoneCoupon.get())))
        .isInstanceOf(OptimisticLockException.class);
    assertThat(entities.find(Coupon.class, 0).remaining).isEqualTo(70);
  }

  @Test
  void excludedTableIsCached() throws Exception {
    transactions.runLocal(() -> entities.persist(new Country()));

    assertThat(entities.getEntityManagerFactory().getCache().contains(Country.class, 0)).isTrue();
  }

  @Test
  void bulkWriteOfJoinedSubclassIsRefused() {
    for (String query : List.of("UPDATE coupon SET remaining = 0", "DELETE FROM coupon")) {
      assertThatThrownBy(
              () ->
                  transactions.runGlobalAndLocal(
                      () -> entities.createQuery(query + " WHERE remaining = 7").executeUpdate()))
          .hasMessageContaining("Quorate refuses");
    }
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void bulkUpdateOfJoinedSubclassSucceeds() {
    Transactions.Work update =
        () ->
            entities
                .createQuery("UPDATE coupon SET remaining = 0 WHERE remaining = 7")
                .executeUpdate();

    assertThatCode(() -> transactions.runGlobalAndLocal(update)).doesNotThrowAnyException();
  }

  /** Reads through the entity cache, the collection cache and the query cache. */
  private static String describePrice() {
    Price price = entities.find(Price.class, 0);
    Object queriedCents =
        entities
            .createQuery("SELECT cents FROM price")
            .setHint("org.hibernate.cacheable", true)
            .getSingleResult();
    return price.cents + " " + price.tags + " " + queriedCents;
  }

  /** Commits {@code branch} locally, runs {@code beforeDecision}, and waits for the undo. */
  private static void runAndUndo(Transactions.Work branch, Transactions.Work beforeDecision) {
    transactions.runAndRollBack(
        () -> {
          transactions.runLocal(branch);
          transactions.runOutside(beforeDecision);
        });
    waitForPhaseTwo(application.getBean(DataSource.class));
  }
}
