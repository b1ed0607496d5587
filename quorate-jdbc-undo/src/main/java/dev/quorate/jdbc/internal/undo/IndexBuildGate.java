package dev.quorate.jdbc.internal.undo;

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
 * its scan, by a table lock of a second connection that blocks no writer. A branch that starts to
 * write after that entry sees the index, and checks the restore key. The gate opens once no earlier
 * branch can have removed a value.
 */
final class IndexBuildGate implements AutoCloseable {
  /** The builder's index, once its catalog entry has committed. */
  private static final String NEW_INDEX_SQL =
      """
      SELECT indexrelid FROM pg_index JOIN pg_stat_progress_create_index ON index_relid = indexrelid
      WHERE pid = CAST(? AS integer)
      """;

  private static final String WRITERS_SQL =
      """
      SELECT virtualtransaction FROM pg_locks
      WHERE relation = CAST(? AS regclass) AND mode = 'RowExclusiveLock' AND pid <> pg_backend_pid()
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      """;

  /** Waits for the hazardous undo records, which it reads through {@code connection}. */
  @FunctionalInterface
  interface RecordWait {
    void awaitRecords(Connection connection) throws SQLException;
  }

  private final DataSource pool;
  private final Connection connection;
  private final String tableSql;
  private final String builderProcessId;
  private volatile List<String> newIndexIds = List.of();
  private volatile boolean hasBuildEnded;

  private IndexBuildGate(
      DataSource pool, Connection connection, String tableSql, String builderProcessId)
      throws SQLException {
    this.pool = pool;
    this.connection = connection;
    this.tableSql = tableSql;
    this.builderProcessId = builderProcessId;
    connection.setAutoCommit(false);
    Queries.executeSql(connection, "SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
    Queries.executeSql(connection, "SET LOCAL idle_in_transaction_session_timeout = 0");
    Queries.executeSql(connection, "LOCK TABLE " + tableSql + " IN ROW EXCLUSIVE MODE");
  }

  /**
   * Returns null unless {@code pool} lends a second connection of the account of {@code builder}.
   */
  static @Nullable IndexBuildGate tryOpenGate(DataSource pool, Connection builder, String tableSql)
      throws SQLException {
    String processId = Queries.queryString(builder, "SELECT pg_backend_pid()");
    // Only then can the second connection see the build's progress, and cancel it.
    String accountSql = "SELECT session_user WHERE current_setting('track_activities') = 'on'";
    List<String> account = Queries.queryStrings(builder, accountSql);
    Connection connection = null;
    try {
      connection = pool.getConnection();
      IndexBuildGate gate = new IndexBuildGate(pool, connection, tableSql, processId);
      if (!account.isEmpty() && account.equals(Queries.queryStrings(connection, accountSql))) {
        return gate;
      }
    } catch (SQLException unavailable) {
      LoggerFactory.getLogger(IndexBuildGate.class)
          .warn("The index of {} is built while its writers wait", tableSql, unavailable);
    }
    if (connection != null) {
      closeConnection(connection);
    }
    return null;
  }

  /**
   * Waits for the other database transactions that have written a table, until {@code isCancelled}.
   */
  static void awaitOpenWriters(Connection connection, String tableSql, BooleanSupplier isCancelled)
      throws SQLException {
    Set<String> writers = new HashSet<>(Queries.queryStrings(connection, WRITERS_SQL, tableSql));
    while (!writers.isEmpty() && !isCancelled.getAsBoolean()) {
      MigrationGuard.sleepPollInterval();
      writers.retainAll(Queries.queryStrings(connection, WRITERS_SQL, tableSql));
    }
  }

  /**
   * Runs {@code build} on this thread, and opens the gate on another. If that fails, it cancels the
   * build and drops its index.
   */
  void runBuild(Connection builder, MigrationGuard.GuardedStatement build, RecordWait wait)
      throws SQLException {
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
    SQLException gateFailure = awaitOpening(opening);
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
    closeConnection(connection);
  }

  /** Returns why the build was cancelled, or null. The table lock has ended in both cases. */
  private @Nullable SQLException openOrCancel(RecordWait wait) throws SQLException {
    try {
      if (awaitCatalogEntry()) {
        awaitOpenWriters(connection, tableSql, () -> hasBuildEnded);
        if (!hasBuildEnded) {
          wait.awaitRecords(connection);
        }
      }
      return null;
    } catch (SQLException | RuntimeException failure) {
      cancelBuild();
      return failure instanceof SQLException refusal ? refusal : new SQLException(failure);
    } finally {
      closeConnection(connection);
    }
  }

  /** Returns false if the statement has ended without one, as after IF NOT EXISTS. */
  private boolean awaitCatalogEntry() throws SQLException {
    while (!hasBuildEnded) {
      Queries.executeSql(connection, "SELECT pg_stat_clear_snapshot()");
      List<String> indexIds = Queries.queryStrings(connection, NEW_INDEX_SQL, builderProcessId);
      if (!indexIds.isEmpty()) {
        newIndexIds = indexIds;
        return true;
      }
      MigrationGuard.sleepPollInterval();
    }
    return false;
  }

  private void cancelBuild() throws SQLException {
    String sql = "SELECT pg_cancel_backend(CAST(? AS integer))";
    try {
      Queries.queryString(connection, sql, builderProcessId);
    } catch (SQLException aborted) {
      try (Connection other = pool.getConnection()) {
        Queries.queryString(other, sql, builderProcessId);
      }
    }
  }

  private static @Nullable SQLException awaitOpening(FutureTask<@Nullable SQLException> opening) {
    try {
      return opening.get();
    } catch (ExecutionException failure) {
      return new SQLException("The guard of the index build has failed", failure.getCause());
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      return new SQLException(
          "Interrupted while waiting for the guard of an index build", "HY008", interruption);
    }
  }

  private static void closeConnection(Connection connection) throws SQLException {
    try (connection) {
      if (!connection.isClosed() && !connection.getAutoCommit()) {
        connection.rollback();
      }
    }
  }
}
