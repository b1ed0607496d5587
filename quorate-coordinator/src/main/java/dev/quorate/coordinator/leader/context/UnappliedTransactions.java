package dev.quorate.coordinator.leader.context;

import dev.quorate.protocol.TransactionIds;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Finds the enlistments whose result an unapplied command may change (M6). Transactions share slots
 * and branch ids share bits, so it can report a conflict that does not exist, but never misses one.
 */
public final class UnappliedTransactions {
  /** The most unapplied members of one transaction that {@link #tryAddMember} accepts. */
  public static final int MAX_MEMBER_COUNT = Long.SIZE;

  private static final int SLOT_COUNT = 2_048;

  // The words of a slot: the last entry with a command and the last with a new member, counted from
  // 1 in this term, and a Bloom filter of the ids of such members.
  private static final int COMMAND_ENTRY = 0;
  private static final int MEMBER_ENTRY = 1;
  private static final int MEMBER_FILTER = 2;
  private static final int WORDS_PER_SLOT = 3;

  private final long[] words = new long[SLOT_COUNT * WORDS_PER_SLOT];
  private long appendedEntryCount;
  private long appliedEntryCount;

  /** Records a command of the next entry that may change the transaction in any way. */
  public void addCommand(long transactionId) {
    words[computeOffset(transactionId) + COMMAND_ENTRY] = appendedEntryCount + 1;
  }

  /**
   * Records an enlistment of the next entry that the applied state would accept as a new member.
   * Returns false if an unapplied command precedes it, other than such an enlistment of another id.
   * The caller must then use {@link #addCommand}.
   */
  public boolean tryAddMember(long transactionId, long branchId) {
    int offset = computeOffset(transactionId);
    long filter =
        words[offset + MEMBER_ENTRY] > appliedEntryCount ? words[offset + MEMBER_FILTER] : 0;
    long hash = HashCommon.murmurHash3(branchId);
    long newFilter = filter | (1L << hash) | (1L << (hash >>> Integer.SIZE));
    if (words[offset + COMMAND_ENTRY] > appliedEntryCount || newFilter == filter) {
      return false;
    }
    words[offset + MEMBER_ENTRY] = appendedEntryCount + 1;
    words[offset + MEMBER_FILTER] = newFilter;
    return true;
  }

  void recordAppendedEntry() {
    appendedEntryCount++;
  }

  void recordAppliedEntry() {
    appliedEntryCount++;
  }

  private static int computeOffset(long transactionId) {
    return ((int) TransactionIds.getSequence(transactionId) & (SLOT_COUNT - 1)) * WORDS_PER_SLOT;
  }
}
