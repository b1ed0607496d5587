package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.core.CoordinatorErrors;
import dev.quorate.jdbc.internal.reads.QueryKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.transaction.PoolServers.Routing;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The validations of the runs of one query, which share one timeout. */
public final class QueryWait {
  /** Bounds a wait with a connection or with database locks, which an undo may need. */
  private static final Duration MAX_HOLD_TIME = Duration.ofSeconds(1);

  /** A wait that may have to end early consists of requests with this timeout. */
  static final Duration WAIT_INTERVAL = Duration.ofMillis(200);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final int MAX_CHECK_KEY_COUNT = 20_000;

  private final Participant participant;
  private final SessionHolder holder;
  private final LocalTransaction transaction;
  private final @Nullable ContextQueryValidator contextValidator;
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
      LocalTransaction transaction,
      int queryTimeoutSeconds,
      boolean isRepeatable) {
    TransactionContext context = TransactionContext.getCurrent();
    BranchLocks branch = transaction.findBranch();
    // A transaction without an id holds nothing, and its begin can still share a later request.
    contextValidator =
        context == null || !context.hasId()
            ? null
            : new ContextQueryValidator(
                participant,
                context,
                branch != null && branch.getContext().hasSameTransaction(context) ? branch : null);
    this.participant = participant;
    this.holder = holder;
    this.transaction = transaction;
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

  /** Returns whether {@code failure} of a query reveals its rows, and so needs a validation. */
  public boolean dependsOnRows(SQLException failure) {
    return FailedStep.dependsOnRows(failure, participant.sessions().getDialect());
  }

  /** Like {@link #checkKeys}, for the open snapshot of the transaction. */
  public ReadStatus checkSnapshot(ReadPlan plan, QueryKeys keys) throws SQLException {
    RecordedRead read = RecordedRead.createForSnapshot(holder, plan);
    read.addRelatedKeys(keys.debitKeys());
    return checkKeys(read, keys.keys());
  }

  /**
   * Returns whether a stale {@code read} is valid after all, because its writers followed its open
   * snapshot. Otherwise the caller must roll back.
   */
  public boolean isSnapshotDecided(RecordedRead read, Set<ReadKey> keys) {
    return holder.isSnapshotOf(read)
        && participant.queryValidator().isSnapshotDecided(holder, read, keys);
  }

  /** Waits until the timeout. The caller has released its connection. */
  public ReadStatus awaitWriters(RecordedRead read, Set<ReadKey> keys) throws SQLException {
    return validateKeys(read, keys, timeout);
  }

  /**
   * Waits with a connection that the caller could release: briefly, unless it {@code keepsSnapshot}
   * that a replay would lose.
   */
  public ReadStatus tryAwaitWithConnection(
      RecordedRead read, Set<ReadKey> keys, boolean keepsSnapshot) throws SQLException {
    boolean hasPermit = tryAcquirePermit();
    try {
      if (hasPermit) {
        return validateKeys(read, keys, keepsSnapshot ? timeout : MAX_HOLD_TIME);
      }
      return keepsSnapshot ? awaitWithoutPermit(read, keys) : ReadStatus.UNDECIDED;
    } catch (SQLTransactionRollbackException failure) {
      if (contextValidator != null && contextValidator.context().isRollbackOnly()) {
        throw failure;
      }
      return ReadStatus.UNDECIDED; // A failover can outlast this wait, but need not fail the query.
    } finally {
      releasePermit(hasPermit);
    }
  }

  /** Waits with the connection: briefly if the caller {@code holdsLocks} or gets no permit. */
  public ReadStatus awaitWithConnection(RecordedRead read, Set<ReadKey> keys, boolean holdsLocks)
      throws SQLException {
    boolean hasPermit = tryAcquirePermit();
    try {
      return hasPermit
          ? validateKeys(read, keys, holdsLocks ? MAX_HOLD_TIME : timeout)
          : awaitWithoutPermit(read, keys);
    } finally {
      releasePermit(hasPermit);
    }
  }

  /** Starts {@code pause} for {@code keys}, if that is possible before the timeout. */
  public void awaitPause(ReadPause pause, Set<ReadKey> keys) {
    boolean hasConnection = holder.findSession() != null;
    boolean hasPermit = hasConnection && tryAcquirePermit();
    try {
      // A suspended transaction may hold the keys, and cannot end during the pause.
      if (hasPermit == hasConnection && !hasIgnoredWriter) {
        pause.awaitPause(keys, transaction.findLocks(), getRemainingNanos());
      }
    } finally {
      releasePermit(hasPermit);
    }
  }

  /** Returns the time since the first validation. */
  public Duration getElapsedTime() {
    return timeout.minusNanos(getRemainingNanos());
  }

  public boolean isExpired() {
    return getRemainingNanos() <= 0;
  }

  boolean isHalfExpired() {
    return getRemainingNanos() <= timeout.toNanos() / 2;
  }

  private ReadStatus awaitWithoutPermit(RecordedRead read, Set<ReadKey> keys) throws SQLException {
    long startNanos = System.nanoTime();
    ReadStatus status = ReadStatus.UNDECIDED;
    while (status == ReadStatus.UNDECIDED && mayWaitWithoutPermit(startNanos)) {
      status = validateKeys(read, keys, WAIT_INTERVAL);
    }
    return status;
  }

  /** The awaited writers may need the connection in order to finish. */
  private boolean mayWaitWithoutPermit(long startNanos) {
    return System.nanoTime() - startNanos < MAX_HOLD_TIME.toNanos()
        && !isExpired()
        && !participant.poolQueue().isStarvingBranches();
  }

  /** Leaves the last permit to a write, which fails without one. */
  private boolean tryAcquirePermit() {
    return participant.waiterPermits().availablePermits() > 1
        && participant.waiterPermits().tryAcquire();
  }

  private void releasePermit(boolean hasPermit) {
    if (hasPermit) {
      participant.waiterPermits().release();
    }
  }

  /** Returns whether a valid result may contain writes of a suspended transaction. */
  public boolean hasIgnoredWriter() {
    return hasIgnoredWriter;
  }

  /** Precedes another run after that of {@code read}, and fails if it is too late or useless. */
  public void prepareRepetition(RecordedRead read) throws SQLException {
    if (isExpired()) {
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
    GlobalLocks locks = transaction.findLocks();
    if (locks != null && locks.findTicket() != null && maxWait.compareTo(MAX_HOLD_TIME) > 0) {
      // A writer may wait for the ticket, and deadlock detection does not see this wait.
      try {
        ReadStatus status = validateKeys(read, keys, MAX_HOLD_TIME);
        if (status != ReadStatus.UNDECIDED) {
          return status;
        }
      } catch (SQLTransactionRollbackException unanswered) {
        // A failover can outlast MAX_HOLD_TIME. The longer wait repeats any other failure.
      }
      ReadStatus ticketStatus = needsTicket() ? tryAwaitAsTicket(read, keys, locks) : null;
      if (ticketStatus != null) {
        return ticketStatus;
      }
      locks.releaseTicket();
    }
    long endNanos = Math.min(maxWait.toNanos(), getRemainingNanos()) + System.nanoTime();
    try {
      return validateBatches(read, keys, endNanos);
    } catch (SQLException failure) {
      if (!(failure.getCause() instanceof QuorateException refusal)
          || refusal.getCode() != ErrorCode.WRONG_DATABASE
          || participant.queryValidator().getRouting() != Routing.PRIMARY) {
        throw failure;
      }
    }
    // Another instance has claimed a restarted server first.
    if (holder.tryClaimServer()) {
      return validateBatches(read, keys, endNanos);
    }
    try {
      participant.guard().verifySession(holder.getSession());
    } finally {
      holder.releaseSession();
    }
    return ReadStatus.STALE; // The released connection may have reached a former primary.
  }

  /** Returns whether the replay would probably fail after another writer of the ticket's rows. */
  private boolean needsTicket() {
    return !transaction.getLog().hasOnlySteps(Step::hasRepeatableResult);
  }

  /**
   * Waits until the timeout as a member of the ticket's transaction, which deadlock detection sees.
   * Returns null if the wait must continue without the ticket.
   */
  private @Nullable ReadStatus tryAwaitAsTicket(
      RecordedRead read, Set<ReadKey> keys, GlobalLocks locks) throws SQLException {
    TransactionContext ticket = locks.findTicket();
    if (ticket == null
        || ticket.isRollbackOnly()
        || contextValidator != null
        || keys.size() > MAX_CHECK_KEY_COUNT
        || !TransactionContext.listSuspended().isEmpty()
        || !participant.queryValidator().expectsCoordinatorAnswer()
        || isExpired()) {
      return null;
    }
    try {
      List<ReadKey> remainingKeys =
          participant
              .queueTickets()
              .removeValidKeys(participant.resource(), read, List.copyOf(keys));
      ReadStatus status =
          new ContextQueryValidator(participant, ticket, /* branch= */ null)
              .validateQuery(
                  read,
                  remainingKeys,
                  Duration.ofNanos(Math.max(0, getRemainingNanos())).plusMillis(1),
                  /* isLastWait= */ true);
      return status == ReadStatus.UNDECIDED ? null : status;
    } catch (SQLTransactionRollbackException refusal) {
      return null; // The ticket has expired, or is the victim of a deadlock.
    }
  }

  private ReadStatus validateBatches(RecordedRead read, Set<ReadKey> keys, long endNanos)
      throws SQLException {
    List<ReadKey> keyList = List.copyOf(keys);
    ReadStatus status = ReadStatus.VALID;
    for (int start = 0;
        start < keyList.size() && status == ReadStatus.VALID;
        start += MAX_CHECK_KEY_COUNT) {
      int end = Math.min(keyList.size(), start + MAX_CHECK_KEY_COUNT);
      status = validateBesideTickets(read, keyList.subList(start, end), endNanos);
    }
    return status;
  }

  /** Ignores this instance's tickets, whose local transactions may wait for the query. */
  private ReadStatus validateBesideTickets(RecordedRead read, List<ReadKey> keys, long endNanos)
      throws SQLException {
    QueueTickets tickets = participant.queueTickets();
    if (tickets.groupKeysByTicket(keys).isEmpty()) {
      return validateBatch(read, keys, endNanos);
    }
    // Unlike the check as a ticket, this one can be answered during an outage.
    ReadStatus status = validateBatch(read, keys, System.nanoTime());
    if (status != ReadStatus.UNDECIDED) {
      return status;
    }
    List<ReadKey> remainingKeys =
        contextValidator != null || participant.queryValidator().expectsCoordinatorAnswer()
            ? tickets.removeValidKeys(participant.resource(), read, keys)
            : keys;
    return remainingKeys.isEmpty()
        ? ReadStatus.VALID
        : validateBatch(read, remainingKeys, endNanos);
  }

  /** Ignores the transactions that the thread has suspended, which cannot end during the wait. */
  private ReadStatus validateBatch(RecordedRead read, List<ReadKey> keys, long endNanos)
      throws SQLException {
    Snapshot snapshot = read.getSnapshot();
    boolean isPolling = !TransactionContext.listSuspended().isEmpty();
    ReadStatus status;
    do {
      long remainingNanos = endNanos - System.nanoTime();
      Duration maxWait =
          remainingNanos <= 0
              ? Duration.ZERO
              : isPolling ? POLL_INTERVAL : Duration.ofNanos(remainingNanos).plusMillis(1);
      status =
          contextValidator == null
              ? participant
                  .queryValidator()
                  .validateQuery(holder, read, keys, maxWait, isRepeatable)
              : contextValidator.validateQuery(
                  read,
                  keys,
                  maxWait,
                  !isPolling && !maxWait.isZero() && maxWait.toNanos() >= getRemainingNanos());
      if (isPolling && status == ReadStatus.UNDECIDED) {
        hasIgnoredWriter = true;
        try {
          status =
              ReadTracker.checkAsSuspendedTransactions(
                  participant, snapshot, keys, /* ignoresCurrent= */ true);
        } catch (QuorateException refusal) {
          throw CoordinatorErrors.translateRefusal(refusal);
        }
      }
    } while (status == ReadStatus.UNDECIDED && endNanos - System.nanoTime() > 0);
    return status;
  }
}
