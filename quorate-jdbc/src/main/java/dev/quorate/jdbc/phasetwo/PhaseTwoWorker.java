package dev.quorate.jdbc.phasetwo;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.jdbc.catalog.Catalog;
import dev.quorate.jdbc.dialect.Dialect.SessionReset;
import dev.quorate.jdbc.dialect.FailureKind;
import dev.quorate.jdbc.session.CatalogReader;
import dev.quorate.jdbc.session.PendingSession;
import dev.quorate.jdbc.session.Session;
import dev.quorate.jdbc.session.SessionSource;
import dev.quorate.jdbc.undo.ResourceTable;
import dev.quorate.jdbc.undo.UndoTable;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies one database's batches. By default it retains a connection, so that application threads
 * waiting for an undo can never keep that undo from getting a connection.
 */
public final class PhaseTwoWorker implements PhaseTwoHandler, CatalogReader, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PhaseTwoWorker.class);
  private static final Duration LOCK_TIMEOUT = Duration.ofMillis(250);
  private static final long CATALOG_WAIT_MS = 50;
  private static final int THREAD_IDLE_SECONDS = 5;

  /** A resource has one batch at a time, so there are at most as many threads as busy resources. */
  private static final Executor THREADS =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          THREAD_IDLE_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          PhaseTwoWorker::createThread);

  private record RetainedSession(Session session, SessionReset reset) {}

  @FunctionalInterface
  private interface SessionAction<T> {
    T runAction(Session session) throws SQLException;
  }

  private final SessionSource sessions;
  private final Catalog catalog;
  private final UndoTable undoTable;
  private final ResourceTable resourceTable;
  private final boolean retainsConnection;
  private final Executor executor;
  private final Lock lock = new ReentrantLock(/* fair= */ true);
  private @Nullable RetainedSession retained;
  private boolean isClosed;

  /**
   * With {@code retainsConnection}, borrows the connection now, before the application can exhaust
   * the pool. A null {@code executor} selects threads that all workers share.
   */
  public PhaseTwoWorker(
      SessionSource sessions,
      Catalog catalog,
      UndoTable undoTable,
      ResourceTable resourceTable,
      boolean retainsConnection,
      @Nullable Executor executor)
      throws SQLException {
    this.sessions = sessions;
    this.catalog = catalog;
    this.undoTable = undoTable;
    this.resourceTable = resourceTable;
    this.retainsConnection = retainsConnection;
    this.executor = executor == null ? THREADS : executor;
    retained = retainsConnection ? retainSession(sessions) : null;
  }

  @Override
  public CompletionStage<PhaseTwoReport> applyBatch(PhaseTwoBatch batch) {
    return CompletableFuture.supplyAsync(() -> runBatch(batch), executor);
  }

  /**
   * Lends the connection between two batches to a thread whose own transaction cannot see new DDL.
   * During a slow batch it also asks the pool and takes whichever comes first, because the batch
   * may wait for the caller's row locks, and the callers may have exhausted the pool.
   */
  @Override
  public <T> T readCatalog(CatalogQuery<T> query) throws SQLException {
    Optional<T> result = queryBetweenBatches(query);
    if (result.isPresent()) {
      return result.get();
    }
    try (PendingSession pending = new PendingSession(sessions, THREADS)) {
      while (result.isEmpty()) {
        Session session = pending.pollSession();
        result =
            session == null
                ? queryBetweenBatches(query)
                : Optional.of(query.runQuery(session.getConnection()));
      }
      return result.get();
    }
  }

  /** Waits for the current batch and returns the connection. */
  @Override
  public void close() {
    lock.lock();
    try {
      isClosed = true;
      releaseSession();
    } finally {
      lock.unlock();
    }
  }

  private PhaseTwoReport runBatch(PhaseTwoBatch batch) {
    lock.lock();
    try {
      return isClosed
          ? new PhaseTwoReport.Failed("The data source is closed")
          : executeBatch(batch);
    } finally {
      lock.unlock();
    }
  }

  private PhaseTwoReport executeBatch(PhaseTwoBatch batch) {
    try {
      return useSession(
          session ->
              new BatchExecution(session, catalog, undoTable, resourceTable, batch).applyBatch());
    } catch (SQLException failure) {
      return new PhaseTwoReport.Failed(String.valueOf(failure.getMessage()));
    }
  }

  private <T> T useSession(SessionAction<T> action) throws SQLException {
    try {
      if (retained == null) {
        retained = retainSession(sessions);
      }
      return action.runAction(retained.session);
    } catch (SQLException failure) {
      if (sessions.recordFailure(failure) == FailureKind.CONNECTION || isSessionClosed()) {
        releaseSession();
      }
      throw failure;
    } finally {
      if (!retainsConnection) {
        releaseSession();
      }
    }
  }

  /** Returns empty if no batch ends within {@link #CATALOG_WAIT_MS}. */
  private <T> Optional<T> queryBetweenBatches(CatalogQuery<T> query) throws SQLException {
    try {
      if (!lock.tryLock(CATALOG_WAIT_MS, TimeUnit.MILLISECONDS)) {
        return Optional.empty();
      }
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new SQLException(
          "Interrupted while waiting for a connection to read the catalog", "HY008", interrupted);
    }
    try {
      if (isClosed) {
        throw new SQLException("The data source is closed", "08003");
      }
      return Optional.of(useSession(session -> query.runQuery(session.getConnection())));
    } finally {
      lock.unlock();
    }
  }

  private boolean isSessionClosed() {
    try {
      return retained != null && retained.session.getConnectionForSettings().isClosed();
    } catch (SQLException unusable) {
      return true;
    }
  }

  private void releaseSession() {
    RetainedSession current = retained;
    retained = null;
    if (current != null) {
      try (Session session = current.session) {
        session.getConnection();
        current.reset.resetSession();
      } catch (SQLException failure) {
        LOGGER.debug("Returning the connection of phase two failed", failure);
      }
    }
  }

  private static RetainedSession retainSession(SessionSource sessions) throws SQLException {
    Session session = sessions.openSession();
    session.expectManyTransactions();
    try {
      return new RetainedSession(
          session,
          session.getDialect().configurePhaseTwoSession(session.getConnection(), LOCK_TIMEOUT));
    } catch (SQLException | RuntimeException failure) {
      try (session) {
        throw failure;
      }
    }
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "quorate-phase-two");
    thread.setDaemon(true);
    return thread;
  }
}
