package dev.quorate.jdbc.internal.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.client.CheckResult;
import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadStatus;
import dev.quorate.client.Resource;
import dev.quorate.client.internal.participant.FutureWaits;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.core.CoordinatorErrors;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import dev.quorate.jdbc.internal.transaction.PoolServers.Routing;
import dev.quorate.jdbc.internal.undo.UndoScanner;
import dev.quorate.protocol.Timeouts;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Finds whether a query outside global transactions has seen only decided writes. It asks the
 * coordinator, and the database while the coordinator does not answer. Either answer is safe, so no
 * timeout affects correctness. Thread-safe.
 */
public final class QueryValidator {
  /** A check without a wait that is unanswered for this long is also made in the database. */
  private static final long CHECK_TIMEOUT_NANOS = MILLISECONDS.toNanos(Timeouts.PROBE_MS);

  /** The timeout of the reply to a check whose wait has elapsed. */
  private static final long REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(Timeouts.OUTAGE_MS);

  /** A waiting query scans the database this often, as another instance may settle its writers. */
  private static final long SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(Timeouts.FAILOVER_MS);

  /** The backoff before a query is repeated on a replica that lacks an undo. */
  private static final long REPLICA_BACKOFF_NANOS = MILLISECONDS.toNanos(Timeouts.RETRY_MS);

  /**
   * Before the database's STALE repeats a query, the coordinator gets this multiple of the query's
   * age to answer. That limits the load which a slow coordinator adds to the database.
   */
  private static final int REPETITION_DELAY_FACTOR = 3;

  private static final long MAX_REPETITION_DELAY_NANOS = MILLISECONDS.toNanos(Timeouts.OUTAGE_MS);

  private final Resource resource;
  private final CoordinatorMonitor monitor;
  private final UndoScanner scanner;
  private final DatabaseValidator database;
  private final PoolServers servers;
  private final IsolationCheck isolationCheck = new IsolationCheck();

  /**
   * Creates the validator of a primary.
   *
   * @param acceptance completes when the coordinator accepts the database; no check precedes that
   */
  public QueryValidator(
      Resource resource,
      UndoScanner scanner,
      CatalogReader outsideReader,
      CompletableFuture<Boolean> acceptance) {
    this.resource = resource;
    this.scanner = scanner;
    monitor = new CoordinatorMonitor(resource, acceptance);
    servers = new PoolServers(Routing.PRIMARY);
    database =
        new DatabaseValidator(
            scanner, servers, outsideReader.retainsConnection() ? outsideReader : null);
  }

  /** Creates the validator of a pool that reaches replicas of {@code primary}'s database. */
  public QueryValidator(QueryValidator primary, UndoScanner scanner, Routing routing) {
    this.scanner = scanner;
    resource = primary.resource;
    monitor = primary.monitor;
    servers = new PoolServers(routing);
    database = new DatabaseValidator(scanner, servers, /* sharedReader= */ null);
  }

  /** See {@link CoordinatorMonitor#computeOutageDelayNanos}. */
  long computeOutageDelayNanos() {
    return monitor.computeOutageDelayNanos();
  }

  /** Returns whether the next validation will probably need no connection. */
  public boolean expectsCoordinatorAnswer() {
    return getRouting() == Routing.PRIMARY && monitor.getRecovery().isDone();
  }

  IsolationCheck getIsolationCheck() {
    return isolationCheck;
  }

  public Routing getRouting() {
    return servers.getRouting();
  }

  /**
   * Returns the server of {@code session}, ahead of a statement that may take a snapshot.
   *
   * @param hasRunStatement whether a query of the wrapper could replace state of the application,
   *     such as MySQL's warnings and the effect of SET TRANSACTION
   */
  ServerState prepareServer(Session session, boolean hasRunStatement) throws SQLException {
    boolean mayRunQuery =
        !session.isInTransaction()
            && (!hasRunStatement || getRouting() == Routing.REPLICA_PER_TRANSACTION);
    ServerState server = servers.selectServer(session);
    if (server.isReplica() && mayRunQuery && server.isCheckpointExpired()) {
      Connection connection = session.getConnection();
      session.getDiagnostics().recordInternalQuery();
      if (monitor.getRecovery().isDone() && !database.isInUse()) {
        server.recordCheckpoint(scanner.readCheckpoint(connection));
      } else {
        server.recordEpoch(scanner.readEpoch(connection));
      }
    }
    return server;
  }

  /** {@code server} is the result of {@link #prepareServer} for the current connection, if any. */
  Snapshot createSnapshot(@Nullable ServerState server) {
    ServerState source = getRouting() == Routing.PRIMARY ? servers.getPrimary() : server;
    return source == null
        ? new Snapshot(/* position= */ 0, System.nanoTime())
        : source.createSnapshot(resource.getReadPosition());
  }

  /**
   * Validates a query whose database snapshot already exists.
   *
   * @param holder ran the query, and may have released its connection since
   * @param read the query's latest run
   * @param maxWait the timeout of the wait for undecided writers; zero in a query's first call
   * @param isRepeatable whether the caller can repeat the query on a new snapshot
   * @return VALID, STALE, or UNDECIDED once {@code maxWait} has elapsed
   * @throws SQLException with SQLSTATE 40001 if a wait ends without the coordinator's answer
   */
  ReadStatus validateQuery(
      SessionHolder holder,
      RecordedRead read,
      Collection<ReadKey> keys,
      Duration maxWait,
      boolean isRepeatable)
      throws SQLException {
    try {
      return new Validation(holder, read, keys, maxWait).computeStatus(isRepeatable);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw CoordinatorErrors.translateRefusal(
          new QuorateException(
              ErrorCode.INTERRUPTED, "The waiting thread was interrupted", interruption));
    }
  }

  /** Returns whether the open snapshot of {@code read} has no write that may be undecided. */
  boolean isSnapshotDecided(SessionHolder holder, RecordedRead read, Collection<ReadKey> keys) {
    try {
      Session session = holder.getSession();
      session.getDiagnostics().saveFoundRowCount(session.getConnection());
      return !database.hasMatchingRecord(
          holder, read.getSnapshot(), read.addUndeclaredReservationKeys(keys));
    } catch (SQLException failure) {
      return false; // The caller rolls back, as it would without this scan.
    }
  }

  /** One call of {@link #validateQuery}. */
  private final class Validation {
    private final SessionHolder holder;
    private final RecordedRead read;
    private final Snapshot snapshot;
    private final Collection<ReadKey> keys;
    private final Duration maxWait;
    private final long deadlineNanos;
    private @Nullable CompletableFuture<CheckResult> pendingCheck;
    private boolean hasUnansweredCheck;

    Validation(
        SessionHolder holder, RecordedRead read, Collection<ReadKey> keys, Duration maxWait) {
      this.holder = holder;
      this.read = read;
      snapshot = read.getSnapshot();
      this.keys = getRouting() == Routing.PRIMARY ? keys : read.addUndeclaredReservationKeys(keys);
      this.maxWait = maxWait;
      deadlineNanos = System.nanoTime() + maxWait.toNanos();
    }

    ReadStatus computeStatus(boolean isRepeatable) throws SQLException, InterruptedException {
      ReadStatus answer = awaitCoordinator(0);
      while (answer == null) {
        ReadStatus status = validateInDatabase();
        if (hasUnansweredCheck) {
          // The scan has provided the epoch for the queries that skip their check from now on.
          monitor.recordUnansweredCheck();
          hasUnansweredCheck = false;
        }
        if (status == ReadStatus.VALID) {
          if (pendingCheck == null) {
            snapshot.usedKeys().recordUnsentKeys();
          }
          return status;
        }
        boolean needsRepetition = status == ReadStatus.STALE && isRepeatable;
        answer =
            awaitCoordinator(
                needsRepetition
                    ? Math.min(
                        REPETITION_DELAY_FACTOR * (System.nanoTime() - snapshot.timeNanos()),
                        MAX_REPETITION_DELAY_NANOS)
                    : Math.min(computeRemainingNanos(), SCAN_INTERVAL_NANOS));
        if (answer == null && needsRepetition) {
          return ReadStatus.STALE;
        } else if (answer == null && maxWait.isZero()) {
          return ReadStatus.UNDECIDED;
        } else if (answer == null && computeRemainingNanos() == 0) {
          throw SqlErrors.createSerializationFailure(
              "its query may have read a recent write of a global transaction, and the coordinator of resource %s did not answer within %s ms"
                  .formatted(resource.getName(), maxWait.toMillis()),
              null);
        }
      }
      return getRouting() != Routing.PRIMARY && answer != ReadStatus.VALID
          ? validateOnReplica(answer)
          : answer;
    }

    /**
     * Unlike the coordinator's reply, the database does not show that declarations have changed.
     */
    private ReadStatus validateInDatabase() throws InterruptedException {
      return database.validateQuery(holder, snapshot, read.addUndeclaredReservationKeys(keys));
    }

    /**
     * The coordinator also counts the writes that the replica has not received, and the undos that
     * it has applied since its checkpoint.
     */
    private ReadStatus validateOnReplica(ReadStatus answer) throws InterruptedException {
      if (maxWait.isZero()) {
        ReadStatus status = validateInDatabase();
        return status == ReadStatus.STALE ? answer : status;
      }
      NANOSECONDS.sleep(Math.min(computeRemainingNanos(), REPLICA_BACKOFF_NANOS));
      return answer;
    }

    /**
     * Waits {@code timeoutNanos} for the coordinator's answer, and returns null without one. A
     * check that this call sends gets at least its own timeout.
     */
    private @Nullable ReadStatus awaitCoordinator(long timeoutNanos)
        throws SQLException, InterruptedException {
      long checkTimeoutNanos = timeoutNanos;
      try {
        CompletableFuture<CheckResult> check = pendingCheck;
        if (check == null) {
          CompletableFuture<Boolean> recovery = monitor.getRecovery();
          if (timeoutNanos == 0 && !recovery.isDone()) {
            return null;
          }
          FutureWaits.getResult(recovery, timeoutNanos, NANOSECONDS);
          check = sendCheck();
          pendingCheck = check;
          hasUnansweredCheck = true;
          checkTimeoutNanos =
              Math.max(
                  timeoutNanos,
                  maxWait.isZero()
                      ? CHECK_TIMEOUT_NANOS
                      : computeRemainingNanos() + REPLY_TIMEOUT_NANOS);
        }
        CheckResult result = FutureWaits.getResult(check, checkTimeoutNanos, NANOSECONDS);
        read.limitGrantIndex(result.logIndex());
        return result.getReadStatus();
      } catch (TimeoutException timeout) {
        return null;
      } catch (ExecutionException failure) {
        if (!(failure.getCause() instanceof QuorateException refusal)) {
          throw new IllegalStateException("The client failed unexpectedly", failure);
        } else if (!CoordinatorMonitor.isUnanswered(refusal)) {
          throw CoordinatorErrors.translateRefusal(refusal);
        }
        pendingCheck = null;
        return null;
      }
    }

    private CompletableFuture<CheckResult> sendCheck() {
      return resource.checkAsync(
          List.of(),
          List.of(read.addIdentityKeys(snapshot.createReadSet(keys, read.getMaxGrantIndex()))),
          maxWait.isZero()
              ? Duration.ZERO
              : Duration.ofMillis(NANOSECONDS.toMillis(computeRemainingNanos()) + 1));
    }

    private long computeRemainingNanos() {
      return Math.max(0, deadlineNanos - System.nanoTime());
    }
  }
}
