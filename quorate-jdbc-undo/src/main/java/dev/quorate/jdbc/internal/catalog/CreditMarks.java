package dev.quorate.jdbc.internal.catalog;

import dev.quorate.client.Mark;
import dev.quorate.client.ReadKey;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;

/**
 * A credit under a reservation has the marks of a debit, and a second mark for each of them. A
 * local query waits for those only (C4). Instances compare these hashes, so they never change.
 */
public final class CreditMarks {
  private static final long VALUE_PREFIX = 0x7FFEL << 48;
  private static final long VALUE_MASK = (1L << 48) - 1;

  /** Changes the table's id, and keeps the index list. */
  private static final long TABLE_ID_DIFFERENCE = 0x5A5AL << Integer.SIZE;

  private CreditMarks() {}

  public static Mark convertDebitMark(Mark mark) {
    return new Mark(convertHash(mark.hash()));
  }

  /** Returns the key that matches the credits among the reservations that {@code key} matches. */
  public static ReadKey convertDebitKey(ReadKey key) {
    return new ReadKey.MarkPattern(convertHash(((ReadKey.MarkPattern) key).pattern()));
  }

  /**
   * Returns the key that each credit of a row reserves, so that a query of release 0.4 can pause
   * them with its write lock.
   */
  public static LockKey createPauseKey(long creditHash) {
    return LockKey.inNamespace("credits of row").addInteger(creditHash).build();
  }

  private static long convertHash(long hash) {
    return MarkHashes.isTable(hash)
        ? hash ^ TABLE_ID_DIFFERENCE
        : VALUE_PREFIX | (hash & VALUE_MASK);
  }
}
