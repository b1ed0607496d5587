package dev.quorate.spring;

import static dev.quorate.spring.Applications.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.zaxxer.hikari.HikariDataSource;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.outbox.EventPublisher;
import dev.quorate.jdbc.outbox.OutboxEvent;
import dev.quorate.testdatabases.DatabaseProduct;
import jakarta.persistence.EntityManager;
import jakarta.persistence.EntityManagerFactory;
import jakarta.transaction.Synchronization;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import javax.sql.DataSource;
import org.hibernate.Session;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.context.annotation.Primary;
import org.springframework.context.event.EventListener;
import org.springframework.core.env.Environment;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.support.JdbcTransactionManager;
import org.springframework.orm.jpa.EntityManagerFactoryUtils;
import org.springframework.orm.jpa.EntityManagerHolder;
import org.springframework.orm.jpa.JpaTransactionManager;
import org.springframework.orm.jpa.LocalContainerEntityManagerFactoryBean;
import org.springframework.orm.jpa.persistenceunit.PersistenceManagedTypes;
import org.springframework.orm.jpa.vendor.HibernateJpaVendorAdapter;
import org.springframework.transaction.PlatformTransactionManager;
import org.springframework.transaction.event.TransactionPhase;
import org.springframework.transaction.event.TransactionalEventListener;
import org.springframework.transaction.support.TransactionSynchronizationManager;
import org.springframework.transaction.support.TransactionTemplate;

/**
 * An event belongs to the transaction that published it, has its own id, and needs one connection.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class EventTransactionTest {
  private static final List<String> KEYS = new CopyOnWriteArrayList<>();

  /** The connections that the calling thread has borrowed from the pools. */
  private static final ThreadLocal<Integer> BORROW_COUNT = ThreadLocal.withInitial(() -> 0);

  private ConfigurableApplicationContext service;
  private TransactionTemplate orders;
  private TransactionTemplate coupons;

  record Completed(Runnable action) {}

  record Committed(Runnable action) {}

  record Placed() {}

  static class Listeners {
    volatile Runnable placedAction = () -> {};

    @BestEffort
    @TransactionalEventListener(phase = TransactionPhase.AFTER_COMPLETION)
    public void runAfterCompletion(Completed event) {
      event.action().run();
    }

    @BestEffort
    @GlobalTransactional
    @TransactionalEventListener
    public void runInGlobalTransaction(Committed event) {
      event.action().run();
    }

    @EventListener
    public void runAtOnce(Runnable action) {
      action.run();
    }

    @TransactionalEventListener
    public void handleOrder(Placed event) {
      placedAction.run();
    }

    public void setPlacedAction(Runnable action) {
      placedAction = action;
    }
  }

  @ImportAutoConfiguration(QuorateAutoConfiguration.class)
  @Import({Transactions.class, Listeners.class, Publisher.class})
  static class Service {
    @Bean
    @Primary
    DataSource orders(Environment environment) throws Exception {
      return createPool("orders", environment);
    }

    @Bean
    DataSource coupons(Environment environment) throws Exception {
      return createPool("coupons", environment);
    }

    @Bean
    LocalContainerEntityManagerFactoryBean orderEntities(DataSource orders) {
      var factory = new LocalContainerEntityManagerFactoryBean();
      factory.setDataSource(orders);
      factory.setJpaVendorAdapter(new HibernateJpaVendorAdapter());
      factory.setManagedTypes(PersistenceManagedTypes.of());
      return factory;
    }

    @Bean
    JpaTransactionManager orderManager(EntityManagerFactory factory) {
      return new JpaTransactionManager(factory);
    }

    @Bean
    JdbcTransactionManager couponManager(@Qualifier("coupons") DataSource coupons) {
      return new JdbcTransactionManager(coupons);
    }
  }

  static class Publisher implements EventPublisher {
    @Override
    public CompletableFuture<?> sendEvent(OutboxEvent event) {
      return CompletableFuture.completedFuture(KEYS.add(event.key()));
    }
  }

  String getMode() {
    return "undo";
  }

  @BeforeAll
  void startService() {
    String mode = getMode();
    service =
        Applications.startApplication(
            Service.class,
            "pool.suffix=" + mode,
            "quorate.data-source.mode=" + mode,
            "quorate.data-sources.coupons.mode=" + mode,
            "quorate.data-sources.coupons.strict=false",
            "quorate.resource-name=event-orders-" + mode,
            "quorate.data-sources.coupons.resource-name=event-coupons-" + mode);
    orders = createTemplate("orderManager");
    coupons = createTemplate("couponManager");
  }

  @AfterAll
  void stopService() {
    service.close();
  }

  @Test
  void eventFollowsTheInnermostTransaction() {
    for (List<TransactionTemplate> pair :
        List.of(List.of(orders, coupons), List.of(coupons, orders))) {
      TransactionTemplate outer = pair.get(0);
      TransactionTemplate inner = pair.get(1);
      outer.executeWithoutResult(
          outerStatus -> {
            inner.executeWithoutResult(
                status -> {
                  publishKey("rolled back");
                  outer.executeWithoutResult(participation -> publishKey("participating"));
                  publishKey("rolled back after a participation");
                  status.setRollbackOnly();
                });
            publishKey("outer");
          });
      outer.executeWithoutResult(
          status -> {
            inner.executeWithoutResult(innerStatus -> publishKey("inner"));
            status.setRollbackOnly();
          });

      assertDeliveredKeys("participating", "outer", "inner");
    }
  }

  @Test
  void eventOfAnUnorderedTransactionIsRefused() {
    var unmanaged =
        new TransactionTemplate(
            new JdbcTransactionManager(service.getBean("coupons", DataSource.class)));

    assertThatThrownBy(
            () ->
                orders.executeWithoutResult(
                    outer -> unmanaged.executeWithoutResult(inner -> publishKey("ambiguous"))))
        .hasMessageContaining("could belong to any of 2");
    unmanaged.executeWithoutResult(status -> publishKey("alone"));

    assertDeliveredKeys("alone");
  }

  @Test
  void eventOfACompletionCallbackIsStoredAtOnce() {
    for (TransactionTemplate template : List.of(orders, coupons)) {
      for (String outcome : List.of("commit", "rollback")) {
        BORROW_COUNT.set(0);
        template.executeWithoutResult(
            status -> {
              service.publishEvent(new Completed(() -> publishKey(outcome)));
              if (outcome.equals("rollback")) {
                status.setRollbackOnly();
              }
            });

        assertThat(BORROW_COUNT.get()).isOne();
        assertDeliveredKeys(outcome);
      }
    }
  }

  @Test
  void eventOfHibernatesOwnCallbacksFollowsTheirPhase() {
    EntityManagerFactory factory = service.getBean(EntityManagerFactory.class);
    Synchronization callbacks =
        new Synchronization() {
          @Override
          public void beforeCompletion() {
            publishKey("before");
          }

          @Override
          public void afterCompletion(int status) {
            publishKey("after");
          }
        };

    orders.executeWithoutResult(
        status ->
            EntityManagerFactoryUtils.getTransactionalEntityManager(factory)
                .unwrap(Session.class)
                .getTransaction()
                .registerSynchronization(callbacks));
    orders.executeWithoutResult(
        status -> {
          EntityManagerFactoryUtils.getTransactionalEntityManager(factory)
              .getTransaction()
              .setRollbackOnly();
          publishKey("rolled back");
          status.setRollbackOnly();
        });

    assertDeliveredKeys("before", "after");
  }

  @Test
  void listenerOfALocalTransactionBeginsAGlobalOne() {
    for (TransactionTemplate template : List.of(orders, coupons)) {
      Runnable publication = () -> template.executeWithoutResult(status -> publishKey("global"));
      Runnable rollback =
          () -> {
            publication.run();
            TransactionContext.getCurrent().markRollbackOnly();
          };
      template.executeWithoutResult(
          status -> {
            service.publishEvent(new Committed(rollback));
            service.publishEvent(new Committed(publication));
          });

      assertDeliveredKeys("global");
    }
  }

  /** It binds the entity manager as open-in-view does. */
  @Test
  void eventUsesTheConnectionOfTheRequestsEntityManager() throws Exception {
    EntityManagerFactory factory = service.getBean(EntityManagerFactory.class);
    Transactions transactions = service.getBean(Transactions.class);
    TransactionTemplate readOnly = createTemplate("orderManager");
    readOnly.setReadOnly(true);
    try (EntityManager entities = factory.createEntityManager()) {
      TransactionSynchronizationManager.bindResource(factory, new EntityManagerHolder(entities));
      Transactions.Work work =
          () -> {
            orders.executeWithoutResult(status -> publishKey("joined"));
            BORROW_COUNT.set(0);
            publishKey("separate");
            readOnly.executeWithoutResult(status -> publishKey("read-only"));
            assertThat(BORROW_COUNT.get()).isZero();
          };
      transactions.runAndRollBack(work);
      transactions.runGlobal(work);
      publishKey("local");
    } finally {
      TransactionSynchronizationManager.unbindResource(factory);
    }

    assertDeliveredKeys("joined", "separate", "read-only", "local");
  }

  @Test
  void nestedListenerDoesNotGetTheIdOfTheStoredEvent() throws Exception {
    List<Boolean> idPresences = new CopyOnWriteArrayList<>();
    Runnable check = () -> idPresences.add(EventDelivery.getEventId() != null);
    service
        .getBean(Listeners.class)
        .setPlacedAction(
            () -> {
              orders.executeWithoutResult(status -> service.publishEvent(new Completed(check)));
              service.publishEvent(check);
              check.run();
            });

    service.getBean(Transactions.class).runGlobal(() -> service.publishEvent(new Placed()));

    assertDeliveredKeys();
    assertThat(idPresences).containsExactly(false, false, true);
  }

  private void publishKey(String key) {
    service.getBean(EventOutbox.class).publishOnCommit("orders", key, new byte[0]);
  }

  private void assertDeliveredKeys(String... keys) {
    for (DataSource source : service.getBeansOfType(DataSource.class).values()) {
      JdbcTemplate jdbc = new JdbcTemplate(source);
      waitUntilAsserted(
          () -> assertThat(jdbc.queryForList("SELECT topic FROM quorate_outbox")).isEmpty());
    }
    waitUntilAsserted(() -> assertThat(KEYS).containsExactlyInAnyOrder(keys));
    KEYS.clear();
  }

  private TransactionTemplate createTemplate(String managerName) {
    return new TransactionTemplate(service.getBean(managerName, PlatformTransactionManager.class));
  }

  private static DataSource createPool(String name, Environment environment) throws Exception {
    HikariDataSource pool =
        new HikariDataSource() {
          @Override
          public Connection getConnection() throws SQLException {
            BORROW_COUNT.set(BORROW_COUNT.get() + 1);
            return super.getConnection();
          }
        };
    pool.setJdbcUrl(
        DatabaseServers.createDatabase(
            DatabaseProduct.POSTGRESQL, name + "_" + environment.getProperty("pool.suffix")));
    pool.setAutoCommit(false);
    return pool;
  }
}
