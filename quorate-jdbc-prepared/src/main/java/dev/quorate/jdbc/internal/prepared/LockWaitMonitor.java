package dev.quorate.jdbc.internal.prepared;

import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Cancels a statement of a branch that has waited for several locks in turn, for longer than its
 * lock timeout (P7). PostgreSQL restarts that timeout at each lock, and the queue for a row has
 * two. It runs no SQL while all branches are younger than its interval. Thread-safe.
 */
public final class LockWaitMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(LockWaitMonitor.class);
  private static final Duration INTERVAL = Duration.ofMillis(200);

  /** A session's branch is known by its advisory lock, also if another process runs it. */
  private static final String WAITS_SQL =
      """
      WITH locks AS MATERIALIZED (SELECT * FROM pg_catalog.pg_locks)
      SELECT (CAST(b.classid AS bigint) << 32) | CAST(b.objid AS bigint), w.pid,
        CAST(a.query_start AS text), CAST(1000 * date_part('epoch', w.waitstart) AS bigint),
        CAST(1000 * date_part('epoch', clock_timestamp()) AS bigint)
      FROM locks w JOIN locks b USING (pid) JOIN pg_catalog.pg_stat_activity a USING (pid)
      WHERE w.waitstart IS NOT NULL AND a.query_start IS NOT NULL AND a.datname = current_database()
        AND b.locktype = 'advisory' AND b.objsubid = 1 AND b.granted
      """;

  private static final String CANCEL_SQL =
      """
      SELECT pg_catalog.pg_cancel_backend(pid) FROM pg_catalog.pg_stat_activity
      WHERE pid = CAST(? AS integer) AND CAST(query_start AS text) = ? AND wait_event_type = 'Lock'
      """;

  /** An open branch. */
  static final class Watch {
    private final long lockKey;
    private final long lockTimeoutMs;
    private final long startNanos = System.nanoTime();
    private volatile boolean isCancelled;

    private Watch(long lockKey, long lockTimeoutMs) {
      this.lockKey = lockKey;
      this.lockTimeoutMs = lockTimeoutMs;
    }

    /** Returns whether the monitor has tried to cancel one of the branch's statements. */
    boolean isCancelled() {
      return isCancelled;
    }
  }

  private record RunningStatement(String processId, String startTime) {}

  /** The times are the server's. */
  private record Wait(long lockKey, RunningStatement statement, long startMs, long nowMs) {}

  private final PreparedDialect dialect;
  private final PreparedWorker worker;
  private final Map<Long, Watch> watchesByLockKey = new ConcurrentHashMap<>();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  /** The start of the first wait of each statement that every scan since has found waiting. */
  private volatile Map<RunningStatement, Long> firstStartsMs = Map.of();

  LockWaitMonitor(PreparedDialect dialect, PreparedWorker worker) {
    this.dialect = dialect;
    this.worker = worker;
  }

  Watch addBranch(BranchStart start) {
    if (!(dialect instanceof PostgresqlPreparedDialect postgresql)) {
      return new Watch(0, 0);
    }
    Watch watch =
        new Watch(postgresql.computeLockKey(start.transactionId()), start.lockTimeoutMs());
    watchesByLockKey.put(watch.lockKey, watch);
    scheduleScan();
    return watch;
  }

  void removeBranch(Watch watch) {
    watchesByLockKey.remove(watch.lockKey, watch);
  }

  private void scheduleScan() {
    if (!watchesByLockKey.isEmpty() && !isScheduled.getAndSet(true)) {
      var unused = Timers.scheduleTask(INTERVAL, this::scanBranches);
    }
  }

  private void scanBranches() {
    long limitNanos = System.nanoTime() - INTERVAL.toNanos();
    try {
      if (watchesByLockKey.values().stream().anyMatch(each -> each.startNanos - limitNanos <= 0)) {
        firstStartsMs = worker.runQuery(session -> cancelLongWaits(session.getConnection()));
      }
    } catch (SQLException failure) {
      LOGGER.debug("The scan of lock waits failed", failure);
    } finally {
      isScheduled.set(false);
      scheduleScan();
    }
  }

  private Map<RunningStatement, Long> cancelLongWaits(Connection connection) throws SQLException {
    Map<RunningStatement, Long> startsMs = new HashMap<>();
    for (Wait wait :
        Queries.queryRows(
            connection,
            WAITS_SQL,
            row ->
                new Wait(
                    row.getLong(1),
                    new RunningStatement(row.getString(2), row.getString(3)),
                    row.getLong(4),
                    row.getLong(5)))) {
      Watch watch = watchesByLockKey.get(wait.lockKey);
      if (watch == null) {
        continue;
      }
      long firstStartMs = firstStartsMs.getOrDefault(wait.statement, wait.startMs);
      startsMs.put(wait.statement, firstStartMs);
      // The server itself ends the first wait.
      if (firstStartMs != wait.startMs && wait.nowMs - firstStartMs >= watch.lockTimeoutMs) {
        watch.isCancelled = true;
        Queries.queryStrings(
            connection, CANCEL_SQL, wait.statement.processId, wait.statement.startTime);
      }
    }
    return startsMs;
  }
}
