package dev.quorate.client;

import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;

/**
 * Declares what a branch writes, so that readers of it can be found (V1). A mark is held and
 * released like a lock, but conflicts with nothing. It must be granted before the local commit.
 * Only its hash leaves the process.
 */
public record Mark(long hash) {
  /** Marks a value, such as an index prefix of a row image. {@link ReadKey#ofValue} matches it. */
  public static Mark ofValue(LockKey value) {
    return new Mark(MarkHashes.hashValue(value));
  }

  /** Like {@link #ofValue}, but a read also becomes stale when the holder's confirm is applied. */
  public static Mark ofCounter(LockKey value) {
    return new Mark(MarkHashes.hashCounter(value));
  }

  /**
   * Marks a written table.
   *
   * @param indexListHash identifies the indexes for which the writer produces value marks
   */
  public static Mark ofTable(LockKey table, long indexListHash) {
    return new Mark(MarkHashes.hashTable(table, indexListHash));
  }
}
