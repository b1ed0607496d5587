package dev.quorate.jdbc.servers.prepared;

import static dev.quorate.jdbc.servers.WrappedDatabase.createWait;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.quorate.client.CommitNotVisibleException;
import dev.quorate.client.DuplicateTransactionException;
import dev.quorate.client.GlobalTransaction;
import dev.quorate.client.Outcome;
import dev.quorate.client.QuorateClient;
import dev.quorate.client.QuorateException;
import dev.quorate.jdbc.servers.TestCluster;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Each test begins with a debit that has committed, and whose phase two is delayed. */
class ReportedCommitTest extends PreparedEngineTest {
  private final String key = UUID.randomUUID().toString();
  private QuorateClient initiator;
  private CompletableFuture<Void> deliveries;
  private long transactionId;

  @BeforeEach
  void commitInvisibleDebit() throws Exception {
    deliveries = instance.holdDeliveries();
    initiator = TestCluster.connectClient(Duration.ofSeconds(1));
    GlobalTransaction transaction =
        createWait()
            .ignoreExceptions()
            .until(
                () -> initiator.beginWithKeyAsync(key, TestCluster.TIMEOUT).join(), result -> true);
    transactionId = transaction.getId();
    instance.serveCall(transaction, DEBIT_SQL);
    waitUntilThrown(transaction::commit, CommitNotVisibleException.class);
  }

  @AfterEach
  void releaseDeliveries() {
    deliveries.complete(null);
    initiator.close();
  }

  @Test
  void initiatorReportsOnlyVisibleCommit() throws Exception {
    waitUntilThrown(() -> initiator.queryOutcome(transactionId), CommitNotVisibleException.class);
    waitUntilThrown(this::repeatKey, CommitNotVisibleException.class);

    deliveries.complete(null);
    waitUntilThrown(this::repeatKey, DuplicateTransactionException.class);
    assertThat(readQuantities()).containsExactly("9", "20");
    createWait()
        .ignoreExceptionsInstanceOf(QuorateException.class)
        .until(() -> initiator.queryOutcome(transactionId) == Outcome.COMMITTED);
  }

  /** Spring's callbacks of a participant follow such an outcome query. */
  @Test
  void participantReportsOnlyVisibleCommit() throws Exception {
    CompletableFuture<Outcome> outcome = instance.client.queryOutcomeAsync(transactionId);
    CompletableFuture<?> begin = instance.client.beginWithKeyAsync(key, TestCluster.TIMEOUT);
    // This wait reaches the same group later, and lasts for the initiator's request timeout.
    waitUntilThrown(() -> initiator.queryOutcome(transactionId), CommitNotVisibleException.class);
    assertThat(outcome.exceptionally(failure -> null).getNow(null)).isNull();
    assertThat(
            begin.handle((result, failure) -> failure).getNow(null)
                instanceof DuplicateTransactionException)
        .isFalse();

    deliveries.complete(null);
    createWait()
        .ignoreExceptionsInstanceOf(CommitNotVisibleException.class)
        .until(() -> instance.client.queryOutcome(transactionId) == Outcome.COMMITTED);
    assertThat(readQuantities()).containsExactly("9", "20");
  }

  @Test
  @ExpectedToFail(withExceptions = AssertionError.class)
  void clientWithoutTheResourceOrTheCommitReportsOnlyVisibleCommit() {
    try (QuorateClient observer = TestCluster.connectClient()) {
      assertThatThrownBy(() -> observer.queryOutcome(transactionId))
          .isInstanceOf(CommitNotVisibleException.class);
    }
  }

  @Test
  void failingDatabaseDoesNotFailOutcomeOfUnrelatedCommit() {
    assumeTrue(!engine.isMysql(), "Only PostgreSQL's listing is a prepared statement");
    deliveries.complete(null);
    waitUntilSettled();
    instance.preparationListener =
        sql -> {
          if (sql.contains("pg_prepared_xacts")) {
            throw new IllegalStateException("The listing is unavailable");
          }
        };
    try (GlobalTransaction unrelated = instance.beginTransaction()) {
      unrelated.commit();
      assertThat(instance.client.queryOutcome(unrelated.getId())).isEqualTo(Outcome.COMMITTED);
    } finally {
      instance.preparationListener = sql -> {};
    }
  }

  private void repeatKey() {
    initiator.beginWithKey(key, TestCluster.TIMEOUT).close();
  }

  private static void waitUntilThrown(Runnable call, Class<? extends QuorateException> type) {
    createWait().untilAsserted(() -> assertThatThrownBy(call::run).isInstanceOf(type));
  }
}
