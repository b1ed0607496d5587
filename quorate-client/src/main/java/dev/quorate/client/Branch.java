package dev.quorate.client;

import dev.quorate.protocol.LockKey;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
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
   * Acquires keys and marks, and validates reads, in one round. A branch that uses this method must
   * use no other acquire method: those declare no marks, so that every reader of a mark depends on
   * their transaction.
   *
   * <p>With a {@code lockWait} of zero, the request is granted only if no key conflicts and every
   * read is valid. Otherwise it queues for the keys and waits until every dependency has committed
   * or is undone; it is then granted, and each read is valid or stale. Only a request with a read
   * that is stale on arrival returns without waiting or a grant. A result that is not granted or
   * not valid is no failure: the branch may ask again.
   *
   * <p>Hold no database lock during a wait, because a dependency's undo may need it. Marks can be
   * granted before the wait ends, and other readers then depend on this transaction.
   *
   * @throws QuorateException for a timeout, a deadlock or any other refusal
   */
  AcquireResult acquire(LockRequest request, Duration lockWait);

  /**
   * Like {@link #acquire(LockRequest, Duration)}, and runs {@code concurrentWork} on the calling
   * thread while the request is under way. That work must not use this branch. If it throws, the
   * only vote left is {@link BranchVote#FAILED}.
   */
  AcquireResult acquire(LockRequest request, Duration lockWait, Runnable concurrentWork);

  CompletableFuture<AcquireResult> acquireAsync(LockRequest request, Duration lockWait);

  /**
   * Lets this branch write without an acquire. The caller guarantees that a prepared branch of the
   * same context and resource holds all its keys and marks, and that its local commit locks the
   * record of such a branch and fails if that is undone. The branch may still acquire other keys.
   *
   * @return false if it must acquire instead: unless its context is the initiator's, after its
   *     first acquire or a request for the decision, beyond 100 such branches, and at format
   *     version 3
   */
  boolean tryCover();

  /**
   * Like {@link Resource#check} without a wait, but ignores what this transaction holds. It does
   * not make the branch a member, may follow the vote, and its failure does not roll the
   * transaction back. To wait for a dependency, acquire with the reads, which deadlock detection
   * can follow.
   */
  CheckResult check(Collection<LockKey> keys, List<ReadSet> reads);

  CompletableFuture<CheckResult> checkAsync(Collection<LockKey> keys, List<ReadSet> reads);

  /**
   * Ends the branch. The client repeats the vote until it is acknowledged. The caller must start no
   * local commit afterwards. FAILED and READ_ONLY need no earlier acquire.
   *
   * <p>It does not block.
   *
   * @throws IllegalStateException if the branch has ended, or is prepared without a grant or {@link
   *     #tryCover}
   */
  void vote(BranchVote vote);

  /** Ends a branch whose local commit has an unknown result, and rolls the transaction back. */
  void reportUnknownCommit();
}
