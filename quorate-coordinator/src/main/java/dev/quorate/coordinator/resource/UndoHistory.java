package dev.quorate.coordinator.resource;

import dev.quorate.protocol.MarkHashes;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;

/**
 * The log index at which an undo last released each write lock and mark of one resource (V5). A
 * confirm counts as an undo of its counter marks, because it too changes rows after the decision.
 *
 * <p>Every replica keeps it, so that a change of leader makes no read stale. It is not in snapshots
 * and differs between replicas, so no applied result may depend on it.
 */
public final class UndoHistory {
  /** The keys in the undo histories of all resources of a group together. */
  public static final int MAX_UNDONE_KEY_COUNT = 100_000;

  /** Oldest first. A lock and a mark with equal hashes can only make a read needlessly stale. */
  private final Long2LongLinkedOpenHashMap logIndexByKey = new Long2LongLinkedOpenHashMap();

  private final MarkIndex markIndex = new MarkIndex();
  private long floorIndex;
  private long lastUndoIndex;
  private long lastEntryKeyCount;

  public int getKeyCount() {
    return logIndexByKey.size();
  }

  /** Returns the lowest position after which the history is complete. */
  public long getFloorIndex() {
    return floorIndex;
  }

  public void raiseFloor(long logIndex) {
    floorIndex = Math.max(floorIndex, logIndex);
  }

  public boolean isKeyUndoneAfter(long key, long position) {
    return logIndexByKey.get(key) > position;
  }

  public boolean isPatternUndoneAfter(long pattern, long position) {
    for (long mark : markIndex.expandPattern(pattern)) {
      if (isKeyUndoneAfter(mark, position)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the number of evicted keys. */
  public int evictOlderHalf() {
    int evictedCount = Math.ceilDiv(getKeyCount(), 2);
    for (int count = 0; count < evictedCount; count++) {
      markIndex.removeMark(logIndexByKey.firstLongKey());
      raiseFloor(logIndexByKey.removeFirstLong());
    }
    return evictedCount;
  }

  void recordConfirm(Participation confirmed, long logIndex) {
    for (long mark : confirmed.marks()) {
      if (MarkHashes.isCounter(mark)) {
        logIndexByKey.putAndMoveToLast(mark, logIndex);
      }
    }
  }

  void recordUndo(Participation undone, long logIndex) {
    if (logIndex != lastUndoIndex) {
      lastUndoIndex = logIndex;
      lastEntryKeyCount = 0;
    }
    if (lastEntryKeyCount > MAX_UNDONE_KEY_COUNT) {
      raiseFloor(logIndex); // Eviction would reach this entry anyway.
      return;
    }
    recordKeys(undone.writeKeys(), undone.marks(), logIndex);
  }

  void recordKeys(long[] writeKeys, long[] marks, long logIndex) {
    for (long key : writeKeys) {
      recordKey(key, logIndex);
    }
    for (long mark : marks) {
      recordKey(mark, logIndex);
      markIndex.addMark(mark);
    }
  }

  private void recordKey(long key, long logIndex) {
    if (logIndexByKey.putAndMoveToLast(key, logIndex) != logIndex) {
      lastEntryKeyCount++;
    }
  }
}
