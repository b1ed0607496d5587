package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.command.Acquire;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.Arrays;

/**
 * Who holds each key of one resource. A write lock excludes every other transaction. Reservations
 * are compatible with each other. Both are re-entrant within a transaction. Marks conflict with
 * nothing (V1).
 */
public final class LockTable {
  /** No transaction has this id. */
  public static final long NO_TRANSACTION = 0;

  private final Long2LongMap writerByKey = new Long2LongOpenHashMap(64);
  private final SharedKeys reservations = new SharedKeys();
  private final SharedKeys marks = new SharedKeys();
  private final MarkIndex markIndex = new MarkIndex();
  private final EscrowTable escrow = new EscrowTable();
  private final WaitQueues queues = new WaitQueues();
  private final GrantCandidates candidates = new GrantCandidates(this);
  private long keyCheckCount;

  public WaitQueues getQueues() {
    return queues;
  }

  public EscrowTable getEscrow() {
    return escrow;
  }

  GrantCandidates getCandidates() {
    return candidates;
  }

  /** Returns how often a key was tested for a grant, which measures the work of this table. */
  public long getKeyCheckCount() {
    return keyCheckCount;
  }

  void addWaiter(Waiter waiter) {
    queues.add(waiter);
    candidates.addWaiter(waiter);
  }

  void removeWaiter(Waiter waiter) {
    queues.remove(waiter);
    candidates.removeWaiter(waiter);
    candidates.updateReleasedKeys(waiter.request().writeKeys());
    candidates.updateReleasedKeys(waiter.request().reservationKeys());
  }

  public int getLockedKeyCount() {
    return writerByKey.size() + reservations.getKeyCount();
  }

  long estimateHolderBytes() {
    return HeapSizes.HELD_KEY * writerByKey.size()
        + reservations.estimateSizeBytes()
        + marks.estimateSizeBytes()
        + escrow.estimateSizeBytes();
  }

  public boolean isLocked(long key) {
    return writerByKey.containsKey(key) || !getReservers(key).isEmpty();
  }

  public boolean isLockedByOther(long key, long transactionId) {
    return countOtherHolders(KeyMode.WRITE, key, transactionId) > 0
        || countOtherHolders(KeyMode.RESERVATION, key, transactionId) > 0;
  }

  public int countOtherHolders(KeyMode mode, long key, long transactionId) {
    LongSet holders = getHolders(mode, key);
    return holders.size() - (holders.contains(transactionId) ? 1 : 0);
  }

  /** Returns a set that is valid until the next change, and that the caller must not modify. */
  public LongSet getHolders(KeyMode mode, long key) {
    return switch (mode) {
      case WRITE ->
          writerByKey.containsKey(key) ? LongSets.singleton(getWriter(key)) : LongSets.EMPTY_SET;
      case RESERVATION -> getReservers(key);
      case MARK -> marks.getHolders(key);
      case AMOUNT -> escrow.isHolder(key) ? LongSets.singleton(key) : LongSets.EMPTY_SET;
    };
  }

  /** Returns a superset of the held marks that {@code pattern} matches, and no other held mark. */
  public long[] expandPattern(long pattern) {
    return markIndex.expandPattern(pattern);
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

  /** Returns whether a grant of {@code request} would add no key, mark or amount. */
  boolean holdsAllKeys(Acquire request) {
    return holdsAllKeys(request.transactionId(), KeyMode.WRITE, request.writeKeys())
        && holdsAllKeys(request.transactionId(), KeyMode.RESERVATION, request.reservationKeys())
        && holdsAllKeys(request.transactionId(), KeyMode.MARK, request.marks())
        && escrow.holdsAll(request.transactionId(), request.amounts());
  }

  private boolean holdsAllKeys(long transactionId, KeyMode mode, long[] keys) {
    return Arrays.stream(keys).allMatch(key -> getHolders(mode, key).contains(transactionId));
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
    long[] newKeys = LongArraySets.filter(keys, key -> lockKey(transactionId, key));
    candidates.updateGrantedKeys(transactionId, newKeys);
    return newKeys;
  }

  /** Returns whether the transaction did not hold {@code key} yet. */
  private boolean lockKey(long transactionId, long key) {
    long previous = writerByKey.put(key, transactionId);
    if (previous != NO_TRANSACTION && previous != transactionId) {
      throw new IllegalStateException(
          "Key " + key + " was granted to both " + previous + " and " + transactionId);
    }
    return previous == NO_TRANSACTION;
  }

  /** Takes reservations, which must be grantable, and returns the keys that were not held yet. */
  long[] reserve(long transactionId, long[] keys) {
    if (keys.length == 0) {
      return keys;
    }
    long[] newKeys = LongArraySets.filter(keys, key -> reservations.addHolder(key, transactionId));
    candidates.updateGrantedKeys(transactionId, newKeys);
    return newKeys;
  }

  /** Takes marks, and returns those that were not held yet. */
  long[] addMarks(long transactionId, long[] requestedMarks) {
    for (long mark : requestedMarks) {
      markIndex.addMark(mark);
    }
    return LongArraySets.filter(requestedMarks, mark -> marks.addHolder(mark, transactionId));
  }

  void release(Participation holder) {
    for (long key : holder.writeKeys()) {
      writerByKey.remove(key);
    }
    for (long key : holder.reservationKeys()) {
      reservations.removeHolder(key, holder.transactionId());
    }
    for (long mark : holder.marks()) {
      if (marks.removeHolder(mark, holder.transactionId())) {
        markIndex.removeMark(mark);
      }
    }
    escrow.releaseAmounts(holder.amounts());
    if (!queues.isEmpty()) {
      candidates.updateReleasedKeys(holder.writeKeys());
      candidates.updateReleasedKeys(holder.reservationKeys());
    }
  }

  private boolean isGrantable(long key, boolean isWrite, long transactionId, long position) {
    keyCheckCount++;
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
    return reservations.getHolders(key);
  }
}
