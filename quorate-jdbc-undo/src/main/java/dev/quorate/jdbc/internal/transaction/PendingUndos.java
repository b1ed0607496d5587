package dev.quorate.jdbc.internal.transaction;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import dev.quorate.jdbc.internal.reads.ReadPlan;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.SqlErrors;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The rollbacks of this process whose undo one database may not have applied. Without a wait, code
 * that handles a rollback would read the values that it has discarded, and could save them again.
 * Thread-safe.
 */
public final class PendingUndos {
  /** For how long after a rollback a statement waits that need not fail without the undo. */
  static final Duration OPTIONAL_WAIT = Duration.ofSeconds(1);

  /** Beyond it, each thread's further undos are merged, and take 8 bytes each and one poll. */
  static final int MAX_SEPARATE_UNDO_COUNT = 10_000;

  /** A thread with fewer pending undos does not merge any. */
  private static final int MIN_OWN_UNDO_COUNT = 16;

  /** The pending undos that one thread has initiated. */
  private static final class OwnUndos {
    private final Set<PendingUndo> undos = new HashSet<>();
    private @Nullable PendingUndo merged;

    synchronized void addUndo(PendingUndo undo, Thread initiator, boolean mayMerge) {
      undos.removeIf(PendingUndo::isApplied);
      PendingUndo added = undo;
      if (mayMerge && undos.size() >= MIN_OWN_UNDO_COUNT && !undos.contains(undo)) {
        merged = undo.mergeInto(merged);
        added = merged;
      }
      undos.add(added);
      added.addInitiator(initiator);
    }

    synchronized List<PendingUndo> listUndos(boolean includesApplied) {
      if (!includesApplied) {
        undos.removeIf(PendingUndo::isApplied);
      }
      return List.copyOf(undos);
    }
  }

  private final AtomicInteger polledCount = new AtomicInteger();
  private final Set<PendingUndo> recentUndos = ConcurrentHashMap.newKeySet();
  private final Cache<Thread, OwnUndos> undosByInitiator =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  PendingUndo startTracking(
      Resource resource, long transactionId, String description, LockSet writtenLocks) {
    PendingUndo undo =
        new PendingUndo(resource, polledCount, transactionId, description, System.nanoTime());
    undo.addLocks(writtenLocks);
    recentUndos.add(undo);
    var unused =
        undo.getCompletionNanos()
            .copy()
            .orTimeout(OPTIONAL_WAIT.toMillis(), TimeUnit.MILLISECONDS)
            .whenComplete((timeNanos, failure) -> recentUndos.remove(undo));
    undo.startPolling();
    return undo;
  }

  void addInitiator(PendingUndo undo, Thread initiator) {
    undosByInitiator
        .get(initiator, absent -> new OwnUndos())
        .addUndo(undo, initiator, polledCount.get() > MAX_SEPARATE_UNDO_COUNT);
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
    return listOwnUndos(holder.isInTransaction());
  }

  List<PendingUndo> listOwnUndos(boolean includesApplied) {
    OwnUndos undos = undosByInitiator.getIfPresent(Thread.currentThread());
    return undos == null ? List.of() : undos.listUndos(includesApplied);
  }
}
