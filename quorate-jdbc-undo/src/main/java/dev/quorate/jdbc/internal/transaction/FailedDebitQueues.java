package dev.quorate.jdbc.internal.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.jdbc.internal.capture.Debit.Row;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * One queue for each row and direction whose latest addition has failed. The check of a failure
 * (D5) holds a connection during a coordinator request, and other debits of the row may block
 * behind it. So they queue here, before they borrow a connection. Thread-safe.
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

  private final AtomicLong lastSequence = new AtomicLong();

  /** Returns a step's position for all its attempts, because later opposite additions await it. */
  long createSequence() {
    return lastSequence.incrementAndGet();
  }

  @Nullable PermitQueue findQueue(Row row) {
    return queues.getIfPresent(row);
  }

  void addQueue(Row row) {
    var unused = queues.get(row, absent -> new PermitQueue(PERMIT_COUNT));
  }

  void removeQueue(Row row) {
    queues.invalidate(row);
  }
}
