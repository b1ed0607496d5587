package dev.quorate.jdbc.phasetwo;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoHandler;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.jdbc.catalog.Catalog;
import dev.quorate.jdbc.undo.ResourceTable;
import dev.quorate.jdbc.undo.UndoTable;
import java.sql.SQLException;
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
  private final Catalog catalog;
  private final UndoTable undoTable;
  private final ResourceTable resourceTable;
  private final Executor executor;

  /** A null {@code executor} selects threads that all workers share. */
  public PhaseTwoWorker(
      PhaseTwoSession phaseTwoSession,
      Catalog catalog,
      UndoTable undoTable,
      ResourceTable resourceTable,
      @Nullable Executor executor) {
    this.phaseTwoSession = phaseTwoSession;
    this.catalog = catalog;
    this.undoTable = undoTable;
    this.resourceTable = resourceTable;
    this.executor = executor == null ? THREADS : executor;
  }

  @Override
  public CompletionStage<PhaseTwoReport> applyBatch(PhaseTwoBatch batch) {
    return CompletableFuture.supplyAsync(() -> executeBatch(batch), executor);
  }

  private PhaseTwoReport executeBatch(PhaseTwoBatch batch) {
    try {
      return phaseTwoSession.runAction(
          session ->
              new BatchExecution(session, catalog, undoTable, resourceTable, batch).applyBatch());
    } catch (SQLException failure) {
      return new PhaseTwoReport.Failed(String.valueOf(failure.getMessage()));
    }
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "quorate-phase-two");
    thread.setDaemon(true);
    return thread;
  }
}
