package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.resource.KeyMode;
import dev.quorate.coordinator.resource.LockTable;
import dev.quorate.coordinator.resource.Participation;
import dev.quorate.protocol.MarkHashes;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.Read;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Arrays;

/** A set of read keys, whose writers a {@link WriterPauses pause} defers. */
final class PausedKeys {
  private final LongSet lockKeys = new LongOpenHashSet(0);
  private final LongSet valuePatterns = new LongOpenHashSet(0);
  private final LongSet tablePatterns = new LongOpenHashSet(0);

  /** The only mark of each table that the patterns do not match, or 0 if they match all. */
  private final Int2LongMap exemptMarksByTableId = new Int2LongOpenHashMap(0);

  void addRead(Read read) {
    read.getLockKeysList().forEach(key -> lockKeys.add(KeyHashes.hash(key)));
    for (long pattern : read.getMarkPatternsList()) {
      boolean isTable = pattern == MarkHashes.EVERY_TABLE || MarkHashes.isTable(pattern);
      (isTable ? tablePatterns : valuePatterns).add(pattern);
      valuePatterns.add(MarkHashes.UNDECLARED);
      if (MarkHashes.isTable(pattern)) {
        exemptMarksByTableId.mergeLong(
            MarkHashes.getTableId(pattern),
            pattern,
            (first, second) -> first == second ? first : 0);
      }
    }
  }

  boolean matchesRequest(AcquireRequest acquire) {
    return acquire.getMarksList().stream().anyMatch(this::matchesMark)
        || (!lockKeys.isEmpty()
            && acquire.getWriteKeysList().stream()
                .anyMatch(key -> lockKeys.contains(KeyHashes.hash(key))));
  }

  boolean matchesHolder(Participation holder) {
    return Arrays.stream(holder.marks()).anyMatch(this::matchesMark)
        || Arrays.stream(holder.writeKeys()).anyMatch(lockKeys::contains);
  }

  /** Returns up to {@code maxCount} holders of the keys, without {@code ignoredId}. */
  LongSet findHolders(LockTable locks, long ignoredId, int maxCount) {
    LongSet holderIds = new LongOpenHashSet(0);
    lockKeys.forEach(
        key -> addHolders(locks.getHolders(KeyMode.WRITE, key), ignoredId, maxCount, holderIds));
    for (LongSet patterns : new LongSet[] {valuePatterns, tablePatterns}) {
      for (long pattern : patterns) {
        for (long mark : locks.expandPattern(pattern)) {
          addHolders(locks.getHolders(KeyMode.MARK, mark), ignoredId, maxCount, holderIds);
        }
      }
    }
    return holderIds;
  }

  private static void addHolders(LongSet holders, long ignoredId, int maxCount, LongSet result) {
    for (var each = holders.iterator(); each.hasNext() && result.size() < maxCount; ) {
      long holderId = each.nextLong();
      if (holderId != ignoredId) {
        result.add(holderId);
      }
    }
  }

  private boolean matchesMark(long mark) {
    if (!MarkHashes.isTable(mark)) {
      return valuePatterns.contains(mark);
    }
    return tablePatterns.contains(MarkHashes.EVERY_TABLE)
        || exemptMarksByTableId.getOrDefault(MarkHashes.getTableId(mark), mark) != mark;
  }
}
