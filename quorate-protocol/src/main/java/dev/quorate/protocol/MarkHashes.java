package dev.quorate.protocol;

import java.nio.ByteBuffer;

/**
 * The 64-bit form of marks, and of the patterns that match them. It is logged and running services
 * compare it with each other, so it never changes.
 *
 * <p>A value mark is not negative, and as a pattern it matches itself. A table mark is negative:
 * its high half identifies the table, and its low half, which is never 0, the writer's index list.
 * As a pattern it matches the <em>other</em> marks of its table.
 */
public final class MarkHashes {
  /** The pattern that matches every table mark. */
  public static final long EVERY_TABLE = 0;

  /** The mark of a branch that declares none. Every pattern matches it. */
  public static final long UNDECLARED = 1;

  private static final long COUNTER_PREFIX = 0x7FFFL << 48;

  private MarkHashes() {}

  public static long hashValue(LockKey value) {
    byte[] digest = Digests.computeSha256(value.encoded().toByteArray());
    return ByteBuffer.wrap(digest).getLong() & Long.MAX_VALUE;
  }

  /** Returns a value mark whose row also changes when a commit's deferred work is applied. */
  public static long hashCounter(LockKey value) {
    return COUNTER_PREFIX | hashValue(value);
  }

  /** Another value mark that has the prefix by chance can only make a read needlessly stale. */
  public static boolean isCounter(long markOrPattern) {
    return markOrPattern >= COUNTER_PREFIX;
  }

  /** Returns the pattern that matches all marks of {@code table}. */
  public static long hashTable(LockKey table) {
    return Long.MIN_VALUE | hashValue(table) << Integer.SIZE;
  }

  public static long hashTable(LockKey table, long indexListHash) {
    return hashTable(table) | Math.max(1, Integer.toUnsignedLong(Long.hashCode(indexListHash)));
  }

  public static boolean isTable(long markOrPattern) {
    return markOrPattern < 0;
  }

  /** Returns whether {@code pattern} matches every writer of a table, or of all tables. */
  public static boolean matchesWholeTable(long pattern) {
    return pattern == EVERY_TABLE || (isTable(pattern) && (int) pattern == 0);
  }

  public static int getTableId(long markOrPattern) {
    return (int) (markOrPattern >> Integer.SIZE);
  }
}
