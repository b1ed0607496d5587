package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.async.IndependentResult;
import dev.quorate.spring.async.TransactionalFuture;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.annotation.Autowired;
import org.springframework.boot.actuate.endpoint.annotation.Endpoint;
import org.springframework.boot.actuate.endpoint.annotation.ReadOperation;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.http.ResponseEntity;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.util.StringUtils;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.request.async.DeferredResult;
import org.springframework.web.servlet.function.RouterFunction;
import org.springframework.web.servlet.function.RouterFunctions;
import org.springframework.web.servlet.function.ServerResponse;
import org.springframework.web.servlet.mvc.method.annotation.SseEmitter;
import reactor.core.publisher.Mono;

/** Which asynchronous handlers a service that begins transactions may have. */
class AsyncHandlerTest {
  private static final String BODY = "done";
  private static final AtomicInteger RUN_COUNT = new AtomicInteger();
  private static final HttpClient HTTP_CLIENT = HttpClient.newHttpClient();

  @TempDir private static Path directory;
  private static ConfigurableApplicationContext application;

  @EnableAutoConfiguration
  @Import(WebSecurity.class)
  @RestController("undeclared")
  static class UndeclaredHandlers {
    @RequestMapping("/stage")
    CompletionStage<String> returnStage() {
      return new CompletableFuture<>();
    }

    @RequestMapping("/result")
    DeferredResult<String> returnResult() {
      return new DeferredResult<>();
    }

    @RequestMapping("/mono")
    Mono<String> returnMono() {
      return Mono.just(BODY);
    }

    @RequestMapping("/emitter")
    ResponseEntity<SseEmitter> returnEmitter() {
      return ResponseEntity.ok(new SseEmitter());
    }
  }

  @Import({UndeclaredHandlers.class, Transactions.class})
  static class AnnotatedInitiator {}

  @Import(UndeclaredHandlers.class)
  static class ProgrammaticInitiator {
    @Autowired QuorateClient client;
  }

  static class Orders {
    @Async
    @GlobalTransactional
    public CompletableFuture<String> placeOrder(boolean fails) {
      return createOrderResult(fails);
    }
  }

  @Endpoint(id = "reactive")
  static class ReactiveEndpoint {
    @ReadOperation
    public Mono<String> readValue() {
      return Mono.just(BODY);
    }
  }

  @EnableAsync
  @EnableAutoConfiguration
  @Import({Orders.class, ReactiveEndpoint.class, WebSecurity.class})
  @RestController
  static class Service {
    @Autowired private Orders orders;

    @Bean
    static RouterFunction<ServerResponse> undeclaredRoutes() {
      return createRoute("/undeclared-route");
    }

    @Bean
    @IndependentResult
    static RouterFunction<ServerResponse> declaredRoutes() {
      return createRoute("/declared-route");
    }

    @IndependentResult
    @RequestMapping("/async/{fails}")
    CompletableFuture<String> returnAsyncResult(@PathVariable boolean fails) {
      return orders.placeOrder(fails).thenApply(String::trim);
    }

    @GlobalTransactional
    @RequestMapping("/initiator/{fails}")
    CompletableFuture<String> returnOwnResult(@PathVariable boolean fails) {
      return createOrderResult(fails);
    }

    @RequestMapping("/transactional")
    TransactionalFuture<String> returnTransactionalStage() {
      return new TransactionalFuture<String>()
          .completeAsync(() -> BODY, Runnable::run)
          .thenApply(String::trim);
    }

    @RequestMapping("/callable")
    Callable<String> returnCallable() {
      return () -> BODY;
    }

    @RequestMapping("/hidden")
    @SuppressWarnings("FutureReturnValueIgnored") // Spring MVC reads the future.
    Object returnHiddenFuture() {
      return createOrderResult(false);
    }

    @RequestMapping("/hidden-commit")
    @SuppressWarnings("FutureReturnValueIgnored") // Spring MVC reads the future.
    Object returnHiddenFutureAfterCommit() {
      return CompletableFuture.completedFuture(orders.placeOrder(false).join());
    }

    private static RouterFunction<ServerResponse> createRoute(String path) {
      return RouterFunctions.route()
          .GET(
              path,
              request ->
                  ServerResponse.async(
                      createOrderResult(false)
                          .thenApply(body -> ServerResponse.ok().body(path + body))))
          .build();
    }
  }

  @BeforeAll
  static void startService() {
    application = startServer(Service.class, "management.endpoints.web.exposure.include=reactive");
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startupErrorNamesEachHandlerAndTheRemedies(boolean isLazy) {
    assertThatThrownBy(
            () ->
                startServer(AnnotatedInitiator.class, "spring.main.lazy-initialization=" + isLazy)
                    .close())
        .hasMessageContainingAll(
            "UndeclaredHandlers.returnStage of bean 'undeclared' returns CompletionStage",
            "returns DeferredResult",
            "returns Mono",
            "returns SseEmitter",
            "@IndependentResult",
            "TransactionalFuture",
            "quorate.independent-result-beans");
  }

  @Test
  void serviceThatInjectsTheClientIsChecked() {
    assertThatThrownBy(() -> startServer(ProgrammaticInitiator.class).close())
        .hasMessageContaining("returns DeferredResult");
  }

  @Test
  void serviceThatBeginsNoTransactionNeedsNoDeclaration() {
    try (ConfigurableApplicationContext participant = startServer(UndeclaredHandlers.class)) {
      assertThat(fetchStatus(participant, "/mono")).isEqualTo(200);
    }
  }

  @Test
  void propertyDeclaresTheBeanOfALibrary() {
    try (ConfigurableApplicationContext initiator =
        startServer(AnnotatedInitiator.class, "quorate.independent-result-beans=undeclared")) {
      assertThat(fetchStatus(initiator, "/mono")).isEqualTo(200);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"/async/", "/initiator/"})
  void futureOfInitiatorMethodFollowsTheOutcome(String path) {
    assertThat(fetchStatus(application, path + false)).isEqualTo(200);
    assertThat(fetchStatus(application, path + true)).isEqualTo(500);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/transactional", "/callable", "/declared-route", "/actuator/reactive"})
  void safeHandlerResponds(String path) {
    assertThat(fetchStatus(application, path)).isEqualTo(200);
  }

  @ParameterizedTest
  @ValueSource(strings = {"/hidden", "/undeclared-route"})
  void handlerThatHidesItsResultTypeRunsOnlyOnce(String path) {
    RUN_COUNT.set(0);

    assertThat(fetchStatus(application, path)).isEqualTo(504);
    assertThat(fetchStatus(application, path)).isEqualTo(500);

    assertThat(RUN_COUNT).hasValue(1);
  }

  @Test
  void firstRequestToUndeclaredHandlerReportsUnknownOutcomeAfterItsCommit() {
    assertThat(fetchStatus(application, "/hidden-commit")).isEqualTo(504);
  }

  private static CompletableFuture<String> createOrderResult(boolean fails) {
    RUN_COUNT.incrementAndGet();
    if (fails) {
      TransactionContext.getCurrent().markRollbackOnly();
    }
    return CompletableFuture.completedFuture(BODY);
  }

  private static ConfigurableApplicationContext startServer(Class<?> source, String... properties) {
    String[] serverProperties = {
      "spring.main.web-application-type=servlet", "quorate.participant-hosts=127.0.0.1"
    };
    return Applications.startWithEntryTable(
        source,
        directory,
        "async-handlers",
        StringUtils.concatenateStringArrays(serverProperties, properties));
  }

  private static int fetchStatus(ConfigurableApplicationContext server, String path) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(Applications.getBaseUrl(server) + path)).build();
    return HTTP_CLIENT
        .sendAsync(request, HttpResponse.BodyHandlers.discarding())
        .join()
        .statusCode();
  }
}
