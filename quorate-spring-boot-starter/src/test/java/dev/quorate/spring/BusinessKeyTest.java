package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.readSettledEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.DuplicateTransactionException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.autoconfigure.ImportAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Import;

class BusinessKeyTest {
  private static ConfigurableApplicationContext application;
  private static Checkout checkout;
  private static DataSource database;

  @EnableAutoConfiguration
  @Import({Transactions.class, Checkout.class})
  static class Service {}

  static class Checkout {
    @GlobalTransactional(key = "'checkout/' + #p0")
    public void placeOrder(String requestId, Runnable body) {
      body.run();
    }

    @GlobalTransactional(key = "#p0")
    public void placeOrderWithObjectKey(Object request) {}

    @GlobalTransactional(key = "'checkout/' + #p0")
    public void placeOrderWithPrefixedKey(Object request) {}
  }

  @ImportAutoConfiguration(QuorateAutoConfiguration.class)
  static class MisspelledCheckout {
    @GlobalTransactional(key = "#reqeustId")
    public void placeOrder(String requestId) {}
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application = Applications.startWithEntryTable(Service.class, directory, "business-keys");
    checkout = application.getBean(Checkout.class);
    database = application.getBean(DataSource.class);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @Test
  void concurrentAttemptsRunUntilOneCommits() throws Exception {
    AtomicInteger runCount = new AtomicInteger();
    Callable<String> attempt =
        () -> {
          try {
            checkout.placeOrder(
                "a b+é",
                () -> {
                  insertEntry(database, "order-" + runCount.incrementAndGet());
                  if (runCount.get() < 3) {
                    throw new IllegalStateException("declined");
                  }
                });
            return "committed";
          } catch (DuplicateTransactionException | IllegalStateException failure) {
            return failure instanceof IllegalStateException ? "declined" : "duplicate";
          }
        };
    ExecutorService executor = Executors.newFixedThreadPool(6);
    List<String> results = new ArrayList<>();
    for (Future<String> result : executor.invokeAll(Collections.nCopies(6, attempt))) {
      results.add(result.get());
    }
    executor.shutdown();

    assertThat(results)
        .containsExactlyInAnyOrder(
            "declined", "declined", "committed", "duplicate", "duplicate", "duplicate");
    assertThat(readSettledEntries(database)).containsExactly("order-3");
    assertThat(fetchConsolePage("checkout%2Fa%20b%2B%C3%A9")).contains("COMMITTED");
    assertThat(fetchConsolePage("unused")).contains("No transaction has begun");
  }

  @Test
  void nullOperandMeansNoKey() {
    AtomicInteger runCount = new AtomicInteger();
    checkout.placeOrder(null, runCount::incrementAndGet);
    checkout.placeOrder(null, runCount::incrementAndGet);

    checkout.placeOrderWithPrefixedKey(Optional.empty());
    checkout.placeOrderWithPrefixedKey(Optional.empty());

    assertThat(runCount).hasValue(2);
  }

  @Test
  void keyThatCannotBeEnforcedIsRefused() {
    assertThatThrownBy(() -> Applications.startApplication(MisspelledCheckout.class).close())
        .hasMessageContaining("no parameter 'reqeustId'");
    assertThatThrownBy(() -> checkout.placeOrderWithPrefixedKey(new Object()))
        .hasMessageContaining("'checkout/' + #p0");
    assertThatThrownBy(() -> checkout.placeOrderWithObjectKey(new Object()))
        .hasMessageContaining("not a string");
    assertThatThrownBy(
            () ->
                application
                    .getBean(Transactions.class)
                    .runGlobal(() -> checkout.placeOrder("2", () -> {})))
        .hasMessageContaining("would not begin a transaction");
  }

  private static String fetchConsolePage(String encodedKey) throws Exception {
    URI url = URI.create("http://" + DevelopmentCluster.SEED + "/api/keys/" + encodedKey);
    return HttpClient.newHttpClient()
        .send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString())
        .body();
  }
}
