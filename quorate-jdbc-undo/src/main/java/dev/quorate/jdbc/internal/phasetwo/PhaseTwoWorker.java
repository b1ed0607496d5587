package dev.quorate.jdbc.internal.phasetwo;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.internal.participant.BatchExecution;
import dev.quorate.jdbc.internal.catalog.Catalog;
import dev.quorate.jdbc.internal.core.BatchRunner;
import dev.quorate.jdbc.internal.core.DatabaseGuard;
import dev.quorate.jdbc.internal.core.ResourceTable;
import dev.quorate.jdbc.internal.session.SessionSource;
import dev.quorate.jdbc.internal.undo.UndoTable;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Applies one database's batches, off the client's threads. */
public final class PhaseTwoWorker implements PhaseTwoHandler {
  static final Executor THREADS = BatchRunner.THREADS;

  private final PhaseTwoSession phaseTwoSession;
  private final DatabaseGuard guard;
  private final Catalog catalog;
  private final UndoTable undoTable;
  private final ResourceTable resourceTable;
  private final Executor executor;
  private final StalledBlockers stalledBlockers;
  private final UndoAttempts attempts = new UndoAttempts();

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
    phaseTwoSession.enableReservation();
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
            : new BackgroundUndo(sessions, attempts, this::executeBatch);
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
    BatchCheckpoints checkpoints =
        new BatchCheckpoints(guard, batch, owner.getSessions().getDialect().hasSingleWriter());
    return BatchRunner.runBatch(
        owner,
        guard,
        batch,
        checkpoints::writeBinding,
        session -> {
          PhaseTwoReport report =
              BatchExecution.applyBatch(
                  new JdbcBranchStore(
                      owner,
                      guard,
                      checkpoints,
                      session,
                      catalog,
                      undoTable,
                      resourceTable,
                      stalledBlockers,
                      attempts,
                      owner.equals(phaseTwoSession) ? backgroundUndo : null),
                  batch,
                  System::nanoTime);
          if (!(report instanceof PhaseTwoReport.Failed)) {
            checkpoints.writeDeferredBinding(session); // No transaction may have committed.
          }
          return report;
        });
  }
}
