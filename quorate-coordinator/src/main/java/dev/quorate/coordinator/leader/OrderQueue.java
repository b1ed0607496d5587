package dev.quorate.coordinator.leader;

import dev.quorate.coordinator.resource.Participation.Pending;
import dev.quorate.coordinator.resource.Resource;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongHeapPriorityQueue;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;

/**
 * The order in which a leader delivers one resource's undos and confirms. The replicated state says
 * which of them are owed, so an id here that is no longer pending is skipped.
 */
final class OrderQueue {
  private static final long MIN_RETRY_DELAY_MS = 16;
  private static final long MAX_RETRY_DELAY_MS = 2_000;

  private final Resource resource;
  private final LongLinkedOpenHashSet expeditedIds = new LongLinkedOpenHashSet();

  /**
   * What an earlier leader left, in the order of ids, which keeps neighbouring undo records in one
   * batch. A heap is built in linear time; sorting millions of ids would stall the event loop.
   */
  private final LongHeapPriorityQueue inheritedIds;

  private final LongArrayFIFOQueue repeatedIds = new LongArrayFIFOQueue();
  private final LongArrayFIFOQueue newIds = new LongArrayFIFOQueue();

  /** In flight, reported but not applied yet, or waiting for a retry. */
  private final LongSet claimedIds = new LongOpenHashSet();

  private final DeadlineQueue retries = new DeadlineQueue();
  private final Long2LongMap retryDelaysMs = new Long2LongOpenHashMap();

  /** Starts with what {@code resource} is owed, which an earlier leader may have delivered. */
  OrderQueue(Resource resource) {
    this.resource = resource;
    this.inheritedIds = new LongHeapPriorityQueue(resource.copyPendingIds());
  }

  void add(long transactionId, boolean isFirstDelivery) {
    (isFirstDelivery ? newIds : repeatedIds).enqueue(transactionId);
  }

  /** Moves an order to the front, because a request waits for its locks. */
  void expedite(long transactionId) {
    if (!claimedIds.contains(transactionId)) {
      expeditedIds.add(transactionId);
    }
  }

  boolean hasOrders() {
    return !expeditedIds.isEmpty() || hasRepetitions() || !newIds.isEmpty();
  }

  boolean hasDueRetry(long nowMs) {
    return retries.hasDue(nowMs);
  }

  /** Fills {@code orders} up to {@code maxCount}. Returns whether all are first deliveries. */
  boolean claimOrders(List<Pending> orders, int maxCount) {
    // An expedited order cannot have been delivered if no order awaits a repetition.
    boolean isFirstDelivery = !hasRepetitions();
    while (orders.size() < maxCount && hasOrders()) {
      long transactionId = removeNextId();
      if (resource.find(transactionId) instanceof Pending order
          && order.conflict() == null
          && claimedIds.add(transactionId)) {
        orders.add(order);
      }
    }
    return isFirstDelivery;
  }

  /** Fills {@code orders} up to {@code maxCount} with blocked orders whose delay has passed. */
  void claimRetries(List<Pending> orders, int maxCount, long nowMs) {
    while (orders.size() < maxCount && retries.hasDue(nowMs)) {
      if (resource.find(retries.removeNext()) instanceof Pending order) {
        orders.add(order);
      }
    }
  }

  /** Returns an order of a failed batch to the queue. */
  void repeat(long transactionId) {
    claimedIds.remove(transactionId);
    repeatedIds.enqueue(transactionId);
  }

  /** Delays an order that the database could not apply now, so it does not hold up others (R11). */
  void scheduleRetry(long transactionId, long nowMs) {
    long delayMs =
        Math.clamp(2 * retryDelaysMs.get(transactionId), MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
    retryDelaysMs.put(transactionId, delayMs);
    retries.add(transactionId, nowMs + delayMs);
  }

  /** Forgets an order that the log has settled or parked. */
  void complete(long transactionId) {
    claimedIds.remove(transactionId);
    retryDelaysMs.remove(transactionId);
  }

  private boolean hasRepetitions() {
    return !inheritedIds.isEmpty() || !repeatedIds.isEmpty();
  }

  private long removeNextId() {
    if (!expeditedIds.isEmpty()) {
      return expeditedIds.removeFirstLong();
    }
    if (inheritedIds.isEmpty()) {
      inheritedIds.trim();
      return (repeatedIds.isEmpty() ? newIds : repeatedIds).dequeueLong();
    }
    return inheritedIds.dequeueLong();
  }
}
