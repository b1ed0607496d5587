package dev.quorate.spring;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.springframework.test.web.servlet.request.MockMvcRequestBuilders.asyncDispatch;
import static org.springframework.test.web.servlet.request.MockMvcRequestBuilders.post;
import static org.springframework.test.web.servlet.result.MockMvcResultMatchers.status;

import com.alibaba.ttl.TtlRunnable;
import com.google.common.util.concurrent.ListenableFutureTask;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.SettableFuture;
import dev.quorate.client.OutgoingCall;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.client.tcc.TccAction;
import dev.quorate.client.tcc.TccParticipant;
import io.github.resilience4j.circuitbreaker.CircuitBreakerRegistry;
import io.github.resilience4j.timelimiter.TimeLimiterConfig;
import io.github.resilience4j.timelimiter.TimeLimiterRegistry;
import jakarta.servlet.Filter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.function.Supplier;
import javax.sql.DataSource;
import org.apache.shardingsphere.infra.executor.kernel.ExecutorEngine;
import org.apache.shardingsphere.infra.executor.kernel.model.ExecutionGroup;
import org.apache.shardingsphere.infra.executor.kernel.model.ExecutionGroupContext;
import org.apache.shardingsphere.infra.executor.kernel.model.ExecutionGroupReportContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.boot.ApplicationRunner;
import org.springframework.boot.CommandLineRunner;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.sql.init.dependency.DependsOnDatabaseInitialization;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.cloud.client.circuitbreaker.CircuitBreaker;
import org.springframework.cloud.client.circuitbreaker.CircuitBreakerFactory;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.jdbc.core.JdbcTemplate;
import org.springframework.jdbc.datasource.init.DataSourceInitializer;
import org.springframework.security.config.annotation.web.builders.HttpSecurity;
import org.springframework.security.web.SecurityFilterChain;
import org.springframework.test.web.servlet.MockMvc;
import org.springframework.test.web.servlet.MvcResult;
import org.springframework.test.web.servlet.setup.MockMvcBuilders;
import org.springframework.transaction.annotation.Propagation;
import org.springframework.transaction.annotation.Transactional;
import org.springframework.transaction.event.TransactionalEventListener;
import org.springframework.web.bind.annotation.PathVariable;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.client.HttpServerErrorException;
import org.springframework.web.client.RestClient;
import org.springframework.web.context.WebApplicationContext;
import org.springframework.web.servlet.mvc.method.annotation.StreamingResponseBody;

/** Which writes have a scope in a service with the default settings. */
class ScopeTest {
  private static final String REFUSAL = "a write without a declared scope";

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static LocalJobs jobs;
  private static DataSource database;
  private static List<String> initialEntries;

  @EnableAutoConfiguration
  @Import({Transactions.class, LocalJobs.class, Entries.class, Reservation.class})
  static class Service {
    @Bean
    SecurityFilterChain filterChain(HttpSecurity http) throws Exception {
      return http.csrf(csrf -> csrf.disable()).build();
    }

    @Bean
    @LocalWrites
    CommandLineRunner commandLineRunner(DataSource source) {
      return arguments -> Applications.insertEntry(source, "command line");
    }

    @Bean
    @LocalWrites
    ApplicationRunner applicationRunner(DataSource source) {
      return arguments -> Applications.insertEntry(source, "application");
    }

    @Bean
    Executor workers() {
      return new SimpleAsyncTaskExecutor();
    }

    @Bean
    @DependsOnDatabaseInitialization
    DataSourceInitializer initializer(DataSource source) {
      DataSourceInitializer initializer = new DataSourceInitializer();
      initializer.setDataSource(source);
      initializer.setDatabasePopulator(
          connection -> {
            try (Statement statement = connection.createStatement()) {
              statement.execute("INSERT INTO entry (name) VALUES ('initial')");
            }
          });
      return initializer;
    }
  }

  @LocalWrites
  static class LocalJobs {
    public void runJob(Transactions.Work work) throws Exception {
      work.run();
    }
  }

  record EntryRequested(String name) {}

  @RestController
  static class Entries {
    @PostMapping("/undeclared/{name}")
    public void insertUndeclared(@PathVariable String name) {
      insertEntry(name);
    }

    @LocalWrites
    @Transactional
    @PostMapping("/declared/{name}")
    public void insertDeclared(@PathVariable String name) {
      insertEntry(name);
    }

    @LocalWrites
    @PostMapping("/callable/{name}")
    public Callable<String> createCallable(@PathVariable String name) {
      return createInsert(name)::get;
    }

    @LocalWrites
    @PostMapping("/stream/{name}")
    public StreamingResponseBody createStream(@PathVariable String name) {
      return output -> insertEntry(name);
    }

    @Transactional(propagation = Propagation.REQUIRES_NEW)
    public void insertIndependent(String name) {
      insertEntry(name);
    }

    @GlobalTransactional
    public void completeResultAsync(CompletableFuture<String> result, Runnable nextStep) {
      result.completeAsync(() -> "placed", Runnable::run).join();
      nextStep.run();
    }

    @GlobalTransactional
    public void completeResult(CompletableFuture<String> result, Runnable lastStep) {
      result.complete("placed");
      assertThat(result.join()).isEqualTo("placed");
      lastStep.run();
    }

    @TransactionalEventListener
    public void insertRequested(EntryRequested event) {
      insertEntry(event.name());
    }
  }

  static class Reservation implements TccAction<String, String> {
    @Override
    public String getName() {
      return "reservation";
    }

    @Override
    public String executeTry(String idempotencyKey, String request) {
      insertEntry("try " + request);
      return request;
    }

    @Override
    public void confirm(String idempotencyKey, String request, String result) {
      insertEntry("confirm " + request);
    }

    @Override
    public void cancel(String idempotencyKey, String request, String result) {
      insertEntry("cancel " + request);
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "scopes",
            "quorate.data-source.strict",
            "quorate.requires-new=independent",
            "quorate.participant-hosts=127.0.0.1",
            "resilience4j.timelimiter.configs.default.timeout-duration=60s",
            "spring.main.web-application-type=servlet");
    transactions = application.getBean(Transactions.class);
    jobs = application.getBean(LocalJobs.class);
    database = application.getBean(DataSource.class);
    initialEntries = readEntries();
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @BeforeEach
  void deleteEntries() {
    TransactionContext.runLocal(() -> new JdbcTemplate(database).update("DELETE FROM entry"));
  }

  @Test
  void writeThatLosesItsContextIsRefused() {
    FutureTask<Void> write = new FutureTask<>(() -> insertEntry("lost context"), null);

    transactions.runAndRollBack(
        () -> {
          new Thread(write).start();
          assertThatThrownBy(write::get)
              .hasMessageContainingAll(REFUSAL, "@LocalWrites", "TransactionContext.runLocal");
        });

    assertThat(readEntries()).isEmpty();
  }

  @Test
  void missingHeaderDeclaresNoScope() {
    assertThatThrownBy(() -> jobs.runJob(() -> sendRequest("/undeclared/refused")))
        .isInstanceOf(HttpServerErrorException.class);
    sendRequest("/declared/local");

    assertThat(readEntries()).containsExactly("local");
  }

  @Test
  void mockRequestHasNoScopeOfItsTest() throws Exception {
    MockMvc server =
        MockMvcBuilders.webAppContextSetup((WebApplicationContext) application)
            .addFilters(getFilter("quorateTransactionFilter"), getFilter("quorateJoinFilter"))
            .build();

    jobs.runJob(
        () -> {
          assertThatThrownBy(() -> server.perform(post("/undeclared/refused")))
              .hasMessageContaining(REFUSAL);
          server.perform(post("/declared/local"));
          MvcResult pending = server.perform(post("/callable/callable")).andReturn();
          assertThat(
                  server
                      .perform(asyncDispatch(pending))
                      .andReturn()
                      .getResponse()
                      .getContentAsString())
              .isEqualTo("callable");
        });
    transactions.runAndRollBack(
        () -> {
          try (OutgoingCall call = requireNonNull(TransactionContext.getCurrent()).beginCall()) {
            server
                .perform(
                    post("/undeclared/undone")
                        .header(TransactionContext.TRANSACTION_ID_HEADER, call.getHeaderValue()))
                .andExpect(status().isOk());
          }
        });

    assertThat(readEntries()).containsExactlyInAnyOrder("local", "callable");
  }

  @Test
  void localScopeKeepsTheBoundTransaction() {
    transactions.runAndRollBack(
        () -> {
          jobs.runJob(() -> insertEntry("annotation"));
          TransactionContext.runLocal(() -> insertEntry("call"));
          sendRequest("/declared/handler");
        });

    assertThat(readEntries()).isEmpty();
  }

  @Test
  void localScopeResumesAfterTransactionAndEndsWithItsMethod() {
    assertThatThrownBy(
            () ->
                jobs.runJob(
                    () -> {
                      transactions.runAndRollBack(() -> insertEntry("undone"));
                      insertEntry("local");
                      throw new Transactions.IntendedFailure();
                    }))
        .isInstanceOf(Transactions.IntendedFailure.class);

    assertThatThrownBy(() -> insertEntry("refused")).hasMessageContaining(REFUSAL);
    assertThat(readEntries()).containsExactly("local");
  }

  @Test
  void suspensionsAreLocalScopes() {
    transactions.runAndRollBack(
        () -> {
          transactions.runOutside(() -> insertEntry("not supported"));
          application.getBean(Entries.class).insertIndependent("independent");
        });

    assertThat(readEntries()).containsExactlyInAnyOrder("not supported", "independent");
  }

  @Test
  void callbacksAreLocalScopes() throws Exception {
    TccParticipant participant = application.getBean(TccParticipant.class);
    Reservation action = application.getBean(Reservation.class);

    transactions.runGlobal(
        () -> {
          participant.executeTry(action, "first");
          application.publishEvent(new EntryRequested("listener"));
        });
    transactions.runAndRollBack(() -> participant.executeTry(action, "second"));

    Applications.waitUntilAsserted(
        () ->
            assertThat(readEntries())
                .containsExactlyInAnyOrder(
                    "try first", "confirm first", "listener", "try second", "cancel second"));
  }

  @Test
  void initializerAndDeclaredRunnersHaveLocalScope() {
    assertThat(initialEntries).containsExactlyInAnyOrder("initial", "command line", "application");
  }

  @Test
  void returnedLambdaHasTheScopeOfItsHandler() {
    sendRequest("/callable/callable");
    sendRequest("/stream/stream");
    transactions.runAndRollBack(() -> sendRequest("/callable/undone"));

    assertThat(readEntries()).containsExactlyInAnyOrder("callable", "stream");
  }

  @Test
  void lambdaThatIsReturnedInTransactionHasNoLocalScope() {
    transactions.runAndRollBack(
        () -> {
          FutureTask<String> write =
              new FutureTask<>(application.getBean(Entries.class).createCallable("lost context"));
          new Thread(write).start();
          assertThatThrownBy(write::get).hasMessageContaining(REFUSAL);
        });

    assertThat(readEntries()).isEmpty();
  }

  @Test
  void refusalNamesTheTableAndTheRemedyForLibraries() {
    assertThatThrownBy(() -> insertEntry("refused"))
        .rootCause()
        .hasMessageContainingAll("entry)", "excluded-tables");
  }

  @ParameterizedTest
  @ValueSource(strings = {"executor", "circuit breaker", "ShardingSphere"})
  void taskHasTheScopeOfItsSubmitter(String framework) throws Exception {
    transactions.runGlobal(() -> insertOnOtherThread(framework, "committed"));
    transactions.runAndRollBack(() -> insertOnOtherThread(framework, "undone"));
    jobs.runJob(() -> insertOnOtherThread(framework, "local"));
    assertThatThrownBy(() -> insertOnOtherThread(framework, "refused"))
        .hasStackTraceContaining(REFUSAL);

    assertThat(readEntries()).containsExactlyInAnyOrder("committed", "local");
  }

  @Test
  void transmittableTaskOutsideShardingSphereHasNoScope() throws Exception {
    FutureTask<Void> write = new FutureTask<>(() -> insertEntry("refused"), null);

    jobs.runJob(() -> new Thread(TtlRunnable.get(write)).start());

    assertThatThrownBy(write::get).hasMessageContaining(REFUSAL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CompletableFuture",
        "SettableFuture",
        "ListenableFutureTask",
        "SequentialExecutor"
      })
  void callbackHasNoScopeOfTheCompletingThread(String source) throws Exception {
    FutureTask<Void> firstWrite = new FutureTask<>(() -> insertEntry("global"), null);
    FutureTask<Void> secondWrite = new FutureTask<>(() -> insertEntry("local"), null);

    transactions.assertRollback(registerCallback(source, firstWrite)::run);
    jobs.runJob(registerCallback(source, secondWrite)::run);
    jobs.runJob(
        registerCallback(source, () -> TransactionContext.runLocal(() -> insertEntry("declared")))
            ::run);

    assertThatThrownBy(firstWrite::get).hasMessageContaining("dependent stage");
    assertThatThrownBy(secondWrite::get).hasMessageContaining(REFUSAL);
    assertThat(readEntries()).containsExactly("declared");
  }

  @Test
  void asynchronousStageHasNoLocalScopeOfTheCompletingThread() throws Exception {
    CompletableFuture<String> shared = new CompletableFuture<>();
    CompletableFuture<Void> write = shared.thenAcceptAsync(ScopeTest::insertEntry, getWorkers());

    jobs.runJob(() -> shared.complete("refused"));

    assertThatThrownBy(write::join).hasMessageContaining(REFUSAL);
  }

  @Test
  void declaredMethodAcceptsCallerThatHasLostItsTransaction() {
    Entries entries = application.getBean(Entries.class);

    transactions.runAndRollBack(
        () -> {
          Thread writer = new Thread(() -> entries.insertDeclared("local"));
          writer.start();
          writer.join();
        });

    assertThat(readEntries()).containsExactly("local");
  }

  @Test
  @ExpectedToFail(
      value = "An unwrapped thread makes the same calls as a job or a listener",
      withExceptions = AssertionError.class)
  void requiredMethodOnUnwrappedThreadDoesNotSurviveTheRollback() {
    transactions.runAndRollBack(
        () -> {
          Thread writer =
              new Thread(
                  new FutureTask<Boolean>(
                      () -> {
                        transactions.runGlobal(() -> insertEntry("lost"));
                        return true;
                      }));
          writer.start();
          writer.join();
        });

    assertThat(readEntries()).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A plain future does not record which transaction has completed it",
      withExceptions = AssertionError.class)
  void capturedFutureGetsNoValueOfARolledBackTransaction() {
    CompletableFuture<String> result = new CompletableFuture<>();

    transactions.runAndRollBack(() -> result.complete("placed"));

    assertThat(result.isDone() && !result.isCompletedExceptionally()).isFalse();
  }

  @Test
  void taskOfCommonPoolIsNoEntryPoint() throws Exception {
    Entries entries = application.getBean(Entries.class);
    Transactions.Work global = () -> transactions.runGlobal(() -> insertEntry("global"));

    assertThat(runOnCommonPool(() -> entries.insertDeclared("lost"))).hasMessageContaining(REFUSAL);
    assertThat(runOnCommonPool(global)).hasMessageContaining("common pool");
    assertThat(runOnCommonPool(() -> TransactionContext.runLocal(global::run))).isNull();

    assertThat(readEntries()).containsExactly("global");
  }

  /** A thread that joins the task's own future may run the task. */
  private static Throwable runOnCommonPool(Transactions.Work work) throws Exception {
    FutureTask<Throwable> task = new FutureTask<>(() -> catchThrowable(work::run));
    var unused = CompletableFuture.runAsync(task);
    return task.get();
  }

  @Test
  void futureArgumentGetsItsValueAtTheCommit() throws Exception {
    Entries entries = application.getBean(Entries.class);
    CompletableFuture<String> result = new CompletableFuture<>();

    assertThatThrownBy(
            () ->
                entries.completeResult(
                    result, () -> TransactionContext.getCurrent().markRollbackOnly()))
        .isInstanceOf(TransactionRolledBackException.class);
    entries.completeResult(result, () -> assertThat(result).isNotDone());

    assertThat(result).isCompletedWithValue("placed");
  }

  @Test
  void futureArgumentGetsAnAsynchronousValueAtTheCommit() {
    CompletableFuture<String> result = new CompletableFuture<>();

    application
        .getBean(Entries.class)
        .completeResultAsync(result, () -> assertThat(result).isNotDone());

    assertThat(result).isCompletedWithValue("placed");
  }

  @Test
  void plainCallbackRunsInTheScopeOfItsCallerUnlessWrapped() {
    List<Runnable> callbacks = new ArrayList<>();
    TransactionContext.runLocal(
        () -> {
          callbacks.add(() -> insertEntry("plain"));
          callbacks.add(TransactionContext.wrap(() -> insertEntry("wrapped")));
        });

    transactions.runAndRollBack(() -> callbacks.forEach(Runnable::run));

    assertThat(readEntries()).containsExactly("wrapped");
  }

  @Test
  void openCircuitBreakerRollsBackDespiteFallback() {
    application
        .getBean(CircuitBreakerRegistry.class)
        .circuitBreaker("open")
        .transitionToForcedOpenState();

    transactions.assertRollback(
        () -> {
          insertEntry("order");
          createBreaker("open").run(createInsert("debit"), failure -> "fallback");
        });

    assertThat(readEntries()).isEmpty();
  }

  @Test
  void circuitBreakerTimeoutRollsBackDespiteFallback() {
    application
        .getBean(TimeLimiterRegistry.class)
        .timeLimiter(
            "slow", TimeLimiterConfig.custom().timeoutDuration(Duration.ofMillis(50)).build());
    CompletableFuture<String> response = new CompletableFuture<>();

    try {
      transactions.assertRollback(
          () -> createBreaker("slow").run(response::join, failure -> "fallback"));
    } finally {
      response.complete("late");
    }
  }

  @Test
  void fallbackAfterExceptionOfSupplierCommits() throws Exception {
    Supplier<String> supplier =
        () -> {
          throw new IllegalStateException("Intended failure");
        };

    transactions.runGlobal(
        () -> createBreaker("failing").run(supplier, failure -> createInsert("fallback").get()));

    assertThat(readEntries()).containsExactly("fallback");
  }

  /** Returns the action that runs {@code callback} on the calling thread. */
  private static Runnable registerCallback(String source, Runnable callback) {
    return switch (source) {
      case "CompletableFuture" -> {
        CompletableFuture<String> future = new CompletableFuture<>();
        var unused = future.thenRun(callback);
        yield () -> future.complete("");
      }
      case "SettableFuture" -> {
        SettableFuture<String> future = SettableFuture.create();
        future.addListener(callback, Runnable::run);
        yield () -> future.set("");
      }
      case "ListenableFutureTask" -> {
        ListenableFutureTask<String> task = ListenableFutureTask.create(() -> "");
        task.addListener(callback, Runnable::run);
        yield task;
      }
      default -> {
        List<Runnable> queueWorkers = new ArrayList<>();
        MoreExecutors.newSequentialExecutor(queueWorkers::add).execute(callback);
        yield queueWorkers.get(0);
      }
    };
  }

  private static void insertOnOtherThread(String framework, String name) throws SQLException {
    switch (framework) {
      case "executor" -> CompletableFuture.supplyAsync(createInsert(name), getWorkers()).join();
      case "circuit breaker" -> createBreaker("closed").run(createInsert(name));
      default -> {
        // The engine runs the first group on the calling thread.
        List<ExecutionGroup<String>> groups =
            List.of(new ExecutionGroup<>(List.of()), new ExecutionGroup<>(List.of(name)));
        try (ExecutorEngine engine = ExecutorEngine.createExecutorEngineWithSize(1)) {
          engine.execute(
              new ExecutionGroupContext<>(groups, new ExecutionGroupReportContext("1", "shop")),
              null,
              (names, isCallingThread, processId) -> {
                names.forEach(ScopeTest::insertEntry);
                return names;
              },
              false);
        }
      }
    }
  }

  private static Filter getFilter(String beanName) {
    return requireNonNull(application.getBean(beanName, FilterRegistrationBean.class).getFilter());
  }

  private static Executor getWorkers() {
    return application.getBean("workers", Executor.class);
  }

  private static CircuitBreaker createBreaker(String id) {
    return application.getBean(CircuitBreakerFactory.class).create(id);
  }

  private static Supplier<String> createInsert(String name) {
    return () -> {
      insertEntry(name);
      return name;
    };
  }

  private static void sendRequest(String path) {
    RestClient client = application.getBean(RestClient.Builder.class).build();
    client.post().uri(Applications.getBaseUrl(application) + path).retrieve().toBodilessEntity();
  }

  private static void insertEntry(String name) {
    Applications.insertEntry(database, name);
  }

  private static List<String> readEntries() {
    return Applications.readSettledEntries(database);
  }
}
