package dev.quorate.coordinator.collection;

import java.util.List;

/**
 * An object that has left the processor's cache by the time it is used. The cache misses of a short
 * loop overlap, so a batch of such objects is loaded first. See
 * journal/decisions/coordinator/prefetching.md.
 */
public interface Prefetchable {
  /** Reads what the next use reads, without a side effect, and returns an arbitrary value. */
  long prefetchFields();

  /** The caller must store the result, or the compiler removes the loads. */
  static long prefetchAll(List<?> objects) {
    long sum = 0;
    for (int index = 0; index < objects.size(); index++) {
      if (objects.get(index) instanceof Prefetchable object) {
        sum += object.prefetchFields();
      }
    }
    return sum;
  }
}
