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

  /** Returns the ids of the resource's prepared transactions. */
  interface PreparedQuery {
    Set<Long> listTransactionIds() throws SQLException;
  }

  private record Wait(
      long transactionId, CompletableFuture<Boolean> result, AtomicBoolean isListed) {}

  private final PreparedQuery query;
  private final Set<Wait> waits = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean isPolling = new AtomicBoolean();

  /** Whether a query has failed, or outlasted a wait, since the latest successful one. */
  private volatile boolean isUnreachable;

  VisibilityWaits(PreparedQuery query) {
    this.query = query;
  }

  /** Follows each successful listing of the prepared transactions, such as the periodic one. */
  void recordSuccess() {
    isUnreachable = false;
  }

  /**
   * The result is false only if the database has listed the transaction, and has not shown its end
   * within {@code timeout} or before a failure. An outage must not fail transactions that never
   * used this database.
   */
  CompletableFuture<Boolean> awaitEnd(long transactionId, Duration timeout) {
    if (isUnreachable) {
      return CompletableFuture.completedFuture(true);
    }
    Wait wait = new Wait(transactionId, new CompletableFuture<>(), new AtomicBoolean());
    waits.add(wait);
    if (isPolling.compareAndSet(false, true)) {
      BatchRunner.THREADS.execute(this::pollDatabase);
    }
    return wait.result()
        .completeOnTimeout(false, timeout.toNanos(), TimeUnit.NANOSECONDS)
        .thenApply(
            hasEnded -> {
              waits.remove(wait);
              if (!hasEnded && !wait.isListed().get()) {
                isUnreachable = true;
              }
              return hasEnded || !wait.isListed().get();
            });
  }

  private void pollDatabase() {
    // An earlier query could precede the prepare of a later wait's transaction.
    List<Wait> currentWaits = List.copyOf(waits);
    try {
      Set<Long> preparedIds = currentWaits.isEmpty() ? Set.of() : query.listTransactionIds();
      for (Wait wait : currentWaits) {
        if (preparedIds.contains(wait.transactionId())) {
          wait.isListed().set(true);
        } else {
          wait.result().complete(true);
        }
      }
    } catch (SQLException | RuntimeException failure) {
      LOGGER.debug("Listing the prepared transactions failed", failure);
      isUnreachable = true;
      currentWaits.forEach(wait -> wait.result().complete(false));
    } finally {
      isPolling.set(false);
      if (!waits.isEmpty() && isPolling.compareAndSet(false, true)) {
        var unused = Timers.scheduleTask(POLL_INTERVAL, this::pollDatabase);
      }
    }
  }
}
