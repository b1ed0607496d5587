package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.command.Acquire;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.Arrays;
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
  private final WaiterSets<Long> waitersByTransaction = WaiterSets.createInArrivalOrder();
  private final WaiterSets<Long> writersByKey = WaiterSets.createInPositionOrder();
  private final WaiterSets<Long> reserversByKey = WaiterSets.createInPositionOrder();

  private final WaiterSets<BranchKey> waitersByBranch = WaiterSets.createInArrivalOrder();

  /** Most keys and transactions have no waiter, which these find out without boxing. */
  private final Long2IntOpenHashMap waiterCountsByKey = new Long2IntOpenHashMap();

  private final Long2IntOpenHashMap waiterCountsByTransaction = new Long2IntOpenHashMap();
  private int waiterCount;
  private long slotCount;
  private long markAndAmountBytes;

  private record BranchKey(long transactionId, long branchId) {
    BranchKey(Acquire request) {
      this(request.transactionId(), request.branchId());
    }
  }

  public boolean isEmpty() {
    return waiterCount == 0;
  }

  public int getWaiterCount() {
    return waiterCount;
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
    return hasWaiterOf(transactionId) ? waitersByTransaction.copyWaiters(transactionId) : List.of();
  }

  /** Returns the waiter of the same branch with the same keys and marks, or null. */
  @Nullable Waiter findEqualWaiter(Acquire request) {
    return hasWaiterOf(request.transactionId())
            && waitersByBranch.findFirst(new BranchKey(request)) instanceof Waiter waiter
            && Arrays.equals(waiter.request().writeKeys(), request.writeKeys())
            && Arrays.equals(waiter.request().reservationKeys(), request.reservationKeys())
            && Arrays.equals(waiter.request().marks(), request.marks())
            && waiter.request().amounts().equals(request.amounts())
        ? waiter
        : null;
  }

  boolean hasWaiterOf(long transactionId) {
    return !isEmpty() && waiterCountsByTransaction.containsKey(transactionId);
  }

  boolean isAwaited(long key) {
    return !isEmpty() && waiterCountsByKey.containsKey(key);
  }

  /**
   * Returns the transaction of the first waiter for {@code key}, or {@link
   * LockTable#NO_TRANSACTION}.
   */
  public long findFirstTransaction(long key) {
    Waiter first = findConflictAhead(key, true, LAST_POSITION);
    return first == null ? LockTable.NO_TRANSACTION : first.getTransactionId();
  }

  long estimateSizeBytes() {
    return HeapSizes.WAITER * getWaiterCount()
        + HeapSizes.AWAITED_KEY * slotCount
        + markAndAmountBytes;
  }

  /** A waiter counts with what its grant will hold. */
  private static long estimateMarkAndAmountBytes(Waiter waiter) {
    return HeapSizes.HELD_KEY * waiter.request().marks().length
        + (HeapSizes.ESCROW_COUNTER + HeapSizes.HELD_AMOUNT) * waiter.request().amounts().size();
  }

  void add(Waiter waiter) {
    waitersById.put(waiter.id(), waiter);
    waiterCount++;
    waiterCountsByTransaction.addTo(waiter.getTransactionId(), 1);
    waitersByTransaction.add(waiter.getTransactionId(), waiter);
    waitersByBranch.add(new BranchKey(waiter.request()), waiter);
    slotCount += waiter.getKeyCount();
    markAndAmountBytes += estimateMarkAndAmountBytes(waiter);
    for (int index = 0; index < waiter.getKeyCount(); index++) {
      (waiter.isWriteKey(index) ? writersByKey : reserversByKey).add(waiter.getKey(index), waiter);
      waiterCountsByKey.addTo(waiter.getKey(index), 1);
    }
  }

  void remove(Waiter waiter) {
    if (waitersById.remove(waiter.id()) == null) {
      throw new IllegalStateException(waiter + " is not queued");
    }
    removeFromIndexes(waiter);
  }

  /** Keeps the order of arrival. Both waiters have the same id. */
  void replaceWaiter(Waiter waiter, Waiter replacement) {
    removeFromIndexes(waiter);
    add(replacement);
  }

  private void removeFromIndexes(Waiter waiter) {
    waiterCount--;
    decrementCount(waiterCountsByTransaction, waiter.getTransactionId());
    waitersByTransaction.remove(waiter.getTransactionId(), waiter);
    waitersByBranch.remove(new BranchKey(waiter.request()), waiter);
    slotCount -= waiter.getKeyCount();
    markAndAmountBytes -= estimateMarkAndAmountBytes(waiter);
    for (int index = 0; index < waiter.getKeyCount(); index++) {
      (waiter.isWriteKey(index) ? writersByKey : reserversByKey)
          .remove(waiter.getKey(index), waiter);
      decrementCount(waiterCountsByKey, waiter.getKey(index));
    }
  }

  private static void decrementCount(Long2IntOpenHashMap counts, long id) {
    if (counts.addTo(id, -1) == 1) {
      counts.remove(id);
    }
  }

  /** Returns the first waiter for {@code key} before {@code position} that conflicts with it. */
  @Nullable Waiter findConflictAhead(long key, boolean isWrite, long position) {
    if (!isAwaited(key)) {
      return null;
    }
    Waiter first = writersByKey.findFirst(key);
    if (isWrite
        && reserversByKey.findFirst(key) instanceof Waiter reserver
        && (first == null || reserver.getPosition() < first.getPosition())) {
      first = reserver;
    }
    return first != null && first.getPosition() < position ? first : null;
  }
}
