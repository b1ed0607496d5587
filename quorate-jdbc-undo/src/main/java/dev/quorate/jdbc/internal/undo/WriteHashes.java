package dev.quorate.jdbc.internal.undo;

import dev.quorate.client.Mark;
import dev.quorate.client.ReadKey;
import dev.quorate.jdbc.internal.catalog.LockSet;
import dev.quorate.protocol.LockKey;
import dev.quorate.protocol.MarkHashes;
import java.util.Arrays;
import java.util.Collection;

/**
 * The hashes of the write locks and marks of one or more branches. They match the read keys that
 * the coordinator matches with those branches (V3). A collision only adds a match.
 */
public final class WriteHashes {
  /** Ascending, so that the table marks, which are negative, come first. */
  private final long[] hashes;

  /** Takes ownership of {@code hashes}. */
  WriteHashes(long[] hashes) {
    Arrays.sort(hashes);
    this.hashes = hashes;
  }

  public static WriteHashes hashLocks(LockSet locks) {
    long[] hashes = new long[locks.getWriteKeys().size() + Math.max(1, locks.getMarks().size())];
    int index = 0;
    for (LockKey key : locks.getWriteKeys()) {
      hashes[index++] = MarkHashes.hashValue(key);
    }
    for (Mark mark : locks.getMarks()) {
      hashes[index++] = mark.hash();
    }
    if (locks.getMarks().isEmpty()) {
      hashes[index] = MarkHashes.UNDECLARED;
    }
    return new WriteHashes(hashes);
  }

  /** Returns whether a read of any of {@code keys} can have seen a write of the branches. */
  public boolean matchesAnyKey(Collection<ReadKey> keys) {
    return keys.stream().anyMatch(this::matchesKey);
  }

  int getHashCount() {
    return hashes.length;
  }

  long getHash(int index) {
    return hashes[index];
  }

  private boolean matchesKey(ReadKey key) {
    if (key instanceof ReadKey.WriteLock lock) {
      return containsHash(MarkHashes.hashValue(lock.key()));
    }
    long pattern = ((ReadKey.MarkPattern) key).pattern();
    if (containsHash(MarkHashes.UNDECLARED)) {
      return true;
    } else if (pattern == MarkHashes.EVERY_TABLE) {
      return hashes.length > 0 && MarkHashes.isTable(hashes[0]);
    } else if (!MarkHashes.isTable(pattern)) {
      return containsHash(pattern);
    }
    long firstMark = (long) MarkHashes.getTableId(pattern) << Integer.SIZE;
    return containsHashIn(firstMark, pattern - 1)
        || containsHashIn(pattern + 1, firstMark | 0xFFFF_FFFFL);
  }

  private boolean containsHash(long hash) {
    return containsHashIn(hash, hash);
  }

  private boolean containsHashIn(long minHash, long maxHash) {
    int searchResult = Arrays.binarySearch(hashes, minHash);
    int index = searchResult >= 0 ? searchResult : -searchResult - 1;
    return index < hashes.length && hashes[index] <= maxHash;
  }
}
