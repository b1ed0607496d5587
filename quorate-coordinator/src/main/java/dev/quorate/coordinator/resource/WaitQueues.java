package dev.quorate.coordinator.resource;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The waiters of one resource, ordered by {@link Waiter#getPosition} for each key. A waiter joins
 * the queues of all its keys in one step, so the queues agree on the order and cannot deadlock
 * among themselves.
 */
public final class WaitQueues {
  /** The position of a request that has not queued, which passes no waiter. */
  static final long LAST_POSITION = Long.MAX_VALUE;

  private final Long2ObjectMap<Waiter> waitersById = new Long2ObjectLinkedOpenHashMap<>();
  private final Long2ObjectMap<List<Waiter>> waitersByTransaction = new Long2ObjectOpenHashMap<>();
  private final Long2ObjectMap<List<Slot>> slotsByKey = new Long2ObjectOpenHashMap<>();

  private long slotCount;

  record Slot(Waiter waiter, boolean isWrite) {}

  public boolean isEmpty() {
    return waitersById.isEmpty();
  }

  public int getWaiterCount() {
    return waitersById.size();
  }

  public @Nullable Waiter find(long waiterId) {
    return waitersById.get(waiterId);
  }

  /** Returns a copy, in the order of arrival. */
  public List<Waiter> copyWaiters() {
    return List.copyOf(waitersById.values());
  }

  /** Returns a copy, in the order of arrival. */
  public List<Waiter> copyWaitersOf(long transactionId) {
    return List.copyOf(waitersByTransaction.getOrDefault(transactionId, List.of()));
  }

  /**
   * Returns the transaction of the first waiter for {@code key}, or {@link
   * LockTable#NO_TRANSACTION}.
   */
  public long findFirstTransaction(long key) {
    List<Slot> queue = slotsByKey.get(key);
    return queue == null ? LockTable.NO_TRANSACTION : queue.getFirst().waiter().getTransactionId();
  }

  long estimateSizeBytes() {
    return HeapSizes.WAITER * getWaiterCount() + HeapSizes.AWAITED_KEY * slotCount;
  }

  void add(Waiter waiter) {
    waitersById.put(waiter.id(), waiter);
    waitersByTransaction
        .computeIfAbsent(waiter.getTransactionId(), _ -> new ArrayList<>(1))
        .add(waiter);
    addSlots(waiter.request().writeKeys(), new Slot(waiter, true));
    addSlots(waiter.request().reservationKeys(), new Slot(waiter, false));
  }

  void remove(Waiter waiter) {
    waitersById.remove(waiter.id());
    removeElement(waitersByTransaction, waiter.getTransactionId(), waiter);
    removeSlots(waiter.request().writeKeys(), new Slot(waiter, true));
    removeSlots(waiter.request().reservationKeys(), new Slot(waiter, false));
  }

  /** Returns a live view of the queue of {@code key}. */
  Collection<Slot> getQueue(long key) {
    List<Slot> queue = slotsByKey.get(key);
    return queue == null ? List.of() : queue;
  }

  /** Returns the first waiter for {@code key} before {@code position} that conflicts with it. */
  @Nullable Waiter findConflictAhead(long key, boolean isWrite, long position) {
    List<Slot> queue = slotsByKey.get(key);
    if (queue != null) {
      for (Slot slot : queue) {
        if (slot.waiter().getPosition() >= position) {
          break;
        }
        if (isWrite || slot.isWrite()) {
          return slot.waiter();
        }
      }
    }
    return null;
  }

  private void addSlots(long[] keys, Slot slot) {
    slotCount += keys.length;
    for (long key : keys) {
      List<Slot> queue = slotsByKey.computeIfAbsent(key, _ -> new ArrayList<>(2));
      int index = queue.size();
      while (index > 0
          && queue.get(index - 1).waiter().getPosition() > slot.waiter().getPosition()) {
        index--;
      }
      queue.add(index, slot);
    }
  }

  private void removeSlots(long[] keys, Slot slot) {
    slotCount -= keys.length;
    for (long key : keys) {
      removeElement(slotsByKey, key, slot);
    }
  }

  private static <T> void removeElement(
      Long2ObjectMap<? extends Collection<T>> collections, long key, T element) {
    Collection<T> collection = collections.get(key);
    if (collection == null || !collection.remove(element)) {
      throw new IllegalStateException(element + " is not queued under " + key);
    }
    if (collection.isEmpty()) {
      collections.remove(key);
    }
  }
}
