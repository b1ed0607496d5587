package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.command.Acquire;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;

/**
 * Who holds each key of one resource. A write lock excludes every other transaction. Reservations
 * are compatible with each other. Both are re-entrant within a transaction.
 */
public final class LockTable {
  /** No transaction has this id. */
  public static final long NO_TRANSACTION = 0;

  private final Long2LongMap writerByKey = new Long2LongOpenHashMap(64);
  private final Long2ObjectMap<LongSet> reserversByKey = new Long2ObjectOpenHashMap<>();
  private final WaitQueues queues = new WaitQueues();

  public WaitQueues getQueues() {
    return queues;
  }

  public int getLockedKeyCount() {
    return writerByKey.size() + reserversByKey.size();
  }

  public boolean isLocked(long key) {
    return writerByKey.containsKey(key) || !getReservers(key).isEmpty();
  }

  public boolean isHeldBy(long key, long transactionId) {
    return getWriter(key) == transactionId || getReservers(key).contains(transactionId);
  }

  /** Returns the holder of the write lock, or {@link #NO_TRANSACTION}. */
  public long getWriter(long key) {
    return writerByKey.get(key);
  }

  /** Returns the holder of the only reservation, or {@link #NO_TRANSACTION}. */
  long getSoleReserver(long key) {
    LongSet reservers = getReservers(key);
    return reservers.size() == 1 ? reservers.iterator().nextLong() : NO_TRANSACTION;
  }

  /**
   * Returns whether {@code request} can be granted without passing waiters before that position.
   */
  boolean isGrantable(Acquire request, long position) {
    for (long key : request.writeKeys()) {
      if (!isGrantable(key, true, request.transactionId(), position)) {
        return false;
      }
    }
    for (long key : request.reservationKeys()) {
      if (!isGrantable(key, false, request.transactionId(), position)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether {@code waiter} cannot have {@code key} now. */
  public boolean isBlockedOn(Waiter waiter, long key, boolean isWrite) {
    return !isGrantable(key, isWrite, waiter.getTransactionId(), waiter.getPosition());
  }

  /** Returns about {@code maxCount} at most of the transactions that {@code waiter} waits for. */
  public LongSet findBlockers(Waiter waiter, int maxCount) {
    LongSet blockers = new LongLinkedOpenHashSet();
    for (long key : waiter.request().writeKeys()) {
      addBlockers(waiter, key, true, blockers, maxCount);
    }
    for (long key : waiter.request().reservationKeys()) {
      addBlockers(waiter, key, false, blockers, maxCount);
    }
    blockers.remove(waiter.getTransactionId());
    return blockers;
  }

  /** Takes write locks, which must be grantable, and returns the keys that were not held yet. */
  long[] lock(long transactionId, long[] keys) {
    return LongArraySets.filter(
        keys,
        key -> {
          long previous = writerByKey.put(key, transactionId);
          if (previous != NO_TRANSACTION && previous != transactionId) {
            throw new IllegalStateException(
                "Key " + key + " was granted to both " + previous + " and " + transactionId);
          }
          return previous == NO_TRANSACTION;
        });
  }

  /** Takes reservations, which must be grantable, and returns the keys that were not held yet. */
  long[] reserve(long transactionId, long[] keys) {
    return LongArraySets.filter(
        keys,
        key -> reserversByKey.computeIfAbsent(key, _ -> new LongOpenHashSet(1)).add(transactionId));
  }

  void release(Participation holder) {
    for (long key : holder.writeKeys()) {
      writerByKey.remove(key);
    }
    for (long key : holder.reservationKeys()) {
      LongSet reservers = getReservers(key);
      reservers.remove(holder.transactionId());
      if (reservers.isEmpty()) {
        reserversByKey.remove(key);
      }
    }
  }

  private boolean isGrantable(long key, boolean isWrite, long transactionId, long position) {
    long writer = writerByKey.get(key);
    if (writer != NO_TRANSACTION) {
      return writer == transactionId;
    }
    LongSet reservers = getReservers(key);
    if (reservers.contains(transactionId)) {
      // A holder passes the queue, since the waiters in it are waiting for that holder.
      return !isWrite || reservers.size() == 1;
    }
    return (!isWrite || reservers.isEmpty())
        && (queues.isEmpty() || queues.findConflictAhead(key, isWrite, position) == null);
  }

  private void addBlockers(
      Waiter waiter, long key, boolean isWrite, LongSet blockers, int maxCount) {
    if (blockers.size() >= maxCount || !isBlockedOn(waiter, key, isWrite)) {
      return;
    }
    LongSet reservers = getReservers(key);
    if (writerByKey.containsKey(key)) {
      blockers.add(getWriter(key));
    } else if (isWrite && !reservers.isEmpty()) {
      for (LongIterator each = reservers.iterator();
          each.hasNext() && blockers.size() < maxCount; ) {
        blockers.add(each.nextLong());
      }
    } else if (queues.findConflictAhead(key, isWrite, waiter.getPosition())
        instanceof Waiter ahead) {
      blockers.add(ahead.getTransactionId());
    }
  }

  private LongSet getReservers(long key) {
    // Most resources have no reservable column, and probing an empty table costs a cache miss.
    return reserversByKey.isEmpty()
        ? LongSets.EMPTY_SET
        : reserversByKey.getOrDefault(key, LongSets.EMPTY_SET);
  }
}
