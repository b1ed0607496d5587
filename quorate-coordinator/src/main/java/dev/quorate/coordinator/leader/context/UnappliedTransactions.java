package dev.quorate.coordinator.leader.context;

import dev.quorate.protocol.TransactionIds;

/**
 * Finds the group's transactions that an unapplied command may change. Transactions share slots, so
 * it can report one that has no such command, but never misses one.
 */
final class UnappliedTransactions {
  private static final int SLOT_COUNT = 1_024;

  /** By sequence number, the last entry with a command for it, counted from 1 in this term. */
  private final long[] lastEntryNumbers = new long[SLOT_COUNT];

  private long appendedEntryCount;
  private long appliedEntryCount;

  /** Records a command of the next entry, and returns whether no unapplied one precedes it. */
  boolean addCommand(long transactionId) {
    int slot = (int) TransactionIds.getSequence(transactionId) & (SLOT_COUNT - 1);
    boolean isFirst = lastEntryNumbers[slot] <= appliedEntryCount;
    lastEntryNumbers[slot] = appendedEntryCount + 1;
    return isFirst;
  }

  void recordAppendedEntry() {
    appendedEntryCount++;
  }

  void recordAppliedEntry() {
    appliedEntryCount++;
  }
}
