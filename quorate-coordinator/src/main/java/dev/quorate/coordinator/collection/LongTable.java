package dev.quorate.coordinator.collection;

import it.unimi.dsi.fastutil.HashCommon;

/**
 * A hash table from {@code long} keys to values other than 0. A key is next to its value, so an
 * operation costs one cache miss, where a table with two arrays costs two.
 */
public final class LongTable {
  /** The value of every key that is not in the table. */
  public static final long ABSENT = 0;

  private static final int MIN_LENGTH = 32;

  /** A table does not shrink below this length, which it would regain after each short lull. */
  private static final int MAX_RETAINED_LENGTH = 512;

  /** Up to this length, a table is at most half full, which keeps its branches predictable. */
  private static final int MAX_SPARSE_LENGTH = 16_384;

  /** Pairs of a key and a value, with linear probing. */
  private long[] words = new long[MIN_LENGTH];

  private int size;

  public int getSize() {
    return size;
  }

  public long getValue(long key) {
    return words[findOffset(key) + 1];
  }

  /** Loads the cache line of {@code key} without a branch, and returns an arbitrary word of it. */
  public long prefetchKey(long key) {
    return words[computeHash(key) & (words.length - 2)];
  }

  /** Returns the previous value. {@code value} must not be {@link #ABSENT}. */
  public long putValue(long key, long value) {
    int offset = findOffset(key);
    long previous = words[offset + 1];
    words[offset] = key;
    words[offset + 1] = value;
    if (previous == ABSENT && ++size > computeMaxSize()) {
      resizeTable(2 * words.length);
    }
    return previous;
  }

  /** Returns the removed value. */
  public long removeKey(long key) {
    int offset = findOffset(key);
    long previous = words[offset + 1];
    if (previous != ABSENT) {
      shiftPairs(offset);
      if (--size < words.length / (words.length <= MAX_SPARSE_LENGTH ? 32 : 12)
          && words.length > MAX_RETAINED_LENGTH) {
        resizeTable(words.length / 2);
      }
    }
    return previous;
  }

  public LongTable copyTable() {
    LongTable copy = new LongTable();
    copy.words = words.clone();
    copy.size = size;
    return copy;
  }

  /** Returns the keys in no particular order. */
  public long[] copyKeys() {
    long[] keys = new long[size];
    for (int offset = 0, count = 0; count < size; offset += 2) {
      if (words[offset + 1] != ABSENT) {
        keys[count++] = words[offset];
      }
    }
    return keys;
  }

  private int computeMaxSize() {
    return words.length <= MAX_SPARSE_LENGTH ? words.length / 4 : words.length / 8 * 3;
  }

  /** Returns the offset of {@code key}, or of the free pair at which it would be added. */
  private int findOffset(long key) {
    int mask = words.length - 2;
    int offset = computeHash(key) & mask;
    while (words[offset + 1] != ABSENT && words[offset] != key) {
      offset = (offset + 2) & mask;
    }
    return offset;
  }

  /** Removes the pair at {@code removedOffset}, and closes the gap in its probe sequence. */
  private void shiftPairs(int removedOffset) {
    int mask = words.length - 2;
    int gap = removedOffset;
    for (int offset = (gap + 2) & mask; words[offset + 1] != ABSENT; offset = (offset + 2) & mask) {
      int homeOffset = computeHash(words[offset]) & mask;
      if (((offset - homeOffset) & mask) >= ((offset - gap) & mask)) {
        words[gap] = words[offset];
        words[gap + 1] = words[offset + 1];
        gap = offset;
      }
    }
    words[gap + 1] = ABSENT;
  }

  private void resizeTable(int length) {
    long[] previous = words;
    words = new long[length];
    for (int offset = 0; offset < previous.length; offset += 2) {
      if (previous[offset + 1] != ABSENT) {
        int newOffset = findOffset(previous[offset]);
        words[newOffset] = previous[offset];
        words[newOffset + 1] = previous[offset + 1];
      }
    }
  }

  private static int computeHash(long key) {
    return (int) HashCommon.mix(key);
  }
}
