package dev.quorate.coordinator.leader.context;

import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * Tells every leader, and through them the clients, which transactions hold a contended lock or are
 * next in its queue. Their other branches and their decision can be in any group, and the row's
 * rate is the inverse of that latency. See journal/decisions/coordinator/urgent-transactions.md.
 */
public final class ContentionSignal {
  private static final long DURATION_MS = 250;
  private static final long BROADCAST_INTERVAL_MS = 5;
  private static final int MAX_TRANSACTION_COUNT = 16;

  /** Shorter queues form by chance in any busy database. */
  private static final int MIN_WAITER_COUNT = 3;

  private final LeaderContext context;

  /** By transaction id, in the order of expiry. */
  private final Long2LongLinkedOpenHashMap expiryTimesMs = new Long2LongLinkedOpenHashMap();

  private long nextBroadcastMs = Long.MIN_VALUE;

  ContentionSignal(LeaderContext context) {
    this.context = context;
  }

  /**
   * Records a grant to one of the {@code waiterCount} requests that are queued for one key.
   *
   * @param nextHolderId the first transaction that still waits for the same key, or 0
   */
  public void recordGrant(long holderId, long nextHolderId, int waiterCount) {
    if (waiterCount >= MIN_WAITER_COUNT && context.nowMs >= nextBroadcastMs) {
      nextBroadcastMs = context.nowMs + BROADCAST_INTERVAL_MS;
      for (int groupId = 0; groupId < context.groupCount; groupId++) {
        var message = context.channels.get(groupId).getMessage().addUrgentTransactionIds(holderId);
        if (nextHolderId != 0) {
          message.addUrgentTransactionIds(nextHolderId);
        }
      }
    }
  }

  public void addUrgentTransaction(long transactionId) {
    expiryTimesMs.putAndMoveToLast(transactionId, context.nowMs + DURATION_MS);
    if (expiryTimesMs.size() > MAX_TRANSACTION_COUNT) {
      expiryTimesMs.removeFirstLong();
    }
  }

  public void removeExpiredTransactions() {
    while (isActive() && expiryTimesMs.get(expiryTimesMs.firstLongKey()) <= context.nowMs) {
      expiryTimesMs.removeFirstLong();
    }
  }

  /** Returns a live view. */
  public Iterable<Long> getUrgentTransactionIds() {
    return expiryTimesMs.keySet();
  }

  public boolean isActive() {
    return !expiryTimesMs.isEmpty();
  }
}
