package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.internal.participant.BatchExecution;
import dev.quorate.client.internal.participant.FailureDescriptions;
import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.core.DatabaseGuard;
import dev.quorate.jdbc.internal.core.ResourceTable;
import dev.quorate.jdbc.internal.session.Session;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Applies one database's batches, off the client's threads. */
public final class PhaseTwoWorker implements PhaseTwoHandler {
  private static final int THREAD_IDLE_SECONDS = 5;

  /** A resource has one batch at a time, so there are at most as many threads as busy resources. */
  static final Executor THREADS =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          THREAD_IDLE_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          PhaseTwoWorker::createThread);

  private final PhaseTwoSession phaseTwoSession;
  private final DatabaseGuard guard;
  private final Catalog catalog;
  private final UndoTable undoTable;
  private final ResourceTable resourceTable;
  private final Executor executor;
  private final StalledBlockers stalledBlockers;

  /** Null on a single-writer database, where a second connection could not write. */
  private final @Nullable BackgroundUndo backgroundUndo;

  /** A null {@code executor} selects threads that all workers share. */
  public PhaseTwoWorker(
      PhaseTwoSession phaseTwoSession,
      DatabaseGuard guard,
      Catalog catalog,
      UndoTable undoTable,
      ResourceTable resourceTable,
      @Nullable Executor executor) {
    this.phaseTwoSession = phaseTwoSession;
    this.guard = guard;
    this.catalog = catalog;
    this.undoTable = undoTable;
    this.resourceTable = resourceTable;
    this.executor = executor == null ? THREADS : executor;
    SessionSource sessions = phaseTwoSession.getSessions();
    stalledBlockers = new StalledBlockers(sessions);
    backgroundUndo =
        sessions.getDialect().getSingleWriter().isPresent()
            ? null
            : new BackgroundUndo(sessions, this::executeBatch);
  }

  /** Fails unless phase two reaches the bound database. Its address may then lead a takeover. */
  public void verifyDatabase() throws SQLException {
    phaseTwoSession.runAction(
        session -> {
          guard.verifyAtStartup(session);
          return true;
        });
  }

  @Override
  public CompletionStage<PhaseTwoReport> applyBatch(PhaseTwoBatch batch) {
    return CompletableFuture.supplyAsync(() -> executeBatch(phaseTwoSession, batch), executor);
  }

  private PhaseTwoReport executeBatch(PhaseTwoSession owner, PhaseTwoBatch batch) {
    try {
      return owner.runAction(session -> applyInSession(owner, session, batch));
    } catch (SQLException failure) {
      return FailureDescriptions.reportFailure(failure);
    }
  }

  private PhaseTwoReport applyInSession(PhaseTwoSession owner, Session session, PhaseTwoBatch batch)
      throws SQLException {
    boolean hasFailed = true;
    try {
      if (guard.isOnFormerServer(session.getConnectionForSettings())) {
        throw new SQLTransientException(
            "The connection reaches a former server of the database", "55000");
      }
      guard.verifySession(session);
      if (batch.binding().isInspection()) {
        guard.applyBinding(session.getConnection(), batch.binding());
        hasFailed = false;
        return PhaseTwoReport.ALL_APPLIED;
      }
      applyBinding(session, batch.binding());
      PhaseTwoReport report =
          BatchExecution.applyBatch(
              new JdbcBranchStore(
                  owner,
                  guard,
                  session,
                  catalog,
                  undoTable,
                  resourceTable,
                  stalledBlockers,
                  owner.equals(phaseTwoSession) ? backgroundUndo : null),
              batch,
              System::nanoTime);
      if (report instanceof PhaseTwoReport.Applied) {
        report = storeFinalCheckpoint(session, batch, report);
      }
      hasFailed = report instanceof PhaseTwoReport.Failed;
      return report;
    } finally {
      if (hasFailed) {
        owner.discardSession();
      }
    }
  }

  /** A copy that lacks the batch's undos then lacks its checkpoint too. */
  private PhaseTwoReport storeFinalCheckpoint(
      Session session, PhaseTwoBatch batch, PhaseTwoReport report) {
    try {
      applyBinding(session, batch.binding().createFinalBinding());
      return report;
    } catch (SQLException failure) {
      return FailureDescriptions.reportFailure(failure);
    }
  }

  /** Autocommit keeps a paused instance from holding the row, but a single writer has to queue. */
  private void applyBinding(Session session, PhaseTwoBatch.Binding binding) throws SQLException {
    if (guard.isCurrent(binding)) {
      return;
    }
    if (session.getDialect().getSingleWriter().isPresent()) {
      session.beginWrite(JdbcBranchStore.WRITER_TIMEOUT);
    }
    guard.applyBinding(session.getConnection(), binding);
    session.commit();
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "quorate-phase-two");
    thread.setDaemon(true);
    return thread;
  }
}
