package dev.quorate.jdbc.internal.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The rollbacks of this process whose undo one database may not have applied. Without a wait, code
 * that handles a rollback would read the values that it has discarded, and could save them again.
 * Thread-safe.
 */
public final class PendingUndos {
  /** For how long after a rollback a statement waits that need not fail without the undo. */
  private static final Duration OPTIONAL_WAIT = Duration.ofSeconds(1);

  private final Set<PendingUndo> recentUndos = ConcurrentHashMap.newKeySet();
  private final Cache<Thread, Set<PendingUndo>> undosByInitiator =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  void startTracking(PendingUndo undo) {
    recentUndos.add(undo);
    var unused =
        undo.getCompletionNanos()
            .copy()
            .orTimeout(OPTIONAL_WAIT.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete((timeNanos, failure) -> recentUndos.remove(undo));
    undo.pollLocks();
  }

  void addInitiator(PendingUndo undo, Thread initiator) {
    Set<PendingUndo> undos =
        undosByInitiator.get(initiator, absent -> ConcurrentHashMap.newKeySet());
    undos.removeIf(PendingUndo::isApplied);
    undos.add(undo);
  }

  /**
   * Precedes a statement that may begin a transaction, whose snapshot or locks would exclude the
   * undo.
   */
  public void prepareTransaction(SessionHolder holder) throws SQLException {
    if (!holder.isInTransaction()) {
      for (PendingUndo undo : listOwnUndos(holder)) {
        undo.awaitCompletion(holder, OPTIONAL_WAIT.minus(undo.getAge()));
      }
    }
  }

  /** Precedes a plain query, and fails if it could return a write that its thread rolled back. */
  public void prepareQuery(
      SessionHolder holder, ReadPlan plan, Parameters parameters, Duration timeout)
      throws SQLException {
    List<PendingUndo> ownUndos = listOwnUndos(holder);
    TransactionContext context = TransactionContext.getCurrent();
    // A global transaction validates its reads.
    List<PendingUndo> otherUndos = context == null ? List.copyOf(recentUndos) : List.of();
    if (plan.isEmpty() || (ownUndos.isEmpty() && otherUndos.isEmpty())) {
      return;
    }
    ReadKeys keys = plan.computeQueryKeys(holder, parameters);
    long deadlineNanos =
        System.nanoTime()
            + Math.min(
                timeout.toNanos(),
                (context == null ? timeout : context.getRemainingTime()).toNanos());
    boolean hasSnapshot = holder.isInTransaction() && !holder.hasStatementSnapshots();
    for (PendingUndo undo : ownUndos) {
      if (undo.affectsRead(keys)
          && !(hasSnapshot
              ? !undo.wasPendingAt(holder.getSnapshot())
              : undo.awaitCompletion(
                  holder, Duration.ofNanos(deadlineNanos - System.nanoTime())))) {
        throw SqlErrors.createSerializationFailure(
            "its query may precede " + undo + ", which this thread has ended", null);
      }
    }
    for (PendingUndo undo : otherUndos) {
      if (!holder.isInTransaction() && undo.affectsRead(keys)) {
        undo.awaitCompletion(holder, OPTIONAL_WAIT.minus(undo.getAge()));
      }
    }
  }

  private List<PendingUndo> listOwnUndos(SessionHolder holder) {
    Set<PendingUndo> undos = undosByInitiator.getIfPresent(Thread.currentThread());
    if (undos == null) {
      return List.of();
    } else if (!holder.isInTransaction()) {
      undos.removeIf(PendingUndo::isApplied);
    }
    return List.copyOf(undos);
  }
}
