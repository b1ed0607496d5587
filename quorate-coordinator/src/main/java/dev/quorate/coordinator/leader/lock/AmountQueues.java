package dev.quorate.coordinator.leader.lock;

import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Counts the additions that wait for opposite ones near a counter's bound (C3). Each change of
 * direction in such a queue lasts a whole transaction, and each waiter raises the margin of the
 * later ones. So a long queue refuses the additions that approach the bound, and the others move
 * the value away from it. See journal/decisions/hot-rows/escrow.md.
 */
final class AmountQueues {
  static final int ALWAYS_ADMITTED_COUNT = 8;

  private final Long2ObjectMap<Queue> queues = new Long2ObjectOpenHashMap<>();

  private static final class Queue {
    int waiterCount;

    /** The waiters that move the value away from the bound. */
    int replenishingCount;
  }

  /** Returns null if one more addition to the counter {@code key} may wait, or else why not. */
  @Nullable String findRefusal(long key, boolean approachesBound) {
    Queue queue = queues.get(key);
    if (!approachesBound
        || queue == null
        || queue.replenishingCount == 0
        || queue.waiterCount < ALWAYS_ADMITTED_COUNT) {
      return null;
    }
    return "the counter is near its bound, and "
        + queue.waiterCount
        + " additions already wait for undecided ones of the opposite direction; the limit is "
        + ALWAYS_ADMITTED_COUNT;
  }

  /** Counts a waiter until {@link #removeWaiter} with the same arguments. */
  void addWaiter(long key, boolean approachesBound) {
    Queue queue = queues.computeIfAbsent(key, _ -> new Queue());
    queue.waiterCount++;
    queue.replenishingCount += approachesBound ? 0 : 1;
  }

  void removeWaiter(long key, boolean approachesBound) {
    Queue queue = queues.get(key);
    queue.replenishingCount -= approachesBound ? 0 : 1;
    if (--queue.waiterCount == 0) {
      queues.remove(key);
    }
  }
}
