package dev.quorate.spring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.internal.participant.CallReceipts;
import dev.quorate.client.internal.participant.FutureWaits;
import dev.quorate.client.internal.participant.PendingWork;
import io.github.resilience4j.timelimiter.TimeLimiterConfig;
import io.github.resilience4j.timelimiter.TimeLimiterRegistry;
import io.micrometer.observation.Observation;
import io.micrometer.observation.ObservationHandler;
import io.micrometer.observation.ObservationRegistry;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.cloud.client.circuitbreaker.CircuitBreakerFactory;
import org.springframework.cloud.openfeign.CircuitBreakerNameResolver;
import org.springframework.cloud.openfeign.EnableFeignClients;
import org.springframework.cloud.openfeign.FallbackFactory;
import org.springframework.cloud.openfeign.FeignClient;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.http.HttpStatus;
import org.springframework.http.ResponseEntity;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.RestClient;
import org.springframework.web.client.RestTemplate;
import org.springframework.web.reactive.function.client.WebClient;
import reactor.core.publisher.Mono;

/** A call or a task whose caller has not got its result does not commit its writes. */
@SuppressWarnings("removal") // Spring Boot 4.2 deprecates RestTemplate.
class LostResultTest {
  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static DataSource database;
  private static String baseUrl;

  /** A slow debit starts its write after it. */
  private static volatile CompletableFuture<Boolean> release;

  private static volatile Runnable fallback;

  private final String orderId = UUID.randomUUID().toString();
  private final CompletableFuture<Boolean> taskStart = new CompletableFuture<>();

  public record Debit(int amount) {}

  @FeignClient(name = "debits", url = "http://127.0.0.1", fallbackFactory = Fallback.class)
  public interface DebitClient {
    @GetMapping
    void sendSlowDebit(URI url);

    @GetMapping
    Debit sendDebit(URI url);
  }

  static class Fallback implements FallbackFactory<DebitClient> {
    @Override
    public DebitClient create(Throwable cause) {
      return new DebitClient() {
        @Override
        public void sendSlowDebit(URI url) {
          fallback.run();
        }

        @Override
        public Debit sendDebit(URI url) {
          return new Debit(0);
        }
      };
    }
  }

  @SuppressWarnings("serial")
  static class RetryingExecutor extends ThreadPoolTaskExecutor {
    @Override
    public <T> Future<T> submit(Callable<T> task) {
      return super.submit(
          () -> {
            try {
              return task.call();
            } catch (IllegalStateException failure) {
              return task.call();
            }
          });
    }
  }

  static class Tasks {
    @Async("jdkPool")
    public CompletableFuture<Boolean> startWithStage(Runnable task) {
      task.run();
      return CompletableFuture.completedFuture(true);
    }

    @Async("jdkPool")
    public Future<Boolean> startWithFuture(Runnable task) {
      return startWithStage(task);
    }

    @Async("jdkPool")
    public void startWithoutFuture(Runnable task) {
      task.run();
    }
  }

  @EnableAutoConfiguration
  @EnableAsync
  @EnableFeignClients(clients = DebitClient.class)
  @Import({Transactions.class, WebSecurity.class, Fallback.class, Tasks.class})
  @RestController
  static class Service {
    @Bean
    static ExecutorService jdkPool() {
      return Executors.newCachedThreadPool();
    }

    @Bean("ThreadPoolTaskExecutor")
    static ThreadPoolTaskExecutor createPooledExecutor() {
      return new ThreadPoolTaskExecutor();
    }

    @Bean("SimpleAsyncTaskExecutor")
    static SimpleAsyncTaskExecutor createSimpleExecutor() {
      return new SimpleAsyncTaskExecutor();
    }

    @Bean("stoppedExecutor")
    static ThreadPoolTaskExecutor createStoppedExecutor() {
      return new ThreadPoolTaskExecutor();
    }

    @Bean("retryingExecutor")
    static ThreadPoolTaskExecutor createRetryingExecutor() {
      return new RetryingExecutor();
    }

    @Bean
    static HttpClient httpClient() {
      return HttpClient.newHttpClient();
    }

    @Bean
    static RestTemplate restTemplate() {
      return new RestTemplate();
    }

    @Bean
    static CircuitBreakerNameResolver breakerNames() {
      return (clientName, target, method) -> method.getName();
    }

    @GetMapping("/slow-debit/{orderId}")
    String debitSlowly(@PathVariable String orderId) {
      release.join();
      return debitWallet(orderId);
    }

    @GetMapping("/declined-debit/{orderId}")
    ResponseEntity<Void> logAndDecline(@PathVariable String orderId) {
      Applications.insertEntry(database, orderId);
      return ResponseEntity.status(HttpStatus.CONFLICT).build();
    }

    @GetMapping(path = "/debit/{orderId}", produces = "application/json")
    String debitWallet(@PathVariable String orderId) {
      Applications.insertEntry(database, orderId);
      return "no JSON";
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "lost-results",
            "spring.main.web-application-type=servlet",
            "spring.cloud.openfeign.circuitbreaker.enabled=true",
            "resilience4j.timelimiter.configs.default.timeout-duration=60s",
            "quorate.participant-hosts=127.0.0.1");
    transactions = application.getBean(Transactions.class);
    database = application.getBean(DataSource.class);
    baseUrl = Applications.getBaseUrl(application);
    TimeLimiterConfig shortTimeout =
        TimeLimiterConfig.custom().timeoutDuration(Duration.ofMillis(50)).build();
    application.getBean(TimeLimiterRegistry.class).timeLimiter("sendSlowDebit", shortTimeout);
    application.getBean(TimeLimiterRegistry.class).timeLimiter("slow", shortTimeout);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @BeforeEach
  void blockSlowDebits() {
    release = new CompletableFuture<>();
  }

  @AfterEach
  void releaseSlowDebits() {
    release.complete(true);
  }

  @Test
  void feignCallThatEndsDuringItsFallbackRollsBack() {
    fallback =
        () -> {
          release.complete(true);
          waitForDebit();
        };

    assertUndone(
        () -> application.getBean(DebitClient.class).sendSlowDebit(createUrl("/slow-debit/")));
  }

  @Test
  void interruptedSupplierIsNoFailureOfItsOwn() {
    Supplier<String> supplier =
        () -> {
          try {
            return release.get().toString();
          } catch (Exception interruption) {
            throw new IllegalStateException(interruption);
          }
        };

    // The supplier's exception races with the fallback.
    for (int attempt = 0; attempt < 20; attempt++) {
      transactions.assertRollback(() -> runInBreaker("slow", supplier));
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"Feign", "RestClient", "RestTemplate", "WebClient", "WebClient stream"})
  void undecodableResponseRollsBack(String client) {
    URI url = createUrl("/debit/");
    Runnable call =
        switch (client) {
          case "Feign" -> () -> application.getBean(DebitClient.class).sendDebit(url);
          case "RestClient" ->
              () ->
                  application
                      .getBean(RestClient.Builder.class)
                      .build()
                      .get()
                      .uri(url)
                      .retrieve()
                      .body(Debit.class);
          case "RestTemplate" ->
              () -> application.getBean(RestTemplate.class).getForObject(url, Debit.class);
          case "WebClient" -> () -> retrieveResponse(url).bodyToMono(Debit.class).block();
          default -> () -> retrieveResponse(url).bodyToFlux(Debit.class).blockLast();
        };

    assertUndone(
        () -> {
          var unused = catchThrowable(call::run);
        });
  }

  @Test
  void undecodableResponseRollsBackIfItsObservationIsDisabled() {
    List<String> observedNames = new CopyOnWriteArrayList<>();
    ObservationRegistry registry = ObservationRegistry.create();
    registry
        .observationConfig()
        .observationPredicate((name, context) -> !name.equals("http.client.requests"))
        .observationHandler(
            new ObservationHandler<>() {
              @Override
              public boolean supportsContext(Observation.Context context) {
                return true;
              }

              @Override
              public void onStop(Observation.Context context) {
                observedNames.add(context.getName());
              }
            });
    RestClient client =
        application.getBean(RestClient.Builder.class).observationRegistry(registry).build();

    assertUndone(
        () ->
            assertThatThrownBy(
                () -> client.get().uri(createUrl("/debit/")).retrieve().body(Debit.class)));

    Observation.start("other", registry).stop();
    assertThat(observedNames).containsExactly("other");
  }

  @ParameterizedTest
  @CsvSource({
    "HttpClient, get",
    "HttpClient, orTimeout on a stage",
    "HttpClient, completeOnTimeout on a stage",
    "WebClient, orTimeout",
    "WebClient, completeOnTimeout",
    "@Async stage, get",
    "@Async stage, orTimeout on a stage",
    "@Async future, get",
    "submit, get",
    "runAsync, orTimeout"
  })
  void workThatEndsDuringItsFallbackRollsBack(String source, String timeout) {
    assertUndone(
        () -> {
          waitForTimeout(startSlowDebit(source), timeout);
          release.complete(true);
          waitForDebit();
        });
  }

  @ParameterizedTest
  @CsvSource({
    "HttpClient, allOf",
    "WebClient, get",
    "@Async stage, allOf",
    "runAsync, get",
    "runAsync, completeOnTimeout on a stage",
    "wrapCallable, get"
  })
  void workThatOutlastsItsFallbackRollsBack(String source, String timeout) {
    assertUndone(
        () -> {
          waitForTimeout(startSlowDebit(source), timeout);
          CommitWaits.runWhenCommitWaits(() -> release.complete(true));
        });
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"runAsync", "WebClient", "ThreadPoolTaskExecutor", "SimpleAsyncTaskExecutor"})
  void timedGetOfPlainFutureWhoseTaskEndsDuringTheFallbackRollsBack(String source) {
    assertUndone(() -> runSlowFallback(startSlowDebit(source), "get"));
  }

  @ParameterizedTest
  @CsvSource({
    "runAsync, get of allOf",
    "runAsync, get of a stage",
    "runAsync, get beside a stage",
    "runAsync, slow orTimeout on allOf",
    "@Async stage, slow orTimeout on allOf",
    "@Async stage, get of allOf",
    "HttpClient, get of allOf",
    "WebClient, get of allOf"
  })
  void sampledTimeoutOfStageWhoseWorkEndsDuringTheFallbackRollsBack(String source, String timeout) {
    assertUndone(() -> runSlowFallback(startSlowDebit(source), timeout));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitForAllOfCommitsAnEarlierTask(boolean timesOutFirst) throws Exception {
    transactions.runGlobal(
        () -> {
          CompletableFuture<?> debit = (CompletableFuture<?>) startSlowDebit("runAsync");
          CompletableFuture<?> all =
              CompletableFuture.allOf(debit, CompletableFuture.runAsync(debit::join, getPool()));
          if (timesOutFirst) {
            waitForSampledTimeout(all);
          }
          release.complete(true);
          all.get(1, MINUTES);
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @Test
  void timedWaitThatGetsItsResultKeepsThatOfAnotherTask() throws Exception {
    transactions.runGlobal(
        () -> {
          Future<?> debit = ((CompletableFuture<?>) startSlowDebit("runAsync")).thenRun(() -> {});
          new CompletableFuture<>().completeOnTimeout(true, 100, MILLISECONDS).get(1, MINUTES);
          release.complete(true);
          Applications.waitUntilAsserted(() -> assertThat(debit).isDone());
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @Test
  void waitOfFallbackForAnotherFutureDeliversNoResult() {
    assertUndone(
        () -> {
          CompletableFuture<?> debit = (CompletableFuture<?>) startSlowDebit("runAsync");
          CompletableFuture<Boolean> fallbackResult = new CompletableFuture<>();
          TransactionContext context = TransactionContext.getCurrent();
          new Thread(
                  () -> {
                    PendingWork.waitUntilFinished(context);
                    fallbackResult.complete(true);
                  })
              .start();
          waitForTimeout(debit, "get");
          var unused = debit.thenRun(() -> {});
          release.complete(true);
          fallbackResult.join();
        });
  }

  @Test
  @ExpectedToFail(
      value = "A stage's task can be submitted after the wait for it has begun",
      withExceptions = AssertionError.class)
  void timedGetOfAsyncStageThatEndsDuringTheFallbackRollsBack() {
    assertUndone(
        () -> {
          Executor executor = TransactionContext.getCurrent().bindExecutor(getPool());
          runSlowFallback(
              CompletableFuture.completedFuture(true).thenRunAsync(this::debitSlowly, executor),
              "get");
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"runAsync", "WebClient", "HttpClient", "@Async stage"})
  void timeoutOfAllOfAfterTheEndOfItsWritingTaskRollsBack(String source) {
    assertUndone(() -> waitForSampledTimeout(createAllOfAndFinishDebit(source)));
  }

  @Test
  @ExpectedToFail(
      value = "A wait that ends between two samples leaves no trace in allOf",
      withExceptions = AssertionError.class)
  void unsampledTimeoutOfAllOfAfterTheEndOfItsWritingTaskRollsBack() {
    assertUndone(
        () -> {
          Future<?> all = createAllOfAndFinishDebit("runAsync");
          assertThatThrownBy(() -> all.get(0, MILLISECONDS)).isInstanceOf(TimeoutException.class);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"runAsync", "WebClient"})
  void timeoutOfStageWhoseTaskEndsDuringTheFallbackRollsBack(String source) {
    assertUndone(() -> runSlowFallback(startSlowDebit(source), "completeOnTimeout on a stage"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"runAsync", "WebClient"})
  void anyOfWithAnotherTaskIsNoTimeout(String source) throws Exception {
    transactions.runGlobal(
        () -> {
          CompletableFuture<?> debit = (CompletableFuture<?>) startSlowDebit(source);
          CompletableFuture<Boolean> lookupRelease = new CompletableFuture<>();
          CompletableFuture<?> first =
              CompletableFuture.anyOf(
                  debit, CompletableFuture.supplyAsync(lookupRelease::join, getPool()));
          lookupRelease.complete(true);
          first.join();
          release.complete(true);
          Applications.waitUntilAsserted(() -> assertThat(debit).isDone());
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"runAsync", "WebClient"})
  void timeoutsOfLookupKeepTheResultOfAnotherStage(String source) throws Exception {
    transactions.runGlobal(
        () -> {
          Future<?> debit = ((CompletableFuture<?>) startSlowDebit(source)).thenRun(() -> {});
          Future<?> lookup = CompletableFuture.supplyAsync(release::join, getPool());
          waitForSampledTimeout(lookup);
          waitForSampledTimeout(lookup);
          release.complete(true);
          Applications.waitUntilAsserted(() -> assertThat(debit).isDone());
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @Test
  void callerThatPollsAnAsyncStageCommits() throws Exception {
    transactions.runGlobal(
        () -> {
          Future<?> stage =
              ((CompletableFuture<?>) startSlowDebit("runAsync"))
                  .thenRunAsync(() -> LockSupport.parkNanos(MILLISECONDS.toNanos(50)), getPool());
          waitForSampledTimeout(stage);
          release.complete(true);
          stage.get();
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @Test
  void lookupThatEndsBetweenTwoPollsOfAllOfCommits() throws Exception {
    transactions.runGlobal(
        () -> {
          CompletableFuture<?> debit = (CompletableFuture<?>) startSlowDebit("runAsync");
          CompletableFuture<Boolean> lookupRelease = new CompletableFuture<>();
          CompletableFuture<?> all =
              CompletableFuture.allOf(
                  debit, CompletableFuture.supplyAsync(lookupRelease::join, getPool()));
          waitForSampledTimeout(all);
          release.complete(true);
          while (!debit.isDone()) {
            waitForSampledTimeout(all);
          }
          lookupRelease.complete(true);
          Thread.sleep(50); // The caller's work between two polls.
          all.get();
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @Test
  void overrideOfSubmitWrapsTheTaskOfItsCaller() throws Exception {
    AsyncTaskExecutor executor = application.getBean("retryingExecutor", AsyncTaskExecutor.class);
    AtomicInteger attemptCount = new AtomicInteger();
    Callable<String> lookup =
        () -> {
          if (attemptCount.incrementAndGet() == 1) {
            throw new IllegalStateException("Intended failure");
          }
          return "price";
        };

    transactions.runGlobal(() -> assertThat(executor.submit(lookup).get()).isEqualTo("price"));
  }

  @Test
  void shutdownCancelsAQueuedSubmission() {
    ThreadPoolTaskExecutor executor =
        application.getBean("stoppedExecutor", ThreadPoolTaskExecutor.class);
    executor.execute(release::join); // It occupies the only thread.

    transactions.assertRollback(
        () -> {
          Future<?> queued = executor.submit(() -> {});
          executor.shutdown();
          assertThat(queued).isCancelled();
          TransactionContext.getCurrent().markRollbackOnly();
        });
  }

  @Test
  void waitOfTheClientDeliversNoResult() {
    assertUndone(
        () -> {
          CompletableFuture<Boolean> reply = new CompletableFuture<>();
          waitForSampledTimeout(
              ((CompletableFuture<?>) startSlowDebit("runAsync"))
                  .thenRun(() -> reply.complete(true)));
          release.complete(true);
          FutureWaits.joinResult(reply); // As for a lock that the fallback requests.
        });
  }

  @Test
  void streamThatIsClosedAfterItsValueCommits() throws Exception {
    transactions.runGlobal(
        () -> {
          CompletableFuture<Boolean> callEnd = new CompletableFuture<>();
          try (Stream<String> values =
              retrieveResponse(createUrl("/debit/"))
                  .bodyToMono(String.class)
                  .concatWith(Mono.<String>never().doOnSubscribe(ignored -> callEnd.complete(true)))
                  .toStream()) {
            assertThat(values.findFirst()).isPresent();
            callEnd.join();
          }
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @Test
  void waitForAnotherStageAfterTimeoutDeliversNoResult() {
    assertUndone(
        () -> {
          CompletableFuture<?> debit = (CompletableFuture<?>) startSlowDebit("runAsync");
          CompletableFuture<?> lookup =
              CompletableFuture.runAsync(
                      () -> {
                        release.join();
                        Applications.waitUntilAsserted(() -> assertThat(debit).isDone());
                      },
                      getPool())
                  .thenRun(() -> {});
          waitForSampledTimeout(debit.thenRun(() -> {}));
          release.complete(true);
          lookup.join();
        });
  }

  @Test
  void timeoutOfLookupKeepsTheResultOfAnotherTask() throws Exception {
    transactions.runGlobal(
        () -> {
          Future<?> debit = startSlowDebit("runAsync");
          waitForTimeout(CompletableFuture.supplyAsync(release::join, getPool()), "get");
          release.complete(true);
          Applications.waitUntilAsserted(() -> assertThat(debit).isDone());
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "HttpClient",
        "@Async stage",
        "@Async future",
        "submit",
        "runAsync",
        "ThreadPoolTaskExecutor"
      })
  void callerThatPollsUntilTheResultCommits(String source) throws Exception {
    transactions.runGlobal(
        () -> {
          Future<?> debit = startSlowDebit(source);
          waitForTimeout(debit, "get");
          release.complete(true);
          debit.get();
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Feign", "circuit breaker", "task", "WebClient"})
  void exceptionForClientErrorCommitsTheWritesOfTheCallee(String source) throws Exception {
    URI url = createUrl("/declined-debit/");
    Supplier<String> call =
        () -> application.getBean(RestTemplate.class).getForObject(url, String.class);

    transactions.runGlobal(
        () -> {
          switch (source) {
            case "Feign" -> application.getBean(DebitClient.class).sendDebit(url);
            case "circuit breaker" -> runInBreaker("declined", call);
            case "task" -> assertThatThrownBy(CompletableFuture.supplyAsync(call, getPool())::join);
            default ->
                assertThatThrownBy(retrieveResponse(url).bodyToMono(String.class).toFuture()::join);
          }
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @Test
  void timeoutOfTaskWithoutWriteCommits() throws Exception {
    transactions.runGlobal(
        () -> {
          waitForTimeout(CompletableFuture.supplyAsync(release::join, getPool()), "orTimeout");
          release.complete(true);
          Applications.insertEntry(database, orderId);
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"execute", "submit", "runAsync", "@Async", "circuit breaker"})
  void exceptionAfterWriteRollsBack(String source) {
    Runnable step =
        () -> {
          Applications.insertEntry(database, orderId);
          throw new IllegalStateException("Intended failure");
        };

    assertUndone(
        () -> {
          switch (source) {
            case "execute" ->
                getPool()
                    .execute(
                        () -> {
                          // The default handler would fail whichever Awaitility wait is running.
                          Thread.currentThread().setUncaughtExceptionHandler((thread, error) -> {});
                          step.run();
                        });
            case "submit" -> assertThatThrownBy(getPool().submit(step)::get);
            case "runAsync" ->
                assertThatThrownBy(CompletableFuture.runAsync(step, getPool())::join);
            case "@Async" -> application.getBean(Tasks.class).startWithoutFuture(step);
            default ->
                runInBreaker(
                    "failing",
                    () -> {
                      step.run();
                      return "";
                    });
          }
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"wrapExecutor", "bindExecutor", "wrap", "submit"})
  void commitWaitsForTaskWithoutConsumer(String wrapper) throws Exception {
    Executor plain = task -> new Thread(task).start();

    transactions.runGlobal(
        () -> {
          switch (wrapper) {
            case "wrapExecutor" ->
                TransactionContext.wrapExecutor(plain).execute(this::debitSlowly);
            case "bindExecutor" ->
                TransactionContext.getCurrent().bindExecutor(plain).execute(this::debitSlowly);
            case "wrap" -> plain.execute(TransactionContext.wrap(this::debitSlowly));
            default -> assertThat(startSlowDebit("submit")).isNotNull();
          }
          CommitWaits.runWhenCommitWaits(() -> release.complete(true));
        });

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @Test
  void clientsCommitWaitsForTask() {
    try (GlobalTransaction transaction = beginTransaction()) {
      getPool().execute(this::debitSlowly);
      CommitWaits.runWhenCommitWaits(() -> release.complete(true));
      transaction.commit();
    }

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @Test
  void clientsAsynchronousCommitWaitsForTask() {
    try (GlobalTransaction transaction = beginTransaction()) {
      getPool().execute(this::debitSlowly);
      CompletableFuture<Void> commit = transaction.commitAsync();
      release.complete(true);
      commit.join();
    }

    Applications.waitForEntryCount(database, orderId, 1);
  }

  @Test
  void clientsCommitRefusesUnawaitedFuture() {
    try (GlobalTransaction transaction = beginTransaction()) {
      assertThat(startSlowDebit("runAsync")).isNotDone();
      CommitWaits.runWhenCommitWaits(() -> release.complete(true));
      assertThatThrownBy(transaction::commit)
          .isInstanceOf(TransactionRolledBackException.class)
          .hasMessageContaining("did not wait");
    }
  }

  @Test
  void taskThatCommitsDoesNotWaitForItself() throws Exception {
    try (GlobalTransaction transaction = beginTransaction()) {
      Runnable commit =
          () -> {
            Applications.insertEntry(database, orderId);
            transaction.commit();
          };
      getPool()
          .submit(
              () ->
                  CompletableFuture.runAsync(commit, TransactionContext.wrapExecutor(getPool()))
                      .join())
          .get();
    }

    Applications.waitForEntryCount(database, orderId, 1);
  }

  private Future<?> startSlowDebit(String source) {
    URI url = createUrl("/slow-debit/");
    return switch (source) {
      case "HttpClient" ->
          application
              .getBean(HttpClient.class)
              .sendAsync(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());
      case "WebClient" -> retrieveResponse(url).bodyToMono(String.class).toFuture();
      case "@Async stage" -> application.getBean(Tasks.class).startWithStage(this::debitSlowly);
      case "@Async future" -> application.getBean(Tasks.class).startWithFuture(this::debitSlowly);
      case "submit" -> getPool().submit(this::debitSlowly);
      case "ThreadPoolTaskExecutor", "SimpleAsyncTaskExecutor" ->
          application.getBean(source, AsyncTaskExecutor.class).submit(this::debitSlowly);
      case "wrapCallable" -> {
        FutureTask<Object> task =
            new FutureTask<>(
                TransactionContext.wrapCallable(Executors.callable(this::debitSlowly)));
        new Thread(task).start();
        yield task;
      }
      default -> {
        CompletableFuture<Void> debit = CompletableFuture.runAsync(this::debitSlowly, getPool());
        taskStart.join(); // A task whose future is already complete does not run.
        yield debit;
      }
    };
  }

  private Future<?> createAllOfAndFinishDebit(String source) {
    CompletableFuture<?> debit = (CompletableFuture<?>) startSlowDebit(source);
    CompletableFuture<?> all = CompletableFuture.allOf(debit, new CompletableFuture<>());
    release.complete(true);
    Applications.waitUntilAsserted(() -> assertThat(debit).isDone());
    return all;
  }

  /** The fallback waits without a call of {@code debit}, whose {@code isDone} may be observed. */
  private void runSlowFallback(Future<?> debit, String timeout) {
    waitForTimeout(debit, timeout);
    release.complete(true);
    waitForDebit();
    Applications.waitUntilAsserted(
        () ->
            assertThat(
                    debit instanceof CompletableFuture<?>
                        ? debit.isDone()
                        : debit.toString().contains("Completed"))
                .isTrue());
  }

  private static void waitForTimeout(Future<?> result, String timeout) {
    if (timeout.equals("get")) {
      assertThatThrownBy(() -> result.get(1, MILLISECONDS)).isInstanceOf(TimeoutException.class);
      return;
    }
    CompletableFuture<?> future = (CompletableFuture<?>) result;
    if (timeout.startsWith("slow ")) {
      assertThatThrownBy(CompletableFuture.allOf(future).orTimeout(500, MILLISECONDS)::join)
          .hasCauseInstanceOf(TimeoutException.class);
      return;
    } else if (timeout.startsWith("get ")) {
      CompletableFuture<?> stage =
          timeout.endsWith("allOf")
              ? CompletableFuture.allOf(future, new CompletableFuture<>())
              : future.thenApply(String::valueOf);
      waitForSampledTimeout(timeout.contains("beside") ? future : stage);
      return;
    }
    CompletableFuture<?> limited =
        switch (timeout) {
          case "orTimeout" -> future.orTimeout(1, MILLISECONDS);
          case "completeOnTimeout" -> future.completeOnTimeout(null, 1, MILLISECONDS);
          case "allOf" -> CompletableFuture.allOf(future).orTimeout(1, MILLISECONDS);
          case "orTimeout on a stage" ->
              future.thenApply(String::valueOf).orTimeout(1, MILLISECONDS);
          default -> future.thenApply(String::valueOf).completeOnTimeout("", 1, MILLISECONDS);
        };
    limited.handle((value, failure) -> true).join();
  }

  /** The timeout spans 100 intervals of the sampler. */
  private static void waitForSampledTimeout(Future<?> result) {
    assertThatThrownBy(() -> result.get(500, MILLISECONDS)).isInstanceOf(TimeoutException.class);
  }

  private void debitSlowly() {
    taskStart.complete(true);
    release.join();
    Applications.insertEntry(database, orderId);
  }

  /** It stands for a slow fallback. */
  private static void waitForDebit() {
    TransactionContext context = TransactionContext.getCurrent();
    Applications.waitUntilAsserted(
        () ->
            assertThat(
                    context.isRollbackOnly()
                        || CallReceipts.forContext(context).hasPreparedBranches())
                .isTrue());
  }

  private void assertUndone(Transactions.Work work) {
    transactions.assertRollback(work);
    Applications.waitForEntryCount(database, orderId, 0);
  }

  private URI createUrl(String path) {
    return URI.create(baseUrl + path + orderId);
  }

  private static WebClient.ResponseSpec retrieveResponse(URI url) {
    return application.getBean(WebClient.Builder.class).build().get().uri(url).retrieve();
  }

  private static void runInBreaker(String id, Supplier<String> supplier) {
    CircuitBreakerFactory<?, ?> factory = application.getBean(CircuitBreakerFactory.class);
    factory.create(id).run(supplier, failure -> "fallback");
  }

  private static GlobalTransaction beginTransaction() {
    return application.getBean(QuorateClient.class).begin(Applications.TIMEOUT);
  }

  private static ExecutorService getPool() {
    return application.getBean("jdkPool", ExecutorService.class);
  }
}
