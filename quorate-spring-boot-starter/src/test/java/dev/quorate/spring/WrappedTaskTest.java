package dev.quorate.spring;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionService;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.TimeoutException;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;
import org.springframework.security.task.DelegatingSecurityContextAsyncTaskExecutor;

/** An executor wraps the task of a future before the starter gets it. */
class WrappedTaskTest {
  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static DataSource database;

  static class WrappingPool extends ThreadPoolTaskExecutor {
    private static final long serialVersionUID = 1;

    @Override
    @SuppressWarnings("UnnecessaryMethodReference") // It is the wrapper.
    public void execute(Runnable task) {
      super.execute(task::run);
    }
  }

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {
    @Bean
    ThreadPoolTaskExecutor plainPool() {
      return new ThreadPoolTaskExecutor();
    }

    @Bean
    ThreadPoolTaskExecutor wrappingPool() {
      return new WrappingPool();
    }

    @Bean
    DelegatingSecurityContextAsyncTaskExecutor securityExecutor(
        @Qualifier("plainPool") ThreadPoolTaskExecutor pool) {
      return new DelegatingSecurityContextAsyncTaskExecutor(pool);
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application = Applications.startWithEntryTable(Service.class, directory, "wrapped-tasks");
    transactions = application.getBean(Transactions.class);
    database = application.getBean(DataSource.class);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"wrappingPool", "securityExecutor"})
  void deliveredResultAndFailedLookupCommit(String beanName) throws Exception {
    Executor executor = application.getBean(beanName, Executor.class);

    transactions.runGlobal(
        () -> {
          CompletableFuture.runAsync(() -> Applications.insertEntry(database, beanName), executor)
              .join();
          assertThatThrownBy(
              CompletableFuture.supplyAsync(() -> Integer.valueOf("no number"), executor)::join);
        });

    assertThat(Applications.readSettledEntries(database)).contains(beanName);
  }

  @ParameterizedTest
  @ValueSource(strings = {"wrappingPool", "securityExecutor"})
  void exceptionAfterAWriteRollsBack(String beanName) {
    Executor executor = application.getBean(beanName, Executor.class);

    transactions.assertRollback(
        () ->
            assertThatThrownBy(
                CompletableFuture.supplyAsync(() -> insertAndFail(beanName), executor)::join));
  }

  @ParameterizedTest
  @ValueSource(strings = {"wrappingPool", "securityExecutor"})
  void timeoutBeforeAWriteRollsBack(String beanName) {
    Executor executor = application.getBean(beanName, Executor.class);
    CompletableFuture<Boolean> start = new CompletableFuture<>();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    Runnable debit =
        () -> {
          start.complete(true);
          release.join();
          Applications.insertEntry(database, "late " + beanName);
        };

    transactions.assertRollback(
        () -> {
          CompletableFuture<Void> result = CompletableFuture.runAsync(debit, executor);
          start.join();
          assertThatThrownBy(result.orTimeout(1, MILLISECONDS)::join);
          release.complete(true);
        });
  }

  @ParameterizedTest
  @ValueSource(strings = {"wrappingPool", "securityExecutor"})
  // A probe counts the completions of its thread, which must not include those of earlier tests.
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void timedGetOfTaskThatEndsDuringTheFallbackRollsBack(String beanName) {
    Executor executor = application.getBean(beanName, Executor.class);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    Runnable debit =
        () -> {
          release.join();
          Applications.insertEntry(database, "slow " + beanName);
        };

    transactions.assertRollback(
        () -> {
          CompletableFuture<Void> result = CompletableFuture.runAsync(debit, executor);
          assertThatThrownBy(() -> result.get(1, MILLISECONDS))
              .isInstanceOf(TimeoutException.class);
          release.complete(true);
          while (!result.isDone()) {
            Thread.sleep(1); // The fallback, which does not wait for a future.
          }
        });
  }

  @Test
  void exceptionInACompletionServiceRollsBack() {
    CompletionService<Boolean> service =
        new ExecutorCompletionService<>(application.getBean("plainPool", Executor.class));

    transactions.assertRollback(
        () -> assertThatThrownBy(service.submit(() -> insertAndFail("completion service"))::get));
  }

  private static boolean insertAndFail(String name) {
    Applications.insertEntry(database, "failed " + name);
    throw new IllegalStateException("Intended failure");
  }
}
