package dev.quorate.spring;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.testdatabases.DatabaseProduct;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationHandler;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.aopalliance.intercept.MethodInterceptor;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.beans.factory.config.BeanPostProcessor;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;

/** Pins the coordinator waits of one checkout, with the statements of {@code examples/checkout}. */
class CheckoutWaitTest {
  private static final List<String> WAITS = new CopyOnWriteArrayList<>();
  private static final List<String> SKUS = List.of("cup", "kettle", "teapot");

  private static final String[] SCHEMA = {
    "CREATE TABLE purchase_order (id BIGSERIAL PRIMARY KEY, status VARCHAR(16), version BIGINT)",
    "CREATE TABLE order_line (id BIGSERIAL PRIMARY KEY, order_id BIGINT REFERENCES purchase_order, sku VARCHAR(32))",
    "CREATE INDEX ON order_line (order_id)",
    "CREATE TABLE stock (id BIGSERIAL PRIMARY KEY, sku VARCHAR(32) UNIQUE, quantity INTEGER)",
    "INSERT INTO stock (sku, quantity) VALUES ('cup', 10), ('kettle', 10), ('teapot', 10)",
    "CREATE TABLE wallet (customer_id BIGINT PRIMARY KEY, balance BIGINT)",
    "INSERT INTO wallet VALUES (1, 100)",
    "CREATE TABLE ledger (id BIGSERIAL PRIMARY KEY, amount BIGINT, created_at TIMESTAMP DEFAULT now())"
  };

  @EnableAutoConfiguration
  @Import({Transactions.class, WebSecurity.class, WaitRecorder.class})
  @RestController
  static class Service {
    @Autowired private JdbcTemplate database;

    @Bean
    HttpClient httpClient() {
      return HttpClient.newHttpClient();
    }

    @RequestMapping("/debits")
    @Transactional
    public void debitStock() {
      for (String sku : SKUS) {
        database.update(
            "UPDATE stock SET quantity = quantity - ? WHERE sku = ? AND quantity >= ?", 1, sku, 1);
      }
    }

    @RequestMapping("/payments")
    @Transactional
    public void chargeWallet() {
      long balance =
          database.queryForObject(
              "SELECT balance FROM wallet WHERE customer_id = ? FOR UPDATE", Long.class, 1L);
      database.update("UPDATE wallet SET balance = ? WHERE customer_id = ?", balance - 1, 1L);
      database.update("INSERT INTO ledger (amount) VALUES (?)", 1L);
    }
  }

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Initiator {}

  /** The test itself verifies that the begin is no wait. */
  static class WaitRecorder implements ObservationHandler<Observation.Context>, BeanPostProcessor {
    @Override
    public boolean supportsContext(Observation.Context context) {
      return "quorate.request".equals(context.getName());
    }

    @Override
    public void onStop(Observation.Context context) {
      String operation = requireNonNull(context.getLowCardinalityKeyValue("operation")).getValue();
      if (!operation.equals("begin") && TransactionContext.getCurrent() != null) {
        WAITS.add(operation);
      }
    }

    @Override
    public Object postProcessAfterInitialization(Object bean, String beanName) {
      if (!(bean instanceof QuorateClient)) {
        return bean;
      }
      MethodInterceptor recorder =
          call -> {
            if (call.getMethod().getName().equals("verifyContext")) {
              WAITS.add("verification");
            }
            return call.proceed();
          };
      ProxyFactory factory = new ProxyFactory(QuorateClient.class, recorder);
      factory.setTarget(bean);
      return factory.getProxy();
    }
  }

  @Test
  void checkoutWaitsSevenTimes() throws Exception {
    try (ConfigurableApplicationContext application =
        Applications.startApplication(
            Service.class,
            "spring.datasource.url="
                + DatabaseServers.createDatabase(DatabaseProduct.POSTGRESQL, "checkout_waits"),
            "quorate.resource-name=checkout-waits",
            "spring.main.web-application-type=servlet",
            "quorate.participant-hosts=127.0.0.1")) {
      List.of(SCHEMA).forEach(application.getBean(JdbcTemplate.class)::execute);
      runCheckout(application); // The wrapper learns which statement ends the stock's branch.
      Applications.waitForPhaseTwo(application.getBean(DataSource.class));
      WAITS.clear();

      runCheckout(application);

      assertThat(String.join(" ", WAITS))
          .isEqualTo("acquire /debits acquire acquire acquire /payments acquire acquire commit");
    }
  }

  @Test
  void refusedBeginEndsTheMethodAndThenPrecedesIt(@TempDir Path directory) throws Exception {
    try (DevelopmentCluster cluster = DevelopmentCluster.startCluster(1);
        ConfigurableApplicationContext application =
            Applications.startWithEntryTable(
                Initiator.class,
                directory,
                "refused-begin",
                "quorate.seeds=" + cluster.seed(),
                "quorate.client.begin-timeout=700ms")) {
      Transactions transactions = application.getBean(Transactions.class);
      DataSource database = application.getBean(DataSource.class);
      AtomicInteger runCount = new AtomicInteger();
      Transactions.Work insert =
          () -> {
            runCount.incrementAndGet();
            Applications.insertEntry(database, "refused");
          };
      Transactions.Work deferredInsert =
          () -> {
            assertThat(TransactionContext.getCurrent().hasId()).isFalse();
            Applications.insertEntry(database, "accepted");
          };
      Applications.waitUntilAsserted(
          () ->
              assertThatCode(() -> transactions.runGlobal(deferredInsert))
                  .doesNotThrowAnyException());
      cluster.close();

      assertThatThrownBy(() -> transactions.runGlobal(insert))
          .isInstanceOfSatisfying(
              QuorateException.class,
              refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
      assertThat(runCount).hasValue(1);
      Applications.waitUntilAsserted(
          () -> {
            runCount.set(0);
            assertThatThrownBy(() -> transactions.runGlobal(insert))
                .isInstanceOf(QuorateException.class);
            assertThat(runCount).hasValue(0);
          });
    }
  }

  private static void runCheckout(ConfigurableApplicationContext application) throws Exception {
    Transactions transactions = application.getBean(Transactions.class);
    JdbcTemplate database = application.getBean(JdbcTemplate.class);
    long[] orderId = new long[1];
    Transactions.Work creation =
        () -> {
          orderId[0] =
              database.queryForObject(
                  "INSERT INTO purchase_order (status, version) VALUES ('NEW', 0) RETURNING id",
                  Long.class);
          for (String sku : SKUS) {
            database.update(
                "INSERT INTO order_line (order_id, sku) VALUES (?, ?)", orderId[0], sku);
          }
          assertThat(TransactionContext.getCurrent().hasId()).isFalse();
        };
    Transactions.Work payment =
        () -> {
          database.queryForList("SELECT * FROM purchase_order WHERE id = ?", orderId[0]);
          database.update("UPDATE purchase_order SET status = 'PAID' WHERE id = ?", orderId[0]);
        };
    transactions.runGlobal(
        () -> {
          transactions.runLocal(creation);
          callService(application, "/debits");
          callService(application, "/payments");
          transactions.runLocal(payment);
        });
  }

  private static void callService(ConfigurableApplicationContext application, String path)
      throws Exception {
    WAITS.add(path);
    URI url = URI.create(Applications.getBaseUrl(application) + path);
    application
        .getBean(HttpClient.class)
        .send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.discarding());
  }
}
