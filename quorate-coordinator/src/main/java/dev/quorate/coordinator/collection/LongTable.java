package dev.quorate.coordinator.collection;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A hash table from {@code long} keys to values other than 0. A key is next to its value, so an
 * operation costs one cache miss, where a table with two arrays costs two.
 *
 * <p>A large table consists of segments that resize separately, because all replicas would
 * otherwise rehash all of its keys at the same log entry.
 */
public final class LongTable {
  /** The value of every key that is not in the table. */
  public static final long ABSENT = 0;

  private static final int MIN_LENGTH = 32;

  /** A table does not shrink below this length, which it would regain after each short lull. */
  private static final int MAX_RETAINED_LENGTH = 512;

  /** Up to this length, a table is at most half full, which keeps its branches predictable. */
  private static final int MAX_SPARSE_LENGTH = 16_384;

  /** A table splits into segments instead of growing beyond this length. */
  private static final int MAX_UNSEGMENTED_LENGTH = 1 << 19;

  /** The segments merge below this number of keys. */
  private static final int MIN_SEGMENTED_SIZE = MAX_UNSEGMENTED_LENGTH / 16;

  /** With this many, a segment's array is normally too small for a humongous region of G1. */
  private static final int SEGMENT_COUNT = 4_096;

  /** A segment is never sparse, retains no unused length, and does not split. */
  private final boolean isSegment;

  /** Pairs of a key and a value, with linear probing. Empty while there are {@link #segments}. */
  private long[] words = new long[MIN_LENGTH];

  private LongTable @Nullable [] segments;
  private int size;

  public LongTable() {
    this(false);
  }

  private LongTable(boolean isSegment) {
    this.isSegment = isSegment;
  }

  public int getSize() {
    return size;
  }

  public long getValue(long key) {
    LongTable table = selectTable(key);
    return table.words[table.findOffset(key) + 1];
  }

  /** Loads the cache line of {@code key} without probing, and returns an arbitrary word of it. */
  public long prefetchKey(long key) {
    long[] pairs = selectTable(key).words;
    return pairs[computeHash(key) & (pairs.length - 2)];
  }

  /** Returns the previous value. {@code value} must not be {@link #ABSENT}. */
  public long putValue(long key, long value) {
    if (segments != null) {
      long previous = selectTable(key).putValue(key, value);
      size += previous == ABSENT ? 1 : 0;
      return previous;
    }
    int offset = findOffset(key);
    long previous = words[offset + 1];
    words[offset] = key;
    words[offset + 1] = value;
    if (previous == ABSENT && ++size > computeMaxSize()) {
      if (isSegment || words.length < MAX_UNSEGMENTED_LENGTH) {
        resizeTable(2 * words.length);
      } else {
        splitTable();
      }
    }
    return previous;
  }

  /** Returns the removed value. */
  public long removeKey(long key) {
    if (segments != null) {
      long previous = selectTable(key).removeKey(key);
      if (previous != ABSENT && --size < MIN_SEGMENTED_SIZE) {
        mergeSegments(segments);
      }
      return previous;
    }
    int offset = findOffset(key);
    long previous = words[offset + 1];
    if (previous != ABSENT) {
      shiftPairs(offset);
      if (--size < words.length / (isSparse() ? 32 : 12)
          && words.length > (isSegment ? MIN_LENGTH : MAX_RETAINED_LENGTH)) {
        resizeTable(words.length / 2);
      }
    }
    return previous;
  }

  public LongTable copyTable() {
    LongTable copy = new LongTable(isSegment);
    copy.words = words.clone();
    if (segments != null) {
      copy.segments = Arrays.stream(segments).map(LongTable::copyTable).toArray(LongTable[]::new);
    }
    copy.size = size;
    return copy;
  }

  /** Returns the keys in no particular order. */
  public long[] copyKeys() {
    if (segments != null) {
      return Arrays.stream(segments)
          .flatMapToLong(segment -> Arrays.stream(segment.copyKeys()))
          .toArray();
    }
    long[] keys = new long[size];
    for (int offset = 0, count = 0; count < size; offset += 2) {
      if (words[offset + 1] != ABSENT) {
        keys[count++] = words[offset];
      }
    }
    return keys;
  }

  /** Returns the length of each array, so that a test can count the rehashed words. */
  int[] listArrayLengths() {
    return segments == null
        ? new int[] {words.length}
        : Arrays.stream(segments).mapToInt(segment -> segment.words.length).toArray();
  }

  /** Returns the segment of {@code key}, or this table if it has no segments. */
  private LongTable selectTable(long key) {
    return segments == null ? this : segments[computeSegmentIndex(key)];
  }

  /**
   * Maps the high bits of the hash, as a fraction x, to x * (x + 2) / 3. The first segment thus has
   * twice the keys of the last. Equal segments would all resize at nearly the same table size.
   */
  private static int computeSegmentIndex(long key) {
    long fraction = HashCommon.mix(key) >>> 40;
    return (int) ((fraction * (fraction + (2L << 24)) * SEGMENT_COUNT) >>> 48) / 3;
  }

  private void splitTable() {
    LongTable[] created = new LongTable[SEGMENT_COUNT];
    Arrays.setAll(created, _ -> new LongTable(true));
    segments = created;
    for (int offset = 0; offset < words.length; offset += 2) {
      if (words[offset + 1] != ABSENT) {
        selectTable(words[offset]).putValue(words[offset], words[offset + 1]);
      }
    }
    words = LongArrays.EMPTY_ARRAY;
  }

  private void mergeSegments(LongTable[] previous) {
    segments = null;
    words = new long[4 * MIN_SEGMENTED_SIZE];
    for (LongTable segment : previous) {
      insertPairs(segment.words);
    }
  }

  private boolean isSparse() {
    return words.length <= MAX_SPARSE_LENGTH && !isSegment;
  }

  private int computeMaxSize() {
    return isSparse() ? words.length / 4 : words.length / 8 * 3;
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
    insertPairs(previous);
  }

  private void insertPairs(long[] previous) {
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
