package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.collection.LongTable;
import dev.quorate.coordinator.command.Acquire;
import dev.quorate.coordinator.resource.Participation.Open;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.ArrayList;
import java.util.List;

/**
 * Who holds each key of one resource. A write lock excludes every other transaction. Reservations
 * are compatible with each other. Both are re-entrant within a transaction. Marks conflict with
 * nothing (V1).
 */
public final class LockTable {
  /** No transaction has this id. */
  public static final long NO_TRANSACTION = 0;

  private final LongTable writerByKey = new LongTable();
  private final CompactParticipations compact = new CompactParticipations();
  private final SharedKeys reservations = new SharedKeys();
  private final SharedKeys marks = new SharedKeys();
  private final MarkIndex markIndex = new MarkIndex();
  private final EscrowTable escrow = new EscrowTable();
  private final WaitQueues queues = new WaitQueues();
  private final GrantCandidates candidates = new GrantCandidates(this);
  private long keyCheckCount;

  /** Only a leader that validates reads needs the marks of {@link #compact} in {@link #marks}. */
  private boolean hasCompactMarks;

  public WaitQueues getQueues() {
    return queues;
  }

  public EscrowTable getEscrow() {
    return escrow;
  }

  CompactParticipations getCompactParticipations() {
    return compact;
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

  /** {@code raised} differs only by a higher priority, so no other waiter becomes grantable. */
  void replaceWaiter(Waiter waiter, Waiter raised) {
    candidates.removeWaiter(waiter);
    queues.replaceWaiter(waiter, raised);
    candidates.addWaiter(raised);
  }

  public int getLockedKeyCount() {
    return writerByKey.getSize() + reservations.getKeyCount();
  }

  long estimateHolderBytes() {
    return HeapSizes.HELD_KEY * writerByKey.getSize()
        + reservations.estimateSizeBytes()
        + marks.estimateSizeBytes()
        + (hasCompactMarks ? 0 : HeapSizes.HELD_KEY * compact.getMarkCount())
        + escrow.estimateSizeBytes();
  }

  public long prefetchKey(long key) {
    return writerByKey.prefetchKey(key);
  }

  /** This and the next three methods only load cache lines, and return arbitrary words of them. */
  public long prefetchAcquire(long transactionId, long[] writeKeys) {
    return compact.prefetchSlotIndex(transactionId)
        + (writeKeys.length == 0
            ? 0
            : writerByKey.prefetchKey(writeKeys[0])
                + writerByKey.prefetchKey(writeKeys[writeKeys.length - 1]));
  }

  public long prefetchSlotIndex(long transactionId) {
    return compact.prefetchSlotIndex(transactionId);
  }

  /** Follows {@link #prefetchSlotIndex}. */
  public long prefetchSlot(long transactionId) {
    return compact.prefetchSlot(transactionId);
  }

  /** Follows {@link #prefetchSlot}. */
  public long prefetchHeldKey(long transactionId) {
    return writerByKey.prefetchKey(compact.readFirstKey(transactionId));
  }

  public boolean isLocked(long key) {
    return hasWriter(key) || !getReservers(key).isEmpty();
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
      case WRITE -> hasWriter(key) ? LongSets.singleton(getWriter(key)) : LongSets.EMPTY_SET;
      case RESERVATION -> getReservers(key);
      case MARK -> {
        indexCompactMarks();
        yield marks.getHolders(key);
      }
      case AMOUNT -> escrow.isHolder(key) ? LongSets.singleton(key) : LongSets.EMPTY_SET;
    };
  }

  /** Returns a superset of the held marks that {@code pattern} matches, and no other held mark. */
  public long[] expandPattern(long pattern) {
    indexCompactMarks();
    return markIndex.expandPattern(pattern);
  }

  public boolean isHeldBy(long key, long transactionId) {
    return getWriter(key) == transactionId || getReservers(key).contains(transactionId);
  }

  /** Returns the holder of the write lock, or {@link #NO_TRANSACTION}. */
  public long getWriter(long key) {
    return writerByKey.getValue(key);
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

  /**
   * Returns whether a grant of {@code request} would add no key, mark or amount. {@code slot} is
   * that of its transaction, or NO_SLOT.
   */
  boolean holdsAllKeys(Acquire request, int slot) {
    long transactionId = request.transactionId();
    for (long key : request.writeKeys()) {
      if (getWriter(key) != transactionId) {
        return false;
      }
    }
    for (long key : request.reservationKeys()) {
      if (!getReservers(key).contains(transactionId)) {
        return false;
      }
    }
    for (long mark : request.marks()) {
      if (slot == CompactParticipations.NO_SLOT
          ? !marks.getHolders(mark).contains(transactionId)
          : !compact.hasMark(slot, mark)) {
        return false;
      }
    }
    return escrow.holdsAll(transactionId, request.amounts());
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

  /**
   * Returns the first waiter of each free key that {@code waiter} would write-lock but for it. The
   * result is empty if anything else blocks {@code waiter}.
   */
  public List<Waiter> findWaitersAheadOnFreeKeys(Waiter waiter) {
    List<Waiter> waiters = new ArrayList<>(0);
    for (int index = 0; index < waiter.getKeyCount(); index++) {
      long key = waiter.getKey(index);
      if (waiter.isWriteKey(index)
          && !hasWriter(key)
          && getReservers(key).isEmpty()
          && queues.findConflictAhead(key, true, waiter.getPosition()) instanceof Waiter ahead
          && ahead.getTransactionId() != waiter.getTransactionId()) {
        waiters.add(ahead);
      } else if (isBlockedOn(waiter, key, waiter.isWriteKey(index))) {
        return List.of();
      }
    }
    return List.copyOf(waiters);
  }

  /** Takes write locks, which must be grantable, and returns the keys that were not held yet. */
  long[] lock(long transactionId, long[] keys) {
    long[] newKeys = LongArraySets.filter(keys, key -> lockKey(transactionId, key));
    candidates.updateGrantedKeys(transactionId, newKeys);
    return newKeys;
  }

  /** Returns whether the transaction did not hold {@code key} yet. */
  private boolean lockKey(long transactionId, long key) {
    long previous = writerByKey.putValue(key, transactionId);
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

  /** Follows the grant of {@code newMarks} to a compact participation. */
  void addCompactMarks(long transactionId, long[] newMarks) {
    if (hasCompactMarks) {
      addMarks(transactionId, newMarks);
    }
  }

  /** Removes a compact participation with its locks, which no request may await. */
  void releaseCompactSlot(long transactionId, int slot) {
    compact.removeWriteKeys(slot, writerByKey);
    if (hasCompactMarks) {
      removeMarks(transactionId, compact.copyMarks(slot));
    }
    compact.removeSlot(transactionId, slot);
  }

  /** Removes a compact participation, and returns its replacement, which has its locks. */
  Open expandCompactSlot(long transactionId, int slot) {
    Open holder = compact.convertToOpen(transactionId, slot);
    compact.removeSlot(transactionId, slot);
    if (!hasCompactMarks) {
      addMarks(transactionId, holder.marks());
    }
    return holder;
  }

  /** Saves the work of indexing the marks of compact participations, until they are next read. */
  void unindexCompactMarks() {
    if (hasCompactMarks) {
      hasCompactMarks = false;
      for (long transactionId : compact.copyTransactionIds()) {
        removeMarks(transactionId, compact.copyMarks(compact.findSlot(transactionId)));
      }
    }
  }

  private void indexCompactMarks() {
    if (!hasCompactMarks) {
      hasCompactMarks = true;
      for (long transactionId : compact.copyTransactionIds()) {
        addMarks(transactionId, compact.copyMarks(compact.findSlot(transactionId)));
      }
    }
  }

  private void removeMarks(long transactionId, long[] heldMarks) {
    for (long mark : heldMarks) {
      if (marks.removeHolder(mark, transactionId)) {
        markIndex.removeMark(mark);
      }
    }
  }

  void release(Participation holder) {
    for (long key : holder.writeKeys()) {
      writerByKey.removeKey(key);
    }
    for (long key : holder.reservationKeys()) {
      reservations.removeHolder(key, holder.transactionId());
    }
    removeMarks(holder.transactionId(), holder.marks());
    escrow.releaseAmounts(holder.amounts());
    if (!queues.isEmpty()) {
      candidates.updateReleasedKeys(holder.writeKeys());
      candidates.updateReleasedKeys(holder.reservationKeys());
    }
  }

  private boolean isGrantable(long key, boolean isWrite, long transactionId, long position) {
    keyCheckCount++;
    long writer = writerByKey.getValue(key);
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
    if (hasWriter(key)) {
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

  private boolean hasWriter(long key) {
    return getWriter(key) != NO_TRANSACTION;
  }
}
