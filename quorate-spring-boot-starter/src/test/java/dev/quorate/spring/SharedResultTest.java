package dev.quorate.spring;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.OutcomeUnknownException;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.TransactionRolledBackException;
import dev.quorate.spring.async.IndependentResult;
import dev.quorate.spring.async.TransactionalDeferredResult;
import dev.quorate.spring.async.TransactionalFuture;
import dev.quorate.spring.internal.context.DecisionListeners;
import dev.quorate.spring.internal.context.TransactionOutcome;
import jakarta.servlet.Filter;
import jakarta.servlet.http.HttpServletRequest;
import jakarta.servlet.http.HttpServletResponse;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.aopalliance.intercept.MethodInterceptor;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.aop.framework.ProxyFactory;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.boot.web.servlet.FilterRegistrationBean;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.core.Ordered;
import org.springframework.http.ResponseEntity;
import org.springframework.stereotype.Component;
import org.springframework.util.function.ThrowingConsumer;
import org.springframework.web.bind.annotation.ExceptionHandler;
import org.springframework.web.bind.annotation.RequestMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.context.request.RequestContextHolder;
import org.springframework.web.context.request.ServletRequestAttributes;
import org.springframework.web.context.request.async.DeferredResult;

/** A transaction completes a handler's result that it takes from a bean, not from an argument. */
@SuppressWarnings("FutureReturnValueIgnored") // Spring MVC reads the future of a Handler.
class SharedResultTest {
  private static final String BODY = "done";

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static Registry registry;

  /** Its threads belong to no request. */
  private static ExecutorService workers;

  private static volatile Handler handler;
  private static volatile CountDownLatch handlerReturn;

  interface Handler {
    Object handleRequest(HttpServletResponse response) throws Exception;
  }

  static final class Job {
    final DeferredResult<String> result = new TransactionalDeferredResult<>();
    final CompletableFuture<String> future = new TransactionalFuture<>();
    final CountDownLatch completion = new CountDownLatch(1);

    /** Reports a failure of {@code transaction}, as a worker does. An earlier value would win. */
    void runTransaction(Transactions.Work transaction) {
      try {
        transaction.run();
      } catch (Exception failure) {
        result.setErrorResult(failure);
        future.completeExceptionally(failure);
      }
    }

    void completeResults() {
      result.setResult(BODY);
      future.complete(BODY);
      completion.countDown();
    }
  }

  @Component
  static class Registry {
    final Map<String, List<Job>> jobsByName = new ConcurrentHashMap<>();

    Job addJob(String name) {
      Job job = new Job();
      jobsByName.put(name, List.of(job));
      return job;
    }

    Job completeJob(String name) {
      Job job = requireNonNull(jobsByName.remove(name)).get(0);
      job.completeResults();
      return job;
    }
  }

  @EnableAutoConfiguration
  @Import({Registry.class, Transactions.class, WebSecurity.class})
  @RestController
  static class Service {
    @Bean
    HttpClient httpClient() {
      return HttpClient.newHttpClient();
    }

    @Bean
    FilterRegistrationBean<Filter> handlerReturnObserver() {
      Filter filter =
          (request, response, chain) -> {
            CountDownLatch latch = handlerReturn;
            chain.doFilter(request, response);
            latch.countDown();
          };
      FilterRegistrationBean<Filter> registration = new FilterRegistrationBean<>(filter);
      registration.setOrder(Ordered.HIGHEST_PRECEDENCE);
      return registration;
    }

    @RequestMapping("/result")
    Object returnResult(HttpServletResponse response) throws Exception {
      return handler.handleRequest(response);
    }

    @IndependentResult
    @RequestMapping("/independent")
    Object returnIndependentResult(HttpServletResponse response) throws Exception {
      return handler.handleRequest(response);
    }

    @ExceptionHandler({Transactions.IntendedFailure.class, TransactionRolledBackException.class})
    ResponseEntity<Void> reportRollback() {
      return ResponseEntity.internalServerError().build();
    }

    @RequestMapping("/output")
    void writeOutput(HttpServletResponse response) throws Exception {
      handler.handleRequest(response);
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "shared-result",
            "spring.main.web-application-type=servlet",
            "quorate.participant-hosts=127.0.0.1");
    transactions = application.getBean(Transactions.class);
    registry = application.getBean(Registry.class);
    workers = Executors.newCachedThreadPool(task -> new Thread(null, task, "worker", 0, false));
  }

  @AfterAll
  static void stopService() {
    workers.shutdownNow();
    application.close();
  }

  @ParameterizedTest
  @CsvSource({
    "result, handler, decided",
    "result, worker, decided",
    "result, worker, undecided",
    "result, worker, late",
    "future, handler, decided",
    "future, worker, decided",
    "future, worker, undecided",
    "future, worker, late",
    "stage, handler, decided",
    "stage, task, decided",
    "stage, task, undecided",
    "stage, worker, undecided",
    "stage, worker, late",
    "async-stage, common-pool, late",
    "async-stage, task, late",
    "async-stage, thread, late",
  })
  void resultFollowsTheTransactionThatCompletesIt(String kind, String thread, String timing)
      throws Exception {
    for (String outcome : List.of("commit", "rollback", "inner-commit", "inner-rollback")) {
      HttpResponse<String> response =
          fetchResponse("result", createHandler(kind, thread, timing, outcome));

      assertThat(response.statusCode() + response.body())
          .as(outcome)
          .isEqualTo(outcome.endsWith("commit") ? 200 + BODY : "500");
    }
  }

  @ParameterizedTest
  @CsvSource({"result, decided", "result, late", "future, undecided", "future, late"})
  void participantFailsIfItsResultIsSetInAnotherTransactionThatRollsBack(String kind, String timing)
      throws Exception {
    transactions.runGlobal(
        () -> fetchResponse("result", createHandler(kind, "worker", timing, "commit")));
    transactions.assertRollback(
        () -> fetchResponse("result", createHandler(kind, "worker", timing, "rollback")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"result", "future", "stage"})
  void participantDoesNotWaitForItsOwnTransaction(String kind) throws Exception {
    Handler completingHandler =
        unused -> {
          Job job = new Job();
          application
              .getBean("applicationTaskExecutor", Executor.class)
              .execute(job::completeResults);
          return selectResult(job, kind);
        };

    transactions.runGlobal(
        () -> assertThat(fetchResponse("result", completingHandler).body()).isEqualTo(BODY));
  }

  @ParameterizedTest
  @ValueSource(strings = {"result", "future", "stage"})
  void participantRefusesSharedResultThatWaitsForItsOwnTransaction(String kind) {
    Job job = new Job();

    transactions.assertRollback(
        () -> {
          job.completeResults();
          assertThat(fetchResponse("result", unused -> selectResult(job, kind)).statusCode())
              .isEqualTo(500);
          assertThat(TransactionContext.getCurrent().getRemainingTime()).isPositive();
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"result", "future", "stage"})
  void resultOfUndecidedCallIsRefusedForAnotherRequest(String kind) throws Exception {
    AtomicReference<Job> job = new AtomicReference<>();
    Handler sharingHandler =
        unused -> {
          registry.addJob("job");
          job.set(registry.completeJob("job"));
          return BODY;
        };
    transactions.runAndRollBack(() -> fetchResponse("result", sharingHandler));

    assertThat(
            fetchResponse("result", unused -> selectResult(requireNonNull(job.get()), kind))
                .statusCode())
        .isEqualTo(500);
  }

  @Test
  void resultThatParticipantSetsForAnotherRequestFollowsTheCallersOutcome() throws Exception {
    Job job = new Job();
    Future<HttpResponse<String>> response = startRequest(job.future);

    transactions.runAndRollBack(
        () -> fetchResponse("result", unused -> job.future.complete("undone")));
    transactions.runGlobal(
        () -> {
          fetchResponse("result", unused -> job.future.complete(BODY));
          assertThat(job.future.isDone()).isFalse();
        });

    assertThat(response.get().body()).isEqualTo(BODY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"result", "future", "async-stage"})
  void committedRetryCompletesTheResultOfItsEarlierAttempt(String kind) throws Exception {
    Job job = new Job();
    Future<HttpResponse<String>> response = startRequest(selectResult(job, kind));
    Transactions.Work otherCompletion =
        () -> {
          job.result.setResult("other");
          job.future.complete("other");
        };

    transactions.runAndRollBack(otherCompletion);
    transactions.runGlobal(
        () -> {
          job.completeResults();
          otherCompletion.run();
        });

    assertThat(response.get().body()).isEqualTo(BODY);
  }

  @Test
  void unreportedRollbackEndsWithTheTimeoutCallback() throws Exception {
    DeferredResult<String> result = new TransactionalDeferredResult<>(1L);
    result.onTimeout(() -> result.setResult("timeout"));
    transactions.runAndRollBack(() -> result.setResult(BODY));

    assertThat(fetchResponse("result", unused -> result).body()).isEqualTo("timeout");
  }

  @Test
  void transactionCannotWaitForFutureThatItCompletes() throws Exception {
    Job job = new Job();

    transactions.runGlobal(
        () -> {
          Thread waiter = Thread.currentThread();
          application
              .getBean("applicationTaskExecutor", Executor.class)
              .execute(
                  () -> {
                    Applications.waitUntilAsserted(
                        () ->
                            assertThat(String.valueOf(LockSupport.getBlocker(waiter)))
                                .contains("Signaller"));
                    job.completeResults();
                  });
          assertThatThrownBy(job.future.thenApply(String::trim)::join)
              .hasMessageContaining("cannot wait");
          assertThatThrownBy(job.future::get).hasMessageContaining("cannot wait");
          assertThatThrownBy(() -> job.future.get(1, TimeUnit.HOURS))
              .hasMessageContaining("cannot wait");
        });

    assertThat(job.future.join()).isEqualTo(BODY);
  }

  @Test
  void indirectWaitForOwnCompletionEndsAfterTheTransactionTimeout() {
    Job job = new Job();
    Callable<Throwable> waiter =
        () ->
            catchThrowable(
                () ->
                    transactions.runWithShortTimeout(
                        () -> {
                          job.completeResults();
                          CompletableFuture.allOf(job.future).join();
                        }));

    assertThat(workers.submit(waiter))
        .succeedsWithin(20, TimeUnit.SECONDS)
        .asString()
        .contains("allOf");
    transactions.assertRollback(() -> assertThat(job.future.complete(BODY)).isFalse());
  }

  @ParameterizedTest
  @ValueSource(strings = {"result", "future"})
  void handlerCompletesItsOwnResultAfterTheCommitWithoutScope(String kind) throws Exception {
    Handler committingHandler =
        unused -> {
          Job job = new Job();
          transactions.runGlobal(() -> {});
          job.completeResults();
          return selectResult(job, kind);
        };

    assertThat(fetchResponse("result", committingHandler).body()).isEqualTo(BODY);
  }

  @Test
  void handlerNeedsScopeForResultOfAnotherRequest() throws Exception {
    fetchResponse("result", unused -> registry.addJob("job").future.isDone());

    assertThat(
            fetchResponse(
                    "result",
                    unused -> String.valueOf(catchThrowable(() -> registry.completeJob("job"))))
                .body())
        .contains("TransactionContext.runLocal");
  }

  @ParameterizedTest
  @ValueSource(strings = {"result", "future"})
  void refusedCompletionDoesNotReplaceValueOfUndecidedTransaction(String kind) throws Exception {
    Job job = new Job();
    Future<HttpResponse<String>> response = startRequest(selectResult(job, kind));

    transactions.runGlobal(
        () -> {
          job.completeResults();
          assertRefusalOnWorker(job, kind);
        });

    assertThat(response.get().body()).isEqualTo(BODY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"result", "future"})
  void transactionThatCompletesRefusedResultRollsBack(String kind) {
    Job job = new Job();
    assertRefusalOnWorker(job, kind);

    transactions.assertRollback(job::completeResults);
  }

  /** A worker after its commit equals one that has lost a transaction which then rolls back. */
  @ParameterizedTest
  @ValueSource(strings = {"result", "future", "stage"})
  void completionAfterTheCommitWithoutScopeReportsUnknownOutcome(String kind) throws Exception {
    Job job = new Job();
    Transactions.Work steps =
        () -> {
          transactions.runGlobal(() -> {});
          job.completeResults();
        };
    workers.submit(() -> job.runTransaction(steps)).get();

    assertUnknownOutcome(fetchResponse("result", unused -> selectResult(job, kind)));
  }

  @Test
  void unhandledUnknownOutcomeDiffersFromFailure() throws Exception {
    OutcomeUnknownException unknown = new OutcomeUnknownException("No decision has arrived");

    assertUnknownOutcome(
        fetchResponse("result", unused -> CompletableFuture.failedFuture(unknown).get()));
    assertThat(
            fetchResponse(
                    "result",
                    unused -> CompletableFuture.failedFuture(new IllegalStateException()).get())
                .statusCode())
        .isEqualTo(500);
    assertThat(application.getBean(QuorateClient.class).queryOutcome(unknown.getTransactionId()))
        .isEqualTo(Outcome.EXPIRED);
  }

  @ParameterizedTest
  @CsvSource({"UNDECIDED, 504", "ROLLED_BACK, 500", "COMMITTED, 200"})
  void servletCompletionReportsTheKnownOutcome(Outcome outcome, int expectedStatus)
      throws Exception {
    Handler completingHandler =
        response -> {
          HttpServletRequest request =
              ((ServletRequestAttributes) RequestContextHolder.currentRequestAttributes())
                  .getRequest();
          try (GlobalTransaction transaction =
              application.getBean(QuorateClient.class).begin(Applications.TIMEOUT)) {
            DecisionListeners listeners =
                DecisionListeners.attachToInitiator(transaction.getContext());
            request.startAsync().complete();
            listeners.notifyListeners(outcome);
          }
          return BODY;
        };

    assertThat(fetchResponse("output", completingHandler).statusCode()).isEqualTo(expectedStatus);
  }

  private static void assertUnknownOutcome(HttpResponse<String> response) {
    assertThat(response.statusCode()).isEqualTo(504);
    assertThat(response.headers().firstValue("Quorate-Outcome")).hasValue("unknown");
  }

  private static void assertRefusalOnWorker(Job job, String kind) {
    Callable<Boolean> completion =
        () -> kind.equals("result") ? job.result.setResult("other") : job.future.complete("other");
    assertThatThrownBy(workers.submit(completion)::get)
        .hasMessageContaining("TransactionContext.runLocal");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void valueFollowsTheLoggedDecisionAfterUnknownOutcome(boolean commits) throws Exception {
    QuorateClient client = application.getBean(QuorateClient.class);
    Job job = new Job();

    try (GlobalTransaction transaction = client.begin(Applications.TIMEOUT)) {
      completeWithUnknownOutcome(client, transaction, job);
      assertThat(job.future).isNotDone();
      if (commits) {
        transaction.commit();
      }
    }
    transactions.runGlobal(() -> job.future.complete("retry"));

    assertThat(job.future).succeedsWithin(Applications.TIMEOUT).isEqualTo(commits ? BODY : "retry");
  }

  @Test
  void expiredOutcomeFailsTheResult() {
    MethodInterceptor expiredQuery = call -> CompletableFuture.completedFuture(Outcome.EXPIRED);
    Job job = new Job();

    try (GlobalTransaction transaction =
        application.getBean(QuorateClient.class).begin(Applications.TIMEOUT)) {
      completeWithUnknownOutcome(
          ProxyFactory.getProxy(QuorateClient.class, expiredQuery), transaction, job);
    }

    assertThatThrownBy(() -> job.future.get(20, TimeUnit.SECONDS))
        .hasCauseInstanceOf(OutcomeUnknownException.class);
  }

  private static void completeWithUnknownOutcome(
      QuorateClient client, GlobalTransaction transaction, Job job) {
    TransactionOutcome outcome =
        TransactionOutcome.attachToInitiator(client, transaction.getContext());
    job.completeResults();
    outcome.reportOutcome(Outcome.UNDECIDED);
  }

  @Test
  void asynchronousCompletionBelongsToTheCallersTransaction() throws Exception {
    TransactionalFuture<String> future = new TransactionalFuture<>();
    Executor otherThread = task -> CompletableFuture.runAsync(task, workers).join();

    transactions.runAndRollBack(() -> future.completeAsync(() -> "undone", otherThread));
    future.completeAsync(() -> BODY, otherThread);

    assertThat(future.get()).isEqualTo(BODY);
  }

  @Test
  void completionInProgrammaticTransactionIsRefused() {
    Job job = new Job();

    try (GlobalTransaction transaction =
        application.getBean(QuorateClient.class).begin(Applications.TIMEOUT)) {
      assertThatThrownBy(() -> job.future.complete(BODY))
          .hasMessageContaining("Use @GlobalTransactional");
      assertThatThrownBy(transaction::commit).isInstanceOf(TransactionRolledBackException.class);
    }
    assertThat(job.future).isCompletedExceptionally();
  }

  @ParameterizedTest
  @ValueSource(strings = {"result", "future", "stage"})
  void unrelatedResultIsSentWhileTransactionIsUndecided(String kind) {
    registry.addJob("unrelated");
    registry.addJob("job");

    transactions.runAndRollBack(
        () -> {
          registry.completeJob("job");
          Callable<HttpResponse<String>> request =
              () ->
                  fetchResponse(
                      "result",
                      unused ->
                          selectResult(
                              TransactionContext.callLocal(() -> registry.completeJob("unrelated")),
                              kind));
          assertThat(workers.submit(request).get().body()).isEqualTo(BODY);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"commit", "rollback"})
  void combinedStageFollowsEachTransaction(String firstOutcome) throws Exception {
    Handler combiningHandler =
        unused -> {
          Job first = registry.addJob("first");
          Job second = registry.addJob("second");
          Transactions.Work steps =
              () -> {
                waitForLatch(handlerReturn);
                first.runTransaction(
                    () -> runTransaction(() -> registry.completeJob("first"), firstOutcome));
                transactions.runGlobal(() -> registry.completeJob("second"));
              };
          application
              .getBean("applicationTaskExecutor", Executor.class)
              .execute(() -> assertThatCode(steps::run).doesNotThrowAnyException());
          return first.future.thenCombine(second.future, String::concat);
        };

    assertThat(fetchResponse("result", combiningHandler).statusCode())
        .isEqualTo(firstOutcome.equals("commit") ? 200 : 500);
  }

  @Test
  void equalResultsFollowTheirOwnTransactions() throws Exception {
    final class EqualResult extends TransactionalDeferredResult<String> {
      @Override
      public boolean equals(@Nullable Object other) {
        return other instanceof EqualResult;
      }

      @Override
      public int hashCode() {
        return 0;
      }
    }
    EqualResult committed = new EqualResult();
    EqualResult undone = new EqualResult();

    transactions.runGlobal(() -> committed.setResult(BODY));
    undone.setErrorResult(
        catchThrowable(() -> transactions.runAndFail(() -> undone.setResult(BODY))));

    assertThat(fetchResponse("result", unused -> undone).statusCode()).isEqualTo(500);
    assertThat(fetchResponse("result", unused -> committed).statusCode()).isEqualTo(200);
  }

  @Test
  void transactionThatOnlyWaitsForFutureDoesNotDecideTheResult() throws Exception {
    assertWaiterDoesNotDecideResult(
        (waiter, waitEnd) -> {
          // The waiter's state changes when it pauses in a callback.
          while (waitEnd.getCount() > 0 && waiter.getState() != Thread.State.TIMED_WAITING) {
            Thread.onSpinWait();
          }
        });
  }

  @Test
  void transactionThatWaitsBehindSlowStageDoesNotDecideTheResult() throws Exception {
    assertWaiterDoesNotDecideResult(
        (waiter, waitEnd) ->
            assertThatCode(() -> waitForLatch(waitEnd)).doesNotThrowAnyException());
  }

  /** The completing thread runs {@code stage}, given the waiter and the end of its wait. */
  private void assertWaiterDoesNotDecideResult(BiConsumer<Thread, CountDownLatch> stage)
      throws Exception {
    Handler waitingHandler =
        unused -> {
          CompletableFuture<String> input = new CompletableFuture<>();
          CountDownLatch waitEnd = new CountDownLatch(1);
          Thread waiter = Thread.currentThread();
          Callable<Boolean> completion =
              () -> {
                Applications.waitUntilAsserted(
                    () ->
                        assertThat(String.valueOf(LockSupport.getBlocker(waiter)))
                            .contains("Signaller"));
                return input.complete(BODY);
              };
          transactions.runAndRollBack(
              () -> {
                addCompleterStage(input, () -> stage.accept(waiter, waitEnd));
                Future<Boolean> task = workers.submit(completion);
                input.join();
                waitEnd.countDown();
                task.get();
              });
          return input.thenApply(String::trim);
        };

    assertThat(fetchResponse("independent", waitingHandler).body()).isEqualTo(BODY);
  }

  /**
   * Makes the completing thread start {@code stage} before the calling thread, which must then join
   * {@code future}, runs an earlier callback. Both threads take callbacks from one stack, so the
   * calling thread can take the first copy, and then blocks until the other takes the second.
   */
  private static void addCompleterStage(CompletableFuture<?> future, Runnable stage) {
    Thread waiter = Thread.currentThread();
    Semaphore stageStart = new Semaphore(0);
    Runnable callback =
        () -> {
          if (Thread.currentThread().equals(waiter)) {
            stageStart.acquireUninterruptibly();
          } else {
            stageStart.release();
            stage.run();
          }
        };
    future.thenRun(callback);
    future.thenRun(callback);
  }

  @ParameterizedTest
  @CsvSource({
    "future, before-rollback",
    "future, after-rollback",
    "future, after-error",
    "stage, before-rollback",
    "stage, after-rollback",
    "stage, after-error",
  })
  void futureThatOwnTaskCompletesFollowsTheOutcome(String kind, String timing) throws Exception {
    CountDownLatch taskRelease = new CountDownLatch(1);
    CountDownLatch taskEnd = new CountDownLatch(1);
    ThrowingConsumer<String> releaseTaskAt =
        phase -> {
          if (phase.equals(timing)) {
            taskRelease.countDown();
            waitForLatch(taskEnd);
          }
        };
    Handler completingHandler =
        unused -> {
          Job job = new Job();
          Runnable task =
              () -> {
                assertThatCode(() -> waitForLatch(taskRelease)).doesNotThrowAnyException();
                job.completeResults();
                taskEnd.countDown();
              };
          Transactions.Work submission =
              () -> {
                // Sends the deferred begin. Without it, completeResults throws after the rollback.
                var unusedId = TransactionContext.getCurrent().getTransactionId();
                application.getBean("applicationTaskExecutor", Executor.class).execute(task);
                releaseTaskAt.accept("before-rollback");
              };
          job.runTransaction(
              () -> {
                try {
                  transactions.runAndFail(submission);
                } finally {
                  releaseTaskAt.accept("after-rollback");
                }
              });
          releaseTaskAt.accept("after-error");
          return selectResult(job, kind);
        };

    assertThat(fetchResponse("result", completingHandler).statusCode()).isEqualTo(500);
    // A timeout of waitForLatch in the handler also gives status 500.
    assertThat(taskEnd.getCount()).as("count of taskEnd").isZero();
  }

  @Test
  void waitingTransactionRunsNoStage() throws Exception {
    TransactionalFuture<String> input = new TransactionalFuture<>();
    CompletableFuture<Boolean> hasStageTransaction =
        input.thenApply(value -> TransactionContext.getCurrent() != null);
    CountDownLatch waitEnd = new CountDownLatch(1);
    Thread waiter = Thread.currentThread();
    addCompleterStage(
        input, () -> assertThatCode(() -> waitForLatch(waitEnd)).doesNotThrowAnyException());

    transactions.runAndRollBack(
        () -> {
          workers.submit(
              () -> {
                Applications.waitUntilAsserted(
                    () ->
                        assertThat(String.valueOf(LockSupport.getBlocker(waiter)))
                            .contains("Signaller"));
                return TransactionContext.callLocal(() -> input.complete(BODY));
              });
          input.join();
          waitEnd.countDown();
        });

    assertThat(hasStageTransaction.get()).isFalse();
  }

  @Test
  void fallbackAfterRollbackIsSent() throws Exception {
    Handler fallbackHandler =
        unused -> {
          Job job = registry.addJob("job");
          transactions.runAndRollBack(
              () -> job.future.completeExceptionally(new IllegalStateException()));
          return job.future.exceptionally(failure -> BODY);
        };

    assertThat(fetchResponse("result", fallbackHandler).body()).isEqualTo(BODY);
  }

  @ParameterizedTest
  @ValueSource(strings = {"result", "future"})
  void timeoutResultIsSentWhileTransactionIsUndecided(String kind) {
    CompletableFuture<String> future = new TransactionalFuture<>();
    Object result =
        kind.equals("result") ? new TransactionalDeferredResult<String>(1L, BODY) : future;

    transactions.runAndRollBack(
        () -> {
          Future<HttpResponse<String>> response = startRequest(result);
          future.completeOnTimeout(BODY, 1, TimeUnit.MILLISECONDS);
          assertThat(response.get().body()).isEqualTo(BODY);
        });
  }

  @ParameterizedTest
  @CsvSource({"result, true", "result, false", "future, true", "future, false"})
  void completionOnThreadWithoutScopeIsRefused(String kind, boolean isLate) throws Exception {
    Job job = new Job();
    Callable<Boolean> completion =
        () -> kind.equals("result") ? job.result.setResult(BODY) : job.future.complete(BODY);
    List<Future<HttpResponse<String>>> responses = new ArrayList<>();

    transactions.runAndRollBack(
        () -> {
          if (isLate) {
            responses.add(startRequest(selectResult(job, kind)));
          }
          assertThatThrownBy(workers.submit(completion)::get)
              .hasMessageContaining("TransactionContext.runLocal");
          if (!isLate) {
            responses.add(startRequest(selectResult(job, kind)));
          }
        });

    assertUnknownOutcome(responses.get(0).get());
  }

  @ParameterizedTest
  @CsvSource({"stream, 1", "stream, 2000000", "writer, 1"})
  void outputOfInnerTransactionFollowsItsOutcome(String kind, int length) throws Exception {
    String text = "x".repeat(length);
    Handler writingHandler =
        response -> {
          Consumer<String> output =
              kind.equals("writer")
                  ? response.getWriter()::write
                  : (ThrowingConsumer<String>) response.getOutputStream()::print;
          transactions.runGlobal(
              () -> {
                output.accept(text);
                runInner(() -> output.accept("undone" + text), true);
                runInner(() -> output.accept("committed"), false);
                output.accept(BODY);
              });
          return BODY;
        };

    assertThat(fetchResponse("output", writingHandler).body().replace(text, "<text>"))
        .isEqualTo("<text>committed" + BODY);
  }

  @Test
  void resultThatIsSharedAfterTheBeginFollowsTheOutcome() {
    CountDownLatch jobCreation = new CountDownLatch(1);
    AtomicReference<Job> completedJob = new AtomicReference<>();
    Handler queueingHandler =
        unused -> {
          Job job = registry.addJob("job");
          jobCreation.countDown();
          waitForLatch(job.completion);
          return job.future;
        };
    CompletableFuture<Integer> status = new CompletableFuture<>();

    transactions.runAndRollBack(
        () -> {
          var unused =
              workers.submit(
                  () -> status.complete(fetchResponse("result", queueingHandler).statusCode()));
          waitForLatch(jobCreation);
          completedJob.set(registry.completeJob("job"));
          waitForLatch(handlerReturn);
        });
    requireNonNull(completedJob.get())
        .future
        .completeExceptionally(new Transactions.IntendedFailure());

    assertThat(status.join()).isEqualTo(500);
  }

  @Test
  void stageOfFutureThatWorkerCompletesEarlyFollowsTheOutcome() throws Exception {
    assertThat(
            fetchResponse("result", createHandler("stage", "worker", "decided", "rollback"))
                .statusCode())
        .isEqualTo(500);
  }

  @Test
  void asynchronousStageOfFutureThatWorkerCompletesFollowsTheOutcome() throws Exception {
    assertThat(
            fetchResponse("result", createHandler("async-stage", "worker", "late", "rollback"))
                .statusCode())
        .isEqualTo(500);
  }

  @Test
  void requestThatStartsWorkerIgnoresRollbackOfAnotherJob() throws Exception {
    assertThat(fetchStatusAfterRollbackOnWorker(task -> new Thread(task).start())).isEqualTo(200);
  }

  @Test
  void requestIgnoresRollbackOfAnotherJobOnIndependentWorker() throws Exception {
    assertThat(fetchStatusAfterRollbackOnWorker(workers)).isEqualTo(200);
  }

  /** One task of {@code executor} rolls back another job, and then commits the request's job. */
  private static int fetchStatusAfterRollbackOnWorker(Executor executor) throws Exception {
    registry.addJob("other");
    Handler queueingHandler =
        unused -> {
          Job job = registry.addJob("job");
          CountDownLatch requestEnd = handlerReturn;
          Transactions.Work jobs =
              () -> {
                waitForLatch(requestEnd);
                transactions.runAndRollBack(() -> registry.completeJob("other"));
                transactions.runGlobal(() -> registry.completeJob("job"));
              };
          executor.execute(() -> assertThatCode(jobs::run).doesNotThrowAnyException());
          return job.future;
        };
    return fetchResponse("result", queueingHandler).statusCode();
  }

  @Test
  void committedRetryIgnoresFutureOfEarlierAttempt() throws Exception {
    Handler retryingHandler =
        unused -> {
          registry.addJob("attempt");
          transactions.runAndRollBack(() -> registry.completeJob("attempt"));
          Job retry = registry.addJob("attempt");
          transactions.runGlobal(() -> registry.completeJob("attempt"));
          return selectResult(retry, "stage");
        };

    assertThat(fetchResponse("result", retryingHandler).statusCode()).isEqualTo(200);
  }

  @Test
  void valueOfEarlierTransactionFollowsItsRollback() throws Exception {
    Job earlier = new Job();
    Handler copyingHandler =
        unused -> {
          transactions.runAndRollBack(earlier::completeResults);
          transactions.runGlobal(new Job()::completeResults);
          return earlier.future.getNow("discarded");
        };

    assertThat(fetchResponse("result", copyingHandler).body()).isEqualTo("discarded");
  }

  @Test
  void transactionBesideSlowStageDoesNotDecideTheResult() throws Exception {
    Semaphore stageEnd = new Semaphore(0);
    Handler readingHandler =
        unused -> {
          CompletableFuture<String> input = new CompletableFuture<>();
          CountDownLatch stageStart = new CountDownLatch(1);
          transactions.runAndRollBack(
              () -> {
                input.thenRun(
                    () -> {
                      stageStart.countDown();
                      stageEnd.acquireUninterruptibly();
                    });
                workers.submit(() -> input.complete(BODY));
                waitForLatch(stageStart);
              });
          return input.thenApply(String::trim);
        };

    try {
      assertThat(fetchResponse("independent", readingHandler).statusCode()).isEqualTo(200);
    } finally {
      stageEnd.release();
    }
  }

  private static Handler createHandler(String kind, String thread, String timing, String outcome) {
    return unused -> {
      Job job = registry.addJob("job");
      CountDownLatch requestEnd = handlerReturn;
      Transactions.Work completion =
          () -> {
            if (timing.equals("late")) {
              waitForLatch(handlerReturn);
            }
            registry.completeJob("job");
            if (timing.equals("undecided")) {
              waitForLatch(handlerReturn);
            }
          };
      Executor executor =
          switch (thread) {
            case "handler" -> Runnable::run;
            case "task" -> application.getBean("applicationTaskExecutor", Executor.class);
            case "thread" -> task -> new Thread(task).start();
            case "common-pool" -> TransactionContext.wrapExecutor(ForkJoinPool.commonPool());
            default -> workers;
          };
      Transactions.Work transaction =
          () -> {
            if (thread.equals("thread")) {
              waitForLatch(requestEnd);
            }
            runTransaction(completion, outcome);
          };
      Future<?> decision =
          CompletableFuture.runAsync(() -> job.runTransaction(transaction), executor);
      if (timing.equals("decided")) {
        decision.get();
      } else if (timing.equals("undecided")) {
        waitForLatch(job.completion);
      }
      return selectResult(job, kind);
    };
  }

  private static Object selectResult(Job job, String kind) {
    return switch (kind) {
      case "result" -> job.result;
      case "future" -> job.future;
      case "stage" -> job.future.thenApply(String::trim);
      default -> job.future.thenApplyAsync(String::trim, workers);
    };
  }

  /** Throws the failure of the transaction that has run {@code work}. */
  private static void runTransaction(Transactions.Work work, String outcome) throws Exception {
    switch (outcome) {
      case "commit" -> transactions.runGlobal(work);
      case "rollback" -> transactions.runAndFail(work);
      default -> {
        if (transactions.callGlobal(() -> runInner(work, outcome.equals("inner-rollback")))) {
          throw new Transactions.IntendedFailure();
        }
      }
    }
  }

  /** Returns whether the inner transaction has failed. */
  private static boolean runInner(Transactions.Work work, boolean rollsBack) {
    Throwable failure =
        catchThrowable(
            () ->
                transactions.runIndependent(
                    () -> {
                      work.run();
                      if (rollsBack) {
                        TransactionContext.getCurrent().markRollbackOnly();
                      }
                    }));
    return failure != null;
  }

  /** Returns after the handler has returned {@code result}. */
  private static Future<HttpResponse<String>> startRequest(Object result)
      throws InterruptedException {
    CountDownLatch handlerStart = new CountDownLatch(1);
    Handler returningHandler =
        unused -> {
          handlerStart.countDown();
          return result;
        };
    Future<HttpResponse<String>> response =
        workers.submit(() -> fetchResponse("result", returningHandler));
    waitForLatch(handlerStart);
    waitForLatch(handlerReturn);
    return response;
  }

  private static void waitForLatch(CountDownLatch latch) throws InterruptedException {
    assertThat(latch.await(20, TimeUnit.SECONDS)).isTrue();
  }

  private static HttpResponse<String> fetchResponse(String path, Handler requestHandler)
      throws Exception {
    handler = requestHandler;
    handlerReturn = new CountDownLatch(1);
    URI url = URI.create(Applications.getBaseUrl(application) + "/" + path);
    return application
        .getBean(HttpClient.class)
        .send(HttpRequest.newBuilder(url).build(), HttpResponse.BodyHandlers.ofString());
  }
}
