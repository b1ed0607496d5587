package dev.quorate.jdbc.internal.core;

import dev.quorate.client.PhaseTwoBatch;
import dev.quorate.client.PhaseTwoReport;
import dev.quorate.client.internal.participant.FailureDescriptions;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Applies a phase-two batch to the bound database, between the batch's two checkpoints. */
public final class BatchRunner {
  private static final int THREAD_IDLE_SECONDS = 5;
  private static final int MAX_SWEPT_CONNECTION_COUNT = 64;

  /** A resource has one batch at a time, so the number of threads follows the busy resources. */
  public static final Executor THREADS =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          THREAD_IDLE_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          BatchRunner::createThread);

  /** Runs {@link DatabaseGuard#applyBinding} and commits it. */
  @FunctionalInterface
  public interface BindingWriter<S> {
    void writeBinding(S session, PhaseTwoBatch.Binding binding) throws SQLException;
  }

  private static final class FormerServerException extends SQLTransientException {
    private static final long serialVersionUID = 1;

    FormerServerException() {
      super("The connection reaches a former server of the database", "55000");
    }
  }

  private BatchRunner() {}

  /**
   * Discards the connection if the batch fails. {@code commands} does not run for an inspection.
   */
  public static <S extends CoreSession> PhaseTwoReport runBatch(
      PhaseTwoConnection<S> owner,
      DatabaseGuard guard,
      PhaseTwoBatch batch,
      BindingWriter<S> bindingWriter,
      PhaseTwoConnection.Action<S, PhaseTwoReport> commands) {
    boolean hasMetReadOnlyServer = false;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        PhaseTwoReport report = runAttempt(owner, guard, batch, bindingWriter, commands);
        guard.recordWritableServer();
        return report;
      } catch (SQLException failure) {
        boolean isReadOnly = guard.isReadOnlyFailure(failure);
        // The pool lends its connections to the former primary first. Sweeps become rarer, because
        // each also replaces the connections to a primary that is read-only for maintenance.
        if (isReadOnly && !hasMetReadOnlyServer) {
          hasMetReadOnlyServer = true;
          if (Integer.bitCount(guard.recordReadOnlyServer()) > 1) {
            return FailureDescriptions.reportFailure(failure);
          }
        }
        if (attemptCount == MAX_SWEPT_CONNECTION_COUNT
            || !(isReadOnly || failure instanceof FormerServerException)) {
          return FailureDescriptions.reportFailure(failure);
        }
      }
    }
  }

  private static <S extends CoreSession> PhaseTwoReport runAttempt(
      PhaseTwoConnection<S> owner,
      DatabaseGuard guard,
      PhaseTwoBatch batch,
      BindingWriter<S> bindingWriter,
      PhaseTwoConnection.Action<S, PhaseTwoReport> commands)
      throws SQLException {
    return owner.runAction(
        session -> {
          boolean hasFailed = true;
          try {
            PhaseTwoReport report =
                applyInSession(session, guard, batch.binding(), bindingWriter, commands);
            hasFailed = report instanceof PhaseTwoReport.Failed;
            return report;
          } finally {
            if (hasFailed) {
              owner.discardSession();
            }
          }
        });
  }

  /** Fails unless {@code session} reaches the bound database. */
  public static void verifyServer(CoreSession session, DatabaseGuard guard) throws SQLException {
    if (guard.isOnFormerServer(session.getConnectionForSettings())) {
      throw new FormerServerException();
    }
    guard.verifySession(session);
  }

  private static <S extends CoreSession> PhaseTwoReport applyInSession(
      S session,
      DatabaseGuard guard,
      PhaseTwoBatch.Binding binding,
      BindingWriter<S> bindingWriter,
      PhaseTwoConnection.Action<S, PhaseTwoReport> commands)
      throws SQLException {
    verifyServer(session, guard);
    if (binding.isInspection()) {
      guard.applyBinding(session.getConnection(), binding);
      return PhaseTwoReport.ALL_APPLIED;
    }
    if (!guard.isCurrent(binding)) {
      bindingWriter.writeBinding(session, binding);
    }
    PhaseTwoReport report = commands.runAction(session);
    // A copy that lacks the batch's changes then lacks its checkpoint too.
    PhaseTwoBatch.Binding finalBinding = binding.createFinalBinding();
    if (report instanceof PhaseTwoReport.Applied && !guard.isCurrent(finalBinding)) {
      try {
        bindingWriter.writeBinding(session, finalBinding);
      } catch (SQLException failure) {
        return FailureDescriptions.reportFailure(failure);
      }
    }
    return report;
  }

  private static Thread createThread(Runnable task) {
    Thread thread = new Thread(task, "quorate-phase-two");
    thread.setDaemon(true);
    return thread;
  }
}
