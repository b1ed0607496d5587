package dev.quorate.jdbc.internal.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.capture.Debit.Row;
import dev.quorate.jdbc.internal.capture.FailedDebit;
import java.time.Duration;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The queues in which the debits of one row and direction wait before they borrow a connection, so
 * that the waiters for its database lock do not fill the pool. A row whose latest addition has
 * failed has a stricter one, because the check of a failure (D5) holds a connection during a
 * coordinator request. Thread-safe.
 */
final class FailedDebitQueues {
  /** How many debits of one row may use a connection at the same time. */
  static final int PERMIT_COUNT = 2;

  private static final int MAX_QUEUE_COUNT = 1_024;
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final Cache<Row, PermitQueue> queues =
      Caffeine.newBuilder()
          .maximumSize(MAX_QUEUE_COUNT)
          .expireAfterAccess(IDLE_TIMEOUT)
          .executor(Runnable::run)
          .build();

  private final Cache<FailedDebit.Condition, EqualDebitQueue> equalDebits =
      Caffeine.newBuilder()
          .maximumSize(MAX_QUEUE_COUNT)
          .expireAfterAccess(IDLE_TIMEOUT)
          .executor(Runnable::run)
          .build();

  /** The rows that steps are debiting now. */
  private final ConcurrentMap<Row, ActiveRow> activeRows = new ConcurrentHashMap<>();

  private record ActiveRow(PermitQueue queue, int stepCount) {}

  private final AtomicLong lastSequence = new AtomicLong();

  /** Returns a step's position for all its attempts, because later opposite additions await it. */
  long createSequence() {
    return lastSequence.incrementAndGet();
  }

  @Nullable PermitQueue findQueue(Row row) {
    return queues.getIfPresent(row);
  }

  /** Returns the queue of all debits of {@code row}. {@link #leaveRow} must follow. */
  PermitQueue enterRow(Row row, int permitCount) {
    return activeRows.compute(
            row,
            (same, known) ->
                known == null
                    ? new ActiveRow(new PermitQueue(permitCount), 1)
                    : new ActiveRow(known.queue, known.stepCount + 1))
        .queue;
  }

  void leaveRow(Row row) {
    activeRows.computeIfPresent(
        row,
        (same, known) ->
            known.stepCount == 1 ? null : new ActiveRow(known.queue, known.stepCount - 1));
  }

  boolean hasEqualDebits() {
    return equalDebits.estimatedSize() > 0;
  }

  @Nullable EqualDebitQueue findEqualDebits(FailedDebit.Condition condition, boolean createsQueue) {
    return createsQueue
        ? equalDebits.get(condition, absent -> new EqualDebitQueue())
        : equalDebits.getIfPresent(condition);
  }

  void removeEqualDebits(FailedDebit.Condition condition, EqualDebitQueue queue) {
    equalDebits.asMap().remove(condition, queue);
  }

  void addQueue(Row row) {
    var unused = queues.get(row, absent -> new PermitQueue(PERMIT_COUNT));
  }

  void removeQueue(Row row) {
    queues.invalidate(row);
  }
}
