package dev.quorate.spring;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Import;

/** Writes at the limits of a context. The manual lists the expected failures. */
@SuppressWarnings("removal") // Spring Boot 4 deprecates RestTemplate.
class KnownIssueTest {
  private static ConfigurableApplicationContext application;
  private static Transactions transactions;
  private static DataSource database;

  @EnableAutoConfiguration
  @Import(Transactions.class)
  static class Service {}

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application = Applications.startWithEntryTable(Service.class, directory, "known-issues");
    transactions = application.getBean(Transactions.class);
    database = application.getBean(DataSource.class);
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @Test
  void stageDoesNotWriteInTheOpenBranchOfTheCompletingThread() {
    CompletableFuture<String> sharedFuture = new CompletableFuture<>();
    CompletableFuture<Void> stage =
        sharedFuture.thenAccept(name -> Applications.insertEntry(database, name));
    Transactions.Work work =
        () -> {
          Applications.insertEntry(database, "completer");
          sharedFuture.complete("stage");
        };

    assertThatThrownBy(() -> transactions.runGlobal(() -> transactions.runLocal(work)))
        .isInstanceOf(RuntimeException.class);

    assertThatThrownBy(stage::join).hasStackTraceContaining("A dependent stage");
    assertThat(Applications.readSettledEntries(database)).doesNotContain("completer", "stage");
  }

  @Test
  void queuedTaskDoesNotWriteInTheOpenBranchOfItsWorker() {
    ForkJoinPool pool = new ForkJoinPool(1);
    AtomicBoolean isConfirmed = new AtomicBoolean();
    Transactions.Work work =
        () -> {
          Applications.insertEntry(database, "undone order");
          isConfirmed.set(
              CompletableFuture.runAsync(() -> Applications.insertEntry(database, "audit"), pool)
                  .handle((result, failure) -> failure == null)
                  .join());
        };
    FutureTask<Void> initiator =
        new FutureTask<>(
            () -> {
              transactions.runAndFail(() -> transactions.runLocal(work));
              return null;
            });
    try {
      pool.execute(initiator);
      assertThatThrownBy(() -> initiator.get(1, TimeUnit.MINUTES))
          .hasMessageContaining("an unwrapped task that a ForkJoinPool worker runs");
    } finally {
      pool.shutdownNow();
    }
    assertThat(isConfirmed).isFalse();
    assertThat(Applications.readSettledEntries(database)).doesNotContain("undone order", "audit");
  }

  @Test
  @ExpectedToFail(
      value = "An unwrapped task does not record which transaction has forked it",
      withExceptions = AssertionError.class)
  void ownTaskThatJoiningWorkerRunsCommits() {
    ForkJoinPool pool = new ForkJoinPool(1);
    Transactions.Work work =
        () ->
            CompletableFuture.runAsync(() -> Applications.insertEntry(database, "subtask"), pool)
                .join();
    FutureTask<Void> initiator =
        new FutureTask<>(
            () -> {
              transactions.runGlobal(work);
              return null;
            });
    try {
      pool.execute(initiator);
      assertThat(initiator).succeedsWithin(Applications.TIMEOUT);
    } finally {
      pool.shutdownNow();
    }
  }
}
