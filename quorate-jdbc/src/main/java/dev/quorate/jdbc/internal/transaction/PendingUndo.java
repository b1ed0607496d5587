package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ErrorCode;
import dev.quorate.client.QuorateException;
import dev.quorate.client.Resource;
import dev.quorate.jdbc.internal.reads.ReadKeys;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** The undo of one rolled-back transaction in one database, polled until it is applied. */
final class PendingUndo {
  private static final long MAX_POLL_DELAY_MS = 1_000;

  private final Resource resource;
  private final ContextReads branches;
  private final long rollbackNanos = System.nanoTime();

  /** Completes with the time at which the transaction was found to hold no lock. */
  private final CompletableFuture<Long> completionNanos = new CompletableFuture<>();

  PendingUndo(Resource resource, ContextReads branches) {
    this.resource = resource;
    this.branches = branches;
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

  boolean affectsRead(ReadKeys keys) {
    return branches.hasWrittenRowsOf(keys);
  }

  void pollLocks() {
    var unused =
        resource
            .hasLocksAsync(branches.getContext().getTransactionId())
            .whenComplete(
                (hasLocks, failure) -> {
                  if (failure == null && !hasLocks) {
                    completionNanos.complete(System.nanoTime());
                  } else if (failure instanceof QuorateException refusal
                      && refusal.getCode() == ErrorCode.CLOSED) {
                    completionNanos.completeExceptionally(refusal);
                  } else {
                    long delayMs = Math.min(MAX_POLL_DELAY_MS, 1 + getAge().toMillis() / 4);
                    CompletableFuture.delayedExecutor(delayMs, TimeUnit.MILLISECONDS, Runnable::run)
                        .execute(this::pollLocks);
                  }
                });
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
      completionNanos.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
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
    return "the undo of global transaction " + branches.getContext();
  }
}
