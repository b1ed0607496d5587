package dev.quorate.coordinator.home;

import dev.quorate.coordinator.collection.LongQueue;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.function.LongPredicate;

/**
 * The latest transaction of each business key, for as long as its outcome is retained (K1). See
 * journal/decisions/coordinator/business-keys.md.
 *
 * <p>The records are a queue in the order of their begins, so a snapshot shares them, and they
 * expire from its start. The index has many partitions, so that no rehash stalls the event loop.
 */
public final class BusinessKeyTable {
  public static final long NO_SEQUENCE = 0;

  /** The two halves of the hash, and the transaction's sequence number. */
  private static final int RECORD_LENGTH = 3;

  private static final int PARTITION_BITS = 10;
  private static final int PARTITION_OVERHEAD_BYTES = 56;
  private static final int MIN_SLOT_COUNT = 8;

  /** A slot is 0, or 1 plus the number of a record modulo this. No heap holds as many records. */
  private static final int RECORD_NUMBER_MODULUS = 1 << 30;

  private final LongQueue records = new LongQueue(0);
  private final Int2ObjectMap<Partition> partitions = new Int2ObjectOpenHashMap<>(0);
  private long indexBytes;

  /** Returns the sequence number of the key's latest transaction, or {@link #NO_SEQUENCE}. */
  public long findSequence(long high, long low) {
    Partition partition = partitions.get(getPartitionIndex(low));
    int slot = partition == null ? 0 : partition.slots[partition.findSlotIndex(high, low)];
    return slot == 0 ? NO_SEQUENCE : records.get(getPosition(slot) + 2);
  }

  /** Adds a record, which replaces the key's earlier one. Sequence numbers must ascend. */
  public void addKey(long high, long low, long sequence) {
    restoreElement(high);
    restoreElement(low);
    restoreElement(sequence);
  }

  /** Adds the next element of a {@link #copyElements} result. */
  public void restoreElement(long element) {
    records.add(element);
    if (records.getSize() % RECORD_LENGTH == 0) {
      long position = records.getEndPosition() - RECORD_LENGTH;
      partitions
          .computeIfAbsent(getPartitionIndex(records.get(position + 1)), _ -> new Partition())
          .putRecord(position);
    }
  }

  /** Returns the records for a snapshot. Later changes do not affect them. */
  public LongQueue copyElements() {
    return records.copy();
  }

  public long estimateSizeBytes() {
    return records.estimateSizeBytes() + indexBytes;
  }

  /** Removes the oldest records for as long as {@code isSequenceExpired} holds. */
  void removeExpiredKeys(LongPredicate isSequenceExpired) {
    long position = records.getStartPosition();
    while (position < records.getEndPosition()
        && isSequenceExpired.test(records.get(position + 2))) {
      int partitionIndex = getPartitionIndex(records.get(position + 1));
      if (partitions.get(partitionIndex) instanceof Partition partition) {
        partition.removeRecord(position);
        if (partition.keyCount == 0) {
          partitions.remove(partitionIndex);
          indexBytes -= PARTITION_OVERHEAD_BYTES + (long) Integer.BYTES * partition.slots.length;
        }
      }
      position += RECORD_LENGTH;
    }
    records.removeBefore(position);
  }

  private static int getPartitionIndex(long low) {
    return (int) (low >>> (Long.SIZE - PARTITION_BITS));
  }

  private static int encodeSlot(long position) {
    return 1 + (int) (position / RECORD_LENGTH % RECORD_NUMBER_MODULUS);
  }

  private long getPosition(int slot) {
    long startPosition = records.getStartPosition();
    return startPosition
        + (long) RECORD_LENGTH
            * Math.floorMod(slot - encodeSlot(startPosition), RECORD_NUMBER_MODULUS);
  }

  /** An open-addressing table with linear probing. The hashes stay in the records. */
  private final class Partition {
    private int[] slots = new int[MIN_SLOT_COUNT];
    private int keyCount;

    Partition() {
      indexBytes += PARTITION_OVERHEAD_BYTES + Integer.BYTES * MIN_SLOT_COUNT;
    }

    /** Returns the index of the key's slot, or else of the empty slot that it would get. */
    int findSlotIndex(long high, long low) {
      int index = (int) low & (slots.length - 1);
      while (slots[index] != 0) {
        long position = getPosition(slots[index]);
        if (records.get(position) == high && records.get(position + 1) == low) {
          break;
        }
        index = (index + 1) & (slots.length - 1);
      }
      return index;
    }

    void putRecord(long position) {
      int index = findSlotIndex(records.get(position), records.get(position + 1));
      keyCount += slots[index] == 0 ? 1 : 0;
      slots[index] = encodeSlot(position);
      if (4L * keyCount > 3L * slots.length) {
        resizeSlots(2 * slots.length);
      }
    }

    /** Does nothing if a later record has replaced the one at {@code position}. */
    void removeRecord(long position) {
      int emptyIndex = findSlotIndex(records.get(position), records.get(position + 1));
      if (slots[emptyIndex] != encodeSlot(position)) {
        return;
      }
      int mask = slots.length - 1;
      for (int index = (emptyIndex + 1) & mask; slots[index] != 0; index = (index + 1) & mask) {
        if (((index - getFirstSlotIndex(slots[index])) & mask) >= ((index - emptyIndex) & mask)) {
          slots[emptyIndex] = slots[index];
          emptyIndex = index;
        }
      }
      slots[emptyIndex] = 0;
      keyCount--;
      if (slots.length > MIN_SLOT_COUNT && 8L * keyCount < slots.length) {
        resizeSlots(slots.length / 2);
      }
    }

    private int getFirstSlotIndex(int slot) {
      return (int) records.get(getPosition(slot) + 1) & (slots.length - 1);
    }

    private void resizeSlots(int slotCount) {
      int[] previousSlots = slots;
      slots = new int[slotCount];
      indexBytes += (long) Integer.BYTES * (slotCount - previousSlots.length);
      for (int slot : previousSlots) {
        if (slot != 0) {
          int index = getFirstSlotIndex(slot);
          while (slots[index] != 0) {
            index = (index + 1) & (slotCount - 1);
          }
          slots[index] = slot;
        }
      }
    }
  }
}
