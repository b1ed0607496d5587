package dev.quorate.coordinator.leader.context;

import dev.quorate.coordinator.command.Enlistment;
import dev.quorate.coordinator.command.Resolve;
import dev.quorate.coordinator.leader.session.ClientSession;
import dev.quorate.coordinator.leader.session.Request;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The branches that this leader has enlisted, until it appends their outcome. An acquire of an
 * accepted one precedes that outcome in the log, so it needs no second enlistment (R1), and its
 * vote can wait for the outcome (M4).
 */
public final class EnlistedBranches {
  /** An entry with its held vote, and its share of a table that has just doubled. */
  private static final long ENTRY_BYTES = 112;

  /** One branch of each transaction, which links to the others. */
  private final EntryMap entriesByTransactionId = new EntryMap();

  private int entryCount;
  private int chargedEntryCount;

  /** One branch. Once it is removed, no lookup returns it, even if its acceptance arrives later. */
  public static final class Entry {
    public final long resourceId;
    public final long transactionId;
    public final long branchId;
    public boolean isAccepted;

    /** When this leader first saw the transaction, for diagnoses. */
    public final long firstSeenMs;

    /** The sender of a vote PREPARED_IMPLIED that is neither answered nor relayed. */
    private @Nullable ClientSession voteSession;

    private long voteRequestId;

    /** When the held vote arrived. */
    public long voteMs;

    private @Nullable Entry next;

    private Entry(
        long resourceId, long transactionId, long branchId, long nowMs, @Nullable Entry next) {
      this.resourceId = resourceId;
      this.transactionId = transactionId;
      this.branchId = branchId;
      this.firstSeenMs = next == null ? nowMs : next.firstSeenMs;
      this.next = next;
    }

    public Enlistment toEnlistment() {
      return new Enlistment(resourceId, transactionId, branchId);
    }

    public boolean hasHeldVote() {
      return voteSession != null;
    }

    public void holdVote(Request vote) {
      voteSession = vote.session();
      voteRequestId = vote.id();
    }

    public @Nullable Request takeHeldVote() {
      Request vote = voteSession == null ? null : new Request(voteSession, voteRequestId);
      voteSession = null;
      return vote;
    }
  }

  @SuppressWarnings("serial") // It is never serialized.
  private static final class EntryMap extends Long2ObjectOpenHashMap<Entry> {
    EntryMap() {
      super(256, FAST_LOAD_FACTOR);
    }

    long prefetchSlot(long transactionId) {
      int slot = (int) HashCommon.mix(transactionId) & mask;
      Object[] entries = value;
      return key[slot] + (entries[slot] == null ? 0 : 1);
    }
  }

  /** Loads the table's cache lines for {@code transactionId}, and returns an arbitrary value. */
  public long prefetchSlot(long transactionId) {
    return entriesByTransactionId.prefetchSlot(transactionId);
  }

  /** Follows {@link #prefetchSlot}, and loads an entry of the transaction. */
  public long prefetchEntry(long transactionId) {
    return entriesByTransactionId.get(transactionId) instanceof Entry entry
        ? entry.resourceId + (entry.voteSession == null ? 0 : entry.voteSession.prefetchReplies())
        : 0;
  }

  public @Nullable Entry findBranch(long resourceId, long transactionId, long branchId) {
    return findBranch(entriesByTransactionId.get(transactionId), resourceId, branchId);
  }

  public List<Entry> listBranches(long transactionId) {
    List<Entry> entries = new ArrayList<>();
    for (Entry entry = entriesByTransactionId.get(transactionId);
        entry != null;
        entry = entry.next) {
      entries.add(entry);
    }
    return entries;
  }

  /** Returns the branch's entry, which is not accepted if it is new. */
  public Entry findOrAddBranch(long resourceId, long transactionId, long branchId, long nowMs) {
    Entry first = entriesByTransactionId.get(transactionId);
    Entry entry = findBranch(first, resourceId, branchId);
    if (entry == null) {
      entry = new Entry(resourceId, transactionId, branchId, nowMs, first);
      entriesByTransactionId.put(transactionId, entry);
      entryCount++;
    }
    return entry;
  }

  /** Charges the change in size since the last call to the node's budget. */
  public void chargeMemory(MemoryAdmission memory) {
    if (entryCount != chargedEntryCount) {
      memory.addLeaderBytes(ENTRY_BYTES * (entryCount - chargedEntryCount));
      chargedEntryCount = entryCount;
    }
  }

  /** Removes {@code refused}, for which no outcome need follow, unless it was accepted before. */
  public void removeRefusedBranch(Entry refused) {
    if (!refused.isAccepted) {
      removeEntries(refused.resourceId, refused.transactionId, refused);
    }
  }

  /** Must be called when a freeze is appended: another group will log the outcomes (G4). */
  public void removeResource(long resourceId) {
    for (long transactionId : entriesByTransactionId.keySet().toLongArray()) {
      removeEntries(resourceId, transactionId, /* soleEntry= */ null);
    }
  }

  /** Must be called when a discard is appended. Held votes are relayed when they are due. */
  void removeDiscardedBranches(long resourceId, long transactionId) {
    removeEntries(resourceId, transactionId, /* soleEntry= */ null);
  }

  /** Must be called when a commit is appended; its apply is too late. Answers the held votes. */
  public void removeCommittedBranches(long resourceId, long transactionId) {
    for (Entry entry = removeEntries(resourceId, transactionId, /* soleEntry= */ null);
        entry != null;
        entry = entry.next) {
      if (entry.takeHeldVote() instanceof Request vote) {
        vote.session().addDeferredSuccess(vote.id());
      }
    }
  }

  /**
   * Must be called when {@code rollback} is appended, and returns what to append instead: the
   * rollback with the held votes. It adds those to {@code includedVotes}.
   */
  public Resolve removeRolledBackBranches(Resolve rollback, List<Request> includedVotes) {
    Resolve amended = rollback;
    for (Entry entry =
            removeEntries(rollback.resourceId(), rollback.transactionId(), /* soleEntry= */ null);
        entry != null;
        entry = entry.next) {
      if (entry.takeHeldVote() instanceof Request vote) {
        includedVotes.add(vote);
        amended = amended.withPreparedBranch(entry.branchId);
      }
    }
    return amended;
  }

  /** Returns the first removed entry, which links to the other removed ones. */
  @SuppressWarnings("ReferenceEquality")
  private @Nullable Entry removeEntries(
      long resourceId, long transactionId, @Nullable Entry soleEntry) {
    Entry removed = null;
    Entry retained = null;
    for (Entry entry = entriesByTransactionId.remove(transactionId); entry != null; ) {
      Entry next = entry.next;
      if (entry.resourceId == resourceId && (soleEntry == null || entry == soleEntry)) {
        entry.next = removed;
        removed = entry;
        entryCount--;
      } else {
        entry.next = retained;
        retained = entry;
      }
      entry = next;
    }
    if (retained != null) {
      entriesByTransactionId.put(transactionId, retained);
    }
    return removed;
  }

  private static @Nullable Entry findBranch(@Nullable Entry first, long resourceId, long branchId) {
    Entry entry = first;
    while (entry != null && (entry.branchId != branchId || entry.resourceId != resourceId)) {
      entry = entry.next;
    }
    return entry;
  }
}
