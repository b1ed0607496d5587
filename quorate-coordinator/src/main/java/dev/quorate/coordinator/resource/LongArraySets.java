package dev.quorate.coordinator.resource;

import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Arrays;
import java.util.function.IntToLongFunction;

/** Small immutable sets of {@code long} values, stored as arrays that may be shared. */
public final class LongArraySets {
  static final long[] EMPTY = LongArrays.EMPTY_ARRAY;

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
    for (long candidate : set) {
      if (candidate == element) {
        return true;
      }
    }
    return false;
  }

  static long[] add(long[] set, long element) {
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

  /** Returns the elements of a repeated field that are also in {@code set}. */
  static long[] intersect(long[] set, int count, IntToLongFunction elementAt) {
    long[] common = copyElements(count, elementAt);
    int size = 0;
    for (long element : common) {
      if (contains(set, element)) {
        common[size++] = element;
      }
    }
    return truncate(common, size);
  }

  static long[] truncate(long[] elements, int size) {
    return size == elements.length ? elements : size == 0 ? EMPTY : Arrays.copyOf(elements, size);
  }
}
