package dev.quorate.coordinator.resource;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.LongPredicate;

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

  public static boolean contains(long[] set, long element) {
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
    for (long element : set) {
      if (!contains(other, element)) {
        return filter(set, each -> contains(other, each));
      }
    }
    return set;
  }

  /** Tests each element once, in order. Returns {@code set} itself if all of them match. */
  static long[] filter(long[] set, LongPredicate condition) {
    for (int index = 0; index < set.length; index++) {
      if (!condition.test(set[index])) {
        long[] matches = Arrays.copyOf(set, set.length - 1);
        int matchCount = index;
        for (int laterIndex = index + 1; laterIndex < set.length; laterIndex++) {
          if (condition.test(set[laterIndex])) {
            matches[matchCount++] = set[laterIndex];
          }
        }
        return LongArrays.trim(matches, matchCount);
      }
    }
    return set;
  }
}
