package dev.quorate.coordinator.leader.phasetwo;

import dev.quorate.coordinator.resource.Participation.Pending;
import dev.quorate.coordinator.resource.Resource;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;

/**
 * The sequence in which a leader delivers one resource's undos and confirms. The replicated state
 * says which of them are pending, so any other id here is skipped.
 */
final class OrderQueue {

  private final Resource resource;
  private final long startMs;
  private final LongLinkedOpenHashSet expeditedIds = new LongLinkedOpenHashSet();

  /**
   * What an earlier leader left, by ascending id, which keeps neighbouring undo records in one
   * batch. A heap is built in linear time; sorting millions of ids would stall the event loop.
   */
  private final LongHeapPriorityQueue inheritedIds;

  /** Pairs of an arrival time and a transaction id. */
  private final LongArrayFIFOQueue arrivals = new LongArrayFIFOQueue();

  /** The arrival times of the orders that were claimed, until the log settles or parks them. */
  private final Long2LongLinkedOpenHashMap claimedTimesMs = new Long2LongLinkedOpenHashMap();

  private final LongLinkedOpenHashSet blockedIds = new LongLinkedOpenHashSet();
  private final Long2IntOpenHashMap blockCounts = new Long2IntOpenHashMap();

  OrderQueue(Resource resource, long nowMs) {
    this.resource = resource;
    this.startMs = nowMs;
    this.inheritedIds = new LongHeapPriorityQueue(resource.copyPendingIds());
  }

  void addOrder(long transactionId, long nowMs) {
    arrivals.enqueue(nowMs);
    arrivals.enqueue(transactionId);
  }

  /** Moves an order to the front of its queue, because a request waits for its locks. */
  void expediteOrder(long transactionId) {
    if (!claimedTimesMs.containsKey(transactionId)) {
      expeditedIds.add(transactionId);
    } else if (blockedIds.contains(transactionId)) {
      blockedIds.addAndMoveToFirst(transactionId);
    }
  }

  boolean hasNewOrders() {
    return !expeditedIds.isEmpty() || !inheritedIds.isEmpty() || !arrivals.isEmpty();
  }

  boolean hasBlockedOrders() {
    return !blockedIds.isEmpty();
  }

  /** Returns when the oldest order reached this leader, or {@code nowMs} if there is none. */
  long getOldestArrivalMs(long nowMs) {
    if (resource.getPendingCount() == resource.getParkedIds().size()) {
      return nowMs;
    }
    long queuedMs =
        !inheritedIds.isEmpty() ? startMs : arrivals.isEmpty() ? nowMs : arrivals.firstLong();
    return claimedTimesMs.isEmpty()
        ? queuedMs
        : Math.min(queuedMs, claimedTimesMs.get(claimedTimesMs.firstLongKey()));
  }

  int getBlockedCount() {
    return blockedIds.size();
  }

  /** Returns the number of pending orders that are neither blocked nor parked. */
  long countUnblockedOrders() {
    return Math.max(
        0, resource.getPendingCount() - resource.getParkedIds().size() - blockCounts.size());
  }

  /**
   * Adds up to {@code maxCount} orders that this leader has not delivered.
   *
   * @param includesLatest whether every other order is the latest arrival, which then does not wait
   *     for a backlog of failing orders
   */
  void claimNewOrders(OrderSelection orders, int maxCount, boolean includesLatest, long nowMs) {
    while (!orders.isFull() && orders.getOrders().size() < maxCount && hasNewOrders()) {
      if (!expeditedIds.isEmpty()) {
        claimOrder(orders, nowMs, expeditedIds.removeFirstLong());
      } else if (includesLatest && !arrivals.isEmpty() && orders.getOrders().size() % 2 == 0) {
        long transactionId = arrivals.dequeueLastLong();
        claimOrder(orders, arrivals.dequeueLastLong(), transactionId);
      } else if (!inheritedIds.isEmpty()) {
        claimOrder(orders, startMs, inheritedIds.dequeueLong());
      } else {
        inheritedIds.trim();
        claimOrder(orders, arrivals.dequeueLong(), arrivals.dequeueLong());
      }
    }
  }

  /** Fills {@code orders} with orders that an instance could not apply. */
  void claimBlockedOrders(OrderSelection orders) {
    while (!orders.isFull() && hasBlockedOrders()) {
      if (resource.find(blockedIds.removeFirstLong()) instanceof Pending order) {
        orders.addOrder(order);
      }
    }
  }

  /** Returns how often the order has been blocked. */
  int markBlocked(long transactionId) {
    blockedIds.add(transactionId);
    return blockCounts.addTo(transactionId, 1) + 1;
  }

  /** Forgets an order that the log has settled or parked. */
  void removeOrder(long transactionId) {
    claimedTimesMs.remove(transactionId);
    blockCounts.remove(transactionId);
  }

  private void claimOrder(OrderSelection orders, long arrivalMs, long transactionId) {
    if (resource.find(transactionId) instanceof Pending order
        && order.conflict() == null
        && !claimedTimesMs.containsKey(transactionId)) {
      claimedTimesMs.put(transactionId, arrivalMs);
      orders.addOrder(order);
    }
  }
}
