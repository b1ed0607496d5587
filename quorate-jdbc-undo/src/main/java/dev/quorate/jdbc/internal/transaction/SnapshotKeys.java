package dev.quorate.jdbc.internal.transaction;

import dev.quorate.client.ReadKey;
import dev.quorate.client.ReadSet;
import dev.quorate.jdbc.internal.collection.CompactSet;
import dev.quorate.protocol.Limits;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The keys that were read from one snapshot, which can be validated in parts (V11). Thread-safe.
 */
final class SnapshotKeys {
  private final Set<ReadKey> keys = new CompactSet<>();

  /** The first part that did not fit into {@link #keys}. */
  private List<ReadKey> largePart = List.of();

  private boolean hasFurtherKeys;

  /** Whether a query was valid in the database, and no check has sent its keys. */
  private boolean hasUnsentKeys;

  /** The part of {@link #keys} that no read has sent as its own. */
  private Set<ReadKey> uncheckedKeys = Set.of();

  /** Adds keys that the snapshot's reads depend on, but do not validate. */
  synchronized void addRelatedKeys(Collection<ReadKey> part) {
    for (ReadKey key : part) {
      if (!keys.contains(key)) {
        uncheckedKeys = uncheckedKeys.isEmpty() ? new CompactSet<>() : uncheckedKeys;
        uncheckedKeys.add(key);
      }
    }
    addKeys(part);
  }

  /**
   * Follows a query that was valid without a check. No undo record has matched its keys, so only a
   * later check at the coordinator depends on them.
   */
  synchronized void recordUnsentKeys() {
    hasUnsentKeys = true;
  }

  /** Adds the keys of {@code earlier}, a snapshot whose reads a replay repeats in this one. */
  void addKeysOf(SnapshotKeys earlier) {
    Set<ReadKey> earlierKeys;
    Set<ReadKey> checkedKeys;
    List<ReadKey> earlierLargePart;
    boolean hadFurtherKeys;
    boolean hadUnsentKeys;
    synchronized (earlier) {
      earlierKeys = new HashSet<>(earlier.keys);
      checkedKeys = new HashSet<>(earlierKeys);
      checkedKeys.removeAll(earlier.uncheckedKeys);
      earlierLargePart = earlier.largePart;
      hadFurtherKeys = earlier.hasFurtherKeys;
      hadUnsentKeys = earlier.hasUnsentKeys;
    }
    synchronized (this) {
      addKeys(checkedKeys);
      addRelatedKeys(earlierKeys.stream().filter(key -> !checkedKeys.contains(key)).toList());
      addKeys(earlierLargePart);
      hasFurtherKeys |= hadFurtherKeys;
      hasUnsentKeys |= hadUnsentKeys;
    }
  }

  /** Returns keys that match every writer for which a read of the snapshot may have waited. */
  synchronized List<ReadKey> listCheckedKeys() {
    return hasFurtherKeys
        ? List.of(ReadKey.EVERY_WRITER)
        : Stream.concat(keys.stream(), largePart.stream())
            .filter(key -> !uncheckedKeys.contains(key))
            .toList();
  }

  private void addKeys(Collection<ReadKey> part) {
    if (keys.containsAll(part)) {
      return;
    } else if (keys.size() + part.size() <= Limits.MAX_RELATED_KEY_COUNT) {
      keys.addAll(part);
    } else if (largePart.isEmpty()) {
      largePart = List.copyOf(part);
    } else {
      hasFurtherKeys |= !largePart.equals(List.copyOf(part));
    }
  }

  synchronized ReadSet createReadSet(
      long position, long checkpoint, long maxGrantIndex, Collection<ReadKey> part) {
    List<ReadKey> ownKeys = List.copyOf(part);
    List<ReadKey> relatedKeys = List.of();
    if (!keys.isEmpty()) {
      Set<ReadKey> otherKeys = new HashSet<>(keys);
      ownKeys.forEach(otherKeys::remove);
      relatedKeys = List.copyOf(otherKeys);
    }
    boolean isContinuation =
        hasFurtherKeys || hasUnsentKeys || !(largePart.isEmpty() || largePart.equals(ownKeys));
    addKeys(ownKeys);
    if (!uncheckedKeys.isEmpty()) {
      ownKeys.forEach(uncheckedKeys::remove);
    }
    return new ReadSet(position, checkpoint, ownKeys, relatedKeys, isContinuation, maxGrantIndex);
  }
}
