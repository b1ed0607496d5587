package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static java.net.http.HttpResponse.BodyHandlers.ofString;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.tcc.TccParticipant;
import dev.quorate.protocol.TransactionIds;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationHandler;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import javax.sql.DataSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.MDC;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.json.JsonParserFactory;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.util.StringUtils;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;

class DiagnosisTest {
  @TempDir private Path directory;

  @EnableAutoConfiguration
  @Import({Transactions.class, WebSecurity.class, SpanRecorder.class})
  @RestController
  static class Service {
    @Bean
    HttpClient httpClient() {
      return HttpClient.newHttpClient();
    }

    @GetMapping("/failure")
    static String throwFailure() {
      throw new IllegalStateException("a row value");
    }

    @GetMapping("/logged-id")
    static String getLoggedId() {
      return MDC.get("quorateTransactionId");
    }
  }

  static class SpanRecorder implements ObservationHandler<Observation.Context> {
    final List<Observation.Context> spans = new CopyOnWriteArrayList<>();

    @Override
    public boolean supportsContext(Observation.Context context) {
      return "quorate.request".equals(context.getName());
    }

    @Override
    public void onStop(Observation.Context context) {
      spans.add(context);
    }
  }

  @Test
  void transactionHasMetricsSpansAndALoggedId() throws Exception {
    try (ConfigurableApplicationContext application = startService(DevelopmentCluster.SEED)) {
      Transactions transactions = application.getBean(Transactions.class);
      Executor executor = application.getBean("applicationTaskExecutor", Executor.class);

      String id =
          transactions.callGlobal(
              () -> {
                assertThat(Service.getLoggedId()).isNull();
                insertEntry(application.getBean(DataSource.class), "observed");
                String currentId = TransactionContext.getCurrent().toString();
                assertThat(Service.getLoggedId()).isEqualTo(currentId);
                assertThat(sendRequest(application, "/logged-id")).isEqualTo(currentId);
                assertThat(CompletableFuture.supplyAsync(Service::getLoggedId, executor).get())
                    .isEqualTo(currentId);
                return Service.getLoggedId();
              });

      assertThat(Service.getLoggedId()).isNull();
      assertThat(application.getBean(SpanRecorder.class).spans)
          .allSatisfy(
              span ->
                  assertThat(
                          span.getParentObservation()
                              .getContextView()
                              .getHighCardinalityKeyValue("quorate.transaction.id")
                              .getValue())
                      .isEqualTo(id))
          .extracting(Observation.Context::getContextualName)
          .containsSubsequence("quorate begin", "quorate acquire", "quorate commit");

      transactions.runAndRollBack(() -> {});
      MeterRegistry meters = application.getBean(MeterRegistry.class);
      assertThat(
              meters
                  .get("quorate.transaction")
                  .tags("outcome", "committed", "method", "callGlobal")
                  .timer()
                  .count())
          .isOne();
      assertThat(
              meters
                  .get("quorate.transaction")
                  .tags("outcome", "rolled_back", "error", "IntendedFailure")
                  .timer()
                  .count())
          .isOne();
      assertThat(
              meters
                  .get("quorate.request")
                  .tags("operation", "acquire", "resource", "diagnosis")
                  .timer()
                  .count())
          .isPositive();
    }
  }

  @Test
  void transactionOfThePlainClientLeavesNoLoggedId() throws Exception {
    try (ConfigurableApplicationContext application =
            startService(DevelopmentCluster.SEED, "quorate.resource-name=plain-client");
        GlobalTransaction transaction =
            application.getBean(QuorateClient.class).begin(Duration.ofSeconds(30))) {
      insertEntry(application.getBean(DataSource.class), "plain");
      application.getBean(Transactions.class).callGlobal(Service::getLoggedId);
      transaction.commit();
    }

    assertThat(Service.getLoggedId()).isNull();
  }

  @Test
  void clusterLearnsTheClassOfAnExceptionButNotItsMessage() throws Exception {
    try (ConfigurableApplicationContext application =
        startService(DevelopmentCluster.SEED, "quorate.data-source.enabled=false")) {
      Transactions transactions = application.getBean(Transactions.class);
      List<String> ids = new ArrayList<>();

      transactions.runAndRollBack(() -> ids.add(fetchCurrentId()));
      assertThatThrownBy(
              () ->
                  transactions.callGlobal(
                      () -> {
                        ids.add(fetchCurrentId());
                        return sendRequest(application, "/failure");
                      }))
          .hasStackTraceContaining("rolled back");

      waitForReason(ids.get(0), "Client diagnosis rolled back: \\S+IntendedFailure");
      waitForReason(ids.get(1), "Client diagnosis failed: java.lang.IllegalStateException");
    }
  }

  @EnableAutoConfiguration
  @Import({Transactions.class, CallbackAction.class})
  static class ActionService {}

  @Test
  void failuresNameTheServiceTheActionAndTheRow() throws Exception {
    Path clientFile =
        Files.writeString(
            directory.resolve("client.toml"),
            "seeds = [\"%s\"]".formatted(DevelopmentCluster.SEED));
    try (ConfigurableApplicationContext application =
        Applications.startWithEntryTable(
            ActionService.class,
            directory,
            "named-failures",
            "quorate.seeds",
            "quorate.client.begin-timeout",
            "quorate.client.request-timeout",
            "quorate.client-file=" + clientFile,
            "quorate.data-source.lock-wait-timeout=1s",
            "spring.application.name=billing")) {
      Transactions transactions = application.getBean(Transactions.class);
      DataSource database = application.getBean(DataSource.class);
      List<String> ids = new ArrayList<>();

      assertThatThrownBy(
              () ->
                  transactions.runGlobal(
                      () -> {
                        ids.add(fetchCurrentId());
                        assertThatThrownBy(
                                () ->
                                    application
                                        .getBean(CallbackAction.class)
                                        .runInTry(
                                            application.getBean(TccParticipant.class),
                                            Service::throwFailure))
                            .hasMessage("a row value");
                      }))
          .hasMessageContaining(
              "reason BRANCH_FAILED (java.lang.IllegalStateException in the try of action callback)");
      waitForReason(
          ids.get(0), "[^\"]*billing[^\"]*IllegalStateException in the try of action callback");

      // Without a branch, the group forgets the cause as soon as it has decided.
      assertThatThrownBy(
              () ->
                  transactions.runGlobal(
                      () ->
                          application
                              .getBean(QuorateClient.class)
                              .abortTransaction(TransactionContext.getCurrent())))
          .hasMessageContaining("reason BRANCH_FAILED");

      transactions.runGlobal(
          () -> {
            insertEntry(database, "contended");
            FutureTask<Integer> waiter =
                new FutureTask<>(
                    () ->
                        transactions.callGlobal(
                            () ->
                                new JdbcTemplate(database)
                                    .update("DELETE FROM entry WHERE name = 'contended'")));
            new Thread(waiter).start();
            assertThatThrownBy(waiter::get)
                .hasMessageContainingAll(
                    "it waited for row ", "blocked by transaction " + Service.getLoggedId());
          });
    }
  }

  @Test
  void onlyTheIndicatorIsDegradedWithoutCoordinators() throws Exception {
    try (DevelopmentCluster cluster = DevelopmentCluster.startCluster(1);
        ConfigurableApplicationContext withResource = startService(cluster.seed());
        ConfigurableApplicationContext withoutResource =
            startService(cluster.seed(), "quorate.data-source.enabled=false")) {
      for (ConfigurableApplicationContext application : List.of(withResource, withoutResource)) {
        Applications.waitUntilAsserted(
            () ->
                assertThat(sendRequest(application, "/actuator/health/quorate"))
                    .contains("\"status\":\"UP\"", "true"));
      }

      cluster.close();

      for (ConfigurableApplicationContext application : List.of(withResource, withoutResource)) {
        Applications.waitUntilAsserted(
            () ->
                assertThat(sendRequest(application, "/actuator/health/quorate"))
                    .contains("\"status\":\"DEGRADED\""));
        for (String path : List.of("", "/liveness", "/readiness")) {
          assertThat(
                  JsonParserFactory.getJsonParser()
                      .parseMap(sendRequest(application, "/actuator/health" + path)))
              .containsEntry("status", "UP");
        }
      }
    }
  }

  private ConfigurableApplicationContext startService(String seed, String... properties) {
    String[] defaults = {
      "quorate.seeds=" + seed,
      "quorate.participant-hosts=127.0.0.1",
      "management.endpoint.health.show-details=always",
      "management.endpoint.health.probes.enabled=true",
      "management.health.diskspace.enabled=false",
      "spring.main.web-application-type=servlet"
    };
    return Applications.startWithEntryTable(
        Service.class,
        directory,
        "diagnosis",
        StringUtils.concatenateStringArrays(defaults, properties));
  }

  private static String fetchCurrentId() {
    return TransactionIds.format(TransactionContext.getCurrent().getTransactionId());
  }

  private static void waitForReason(String transactionId, String pattern) {
    URI url =
        URI.create("http://" + DevelopmentCluster.SEED + "/api/transactions/" + transactionId);
    HttpClient client = HttpClient.newHttpClient();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(client.send(HttpRequest.newBuilder(url).build(), ofString()).body())
                    .containsPattern("\"reason\":\"" + pattern + "\""));
  }

  private static String sendRequest(ConfigurableApplicationContext application, String path)
      throws Exception {
    URI url = URI.create(Applications.getBaseUrl(application) + path);
    return application
        .getBean(HttpClient.class)
        .send(HttpRequest.newBuilder(url).build(), ofString())
        .body();
  }
}
