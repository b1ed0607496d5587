package dev.quorate.jdbc.servers.conformance;

import static dev.quorate.jdbc.internal.product.Queries.executeSql;
import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;

import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.outbox.Outbox;
import dev.quorate.jdbc.servers.TestCluster;
import java.sql.Connection;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What an undecided transaction delays, and what it does not. */
@MethodSource("listWrappedModes")
final class ProgressConformanceTest extends ConformanceTest {
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void undecidedEventDelaysOnlyItsKey(boolean commits) throws Exception {
    List<String> topics = new CopyOnWriteArrayList<>();
    try (Outbox outbox = Outbox.open(dataSource)) {
      outbox.addListener("mail", event -> topics.add(event.topic()));
      GlobalTransaction slow = client.beginAsync(TestCluster.TIMEOUT).join();
      try (TransactionContext.Scope ignored = slow.getContext().bind()) {
        runOnConnection(each -> outbox.publishEvent(each, "mail", "slow", "order", new byte[1]));
      }
      runLocal(each -> outbox.publishEvent(each, "mail", "fast", "order", new byte[1]));
      for (String topic : List.of("other", "last")) {
        runLocal(each -> outbox.publishEvent(each, "mail", topic, topic, new byte[1]));
        createWait().until(() -> topics.contains(topic));
      }
      (commits ? slow.commitAsync() : slow.rollbackAsync()).join();
      createWait().until(() -> topics.contains("fast"));
      createWait().until(outbox::listBacklogs, List::isEmpty);
    }
    assertThat(topics)
        .isEqualTo(
            commits ? List.of("other", "last", "slow", "fast") : List.of("other", "last", "fast"));
  }

  /** MySQL would scan the small table for the statement of a large batch. */
  @Test
  void undecidedEventDelaysNoBatchOfOtherKeys() throws Exception {
    List<Long> transactionIds = new CopyOnWriteArrayList<>();
    try (Outbox outbox = Outbox.open(dataSource)) {
      GlobalTransaction slow = client.beginAsync(TestCluster.TIMEOUT).join();
      publishBatch(outbox);
      try (TransactionContext.Scope ignored = slow.getContext().bind()) {
        runOnConnection(each -> outbox.publishEvent(each, "audit", "slow", "slow", new byte[1]));
      }
      publishBatch(outbox);

      outbox.addBatchListener(
          "audit",
          events -> {
            if (events.get(0).failureCount() == 0) {
              throw new IllegalStateException("Intended failure");
            }
            events.forEach(event -> transactionIds.add(event.transactionId()));
          });

      createWait()
          .atMost(Duration.ofSeconds(30))
          .until(() -> outbox.listBacklogs().stream().allMatch(each -> each.eventCount() <= 1));
      slow.commitAsync().join();
      createWait().until(() -> transactionIds.contains(slow.getId()));
      createWait().until(outbox::listBacklogs, List::isEmpty);
    }
  }

  private void publishBatch(Outbox outbox) throws Exception {
    runLocal(
        connection -> {
          connection.setAutoCommit(false);
          for (int index = 0; index < 30; index++) {
            outbox.publishEvent(connection, "audit", "fast", null, new byte[1]);
          }
          connection.commit();
        });
  }

  @Test
  void openTransactionsLeaveConnectionInPool() throws Exception {
    CompletableFuture<Void> release = new CompletableFuture<>();
    List<FutureTask<Boolean>> commits = new ArrayList<>();
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < pool.getMaximumPoolSize(); index++) {
      String sql = "INSERT INTO stock VALUES (" + (100 + index) + ", 0)";
      commits.add(new FutureTask<>(() -> writeAndCommit(sql, release)));
      threads.add(new Thread(commits.get(index)));
      threads.get(index).start();
    }
    try {
      createWait().until(() -> release.getNumberOfDependents() >= threads.size() - 2);
      createWait().until(() -> threads.stream().allMatch(ProgressConformanceTest::isWaiting));
      try (Connection second = pool.getConnection()) {
        executeSql(second, "SELECT 1");
      }
    } finally {
      release.complete(null);
    }
    for (FutureTask<Boolean> commit : commits) {
      assertThat(commit.get()).isTrue();
    }
  }

  private boolean writeAndCommit(String sql, CompletableFuture<Void> release) throws Exception {
    try (GlobalTransaction transaction = client.begin(TestCluster.TIMEOUT)) {
      runOnConnection(connection -> executeSql(connection, sql));
      release.join();
      transaction.commit();
      return true;
    }
  }

  private static boolean isWaiting(Thread thread) {
    return thread.getState() == Thread.State.WAITING
        || thread.getState() == Thread.State.TIMED_WAITING;
  }
}
