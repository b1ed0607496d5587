package dev.quorate.jdbc.internal.transaction;

import static java.util.Objects.requireNonNull;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.client.internal.participant.FutureWaits;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import java.lang.ref.WeakReference;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The undo of a rolled-back transaction in one database, or of several that were merged. It is
 * polled until it is applied, or until no thread can wait for it. Thread-safe.
 */
final class PendingUndo {
  private static final long MAX_POLL_DELAY_MS = 1_000;

  /** Merged undos with more locks and marks than this match every read. */
  private static final int MAX_MERGED_KEY_COUNT = 1_000;

  private final Resource resource;
  private final AtomicInteger polledCount;
  private final String description;
  private final long rollbackNanos;

  /** Completes with the time at which the last transaction was found to hold no lock. */
  private final CompletableFuture<Long> completionNanos = new CompletableFuture<>();

  private final List<WeakReference<Thread>> initiators = new ArrayList<>(1);

  /** Null if they are too many. */
  private @Nullable LockSet writtenLocks = new LockSet();

  /** Those from {@link #pollIndex} to {@link #idCount} may still hold locks. */
  private long[] transactionIds;

  private int pollIndex;
  private int idCount = 1;
  private boolean isPolling;

  /** {@code polledCount} counts the undos of the database that are being polled. */
  PendingUndo(
      Resource resource,
      AtomicInteger polledCount,
      long transactionId,
      String description,
      long rollbackNanos) {
    this.resource = resource;
    this.polledCount = polledCount;
    this.description = description;
    this.rollbackNanos = rollbackNanos;
    transactionIds = new long[] {transactionId};
  }

  synchronized void addLocks(LockSet locks) {
    if (writtenLocks != null) {
      writtenLocks.addAll(locks);
    }
  }

  /** Keeps the undo polled for as long as {@code initiator} is alive. */
  synchronized void addInitiator(Thread initiator) {
    if (initiators.stream().noneMatch(known -> known.refersTo(initiator))) {
      initiators.add(new WeakReference<>(initiator));
    }
    startPolling();
  }

  /**
   * Adds this undo of one transaction to {@code merged}, and returns that. If it is null or
   * applied, returns a new one.
   */
  synchronized PendingUndo mergeInto(@Nullable PendingUndo merged) {
    long transactionId = transactionIds[0];
    LockSet locks = requireNonNull(writtenLocks);
    if (merged != null && merged.tryAddTransaction(transactionId, locks)) {
      return merged;
    }
    PendingUndo created =
        new PendingUndo(
            resource, polledCount, transactionId, description + " or a later one", rollbackNanos);
    created.addMergedLocks(locks);
    return created;
  }

  private synchronized boolean tryAddTransaction(long transactionId, LockSet locks) {
    if (pollIndex == idCount) {
      return false;
    } else if (idCount == transactionIds.length) {
      idCount -= pollIndex;
      transactionIds = Arrays.copyOfRange(transactionIds, pollIndex, pollIndex + 2 * idCount);
      pollIndex = 0;
    }
    transactionIds[idCount++] = transactionId;
    addMergedLocks(locks);
    return true;
  }

  private synchronized void addMergedLocks(LockSet locks) {
    addLocks(locks);
    if (writtenLocks != null
        && writtenLocks.getWriteKeys().size()
                + writtenLocks.getReservationKeys().size()
                + writtenLocks.getMarks().size()
            > MAX_MERGED_KEY_COUNT) {
      writtenLocks = null;
    }
  }

  CompletableFuture<Long> getCompletionNanos() {
    return completionNanos;
  }

  Duration getAge() {
    return Duration.ofNanos(System.nanoTime() - rollbackNanos);
  }

  boolean isApplied() {
    return completionNanos.isDone() && !completionNanos.isCompletedExceptionally();
  }

  /** Returns whether {@code snapshot} follows the rollback, and may precede the undo. */
  boolean wasPendingAt(Snapshot snapshot) {
    return snapshot.timeNanos() - rollbackNanos > 0
        && !(isApplied() && completionNanos.join() - snapshot.timeNanos() <= 0);
  }

  synchronized boolean affectsRead(ReadKeys keys) {
    return writtenLocks == null || keys.matchesWriter(writtenLocks);
  }

  synchronized void startPolling() {
    if (!isPolling) {
      isPolling = true;
      polledCount.incrementAndGet();
      schedulePoll(0);
    }
  }

  private void schedulePoll(long delayMs) {
    CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run)
        .execute(this::pollLocks);
  }

  private void pollLocks() {
    var unused =
        resource
            .hasLocksAsync(getPolledId())
            .whenComplete(
                (hasLocks, failure) -> {
                  if (failure == null && !hasLocks) {
                    if (advancePollIndex()) {
                      schedulePoll(0);
                    } else {
                      polledCount.decrementAndGet();
                      completionNanos.complete(System.nanoTime());
                    }
                  } else if (failure instanceof QuorateException refusal
                      && refusal.getCode() == ErrorCode.CLOSED) {
                    completionNanos.completeExceptionally(refusal);
                  } else if (!stopPollingIfUnused()) {
                    schedulePoll(Math.min(MAX_POLL_DELAY_MS, 1 + getAge().toMillis() / 4));
                  }
                });
  }

  private synchronized long getPolledId() {
    return transactionIds[pollIndex];
  }

  /** Returns whether a transaction remains. */
  private synchronized boolean advancePollIndex() {
    return ++pollIndex < idCount;
  }

  private synchronized boolean stopPollingIfUnused() {
    isPolling =
        getAge().compareTo(PendingUndos.OPTIONAL_WAIT) < 0
            || initiators.stream()
                .map(WeakReference::get)
                .anyMatch(thread -> thread != null && thread.isAlive());
    if (!isPolling) {
      polledCount.decrementAndGet();
    }
    return !isPolling;
  }

  /** Returns whether the undo is applied. It waits without a connection if that is possible. */
  boolean awaitCompletion(SessionHolder holder, Duration timeout) throws SQLException {
    if (completionNanos.isDone() || timeout.isNegative()) {
      return isApplied();
    }
    if (!holder.isPinned() && !holder.isInTransaction()) {
      holder.releaseSession();
    }
    try {
      FutureWaits.getResult(completionNanos, timeout.toNanos(), TimeUnit.NANOSECONDS);
      return true;
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      return false;
    } catch (ExecutionException | TimeoutException unconfirmed) {
      return false;
    }
  }

  @Override
  public String toString() {
    return "the undo of global transaction " + description;
  }
}
