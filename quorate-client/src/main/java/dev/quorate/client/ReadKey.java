package dev.quorate.client;

import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;

/**
 * Selects the transactions whose writes a read may have seen (V3). No key matches a reservation.
 * Every key but {@link #ofLock} also matches the branches that declare no marks.
 */
public sealed interface ReadKey {
  /** Matches the holder of any table mark in the resource. */
  ReadKey EVERY_WRITER = new MarkPattern(MarkHashes.EVERY_TABLE);

  /** Matches the holder of the write lock {@code key}. */
  static ReadKey ofLock(LockKey key) {
    return new WriteLock(key);
  }

  /** Matches the holders of {@link Mark#ofValue} for {@code value}. */
  static ReadKey ofValue(LockKey value) {
    return new MarkPattern(MarkHashes.hashValue(value));
  }

  /** Matches the holders of {@link Mark#ofCounter} for {@code value}. */
  static ReadKey ofCounter(LockKey value) {
    return new MarkPattern(MarkHashes.hashCounter(value));
  }

  /** Matches the holders of {@link Mark#ofTable} for {@code table}, with any index list. */
  static ReadKey ofTable(LockKey table) {
    return new MarkPattern(MarkHashes.hashTable(table));
  }

  /**
   * Matches the holders of {@link Mark#ofTable} for {@code table} whose index list differs from
   * {@code indexListHash}. A read by index adds it, because they may lack that index's value marks.
   */
  static ReadKey ofOtherIndexLists(LockKey table, long indexListHash) {
    return new MarkPattern(MarkHashes.hashTable(table, indexListHash));
  }

  /** The result of {@link #ofLock}. */
  record WriteLock(LockKey key) implements ReadKey {}

  /** A pattern as {@link MarkHashes} defines it. */
  record MarkPattern(long pattern) implements ReadKey {}
}
