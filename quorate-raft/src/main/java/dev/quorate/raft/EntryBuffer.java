package dev.quorate.raft;

import dev.quorate.raft.storage.LogEntry;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A growable ring of the consecutive entries after a base index, with constant-time byte counts.
 */
final class EntryBuffer {
  /** Approximates an entry's heap overhead, and exceeds its overhead in a message. */
  private static final int ENTRY_OVERHEAD_BYTES = 80;

  private static final int INITIAL_CAPACITY = 16;

  private @Nullable LogEntry[] entries = new LogEntry[INITIAL_CAPACITY];
  private long[] endOffsets = new long[INITIAL_CAPACITY];
  private long baseIndex;
  private long baseOffset;
  private long lastIndex;

  EntryBuffer(long baseIndex) {
    this.baseIndex = baseIndex;
    this.lastIndex = baseIndex;
  }

  static int getSizeBytes(LogEntry entry) {
    return ENTRY_OVERHEAD_BYTES + entry.payload().length;
  }

  long getBaseIndex() {
    return baseIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  LogEntry getEntry(long index) {
    return Objects.requireNonNull(entries[getSlot(index)]);
  }

  /** Returns the size of the entries in memory after {@code afterIndex} up to {@code toIndex}. */
  long countBytes(long afterIndex, long toIndex) {
    return toIndex <= afterIndex ? 0 : getEndOffset(toIndex) - getEndOffset(afterIndex);
  }

  void addEntry(LogEntry entry) {
    if (entry.index() != lastIndex + 1) {
      throw new IllegalStateException(entry + " does not follow index " + lastIndex);
    }
    if (lastIndex - baseIndex == entries.length) {
      doubleCapacity();
    }
    long endOffset = getEndOffset(lastIndex) + getSizeBytes(entry);
    int slot = getSlot(++lastIndex);
    entries[slot] = entry;
    endOffsets[slot] = endOffset;
  }

  void removeLastEntry() {
    entries[getSlot(lastIndex)] = null;
    lastIndex--;
  }

  LogEntry removeFirstEntry() {
    LogEntry entry = getEntry(baseIndex + 1);
    int slot = getSlot(entry.index());
    entries[slot] = null;
    baseOffset = endOffsets[slot];
    baseIndex++;
    return entry;
  }

  private long getEndOffset(long index) {
    return index <= baseIndex ? baseOffset : endOffsets[getSlot(index)];
  }

  private int getSlot(long index) {
    if (index <= baseIndex || index > lastIndex) {
      throw new IllegalStateException(
          "index %d is outside %d..%d".formatted(index, baseIndex + 1, lastIndex));
    }
    return (int) index & (entries.length - 1);
  }

  private void doubleCapacity() {
    @Nullable LogEntry[] largerEntries = new LogEntry[entries.length * 2];
    long[] largerOffsets = new long[largerEntries.length];
    for (long index = baseIndex + 1; index <= lastIndex; index++) {
      int slot = (int) index & (largerEntries.length - 1);
      largerEntries[slot] = getEntry(index);
      largerOffsets[slot] = getEndOffset(index);
    }
    entries = largerEntries;
    endOffsets = largerOffsets;
  }
}
