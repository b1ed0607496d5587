package dev.quorate.jdbc.internal.undo;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.product.Queries;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import javax.sql.DataSource;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Holds a {@code CREATE UNIQUE INDEX CONCURRENTLY} between the creation of its catalog entry and
 * its scan, by a table lock of another connection that blocks no writer. A branch that starts to
 * write after that entry sees the index, and checks the restore key. The gate opens once no earlier
 * branch can have removed a value.
 *
 * <p>The server continues a build whose client has died. So the connection with the table lock, the
 * holder, is never idle: it waits for an advisory lock of the connection that polls, the monitor,
 * and cancels the build if it gets that lock. The gate opens when the monitor cancels that wait.
 */
final class IndexBuildGate implements AutoCloseable {
  /** The builder's index, once its catalog entry has committed. */
  private static final String NEW_INDEX_SQL =
      """
      SELECT indexrelid FROM pg_index JOIN pg_stat_progress_create_index ON index_relid = indexrelid
      WHERE pid = CAST(? AS integer)
      """;

  /** With the builder's process id, the key of the monitor's advisory lock. */
  private static final int LOCK_CLASS = 0x5149_4458;

  /** Each of these settings could end the holder's wait, and thus open the gate. */
  private static final String DISABLE_TIMEOUTS_SQL =
      """
      SELECT set_config(name, '0', true) FROM pg_settings
      WHERE name IN ('statement_timeout', 'lock_timeout', 'transaction_timeout', 'client_connection_check_interval')
      """;

  private static final String WAITING_HOLDER_SQL =
      "SELECT pid FROM pg_locks WHERE pid = CAST(? AS integer) AND locktype = 'advisory' AND NOT granted";

  private static final String WRITERS_SQL =
      """
      SELECT virtualtransaction FROM pg_locks
      WHERE relation = CAST(? AS regclass) AND mode = 'RowExclusiveLock' AND pid <> pg_backend_pid()
        AND pid <> CAST(? AS integer)
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      """;

  /** Waits for the hazardous undo records, which it reads through {@code connection}. */
  @FunctionalInterface
  interface RecordWait {
    void awaitRecords(Connection connection) throws SQLException;
  }

  private final DataSource pool;
  private final Connection monitor;
  private final Connection holder;
  private final String tableSql;
  private final String builderProcessId;
  private final String holderProcessId;
  private final String lockKeySql;
  private final FutureTask<@Nullable SQLException> holding;
  private volatile List<String> newIndexIds = List.of();
  private volatile boolean hasBuildEnded;
  private volatile boolean isHolderCancelled;

  private IndexBuildGate(
      DataSource pool,
      Connection monitor,
      Connection holder,
      String tableSql,
      String builderProcessId)
      throws SQLException {
    this.pool = pool;
    this.monitor = monitor;
    this.holder = holder;
    this.tableSql = tableSql;
    this.builderProcessId = builderProcessId;
    lockKeySql = LOCK_CLASS + ", " + builderProcessId;
    for (Connection connection : List.of(monitor, holder)) {
      connection.setAutoCommit(false);
      Queries.executeSql(connection, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
      Queries.executeSql(connection, "SET LOCAL idle_in_transaction_session_timeout = 0");
    }
    Queries.executeSql(monitor, "SELECT pg_advisory_xact_lock_shared(" + lockKeySql + ")");
    Queries.executeSql(holder, "LOCK TABLE " + tableSql + " IN ROW EXCLUSIVE MODE");
    Queries.executeSql(holder, DISABLE_TIMEOUTS_SQL);
    holderProcessId = Queries.queryString(holder, "SELECT pg_backend_pid()");
    holding = new FutureTask<>(this::holdGate);
  }

  /** Returns null unless {@code pool} lends two connections of the account of {@code builder}. */
  static @Nullable IndexBuildGate tryOpenGate(DataSource pool, Connection builder, String tableSql)
      throws SQLException {
    String processId = Queries.queryString(builder, "SELECT pg_backend_pid()");
    // Only then can the other connections see the build's progress, and cancel it.
    String accountSql = "SELECT session_user WHERE current_setting('track_activities') = 'on'";
    List<String> account = Queries.queryStrings(builder, accountSql);
    Connection monitor = null;
    Connection holder = null;
    try {
      monitor = pool.getConnection();
      holder = pool.getConnection();
      IndexBuildGate gate = new IndexBuildGate(pool, monitor, holder, tableSql, processId);
      if (!account.isEmpty() && account.equals(Queries.queryStrings(monitor, accountSql))) {
        return gate;
      }
    } catch (SQLException unavailable) {
      LoggerFactory.getLogger(IndexBuildGate.class)
          .warn("The index of {} is built while its writers wait", tableSql, unavailable);
    }
    try {
      closeConnection(monitor);
    } finally {
      closeConnection(holder);
    }
    return null;
  }

  /** Waits for the other database transactions that have written a table. */
  static void awaitOpenWriters(Connection connection, String tableSql) throws SQLException {
    awaitOpenWriters(connection, tableSql, /* ignoredProcessId= */ "0", () -> false);
  }

  private static void awaitOpenWriters(
      Connection connection, String tableSql, String ignoredProcessId, BooleanSupplier isCancelled)
      throws SQLException {
    Set<String> writers =
        new HashSet<>(Queries.queryStrings(connection, WRITERS_SQL, tableSql, ignoredProcessId));
    while (!writers.isEmpty() && !isCancelled.getAsBoolean()) {
      MigrationGuard.sleepPollInterval();
      writers.retainAll(Queries.queryStrings(connection, WRITERS_SQL, tableSql, ignoredProcessId));
    }
  }

  /**
   * Runs {@code build} on this thread, and opens the gate on another. If that fails, it cancels the
   * build and drops its index.
   */
  void runBuild(Connection builder, MigrationGuard.GuardedStatement build, RecordWait wait)
      throws SQLException {
    new Thread(holding, "quorate-index-gate-holder").start();
    awaitHolder();
    FutureTask<@Nullable SQLException> opening = new FutureTask<>(() -> openOrCancel(wait));
    new Thread(opening, "quorate-index-gate").start();
    SQLException buildFailure = null;
    try {
      build.runStatement();
    } catch (SQLException failure) {
      buildFailure = failure;
    } finally {
      hasBuildEnded = true;
    }
    SQLException gateFailure = awaitFailure(opening);
    if (gateFailure != null) {
      for (String indexId : newIndexIds) {
        String name =
            Queries.queryString(builder, "SELECT CAST(CAST(? AS oid) AS regclass)", indexId);
        Queries.executeSql(builder, "DROP INDEX CONCURRENTLY " + name);
      }
      throw gateFailure;
    } else if (buildFailure != null) {
      throw buildFailure;
    }
  }

  @Override
  public void close() throws SQLException {
    try {
      closeConnection(monitor);
    } finally {
      closeConnection(holder);
    }
  }

  /** Returns why the holder's wait has ended. */
  private SQLException holdGate() throws SQLException {
    try {
      Queries.executeSql(
          holder,
          "SELECT pg_cancel_backend(%s) FROM pg_advisory_xact_lock(%s)"
              .formatted(builderProcessId, lockKeySql));
      return new SQLException("The transaction that monitors the index build has ended", "08006");
    } catch (SQLException failure) {
      if (!isHolderCancelled) {
        cancelBackend(builderProcessId);
      }
      return failure;
    }
  }

  /** Returns once the holder waits for the monitor's lock, and throws if its wait has ended. */
  private void awaitHolder() throws SQLException {
    while (Queries.queryStrings(monitor, WAITING_HOLDER_SQL, holderProcessId).isEmpty()) {
      if (holding.isDone()) {
        throw requireNonNull(awaitFailure(holding));
      }
      MigrationGuard.sleepPollInterval();
    }
  }

  /** Returns why the build was cancelled, or null. The table lock has ended in both cases. */
  private @Nullable SQLException openOrCancel(RecordWait wait) throws SQLException {
    try {
      SQLException failure = awaitEarlierBranches(wait);
      // The server continues a build that has ended here because its connection was lost.
      if (failure != null || hasBuildEnded) {
        cancelBackend(builderProcessId);
      }
      isHolderCancelled = true;
      cancelBackend(holderProcessId);
      var unused = awaitFailure(holding);
      return failure;
    } finally {
      close();
    }
  }

  /** Returns null if no earlier branch can have removed a value, and the gate is still closed. */
  private @Nullable SQLException awaitEarlierBranches(RecordWait wait) {
    try {
      if (awaitCatalogEntry()) {
        awaitOpenWriters(monitor, tableSql, holderProcessId, () -> hasBuildEnded);
        if (!hasBuildEnded) {
          wait.awaitRecords(monitor);
        }
      }
      awaitHolder();
      return null;
    } catch (SQLException | RuntimeException failure) {
      return failure instanceof SQLException refusal ? refusal : new SQLException(failure);
    }
  }

  /** Returns false if the statement has ended without one, as after IF NOT EXISTS. */
  private boolean awaitCatalogEntry() throws SQLException {
    while (!hasBuildEnded) {
      Queries.executeSql(monitor, "SELECT pg_stat_clear_snapshot()");
      List<String> indexIds = Queries.queryStrings(monitor, NEW_INDEX_SQL, builderProcessId);
      if (!indexIds.isEmpty()) {
        newIndexIds = indexIds;
        return true;
      }
      MigrationGuard.sleepPollInterval();
    }
    return false;
  }

  private void cancelBackend(String processId) throws SQLException {
    String sql = "SELECT pg_cancel_backend(CAST(? AS integer))";
    try {
      Queries.queryString(monitor, sql, processId);
    } catch (SQLException aborted) {
      try (Connection other = pool.getConnection()) {
        Queries.queryString(other, sql, processId);
      }
    }
  }

  private static @Nullable SQLException awaitFailure(FutureTask<@Nullable SQLException> task) {
    try {
      return task.get();
    } catch (ExecutionException failure) {
      return new SQLException("The guard of the index build has failed", failure.getCause());
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      return new SQLException(
          "Interrupted while waiting for the guard of an index build", "HY008", interruption);
    }
  }

  private static void closeConnection(@Nullable Connection connection) throws SQLException {
    try (connection) {
      if (connection != null && !connection.isClosed() && !connection.getAutoCommit()) {
        connection.rollback();
      }
    }
  }
}
