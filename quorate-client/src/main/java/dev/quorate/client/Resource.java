package dev.quorate.client;

import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A participant's handle of one database or other resource. It is thread-safe. */
public interface Resource extends AutoCloseable {
  ResourceName getName();

  /**
   * Returns {@link QuorateClient#getFormatVersion}. At 3, an instance must store nothing that one
   * of release 0.3 cannot settle.
   *
   * <p>At 4, no instance of release 0.3 gets a grant or a phase-two batch any more. A batch that a
   * paused one still holds names only transactions that can store no further record. Such an
   * instance can still commit a branch that was granted earlier, so records of version 3 can appear
   * later.
   */
  int getFormatVersion();

  /** Creates a branch with a random id. Nothing is sent before its first acquire. */
  Branch openBranch(TransactionContext context);

  /**
   * Returns whether no transaction holds or reserves any of {@code keys}, by a linearizable read.
   *
   * @throws QuorateException if the resource group refuses or does not answer
   */
  boolean areUnlocked(Collection<LockKey> keys);

  CompletableFuture<Boolean> areUnlockedAsync(Collection<LockKey> keys);

  /**
   * Finds whether {@code transactionId} holds or reserves any key of this resource, by a
   * linearizable read. After a rollback it does until its undo is applied.
   */
  CompletableFuture<Boolean> hasLocksAsync(long transactionId);

  /**
   * Returns the latest log index that this client has seen from the resource group, without
   * blocking. It covers every undo that a returned result has reported. It is 0 before the group's
   * first reply, which is safe but may make reads stale; an idle client refreshes it twice a
   * second.
   */
  long getReadPosition();

  /**
   * Returns a checkpoint that the bound database had stored before this client's latest answered
   * acquire or check, or 0, without blocking. A database with a lower one lacks commits.
   */
  long getMinCheckpoint();

  /**
   * Returns the declarations that this client has last received, without blocking. They are at
   * least as recent as those under which any completed acquire or check was answered, or any batch
   * was sent.
   */
  LoggedDeclarations getDeclarations();

  /**
   * Replaces the declarations of {@code expectedVersion} by {@code content}, at an instant at which
   * no transaction holds a lock in the resource. It needs format version 4. Unless {@code maxWait}
   * is zero, the group briefly defers the resource's new transactions to get such an instant.
   *
   * @return empty once {@link #getDeclarations} has another version, which may be that of another
   *     caller; otherwise what has prevented the change for {@code maxWait}
   */
  CompletableFuture<Optional<String>> declareAsync(
      long expectedVersion, String content, Duration maxWait);

  /**
   * Returns the transactions that hold a mark which one of {@code keys} matches, by a linearizable
   * read. The result is absent if there are over 10,000, or if the leader is of release 0.3.
   *
   * @throws QuorateException if the resource group refuses or does not answer
   */
  Optional<List<Long>> listMarkHolders(Collection<ReadKey> keys);

  /**
   * Finds which of {@code keys} are held or reserved, and validates {@code reads}, for a caller
   * outside any global transaction. It costs a quorum round and no log entry.
   *
   * <p>It first waits up to {@code maxWait}, which may be zero, for the reads' dependencies and for
   * the transactions that hold {@code keys} on arrival. Later arrivals do not prolong the wait, but
   * the result lists the keys that they hold by then. A timeout is no failure: it leaves reads
   * undecided. Hold no database lock during a wait.
   *
   * @throws QuorateException if the resource group refuses or does not answer
   */
  CheckResult check(Collection<LockKey> keys, List<ReadSet> reads, Duration maxWait);

  CompletableFuture<CheckResult> checkAsync(
      Collection<LockKey> keys, List<ReadSet> reads, Duration maxWait);

  /**
   * Like {@link #check} without keys, but ignores what the transaction of {@code context} holds.
   * Deadlock detection does not see its wait, and a failure does not roll the transaction back.
   */
  CheckResult checkReads(TransactionContext context, List<ReadSet> reads, Duration maxWait);

  /**
   * Asks the group to defer the new writers of {@code keys}, so that a read can run without
   * undecided ones (V12). That read still needs its validation. It does not block.
   *
   * @param context a transaction that has an id, and is neither deferred nor awaited
   * @param maxWait bounds the time until the pause starts
   */
  WriterPause pauseWriters(
      @Nullable TransactionContext context, Collection<ReadKey> keys, Duration maxWait);

  /**
   * Finds whether {@code request} could be granted to a caller outside any global transaction,
   * ignoring the queues, and which margins it would get. It acquires nothing and never waits.
   * Reservations and amounts need format version 4.
   *
   * @throws QuorateException if the resource group refuses or does not answer
   */
  AcquireResult checkRequest(LockRequest request);

  /**
   * Reports the fencing term stored in the database. The client presents it to the resource group
   * as evidence against replicas whose disks went back in time.
   */
  void witnessTerm(long term);

  /** Stops polling and fails later acquires. Votes are still delivered. Does not block. */
  @Override
  void close();
}
