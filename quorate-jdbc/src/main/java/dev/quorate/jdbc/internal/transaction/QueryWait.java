package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The validations of the runs of one local query, which share one timeout. */
public final class QueryWait {
  /** Bounds a wait with a connection or with database locks, which an undo may need. */
  private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(1);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_CHECK_KEY_COUNT = 20_000;

  private final Participant participant;
  private final SessionHolder holder;
  private final Duration timeout;
  private final boolean isQueryTimeout;
  private final boolean isRepeatable;

  /** Null before the first validation, so that the first run of a slow query does not count. */
  private @Nullable Long deadlineNanos;

  private @Nullable Snapshot rejectedSnapshot;
  private boolean hasIgnoredWriter;

  public QueryWait(
      Participant participant,
      SessionHolder holder,
      int queryTimeoutSeconds,
      boolean isRepeatable) {
    this.participant = participant;
    this.holder = holder;
    this.isRepeatable = isRepeatable;
    Duration queryTimeout = Duration.ofSeconds(queryTimeoutSeconds);
    isQueryTimeout =
        !queryTimeout.isZero() && queryTimeout.compareTo(participant.lockWaitTimeout()) < 0;
    timeout = isQueryTimeout ? queryTimeout : participant.lockWaitTimeout();
  }

  /** Validates {@code keys} of the latest run of {@code read} without a wait for their writers. */
  public ReadStatus checkKeys(RecordedRead read, Set<ReadKey> keys) throws SQLException {
    return validateKeys(read, keys, Duration.ZERO);
  }

  /** Waits until the timeout. The caller has released its connection. */
  public ReadStatus awaitWriters(RecordedRead read, Set<ReadKey> keys) throws SQLException {
    return validateKeys(read, keys, timeout);
  }

  /** Waits briefly with the connection, if that leaves a permit for a caller that needs one. */
  public ReadStatus tryAwaitWithConnection(RecordedRead read, Set<ReadKey> keys)
      throws SQLException {
    if (participant.waiterPermits().availablePermits() < 2
        || !participant.waiterPermits().tryAcquire()) {
      return ReadStatus.UNDECIDED;
    }
    try {
      return validateKeys(read, keys, MAX_HOLD_TIME);
    } catch (SQLTransactionRollbackException unanswered) {
      return ReadStatus.UNDECIDED; // A failover can outlast this wait, but need not fail the query.
    } finally {
      participant.waiterPermits().release();
    }
  }

  /** Waits with the connection: briefly if the caller {@code holdsLocks} or gets no permit. */
  public ReadStatus awaitWithConnection(RecordedRead read, Set<ReadKey> keys, boolean holdsLocks)
      throws SQLException {
    if (holdsLocks || !participant.waiterPermits().tryAcquire()) {
      return validateKeys(read, keys, MAX_HOLD_TIME);
    }
    try {
      return validateKeys(read, keys, timeout);
    } finally {
      participant.waiterPermits().release();
    }
  }

  /** Returns whether a valid result may contain writes of a suspended transaction. */
  public boolean hasIgnoredWriter() {
    return hasIgnoredWriter;
  }

  /** Precedes another run after that of {@code read}, and fails if it is too late or useless. */
  public void prepareRepetition(RecordedRead read) throws SQLException {
    if (getRemainingNanos() <= 0) {
      throw createFailure(ReadStatus.UNDECIDED);
    } else if (read.getSnapshot().equals(rejectedSnapshot)) {
      throw createFailure(ReadStatus.STALE);
    }
    rejectedSnapshot = read.getSnapshot();
  }

  /** Returns the error of a query that ends with {@code status}. */
  public SQLException createFailure(ReadStatus status) {
    String remedy =
        "; retry it, or add the comment /* quorate:provisional */ if the query may return writes"
            + " that are undone later";
    if (status != ReadStatus.UNDECIDED) {
      return SqlErrors.createSerializationFailure(
          "its query may have read a write that was undone, and cannot be repeated because of an"
              + " open result or a side effect"
              + remedy,
          null);
    } else if (getRemainingNanos() > 0) {
      return SqlErrors.createSerializationFailure(
          "its query has read a write of an undecided global transaction, and cannot release its"
              + " connection or its locks for a longer wait"
              + remedy,
          null);
    }
    String reason =
        "the rows that it reads were not free of undecided global transactions within "
            + timeout.toMillis()
            + " ms"
            + remedy;
    return isQueryTimeout
        ? participant
            .sessions()
            .getDialect()
            .createQueryTimeout("The statement timed out: " + reason, null)
        : SqlErrors.createSerializationFailure(reason, null);
  }

  private long getRemainingNanos() {
    if (deadlineNanos == null) {
      deadlineNanos = System.nanoTime() + timeout.toNanos();
    }
    return deadlineNanos - System.nanoTime();
  }

  private ReadStatus validateKeys(RecordedRead read, Set<ReadKey> keys, Duration maxWait)
      throws SQLException {
    long endNanos = Math.min(maxWait.toNanos(), getRemainingNanos()) + System.nanoTime();
    List<ReadKey> keyList = List.copyOf(keys);
    ReadStatus status = ReadStatus.VALID;
    for (int start = 0;
        start < keyList.size() && status == ReadStatus.VALID;
        start += MAX_CHECK_KEY_COUNT) {
      int end = Math.min(keyList.size(), start + MAX_CHECK_KEY_COUNT);
      status = validateBatch(read.getSnapshot(), keyList.subList(start, end), endNanos);
    }
    return status;
  }

  /** Ignores the transactions that the thread has suspended, which cannot end during the wait. */
  private ReadStatus validateBatch(Snapshot snapshot, List<ReadKey> keys, long endNanos)
      throws SQLException {
    boolean isPolling = !TransactionContext.listSuspended().isEmpty();
    ReadStatus status;
    do {
      long remainingNanos = endNanos - System.nanoTime();
      Duration maxWait =
          remainingNanos <= 0
              ? Duration.ZERO
              : isPolling ? POLL_INTERVAL : Duration.ofNanos(remainingNanos).plusMillis(1);
      status =
          participant.queryValidator().validateQuery(holder, snapshot, keys, maxWait, isRepeatable);
      if (isPolling && status == ReadStatus.UNDECIDED) {
        hasIgnoredWriter = true;
        try {
          status = ReadTracker.checkAsSuspendedTransactions(participant, snapshot, keys);
        } catch (QuorateException refusal) {
          throw CoordinatorErrors.translateRefusal(refusal);
        }
      }
    } while (status == ReadStatus.UNDECIDED && endNanos - System.nanoTime() > 0);
    return status;
  }
}
