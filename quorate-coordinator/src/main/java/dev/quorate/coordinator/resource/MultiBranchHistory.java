package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.resource.RecentCommits.Commit;
import dev.quorate.protocol.MarkHashes;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;
import java.util.List;

/**
 * The log index at which a transaction with several prepared branches in one resource last
 * committed each write lock and mark (V11). A snapshot between two of those branches contains an
 * intermediate state.
 *
 * <p>Like {@link UndoHistory}, it is not in snapshots, so no applied result may depend on it.
 */
public final class MultiBranchHistory {
  /** Turns a key into that of its entry for the commits that had it in several branches. */
  private static final long SHARED_KEY_MASK = 0x9E37_79B9_7F4A_7C15L;

  private static final int MAX_TABLE_ENTRY_COUNT = 4_096;

  /** Oldest first. */
  private final Long2LongLinkedOpenHashMap logIndexByKey = new Long2LongLinkedOpenHashMap(0);

  /** These are few and not evicted with the others, so a long scan of another table is valid. */
  private final Long2LongOpenHashMap logIndexByTableMark = new Long2LongOpenHashMap(0);

  /** For each open transaction with grants to several branches, the keys that these share. */
  private final Long2ObjectOpenHashMap<LongSet> sharedKeysByTransactionId =
      new Long2ObjectOpenHashMap<>(0);

  private final RecentCommits recentCommits = new RecentCommits();
  private MarkIndex markIndex = new MarkIndex();
  private long keyFloorIndex;
  private long tableFloorIndex;
  private long lastCommitIndex;

  public int getKeyCount() {
    return logIndexByKey.size() + logIndexByTableMark.size() + recentCommits.getEntryCount();
  }

  /**
   * Returns a history for reads at {@code position} without the transactions whose first grant
   * followed {@code maxGrantIndex}. It is this one if they cannot be identified.
   */
  public MultiBranchHistory excludeLaterWriters(long position, long maxGrantIndex) {
    List<Commit> commits = recentCommits.findCommits(position, maxGrantIndex);
    if (commits == null) {
      return this;
    }
    MultiBranchHistory history = new MultiBranchHistory();
    commits.reversed().forEach(history::addEntries);
    return history;
  }

  public boolean hasCommitAfter(long position) {
    return lastCommitIndex > position;
  }

  /**
   * Returns up to how many branches of one transaction that committed after {@code position} match
   * the keys of a read. At 2 or more, the read may have seen only some of them.
   */
  public int countMatchingBranches(long position, long[] lockKeys, long[] patterns) {
    int branchCount = 0;
    for (long key : lockKeys) {
      branchCount += countKeyBranches(key, position);
    }
    for (int index = 0; index < patterns.length && branchCount < 2; index++) {
      long pattern = patterns[index];
      if (pattern != MarkHashes.EVERY_TABLE && !MarkHashes.isTable(pattern)) {
        branchCount += countKeyBranches(pattern, position);
      } else if (position < tableFloorIndex) {
        return 2;
      } else {
        for (long mark : markIndex.expandPattern(pattern)) {
          branchCount += countTableBranches(mark, position);
        }
      }
    }
    if (patterns.length > 0) {
      branchCount += countTableBranches(MarkHashes.UNDECLARED, position);
    }
    return branchCount;
  }

  /** Returns the number of evicted keys. */
  public int evictOlderHalf() {
    int previousCount = getKeyCount();
    if (recentCommits.getEntryCount() > previousCount / 3) {
      recentCommits.limitEntryCount(recentCommits.getEntryCount() / 2);
    } else if (logIndexByTableMark.size() > logIndexByKey.size()) {
      evictTableMarks();
    } else {
      for (int count = Math.ceilDiv(logIndexByKey.size(), 2); count > 0; count--) {
        keyFloorIndex = logIndexByKey.removeFirstLong();
      }
    }
    return previousCount - getKeyCount();
  }

  /**
   * Follows the grant of {@code requestedKeys} to a transaction that has another granted branch. It
   * held all of them before, except for the subsequence {@code newKeys}.
   */
  void recordLaterGrant(long transactionId, long[] requestedKeys, long[] newKeys) {
    if (requestedKeys.length == newKeys.length) {
      return;
    }
    LongSet sharedKeys =
        sharedKeysByTransactionId.computeIfAbsent(transactionId, _ -> new LongOpenHashSet(4));
    int newIndex = 0;
    for (long key : requestedKeys) {
      if (newIndex < newKeys.length && newKeys[newIndex] == key) {
        newIndex++;
      } else {
        sharedKeys.add(key);
      }
    }
  }

  /** A snapshot does not say which branch has which key, so all count as shared. */
  void restoreParticipation(Participation.Open holder) {
    if (holder.grantedBranchIds().length > 1) {
      recordLaterGrant(holder.transactionId(), holder.writeKeys(), LongArraySets.EMPTY);
      recordLaterGrant(holder.transactionId(), holder.marks(), LongArraySets.EMPTY);
    }
  }

  /** Follows the end of an open participation, and any {@link #recordCommit} of it. */
  void removeTransaction(long transactionId) {
    if (!sharedKeysByTransactionId.isEmpty()) {
      sharedKeysByTransactionId.remove(transactionId);
    }
  }

  /** {@code preparedBranchIds} has several elements. */
  void recordCommit(Participation.Open holder, long[] preparedBranchIds, long logIndex) {
    LongSet sharedKeys =
        sharedKeysByTransactionId.getOrDefault(holder.transactionId(), LongSets.EMPTY_SET);
    // A covered branch has sent no request, so it may have written under any key but a debit's
    // (M5).
    boolean sharesAllKeys =
        LongArraySets.intersect(preparedBranchIds, holder.grantedBranchIds()).length
            < preparedBranchIds.length;
    Commit commit =
        new Commit(
            findFirstGrantIndex(holder),
            logIndex,
            holder.writeKeys(),
            holder.marks(),
            sharedKeys,
            sharesAllKeys);
    recentCommits.addCommit(commit);
    addEntries(commit);
  }

  /** Returns 0 if {@code holder} has keys from a snapshot, whose grants are unknown. */
  private static long findFirstGrantIndex(Participation.Open holder) {
    Grant grant = holder.lastGrant();
    while (grant != null && grant.previous() != null) {
      grant = grant.previous();
    }
    return grant == null || grant.writeCount() + grant.reservationCount() + grant.markCount() > 0
        ? 0
        : grant.index();
  }

  private void addEntries(Commit commit) {
    long logIndex = commit.logIndex();
    LongSet sharedKeys = commit.sharedKeys();
    boolean sharesAllKeys = commit.sharesAllKeys();
    lastCommitIndex = logIndex;
    for (long key : commit.writeKeys()) {
      boolean isShared = sharesAllKeys || sharedKeys.contains(key);
      logIndexByKey.putAndMoveToLast(isShared ? key ^ SHARED_KEY_MASK : key, logIndex);
    }
    for (long mark : commit.marks()) {
      boolean isShared =
          (sharesAllKeys && !MarkHashes.isCounter(mark)) || sharedKeys.contains(mark);
      long entryKey = isShared ? mark ^ SHARED_KEY_MASK : mark;
      if (MarkHashes.isTable(mark) || mark == MarkHashes.UNDECLARED) {
        logIndexByTableMark.put(entryKey, logIndex);
        markIndex.addMark(mark);
      } else {
        logIndexByKey.putAndMoveToLast(entryKey, logIndex);
      }
    }
    if (logIndexByTableMark.size() > MAX_TABLE_ENTRY_COUNT) {
      evictTableMarks();
    }
  }

  /** Returns up to how many branches of one commit had {@code key}. 2 means several. */
  private int countKeyBranches(long key, long position) {
    if (position < keyFloorIndex || logIndexByKey.get(key ^ SHARED_KEY_MASK) > position) {
      return 2;
    }
    return logIndexByKey.get(key) > position ? 1 : 0;
  }

  private int countTableBranches(long mark, long position) {
    if (position < tableFloorIndex || logIndexByTableMark.get(mark ^ SHARED_KEY_MASK) > position) {
      return 2;
    }
    return logIndexByTableMark.get(mark) > position ? 1 : 0;
  }

  private void evictTableMarks() {
    logIndexByTableMark.clear();
    markIndex = new MarkIndex();
    tableFloorIndex = lastCommitIndex;
  }
}
