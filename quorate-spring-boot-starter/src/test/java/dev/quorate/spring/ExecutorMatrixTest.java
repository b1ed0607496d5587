package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.insertEntryAfterDelay;
import static dev.quorate.spring.Applications.readSettledEntries;
import static dev.quorate.spring.Applications.waitForEntryCount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.quorate.client.TransactionContext;
import dev.quorate.spring.GlobalTransactional.Propagation;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.RejectedExecutionHandler;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.core.task.support.TaskExecutorAdapter;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.concurrent.ConcurrentTaskExecutor;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;
import org.springframework.security.task.DelegatingSecurityContextAsyncTaskExecutor;

/** A task's write belongs to the transaction that submitted it, or that transaction rolls back. */
@SuppressWarnings("FutureReturnValueIgnored") // The commit must wait for unawaited tasks.
class ExecutorMatrixTest {
  private static final CompletableFuture<Boolean> SERVICE_END = new CompletableFuture<>();

  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static Tasks tasks;
  private static DataSource database;

  private final String name = UUID.randomUUID().toString();

  /** No executor is named taskExecutor, so Spring runs {@code @Async} on one that is no bean. */
  @EnableAutoConfiguration
  @EnableAsync
  @Import({Transactions.class, Tasks.class})
  static class Service {
    @Bean
    ExecutorService jdkPool() {
      return Executors.newCachedThreadPool();
    }

    @Bean
    Executor lambdaExecutor() {
      return task -> new Thread(task).start();
    }

    @Bean
    TaskExecutorAdapter adapterExecutor() {
      return new TaskExecutorAdapter(task -> new Thread(task).start());
    }

    @Bean
    AsyncTaskExecutor securityExecutor() {
      return new DelegatingSecurityContextAsyncTaskExecutor(new SimpleAsyncTaskExecutor());
    }

    @Bean
    DelegatingSecurityContextAsyncTaskExecutor securityClassExecutor() {
      return new DelegatingSecurityContextAsyncTaskExecutor(new SimpleAsyncTaskExecutor());
    }

    @Bean
    ThreadPerTaskExecutor subclassExecutor() {
      return new ThreadPerTaskExecutor();
    }

    @Bean
    ThreadPoolTaskScheduler taskScheduler() {
      return new ThreadPoolTaskScheduler();
    }

    @Bean
    ThreadPoolTaskExecutor queueingPool() {
      return createPool(100, new ThreadPoolExecutor.AbortPolicy());
    }

    @Bean
    ThreadPoolTaskExecutor callerRunsPool() {
      return createPool(0, new ThreadPoolExecutor.CallerRunsPolicy());
    }

    @Bean
    ThreadPoolTaskExecutor discardingPool() {
      return createPool(0, new ThreadPoolExecutor.DiscardPolicy());
    }

    @Bean("rejectingSimpleExecutor")
    SimpleAsyncTaskExecutor createRejectingSimpleExecutor() {
      SimpleAsyncTaskExecutor executor = new SimpleAsyncTaskExecutor();
      executor.setConcurrencyLimit(1);
      executor.setRejectTasksWhenLimitReached(true);
      executor.execute(SERVICE_END::join); // It takes the only permit.
      return executor;
    }

    @Bean("rejectingConcurrentExecutor")
    ConcurrentTaskExecutor createRejectingConcurrentExecutor() {
      return new ConcurrentTaskExecutor(
          task -> {
            throw new RejectedExecutionException("Intended rejection");
          });
    }

    @Bean("stoppedPool")
    ThreadPoolTaskExecutor createStoppedPool() {
      return createPool(100, new ThreadPoolExecutor.AbortPolicy());
    }

    private static ThreadPoolTaskExecutor createPool(
        int queueCapacity, RejectedExecutionHandler handler) {
      ThreadPoolTaskExecutor pool = new ThreadPoolTaskExecutor();
      pool.setMaxPoolSize(1);
      pool.setQueueCapacity(queueCapacity);
      pool.setRejectedExecutionHandler(handler);
      return pool;
    }
  }

  static class ThreadPerTaskExecutor implements AsyncTaskExecutor {
    @Override
    public void execute(Runnable task) {
      new Thread(task).start();
    }
  }

  static class Tasks {
    @Async
    public void startOnDefaultExecutor(Runnable task) {
      task.run();
    }

    @Async("taskScheduler")
    public CompletableFuture<Void> startOnScheduler(Runnable task) {
      task.run();
      return CompletableFuture.completedFuture(null);
    }

    @Async("queueingPool")
    public Future<Void> startQueued(Runnable task) {
      task.run();
      return CompletableFuture.completedFuture(null);
    }

    @Async("queueingPool")
    @GlobalTransactional(propagation = Propagation.NOT_SUPPORTED)
    public void startQueuedOutside(Runnable task) {
      task.run();
    }

    @Async("queueingPool")
    @GlobalTransactional(propagation = Propagation.REQUIRES_NEW)
    public void startQueuedInNewTransaction(Runnable task) {
      task.run();
    }

    @Async("rejectingSimpleExecutor")
    public void startOnRejectingExecutor(Runnable task) {
      task.run();
    }

    @Async("stoppedPool")
    public Future<Void> startOnStoppedPool() {
      return CompletableFuture.completedFuture(null);
    }

    @Async("callerRunsPool")
    public void startOrRun(Runnable task) {
      task.run();
    }

    @Async("callerRunsPool")
    @GlobalTransactional(propagation = Propagation.NOT_SUPPORTED)
    public void startOrRunOutside(Runnable task) {
      task.run();
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application = Applications.startWithEntryTable(Service.class, directory, "executor-matrix");
    transactions = application.getBean(Transactions.class);
    tasks = application.getBean(Tasks.class);
    database = application.getBean(DataSource.class);
  }

  @AfterAll
  static void stopService() {
    SERVICE_END.complete(true);
    application.close();
  }

  static Stream<Named<Executor>> listSubmitters() {
    Stream.Builder<Named<Executor>> submitters = Stream.builder();
    submitters.add(Named.of("@Async on the fallback executor", tasks::startOnDefaultExecutor));
    submitters.add(Named.of("@Async on a scheduler", waitForFuture(tasks::startOnScheduler)));
    submitters.add(Named.of("@Async with a Future", tasks::startQueued));
    for (String beanName :
        List.of(
            "jdkPool",
            "lambdaExecutor",
            "adapterExecutor",
            "securityExecutor",
            "securityClassExecutor",
            "subclassExecutor",
            "queueingPool")) {
      Executor executor = getExecutor(beanName);
      submitters.add(Named.of(beanName + ".execute", executor));
      submitters.add(
          Named.of(
              "runAsync on " + beanName,
              waitForFuture(task -> CompletableFuture.runAsync(task, executor))));
      if (executor instanceof AsyncTaskExecutor async) {
        submitters.add(Named.of(beanName + ".submit", waitForFuture(async::submit)));
        submitters.add(
            Named.of(
                beanName + ".submit(Callable)",
                waitForFuture(task -> async.submit(Executors.callable(task)))));
        submitters.add(
            Named.of(beanName + ".submitCompletable", waitForFuture(async::submitCompletable)));
      }
    }
    return submitters.build();
  }

  /** A transaction rolls back if it may have stopped waiting for the future of a write. */
  private static Executor waitForFuture(Function<Runnable, Future<?>> submitter) {
    return task -> assertThat(submitter.apply(task)).succeedsWithin(Applications.TIMEOUT);
  }

  @ParameterizedTest(autoCloseArguments = false)
  @MethodSource("listSubmitters")
  void writeOfTaskFollowsTheOutcome(Executor submitter) throws Exception {
    transactions.runGlobal(() -> submitter.execute(() -> insertEntry(database, name)));
    waitForEntryCount(database, name, 1);

    transactions.runAndRollBack(
        () ->
            CompletableFuture.runAsync(() -> insertEntry(database, name + "-undone"), submitter)
                .join());
    waitForEntryCount(database, name + "-undone", 0);
  }

  @ParameterizedTest(autoCloseArguments = false)
  @MethodSource("listSubmitters")
  void taskOutsideTransactionWritesLocally(Executor submitter) {
    CompletableFuture<Void> source = new CompletableFuture<>();
    CompletableFuture<Void> write =
        source.thenRunAsync(() -> insertEntry(database, name), submitter);
    source.complete(null);
    write.join();

    waitForEntryCount(database, name, 1);
  }

  @Test
  void independentTaskOnSaturatedPoolDoesNotEndTheEnclosingTask() throws Exception {
    transactions.runGlobal(
        () ->
            tasks.startOrRun(
                () -> {
                  tasks.startOrRunOutside(() -> {});
                  insertEntryAfterDelay(database, name);
                }));

    waitForEntryCount(database, name, 1);
  }

  @Test
  void commitDoesNotWaitForQueuedIndependentOrCancelledTasks() throws Exception {
    runWithBusyPool(
        "queueingPool",
        () ->
            transactions.runGlobal(
                () -> {
                  tasks.startQueuedOutside(() -> insertEntry(database, name));
                  tasks.startQueuedInNewTransaction(() -> insertEntry(database, name + "-new"));
                }));
    transactions.runGlobal(
        () ->
            runWithBusyPool(
                "queueingPool",
                () ->
                    tasks
                        .startQueued(() -> insertEntry(database, name + "-cancelled"))
                        .cancel(false)));

    assertThat(readSettledEntries(database))
        .contains(name, name + "-new")
        .doesNotContain(name + "-cancelled");
  }

  @ParameterizedTest
  @ValueSource(strings = {"execute", "submit", "runAsync", "@Async", "ConcurrentTaskExecutor"})
  void commitDoesNotWaitForRejectedTask(String form) throws Exception {
    AsyncTaskExecutor executor =
        application.getBean("rejectingSimpleExecutor", AsyncTaskExecutor.class);
    Executor submitter =
        switch (form) {
          case "execute" -> executor;
          case "submit" -> executor::submit;
          case "runAsync" -> task -> CompletableFuture.runAsync(task, executor);
          case "@Async" -> tasks::startOnRejectingExecutor;
          default -> getExecutor("rejectingConcurrentExecutor");
        };

    transactions.runGlobal(
        () -> {
          assertThatThrownBy(() -> submitter.execute(() -> {}))
              .isInstanceOf(RejectedExecutionException.class);
          insertEntry(database, name);
        });

    waitForEntryCount(database, name, 1);
  }

  @Test
  void shutdownCancelsTheFuturesOfQueuedAsyncMethods() throws Exception {
    runWithBusyPool(
        "stoppedPool",
        () -> {
          Future<?> localResult = tasks.startOnStoppedPool();
          transactions.assertRollback(
              () -> {
                Future<?> globalResult = tasks.startOnStoppedPool();
                application.getBean("stoppedPool", ThreadPoolTaskExecutor.class).shutdown();
                assertThat(globalResult).isCancelled();
                assertThat(TransactionContext.getCurrent().isRollbackOnly()).isTrue();
              });
          assertThat(localResult).isCancelled();
        });
  }

  @Test
  void discardedTaskRollsBack() throws Exception {
    runWithBusyPool(
        "discardingPool",
        () ->
            transactions.assertRollback(
                () -> getExecutor("discardingPool").execute(() -> insertEntry(database, name))));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stageOfSharedFutureDoesNotJoinTheCompletingTransaction(boolean isAsync) {
    Runnable write = () -> insertEntry(database, name);

    runStageOfSharedFuture(
        shared ->
            isAsync ? shared.thenRunAsync(write, getExecutor("jdkPool")) : shared.thenRun(write));

    waitForEntryCount(database, name, 0);
  }

  @Test
  void stageOnBoundExecutorJoinsTheRegisteringTransaction() {
    CompletableFuture<Void> stage =
        runStageOfSharedFuture(
            shared ->
                shared.thenRunAsync(
                    () -> insertEntry(database, name),
                    TransactionContext.getCurrent().bindExecutor(getExecutor("jdkPool"))));

    assertThat(stage).isCompleted();
    waitForEntryCount(database, name, 0);
  }

  /**
   * One transaction registers a stage and rolls back. Another completes the future and asks for
   * commit.
   */
  private static CompletableFuture<Void> runStageOfSharedFuture(
      Function<CompletableFuture<Void>, CompletableFuture<Void>> registration) {
    CompletableFuture<Void> shared = new CompletableFuture<>();
    CompletableFuture<CompletableFuture<Void>> stage = new CompletableFuture<>();
    transactions.runAndRollBack(
        () -> {
          stage.complete(registration.apply(shared));
          var unused =
              catchThrowable(() -> transactions.runIndependent(() -> shared.complete(null)));
          stage.join().exceptionally(failure -> null).join();
        });
    return stage.join();
  }

  private static void runWithBusyPool(String beanName, Transactions.Work work) throws Exception {
    CompletableFuture<Void> release = new CompletableFuture<>();
    getExecutor(beanName).execute(release::join);
    try {
      work.run();
    } finally {
      release.complete(null);
    }
  }

  private static Executor getExecutor(String beanName) {
    return application.getBean(beanName, Executor.class);
  }
}
