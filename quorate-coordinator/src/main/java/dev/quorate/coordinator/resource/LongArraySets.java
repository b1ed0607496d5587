package dev.quorate.coordinator.resource;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** Small immutable sets of {@code long} values, stored as arrays that may be shared. */
public final class LongArraySets {
  public static final long[] EMPTY = LongArrays.EMPTY_ARRAY;

  private LongArraySets() {}

  /** Copies a repeated field of a message without boxing its elements. */
  public static long[] copyElements(int count, IntToLongFunction elementAt) {
    long[] elements = count == 0 ? EMPTY : new long[count];
    for (int index = 0; index < count; index++) {
      elements[index] = elementAt.applyAsLong(index);
    }
    return elements;
  }

  static boolean contains(long[] set, long element) {
    return findIndex(set, element) >= 0;
  }

  /** Returns the index of {@code element}, or -1. */
  private static int findIndex(long[] set, long element) {
    for (int index = 0; index < set.length; index++) {
      if (set[index] == element) {
        return index;
      }
    }
    return -1;
  }

  public static long[] add(long[] set, long element) {
    return contains(set, element) ? set : join(set, new long[] {element});
  }

  /** Returns the union of two disjoint sets. */
  static long[] join(long[] first, long[] second) {
    if (first.length == 0 || second.length == 0) {
      return first.length == 0 ? second : first;
    }
    long[] union = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, union, first.length, second.length);
    return union;
  }

  static long[] intersect(long[] set, long[] other) {
    return filter(set, element -> contains(other, element));
  }

  /** Tests each element once, in order. Returns {@code set} itself if all of them match. */
  static long[] filter(long[] set, LongPredicate condition) {
    for (int index = 0; index < set.length; index++) {
      if (!condition.test(set[index])) {
        return LongStream.concat(
                Arrays.stream(set, 0, index),
                Arrays.stream(set, index + 1, set.length).filter(condition))
            .toArray();
      }
    }
    return set;
  }
}
