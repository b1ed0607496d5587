package dev.quorate.coordinator.resource;

import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The latest commits of a {@link MultiBranchHistory}, each with the index of its first grant. */
final class RecentCommits {
  /**
   * One commit. {@code firstGrantIndex} is 0 if it is unknown.
   *
   * @param sharedKeys the keys and marks that several branches requested
   * @param sharesAllKeys whether it has a covered branch
   */
  @SuppressWarnings("ArrayRecordComponent") // The arrays are never modified.
  record Commit(
      long firstGrantIndex,
      long logIndex,
      long[] writeKeys,
      long[] marks,
      LongSet sharedKeys,
      boolean sharesAllKeys) {
    int countKeys() {
      return writeKeys.length + marks.length;
    }

    /** Returns its heap size, in entries of the history. */
    int estimateEntryCount() {
      return 2
          + Math.ceilDiv(countKeys(), 6)
          + (sharedKeys.isEmpty() ? 0 : 2 + sharedKeys.size() / 2);
    }
  }

  /** A few thousand checkouts. It also bounds the scan of {@link #findCommits}. */
  private static final int MAX_ENTRY_COUNT = 16_384;

  /** Bounds the work of one read on the event loop. */
  private static final int MAX_RESULT_KEY_COUNT = 4_096;

  /** Oldest first. */
  private final ArrayDeque<Commit> commits = new ArrayDeque<>(0);

  private int entryCount;
  private long lastEvictedIndex;

  int getEntryCount() {
    return entryCount;
  }

  void addCommit(Commit commit) {
    commits.add(commit);
    entryCount += commit.estimateEntryCount();
    limitEntryCount(MAX_ENTRY_COUNT);
  }

  void limitEntryCount(int maxEntryCount) {
    while (entryCount > maxEntryCount) {
      Commit evicted = commits.remove();
      entryCount -= evicted.estimateEntryCount();
      lastEvictedIndex = evicted.logIndex();
    }
  }

  /**
   * Returns the commits after {@code position} that had a grant up to {@code maxGrantIndex}, or
   * null if one of them may be evicted or they have over {@link #MAX_RESULT_KEY_COUNT} keys.
   */
  @Nullable List<Commit> findCommits(long position, long maxGrantIndex) {
    if (position < lastEvictedIndex) {
      return null;
    }
    List<Commit> matches = new ArrayList<>();
    int keyCount = 0;
    for (Iterator<Commit> iterator = commits.descendingIterator(); iterator.hasNext(); ) {
      Commit commit = iterator.next();
      if (commit.logIndex() <= position) {
        break;
      } else if (commit.firstGrantIndex() <= maxGrantIndex) {
        matches.add(commit);
        keyCount += commit.countKeys();
      }
    }
    return keyCount > MAX_RESULT_KEY_COUNT ? null : matches;
  }
}
