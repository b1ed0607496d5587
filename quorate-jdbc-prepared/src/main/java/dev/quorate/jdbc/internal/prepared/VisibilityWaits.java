package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.core.BatchRunner;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Waits until the database no longer lists committed transactions as prepared. Any instance may run
 * their phase two, so only the database knows. All waits share one query at a time. Thread-safe.
 */
final class VisibilityWaits {
  private static final Logger LOGGER = LoggerFactory.getLogger(VisibilityWaits.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration FAILURE_BACKOFF = Duration.ofMillis(500);

  /** Returns the ids of the resource's prepared transactions. */
  interface PreparedQuery {
    Set<Long> listTransactionIds() throws SQLException;
  }

  private record Wait(long transactionId, CompletableFuture<Boolean> result) {}

  private final PreparedQuery query;
  private final Set<Wait> waits = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isPolling = new AtomicBoolean();

  VisibilityWaits(PreparedQuery query) {
    this.query = query;
  }

  /** The result is false if no query within {@code timeout} has shown the transaction's end. */
  CompletableFuture<Boolean> awaitEnd(long transactionId, Duration timeout) {
    Wait wait = new Wait(transactionId, new CompletableFuture<>());
    waits.add(wait);
    if (isPolling.compareAndSet(false, true)) {
      BatchRunner.THREADS.execute(this::pollDatabase);
    }
    return wait.result()
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .whenComplete((isVisible, failure) -> waits.remove(wait));
  }

  private void pollDatabase() {
    // An earlier query could precede the prepare of a later wait's transaction.
    List<Wait> currentWaits = List.copyOf(waits);
    Duration delay = FAILURE_BACKOFF;
    try {
      Set<Long> preparedIds = currentWaits.isEmpty() ? Set.of() : query.listTransactionIds();
      for (Wait wait : currentWaits) {
        if (!preparedIds.contains(wait.transactionId())) {
          wait.result().complete(true);
        }
      }
      delay = POLL_INTERVAL;
    } catch (SQLException failure) {
      LOGGER.debug("Listing the prepared transactions failed", failure);
    } finally {
      isPolling.set(false);
      if (!waits.isEmpty() && isPolling.compareAndSet(false, true)) {
        var unused = Timers.scheduleTask(delay, this::pollDatabase);
      }
    }
  }
}
