package dev.quorate.client;

import dev.quorate.protocol.LockKey;
import java.time.Duration;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/**
 * One local transaction within a global transaction. One thread at a time uses it.
 *
 * <p>The caller acquires before it writes, with one request outstanding at most. The first grant,
 * with or without keys, makes the branch a member of the transaction. Keys are granted all together
 * or not at all, and the collections are copied. The caller must end every branch with exactly one
 * {@link #vote} or {@link #reportUnknownCommit}, also after a failed acquire.
 *
 * <p>An acquire that fails marks the context rollback-only and rolls the transaction back at its
 * home group; the only vote left is {@link BranchVote#FAILED}.
 */
public interface Branch {
  long getTransactionId();

  long getBranchId();

  /**
   * Acquires write locks and reservations, waiting up to the configured lock wait.
   *
   * @throws QuorateException if the keys are not granted
   */
  void acquire(Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys);

  /** Like {@link #acquire(Collection, Collection)}, with a {@code lockWait} of at least 1 ms. */
  void acquire(
      Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys, Duration lockWait);

  CompletableFuture<Void> acquireAsync(
      Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys);

  CompletableFuture<Void> acquireAsync(
      Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys, Duration lockWait);

  /**
   * Acquires without queueing. Returns false on a lock conflict, which is not a failure: the branch
   * may ask again.
   *
   * @throws QuorateException for any other refusal
   */
  boolean tryAcquire(Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys);

  CompletableFuture<Boolean> tryAcquireAsync(
      Collection<LockKey> writeKeys, Collection<LockKey> reservationKeys);

  /**
   * Ends the branch. Does not block; the client repeats the vote until it is acknowledged. The
   * caller must start no local commit afterwards. FAILED and READ_ONLY need no earlier acquire.
   *
   * @throws IllegalStateException if the branch has ended, or is prepared without a grant
   */
  void vote(BranchVote vote);

  /** Ends a branch whose local commit has an unknown result, and rolls the transaction back. */
  void reportUnknownCommit();
}
