package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.leader.lock.DependencyWaits.Dependency;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongIterator;
import it.unimi.dsi.fastutil.longs.LongIterators;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The dependencies on one key. A dependency includes the holders whose grant sequence is below its
 * own sequence, other than its reader. A release visits only the dependencies that it ends.
 */
final class AwaitedKey {
  /** Replaces the reader's grant sequence if the dependency does not exclude a holder. */
  private static final long NO_GRANT = -1;

  private static final int MAX_SAMPLE_SIZE = 32;

  private static final Comparator<SortKey> COMPARATOR =
      Comparator.comparingLong(SortKey::readerGrantSequence)
          .thenComparingLong(SortKey::excludedHolderId)
          .thenComparingLong(SortKey::sequence);

  private final TreeMap<SortKey, Dependency> dependencies = new TreeMap<>(COMPARATOR);

  /** The dependencies that an undo has not been reported to, by sequence. */
  private final TreeMap<Long, Dependency> undoObservers = new TreeMap<>();

  private final TreeMap<Long, Integer> holderCountByGrantSequence = new TreeMap<>();

  /** In the order of the grants. It returns 0 for the holders that precede every wait. */
  private final Long2LongLinkedOpenHashMap grantSequences = new Long2LongLinkedOpenHashMap(1);

  /** Some holders that precede every wait, so that each probe need not skip the later ones. */
  private final LongArrayList initialHolderSample = new LongArrayList(0);

  private record SortKey(long readerGrantSequence, long excludedHolderId, long sequence) {}

  AwaitedKey(int holderCount) {
    holderCountByGrantSequence.put(0L, holderCount);
  }

  boolean hasDependencies() {
    return !dependencies.isEmpty();
  }

  void addDependency(Dependency dependency, boolean isHeldByReader) {
    dependencies.put(createSortKey(dependency, isHeldByReader), dependency);
    undoObservers.put(dependency.sequence, dependency);
  }

  void removeDependency(Dependency dependency) {
    dependencies.remove(createSortKey(dependency, true));
    dependencies.remove(createSortKey(dependency, false));
    undoObservers.remove(dependency.sequence);
  }

  void addHolder(long holderId, long grantSequence) {
    grantSequences.put(holderId, grantSequence);
    holderCountByGrantSequence.merge(grantSequence, 1, Integer::sum);
  }

  /** Returns the dependencies that include the holder. An undo is reported to each only once. */
  List<Dependency> listObservers(
      long holderId, boolean isUndone, Predicate<Dependency> isExcluded) {
    List<Dependency> observers =
        undoObservers.tailMap(grantSequences.get(holderId), false).values().stream()
            .filter(dependency -> dependency.readerId != holderId && !isExcluded.test(dependency))
            .toList();
    if (isUndone) {
      observers.forEach(dependency -> undoObservers.remove(dependency.sequence));
    }
    return observers;
  }

  /** Removes the holder, and removes and returns the dependencies that include no other one. */
  List<Dependency> removeHolder(long holderId) {
    long grantSequence = grantSequences.get(holderId);
    for (Dependency dependency : removeRange(grantSequence, holderId, Long.MAX_VALUE)) {
      dependencies.put(createSortKey(dependency, false), dependency);
    }
    grantSequences.remove(holderId);
    initialHolderSample.rem(holderId);
    holderCountByGrantSequence.computeIfPresent(
        grantSequence, (_, count) -> count == 1 ? null : count - 1);

    long oldestSequence = findGrantSequenceAfter(NO_GRANT);
    List<Dependency> ended = removeRange(NO_GRANT, 0, oldestSequence);
    if (holderCountByGrantSequence.getOrDefault(oldestSequence, 0) == 1
        && dependencies.ceilingKey(new SortKey(oldestSequence, Long.MIN_VALUE, 0))
            instanceof SortKey first
        && first.readerGrantSequence() == oldestSequence) {
      // The oldest holder is itself a reader, which waits only for the holders after it.
      ended.addAll(
          removeRange(
              oldestSequence, first.excludedHolderId(), findGrantSequenceAfter(oldestSequence)));
    }
    ended.forEach(dependency -> undoObservers.remove(dependency.sequence));
    return ended;
  }

  /** Adds those of {@code allHolders} that {@code dependency} includes, up to {@code maxCount}. */
  void addIncludedHolders(Dependency dependency, LongSet allHolders, LongSet result, int maxCount) {
    if (!dependencies.containsKey(createSortKey(dependency, true))
        && !dependencies.containsKey(createSortKey(dependency, false))) {
      return;
    }
    int sampleSize = Math.min(maxCount + 1, holderCountByGrantSequence.getOrDefault(0L, 0));
    LongArrayList sample = sampleSize > MAX_SAMPLE_SIZE ? new LongArrayList() : initialHolderSample;
    if (sample.size() < sampleSize) {
      sample.clear();
      allHolders
          .longStream()
          .filter(holderId -> !grantSequences.containsKey(holderId))
          .limit(sampleSize)
          .forEach(sample::add);
    }
    LongIterator holders =
        LongIterators.concat(sample.iterator(), grantSequences.keySet().iterator());
    while (result.size() < maxCount && holders.hasNext()) {
      long holderId = holders.nextLong();
      if (grantSequences.get(holderId) >= dependency.sequence) {
        break;
      }
      if (holderId != dependency.readerId) {
        result.add(holderId);
      }
    }
  }

  private long findGrantSequenceAfter(long sequence) {
    return holderCountByGrantSequence.higherKey(sequence) instanceof Long next
        ? next
        : Long.MAX_VALUE;
  }

  private List<Dependency> removeRange(long grantSequence, long holderId, long maxSequence) {
    Map<SortKey, Dependency> range =
        dependencies.subMap(
            new SortKey(grantSequence, holderId, 0),
            true,
            new SortKey(grantSequence, holderId, maxSequence),
            true);
    List<Dependency> removed = new ArrayList<>(range.values());
    range.clear();
    return removed;
  }

  private SortKey createSortKey(Dependency dependency, boolean isHeldByReader) {
    return isHeldByReader
        ? new SortKey(
            grantSequences.get(dependency.readerId), dependency.readerId, dependency.sequence)
        : new SortKey(NO_GRANT, 0, dependency.sequence);
  }
}
