package dev.quorate.jdbc.outbox;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.quorate.client.Outcome;
import dev.quorate.jdbc.internal.core.OutboxDatabase;
import dev.quorate.protocol.TransactionIds;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks for the outcomes of transactions whose undo records outlast their events' usual delay. The
 * command that deletes those may have been discarded with a retired resource. It is thread-safe.
 */
final class WithheldEvents {
  private static final Logger LOGGER = LoggerFactory.getLogger(Outbox.class);
  private static final long MIN_AGE_MS = 5_000;

  /** By this age, phase two has normally deleted the events of a rollback. */
  private static final long WARNING_AGE_MS = 60_000;

  private static final long QUERY_INTERVAL_NANOS = SECONDS.toNanos(5);
  private static final long LOG_INTERVAL_NANOS = SECONDS.toNanos(60);
  private static final int MAX_RUNNING_QUERY_COUNT = 64;
  private static final int MAX_TRANSACTION_COUNT = 4_096;

  private record Query(CompletableFuture<Outcome> outcome, long startNanos) {}

  private final OutboxDatabase database;
  private final Map<Long, Query> queriesByTransactionId = new LinkedHashMap<>();
  private final Semaphore queryPermits = new Semaphore(MAX_RUNNING_QUERY_COUNT);
  private long nextLogNanos = System.nanoTime();

  WithheldEvents(OutboxDatabase database) {
    this.database = database;
  }

  /**
   * Returns whether the transaction of an unsettled event is known to have committed. It does not
   * wait for the coordinator, so a later call gets the answer.
   */
  synchronized boolean hasCommitted(long transactionId, long eventAgeMs) {
    Query query = queriesByTransactionId.get(transactionId);
    Outcome outcome = query == null ? Outcome.UNDECIDED : query.outcome.getNow(Outcome.UNDECIDED);
    if (outcome == Outcome.UNDECIDED && eventAgeMs >= MIN_AGE_MS && isRepeatable(query)) {
      startQuery(transactionId);
    } else if (outcome == Outcome.EXPIRED
        || (outcome == Outcome.ROLLED_BACK && eventAgeMs >= WARNING_AGE_MS)) {
      logWithholding(transactionId, outcome);
    }
    return outcome == Outcome.COMMITTED;
  }

  private static boolean isRepeatable(@Nullable Query query) {
    return query == null
        || (query.outcome.isDone() && System.nanoTime() - query.startNanos >= QUERY_INTERVAL_NANOS);
  }

  private void startQuery(long transactionId) {
    if (!queryPermits.tryAcquire()) {
      return;
    }
    CompletableFuture<Outcome> outcome =
        CompletableFuture.completedFuture(transactionId)
            .thenCompose(database::queryOutcomeAsync)
            .exceptionally(failure -> Outcome.UNDECIDED)
            .whenComplete((result, failure) -> queryPermits.release());
    queriesByTransactionId.put(transactionId, new Query(outcome, System.nanoTime()));
    if (queriesByTransactionId.size() > MAX_TRANSACTION_COUNT) {
      queriesByTransactionId.remove(queriesByTransactionId.keySet().iterator().next());
    }
  }

  private void logWithholding(long transactionId, Outcome outcome) {
    if (System.nanoTime() - nextLogNanos >= 0) {
      nextLogNanos = System.nanoTime() + LOG_INTERVAL_NANOS;
      LOGGER.warn(
          "Transaction {} has the outcome {}, and its undo records in {} withhold its events and all later ones of their keys. Unless phase two is catching up, see `quorate status` and `quorate recover undo-records`",
          TransactionIds.format(transactionId),
          outcome,
          database.getResourceName());
    }
  }
}
