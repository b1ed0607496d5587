package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.insertEntryAfterDelay;
import static dev.quorate.spring.Applications.readSettledEntries;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.quorate.client.ConcurrentCalls;
import dev.quorate.client.TransactionRolledBackException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.context.annotation.Import;
import org.springframework.core.task.SimpleAsyncTaskExecutor;
import org.springframework.scheduling.annotation.Async;
import org.springframework.scheduling.annotation.AsyncConfigurer;
import org.springframework.scheduling.annotation.EnableAsync;
import org.springframework.scheduling.concurrent.ThreadPoolTaskExecutor;

/** The commit waits for tasks that the application does not wait for. */
class PendingTaskTest {
  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static Tasks tasks;
  private static DataSource database;

  @EnableAutoConfiguration
  @EnableAsync
  @Import({Transactions.class, Tasks.class})
  static class Service implements AsyncConfigurer {
    @Override
    public Executor getAsyncExecutor() {
      return new SimpleAsyncTaskExecutor();
    }

    @Bean
    ThreadPoolTaskExecutor boundedExecutor() {
      ThreadPoolTaskExecutor executor = new ThreadPoolTaskExecutor();
      executor.setMaxPoolSize(1);
      executor.setQueueCapacity(0);
      return executor;
    }
  }

  static class Tasks {
    @Async
    @GlobalTransactional(propagation = GlobalTransactional.Propagation.NOT_SUPPORTED)
    public void startIndependentTask(Runnable task) {
      task.run();
    }

    @Async
    public void startTask(Runnable task) {
      task.run();
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application = Applications.startWithEntryTable(Service.class, directory, "tasks");
    transactions = application.getBean(Transactions.class);
    tasks = application.getBean(Tasks.class);
    database = application.getBean(DataSource.class);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @Test
  void writeOfNestedTaskPrecedesTheCommit() throws Exception {
    transactions.runGlobal(
        () ->
            tasks.startTask(
                () -> tasks.startTask(() -> insertEntryAfterDelay(database, "nested"))));

    assertThat(readSettledEntries(database)).contains("nested");
  }

  @Test
  void failedWriteOfTaskRollsBack() {
    transactions.assertRollback(
        () -> {
          insertEntry(database, "duplicate");
          tasks.startTask(() -> insertEntryAfterDelay(database, "duplicate"));
        });

    assertThat(readSettledEntries(database)).doesNotContain("duplicate");
  }

  @Test
  void concurrentCallsCommitTogether() throws Exception {
    transactions.runGlobal(
        () ->
            ConcurrentCalls.runAll(
                new SimpleAsyncTaskExecutor(),
                () -> insertEntry(database, "first call"),
                () -> insertEntry(database, "second call")));

    assertThat(readSettledEntries(database)).contains("first call", "second call");
  }

  @Test
  void caughtFailureOfConcurrentCallUndoesTheOthers() {
    CompletableFuture<Void> insertion = new CompletableFuture<>();

    transactions.assertRollback(
        () ->
            assertThatThrownBy(
                    () ->
                        ConcurrentCalls.runAll(
                            new SimpleAsyncTaskExecutor(),
                            () -> {
                              insertEntry(database, "sibling");
                              insertion.complete(null);
                            },
                            () -> {
                              insertion.join();
                              throw new Transactions.IntendedFailure();
                            }))
                .isInstanceOf(Transactions.IntendedFailure.class));

    assertThat(readSettledEntries(database)).doesNotContain("sibling");
  }

  @Test
  void taskThatOutlivesTheTimeoutRollsBack() {
    CompletableFuture<Void> release = new CompletableFuture<>();

    assertThatThrownBy(() -> transactions.runWithShortTimeout(() -> tasks.startTask(release::join)))
        .isInstanceOf(TransactionRolledBackException.class);
    release.complete(null);
  }

  @Test
  void independentTaskOutlivesTheCommit() throws Exception {
    CompletableFuture<String> name = new CompletableFuture<>();

    transactions.runGlobal(
        () -> tasks.startIndependentTask(() -> insertEntry(database, name.join())));
    name.complete("independent");

    Applications.waitUntilAsserted(
        () -> assertThat(readSettledEntries(database)).contains("independent"));
  }

  @Test
  void rejectedTaskIsNotAwaited() throws Exception {
    Executor executor = application.getBean("boundedExecutor", Executor.class);
    CompletableFuture<Void> release = new CompletableFuture<>();

    transactions.runGlobal(
        () -> {
          executor.execute(release::join);
          assertThatThrownBy(() -> executor.execute(() -> {}))
              .isInstanceOf(RejectedExecutionException.class);
          release.complete(null);
          insertEntry(database, "after rejection");
        });

    assertThat(readSettledEntries(database)).contains("after rejection");
  }
}
