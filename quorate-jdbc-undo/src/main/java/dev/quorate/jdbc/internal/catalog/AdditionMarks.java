package dev.quorate.jdbc.internal.catalog;

import dev.quorate.client.Mark;
import dev.quorate.client.ReadKey;
import dev.quorate.protocol.MarkHashes;

/**
 * A reservation that also adds to a column which is not reservable has a counterpart of each mark
 * of an ordinary change. A write waits for those, and a query does not. Instances compare these
 * hashes, so they never change.
 */
public final class AdditionMarks {
  /** Changes a table's id and keeps its index list. Of a value mark, it keeps the prefix. */
  private static final long HASH_DIFFERENCE = 0x3C3CL << Integer.SIZE;

  private AdditionMarks() {}

  /** {@code key} is a value's pattern, or a {@linkplain MarkHashes#isTable table's}. */
  public static ReadKey convertKey(ReadKey key) {
    return new ReadKey.MarkPattern(((ReadKey.MarkPattern) key).pattern() ^ HASH_DIFFERENCE);
  }

  static Mark convertMark(Mark mark) {
    return new Mark(mark.hash() ^ HASH_DIFFERENCE);
  }
}
