package dev.quorate.coordinator.leader.context;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The branches that this leader has enlisted, until it appends their outcome. An acquire of an
 * accepted one precedes that outcome in the log, so it needs no second enlistment (R1).
 */
public final class EnlistedBranches {
  /** One branch of each transaction, which links to the others. */
  private final Long2ObjectOpenHashMap<Entry> entriesByTransactionId =
      new Long2ObjectOpenHashMap<>(256);

  /** One branch. Once it is removed, no lookup returns it, even if its acceptance arrives later. */
  public static final class Entry {
    public final long resourceId;
    public final long transactionId;
    public final long branchId;
    public boolean isAccepted;
    private @Nullable Entry next;

    private Entry(long resourceId, long transactionId, long branchId, @Nullable Entry next) {
      this.resourceId = resourceId;
      this.transactionId = transactionId;
      this.branchId = branchId;
      this.next = next;
    }
  }

  /** Returns the branch's entry, which is not accepted if it is new. */
  public Entry findOrAddBranch(long resourceId, long transactionId, long branchId) {
    Entry first = entriesByTransactionId.get(transactionId);
    Entry entry = findBranch(first, resourceId, branchId);
    if (entry == null) {
      entry = new Entry(resourceId, transactionId, branchId, first);
      entriesByTransactionId.put(transactionId, entry);
    }
    return entry;
  }

  /** Removes {@code refused}, for which no outcome need follow, unless it was accepted before. */
  public void removeRefusedBranch(Entry refused) {
    if (!refused.isAccepted) {
      removeEntries(refused.resourceId, refused.transactionId, refused);
    }
  }

  /** Must be called when the outcome or a discard is appended. At its apply it is too late. */
  public void removeBranches(long resourceId, long transactionId) {
    removeEntries(resourceId, transactionId, /* soleEntry= */ null);
  }

  @SuppressWarnings("ReferenceEquality")
  private void removeEntries(long resourceId, long transactionId, @Nullable Entry soleEntry) {
    Entry retained = null;
    for (Entry entry = entriesByTransactionId.remove(transactionId); entry != null; ) {
      Entry next = entry.next;
      if (entry.resourceId == resourceId && (soleEntry == null || entry == soleEntry)) {
        entry.next = null;
      } else {
        entry.next = retained;
        retained = entry;
      }
      entry = next;
    }
    if (retained != null) {
      entriesByTransactionId.put(transactionId, retained);
    }
  }

  private static @Nullable Entry findBranch(@Nullable Entry first, long resourceId, long branchId) {
    Entry entry = first;
    while (entry != null && (entry.branchId != branchId || entry.resourceId != resourceId)) {
      entry = entry.next;
    }
    return entry;
  }
}
