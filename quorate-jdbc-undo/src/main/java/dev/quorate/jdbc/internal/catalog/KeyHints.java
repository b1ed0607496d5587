package dev.quorate.jdbc.internal.catalog;

import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/**
 * The integer primary keys that recent updates have found, by a hash of the statement and its
 * unique value. A hint may be missing or wrong. Thread-safe.
 */
public final class KeyHints {
  public static final long NO_KEY = -1;

  /** An entry has a tag from the hash above a key of this width. 0 is no entry. */
  private static final int KEY_BIT_COUNT = 40;

  private static final long KEY_MASK = (1L << KEY_BIT_COUNT) - 1;

  /** They take 2 MiB, and form pairs whose first entry is the newer one. */
  private static final int ENTRY_COUNT = 1 << 18;

  /** Null until the first hint. */
  private volatile @Nullable AtomicLongArray entries;

  /** Returns {@link #NO_KEY} if there is no hint. */
  public long findKey(long hash) {
    AtomicLongArray array = entries;
    int index = array == null ? -1 : findIndex(array, hash);
    long entry = array == null || index < 0 ? 0 : array.getOpaque(index);
    return hasTag(entry, hash) ? entry & KEY_MASK : NO_KEY;
  }

  /** Removes the hint instead if {@code key} is negative or too large for an entry. */
  public void putKey(long hash, long key) {
    long entry = key < 0 || key > KEY_MASK ? 0 : computeTag(hash) | key;
    AtomicLongArray array = entries;
    if (array == null && entry == 0) {
      return;
    } else if (array == null) {
      array = new AtomicLongArray(ENTRY_COUNT);
      entries = array;
    }
    int index = findIndex(array, hash);
    if (index >= 0) {
      array.setOpaque(index, entry);
    } else if (entry != 0) {
      int firstIndex = computeFirstIndex(hash);
      array.setOpaque(firstIndex + 1, array.getOpaque(firstIndex));
      array.setOpaque(firstIndex, entry);
    }
  }

  private static int findIndex(AtomicLongArray array, long hash) {
    int firstIndex = computeFirstIndex(hash);
    if (hasTag(array.getOpaque(firstIndex), hash)) {
      return firstIndex;
    }
    return hasTag(array.getOpaque(firstIndex + 1), hash) ? firstIndex + 1 : -1;
  }

  private static int computeFirstIndex(long hash) {
    return (int) hash & (ENTRY_COUNT - 2);
  }

  private static boolean hasTag(long entry, long hash) {
    return (entry & ~KEY_MASK) == computeTag(hash);
  }

  private static long computeTag(long hash) {
    return (hash | Long.MIN_VALUE) & ~KEY_MASK;
  }
}
