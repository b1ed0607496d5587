package dev.quorate.spring;

import static dev.quorate.spring.Applications.insertEntry;
import static dev.quorate.spring.Applications.waitForEntryCount;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.client.TransactionContext;
import dev.quorate.spring.async.TransactionalDeferredResult;
import dev.quorate.spring.internal.admission.WebServerQueue;
import jakarta.servlet.http.HttpServletResponse;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import javax.sql.DataSource;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.beans.factory.annotation.Qualifier;
import org.springframework.boot.autoconfigure.EnableAutoConfiguration;
import org.springframework.context.ConfigurableApplicationContext;
import org.springframework.context.annotation.Import;
import org.springframework.core.task.AsyncTaskExecutor;
import org.springframework.web.bind.annotation.PostMapping;
import org.springframework.web.bind.annotation.RestController;

/** What the sender of a request learns from an overloaded service. */
class OverloadTest {
  private static final int THREAD_COUNT = 24;
  private static final Semaphore COMPLETION_PERMITS = new Semaphore(0);
  private static final Semaphore UNBLOCK_PERMITS = new Semaphore(0);
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private static ConfigurableApplicationContext application;

  @EnableAutoConfiguration
  @Import({Transactions.class, WebSecurity.class})
  @RestController
  static class Service {
    private final Transactions transactions;
    private final DataSource database;
    private final AsyncTaskExecutor executor;

    Service(
        Transactions transactions,
        DataSource database,
        @Qualifier("applicationTaskExecutor") AsyncTaskExecutor executor) {
      this.executor = executor;
      this.transactions = transactions;
      this.database = database;
    }

    @PostMapping("/slow")
    void waitForPermit() throws Exception {
      transactions.runGlobal(COMPLETION_PERMITS::acquireUninterruptibly);
    }

    @PostMapping("/blocked")
    void waitWithoutTransaction() {
      UNBLOCK_PERMITS.acquireUninterruptibly();
    }

    @PostMapping("/refused")
    void failWithOverload() throws Exception {
      transactions.runGlobal(
          () -> {
            throw new IllegalStateException(
                new QuorateException(ErrorCode.OVERLOADED, "Intended failure"));
          });
    }

    @PostMapping("/refused-after-commit")
    void failWithOverloadAfterCommit() throws Exception {
      transactions.runGlobal(() -> insertEntry(database, "first"));
      failWithOverload();
    }

    @PostMapping("/refused-after-local-write")
    void failWithOverloadAfterLocalWrite() throws Exception {
      TransactionContext.runLocal(() -> insertEntry(database, "local-write"));
      failWithOverload();
    }

    @PostMapping("/refused-after-independent-write")
    void failWithOverloadAfterIndependentWrite() throws Exception {
      transactions.runGlobal(
          () -> {
            transactions.runOutside(() -> insertEntry(database, "independent-write"));
            throw new QuorateException(ErrorCode.OVERLOADED, "Intended failure");
          });
    }

    @PostMapping("/refused-after-client")
    void failWithOverloadAfterClientCommit() throws Exception {
      try (GlobalTransaction transaction =
          application.getBean(QuorateClient.class).begin(Applications.TIMEOUT)) {
        insertEntry(database, "client");
        transaction.commit();
      }
      failWithOverload();
    }

    @PostMapping("/refused-after-wrapped-task")
    void failWithOverloadAfterWrappedTask() throws Exception {
      Thread writer =
          new Thread(TransactionContext.wrap(() -> insertEntry(database, "wrapped-task")));
      writer.start();
      writer.join();
      failWithOverload();
    }

    @PostMapping("/async-timeout")
    TransactionalDeferredResult<String> returnIncompleteResult() {
      return new TransactionalDeferredResult<>(1L);
    }

    @PostMapping("/client-rollback")
    void flushResponseBeforeRollback(HttpServletResponse response) throws IOException {
      try (GlobalTransaction transaction =
          application.getBean(QuorateClient.class).begin(Applications.TIMEOUT)) {
        response.flushBuffer();
        transaction.getContext().markRollbackOnly();
        transaction.commit();
      }
    }

    @PostMapping("/refused-after-task")
    void failWithOverloadAfterTask() throws Exception {
      executor
          .submit(
              () -> {
                transactions.runGlobal(() -> insertEntry(database, "task"));
                return true;
              })
          .get();
      failWithOverload();
    }
  }

  @BeforeAll
  static void startService(@TempDir Path directory) {
    application =
        Applications.startWithEntryTable(
            Service.class,
            directory,
            "overload",
            "spring.main.web-application-type=servlet",
            "server.tomcat.threads.max=" + THREAD_COUNT,
            "quorate.timeout=5m",
            "quorate.overload-tolerance=1s");
  }

  @AfterAll
  static void stopService() {
    application.close();
  }

  @Test
  void saturatedServiceRefusesRequestsButNotItsOwnJobs() throws Exception {
    Queue<CompletableFuture<HttpResponse<Void>>> responses = new ConcurrentLinkedQueue<>();
    try {
      await()
          .atMost(Applications.TIMEOUT)
          .pollInterval(Duration.ofMillis(100))
          .until(
              () -> {
                while (responses.stream().filter(each -> !each.isDone()).count()
                    < 2 * THREAD_COUNT) {
                  responses.add(
                      HTTP.sendAsync(
                          createRequest("/slow"), HttpResponse.BodyHandlers.discarding()));
                  if (responses.stream().anyMatch(OverloadTest::isRefusal)) {
                    return true;
                  }
                }
                COMPLETION_PERMITS.release();
                return false;
              });
      assertThat(application.getBean(Transactions.class).callGlobal(() -> "job")).isEqualTo("job");
    } finally {
      COMPLETION_PERMITS.release(responses.size());
    }

    assertThat(responses.stream().map(CompletableFuture::join))
        .allMatch(response -> response.statusCode() == 200 || hasRetryAfter(response));
  }

  @Test
  void queueLengthCountsTheRequestsWithoutAThread() {
    WebServerQueue queue = new WebServerQueue(application);
    List<CompletableFuture<HttpResponse<Void>>> responses = new ArrayList<>();
    try {
      for (int index = 0; index < THREAD_COUNT + 5; index++) {
        responses.add(
            HTTP.sendAsync(createRequest("/blocked"), HttpResponse.BodyHandlers.discarding()));
      }
      await()
          .atMost(Applications.TIMEOUT)
          .until(() -> UNBLOCK_PERMITS.getQueueLength() == THREAD_COUNT && queue.getAsInt() >= 5);
    } finally {
      UNBLOCK_PERMITS.release(responses.size());
    }

    responses.forEach(CompletableFuture::join);
    await().atMost(Applications.TIMEOUT).until(() -> queue.getAsInt() == 0);
  }

  @Test
  void unhandledOverloadGets503() throws Exception {
    assertThat(hasRetryAfter(sendRequest("/refused"))).isTrue();
  }

  @Test
  void overloadAfterACommitInvitesNoRetry() throws Exception {
    HttpResponse<Void> response = sendRequest("/refused-after-commit");

    assertThat(response.statusCode()).isEqualTo(500);
    assertThat(response.headers().firstValue("Retry-After")).isEmpty();
    waitForEntryCount(application.getBean(DataSource.class), "first", 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"local-write", "independent-write", "task", "client", "wrapped-task"})
  void overloadAfterIndependentWorkInvitesNoRetry(String kind) throws Exception {
    HttpResponse<Void> response = sendRequest("/refused-after-" + kind);

    waitForEntryCount(application.getBean(DataSource.class), kind, 1);
    assertThat(response.statusCode()).isEqualTo(500);
    assertThat(response.headers().firstValue("Retry-After")).isEmpty();
  }

  @Test
  void asynchronousTimeoutIsAnUnknownOutcome() throws Exception {
    HttpResponse<Void> response = sendRequest("/async-timeout");

    assertThat(response.statusCode()).isEqualTo(504);
    assertThat(response.headers().firstValue("Quorate-Outcome")).contains("unknown");
  }

  @Test
  void responseWaitsForTransactionOfTheClient() throws Exception {
    assertThat(sendRequest("/client-rollback").statusCode()).isEqualTo(500);
  }

  private static boolean isRefusal(CompletableFuture<HttpResponse<Void>> response) {
    return response.isDone() && hasRetryAfter(response.join());
  }

  private static boolean hasRetryAfter(HttpResponse<Void> response) {
    return response.statusCode() == 503 && response.headers().firstValue("Retry-After").isPresent();
  }

  private static HttpResponse<Void> sendRequest(String path)
      throws IOException, InterruptedException {
    return HTTP.send(createRequest(path), HttpResponse.BodyHandlers.discarding());
  }

  private static HttpRequest createRequest(String path) {
    return HttpRequest.newBuilder(URI.create(Applications.getBaseUrl(application) + path))
        .POST(HttpRequest.BodyPublishers.noBody())
        .build();
  }
}
