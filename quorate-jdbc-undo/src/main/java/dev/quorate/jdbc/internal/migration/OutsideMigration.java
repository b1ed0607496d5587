package dev.quorate.jdbc.internal.migration;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.core.CatalogReader;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.Dialects;
import dev.quorate.jdbc.internal.product.Queries;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.sql.MigrationEffects;
import dev.quorate.jdbc.internal.undo.MigrationGuard;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import javax.sql.DataSource;

/** Runs a migration with connections of its own while no global transaction has written. */
public final class OutsideMigration {
  private static final long HEARTBEAT_INTERVAL_MS = 500;

  /** Every instance has renewed its definitions by then, with a margin for a planned query. */
  private static final long DEFINITION_EXPIRY_NANOS = Catalog.MAX_AGE_NANOS * 11 / 10;

  private final Connection lockConnection;
  private final Dialect dialect;
  private final UndoFence fence;
  private final RunningStatements runningStatements;
  private final Duration timeout;
  private boolean hasFinished;

  private OutsideMigration(DataSource database, Connection lockConnection, Duration timeout)
      throws SQLException {
    this.lockConnection = lockConnection;
    this.timeout = timeout;
    dialect = Dialects.findProvider(lockConnection.getMetaData()).createDialect(lockConnection);
    fence = new UndoFence(database, dialect);
    runningStatements = new RunningStatements(database, dialect);
  }

  /**
   * Delays new branches, waits up to {@code timeout} until the undo records have been settled, and
   * runs {@code migration}. If this process dies meanwhile, or {@code migration} throws a {@link
   * CancellationException} because its work may continue, branches fail until a later call ends.
   *
   * @param database lends two connections in autocommit mode
   * @throws SQLException with SQLSTATE 40001 if records remain at the timeout
   */
  public static void runMigration(DataSource database, Duration timeout, Runnable migration)
      throws SQLException, IOException {
    runProgram(
        database,
        timeout,
        () -> {
          migration.run();
          return true;
        });
  }

  /**
   * Like {@link #runMigration}, for a {@code program} that returns whether it has succeeded. Then
   * it waits up to {@code timeout} for the statements that the program may have left on the server.
   *
   * @throws CancellationException also if such a statement remains at the timeout
   */
  public static void runProgram(DataSource database, Duration timeout, BooleanSupplier program)
      throws SQLException, IOException {
    try (Connection connection = database.getConnection()) {
      new OutsideMigration(database, connection, timeout).runLocked(database, program);
    }
  }

  private void runLocked(DataSource database, BooleanSupplier migration)
      throws SQLException, IOException {
    TableName undoTable = new TableName(dialect.getHomeSchema(), UndoTable.NAME);
    if (dialect.loadTable(lockConnection, undoTable).isEmpty()) {
      throw new SQLException(
          "The account finds no table %s. Use the URL and schema of the service. In a new database, first run the output of `quorate schema`"
              .formatted(undoTable),
          "42S02");
    }
    MigrationGuard guard =
        new MigrationGuard(
            lockConnection,
            database,
            dialect,
            this::readRecords,
            MigrationEffects.UNKNOWN,
            timeout);
    if (dialect.getSingleWriter().isPresent()) {
      String file =
          Queries.queryString(
              lockConnection, "SELECT file FROM pragma_database_list WHERE name = 'main'");
      try (FileChannel channel = FileChannel.open(Path.of(file + "-migrate"), CREATE, WRITE);
          FileLock ignored = channel.lock()) {
        runFenced(guard, migration);
      }
      return;
    }
    guard.awaitCurrentWriters();
    try {
      guard.runUnderSessionLock(lockConnection, () -> runFenced(guard, migration));
    } catch (SQLException failure) {
      // Only the release of the lock can fail after the migration, if its session has ended.
      if (!hasFinished) {
        throw failure;
      }
    }
  }

  private void runFenced(MigrationGuard guard, BooleanSupplier migration) throws SQLException {
    TableIdentities identities = TableIdentities.readIdentities(fence.database(), dialect);
    // After an interrupted run, any statement can be one of its program.
    boolean wasInterrupted = fence.exists();
    boolean mayStillRun = wasInterrupted;
    Set<String> unrelatedIds = mayStillRun ? Set.of() : runningStatements.listStatements().keySet();
    fence.addFence();
    ScheduledExecutorService heartbeats = Executors.newSingleThreadScheduledExecutor();
    boolean hasKeptFence;
    try {
      guard.awaitCurrentWriters();
      var unused =
          heartbeats.scheduleWithFixedDelay(
              this::sendHeartbeat, HEARTBEAT_INTERVAL_MS, HEARTBEAT_INTERVAL_MS, MILLISECONDS);
      boolean hasSucceeded = migration.getAsBoolean();
      mayStillRun = true;
      hasKeptFence =
          awaitEffects(
              unrelatedIds, /* includesQueries= */ !hasSucceeded, identities, wasInterrupted);
      mayStillRun = false;
    } catch (CancellationException cancellation) {
      mayStillRun = true;
      throw cancellation;
    } finally {
      heartbeats.shutdown();
      if (!mayStillRun) {
        removeFence();
      }
    }
    if (!hasKeptFence) {
      throw new SQLException(
          "Global writes may have committed during the migration, because its lock was lost and another run has removed %s. Check the rows that it has copied"
              .formatted(UndoFence.NAME),
          "55000");
    }
    hasFinished = true;
  }

  /** Keeps a server or a proxy from closing the idle session, whose lock excludes other runs. */
  private void sendHeartbeat() {
    try {
      var unused = lockConnection.isValid(/* timeout= */ 0); // A timeout would end the session.
    } catch (SQLException failure) {
      throw new IllegalStateException(failure); // That only ends the heartbeats.
    }
  }

  /**
   * Waits until global writes are safe again, and returns whether the fence or the lock has lasted.
   */
  private boolean awaitEffects(
      Set<String> unrelatedIds,
      boolean includesQueries,
      TableIdentities formerIdentities,
      boolean wasInterrupted)
      throws SQLException {
    try {
      runningStatements.awaitStatements(unrelatedIds, includesQueries, timeout);
      // The identities from before an interrupted run are unknown.
      if (wasInterrupted
          || formerIdentities.hasChangedIn(
              TableIdentities.readIdentities(fence.database(), dialect))) {
        NANOSECONDS.sleep(DEFINITION_EXPIRY_NANOS);
      }
      return fence.exists() || lockConnection.isValid(/* timeout= */ 0);
    } catch (SQLException failure) {
      throw createReleaseFailure(failure);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw createReleaseFailure(new SQLException("It was interrupted", "HY008", interruption));
    }
  }

  private static SQLException createReleaseFailure(SQLException failure) {
    return new SQLException(
        "The migration has ended, but global transactions cannot write until `quorate migrate JDBC_URL -- true` succeeds: "
            + failure.getMessage(),
        failure.getSQLState(),
        failure);
  }

  private void removeFence() throws SQLException {
    try {
      fence.removeFence();
    } catch (SQLException failure) {
      throw createReleaseFailure(failure);
    }
  }

  private <T> T readRecords(CatalogReader.CatalogQuery<T> query) throws SQLException {
    return query.runQuery(lockConnection);
  }
}
