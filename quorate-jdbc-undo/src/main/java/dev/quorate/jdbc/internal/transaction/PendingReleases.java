package dev.quorate.jdbc.internal.transaction;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.quorate.client.Resource;
import dev.quorate.client.TransactionContext;
import dev.quorate.client.internal.participant.FutureWaits;
import dev.quorate.protocol.Timeouts;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * The commits of this process that had several branches in one database. A read whose position
 * precedes their release is stale (V11), which fails a transaction that cannot be replayed. Safety
 * does not depend on it. Thread-safe.
 */
public final class PendingReleases {
  private static final long TIMEOUT_NANOS = MILLISECONDS.toNanos(Timeouts.OUTAGE_MS);

  /** {@code position} is the client's read position when the commit returned. */
  private record Commit(long transactionId, long position) {}

  private final Resource resource;
  private final AtomicReference<@Nullable Commit> latestCommit = new AtomicReference<>();
  private final Cache<Thread, Commit> commitsByInitiator =
      Caffeine.newBuilder().executor(Runnable::run).weakKeys().build();

  public PendingReleases(Resource resource) {
    this.resource = resource;
  }

  void addCommit(long transactionId, Thread initiator) {
    Commit commit = new Commit(transactionId, resource.getReadPosition());
    commitsByInitiator.put(initiator, commit);
    latestCommit.set(commit);
  }

  /**
   * Precedes a local statement that may begin a transaction. It moves the read position past the
   * release of the thread's last commit, or of another's if no reply has moved the position since.
   */
  public void prepareTransaction(Participant participant, SessionHolder holder) {
    if (holder.isInTransaction()
        || TransactionContext.getCurrent() != null
        || !participant.queryValidator().expectsCoordinatorAnswer()) {
      return;
    }
    Commit commit = commitsByInitiator.asMap().remove(Thread.currentThread());
    Commit latest = latestCommit.get();
    if (commit != null) {
      awaitRelease(commit);
    } else if (latest != null && latest.position == resource.getReadPosition()) {
      awaitRelease(latest);
    }
  }

  /** Each reply carries the group's position. */
  private void awaitRelease(Commit commit) {
    long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
    try {
      for (long backoffMs = 1;
          System.nanoTime() - deadlineNanos < 0
              && FutureWaits.getResult(
                  resource.hasLocksAsync(commit.transactionId),
                  deadlineNanos - System.nanoTime(),
                  NANOSECONDS);
          backoffMs = Math.min(2 * backoffMs, Timeouts.RETRY_MS)) {
        MILLISECONDS.sleep(backoffMs);
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException unanswered) {
      // The statement continues with the earlier position, and its validation reports any refusal.
    }
    latestCommit.compareAndSet(commit, null);
  }
}
