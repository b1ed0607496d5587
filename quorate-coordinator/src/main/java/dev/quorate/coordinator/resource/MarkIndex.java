package dev.quorate.coordinator.resource;

import static dev.quorate.coordinator.resource.LongArraySets.EMPTY;

import dev.quorate.protocol.MarkHashes;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.Arrays;

/** Expands the patterns of {@link MarkHashes} over a changing set of marks. */
final class MarkIndex {
  /** A table has several marks only while services disagree about its indexes. */
  private final Int2ObjectMap<long[]> marksByTableId = new Int2ObjectOpenHashMap<>();

  void addMark(long mark) {
    if (MarkHashes.isTable(mark) && !LongArraySets.contains(getTableMarks(mark), mark)) {
      marksByTableId.put(MarkHashes.getTableId(mark), LongArraySets.add(getTableMarks(mark), mark));
    }
  }

  void removeMark(long mark) {
    if (MarkHashes.isTable(mark)) {
      long[] otherMarks = expandPattern(mark);
      if (otherMarks.length == 0) {
        marksByTableId.remove(MarkHashes.getTableId(mark));
      } else {
        marksByTableId.put(MarkHashes.getTableId(mark), otherMarks);
      }
    }
  }

  /** Returns the marks that {@code pattern} matches. A value mark need not be in the set. */
  long[] expandPattern(long pattern) {
    if (pattern == MarkHashes.EVERY_TABLE) {
      return marksByTableId.values().stream().flatMapToLong(Arrays::stream).toArray();
    }
    return MarkHashes.isTable(pattern)
        ? LongArraySets.filter(getTableMarks(pattern), mark -> mark != pattern)
        : new long[] {pattern};
  }

  private long[] getTableMarks(long markOrPattern) {
    return marksByTableId.getOrDefault(MarkHashes.getTableId(markOrPattern), EMPTY);
  }
}
