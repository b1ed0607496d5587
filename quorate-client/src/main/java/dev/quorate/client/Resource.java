package dev.quorate.client;

import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.ResourceName;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/** A participant's handle of one database or other resource. It is thread-safe. */
public interface Resource extends AutoCloseable {
  ResourceName getName();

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
   * Reports the fencing term stored in the database. The client presents it to the resource group
   * as evidence against replicas whose disks went back in time.
   */
  void witnessTerm(long term);

  /** Stops polling and fails later acquires. Votes are still delivered. Does not block. */
  @Override
  void close();
}
