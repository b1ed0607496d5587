package dev.quorate.coordinator.resource;

import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import it.unimi.dsi.fastutil.longs.LongSets;

/**
 * The holders of keys that any number of transactions can hold. Most keys have one holder, which
 * costs no object; a few have millions. Every operation takes amortized constant time.
 */
final class SharedKeys {
  private final Long2LongOpenHashMap soleHolderByKey = new Long2LongOpenHashMap();

  /** Keys that have had several holders since they were last free. */
  private final Long2ObjectOpenHashMap<LongSet> holdersByKey = new Long2ObjectOpenHashMap<>();

  private long holderCount;

  long estimateSizeBytes() {
    if (holderCount == 0) {
      return 0;
    }
    return HeapSizes.HELD_KEY * soleHolderByKey.size()
        + HeapSizes.HOLDER_SET * holdersByKey.size()
        + HeapSizes.SET_HOLDER * (holderCount - soleHolderByKey.size());
  }

  int getKeyCount() {
    return soleHolderByKey.size() + holdersByKey.size();
  }

  /** Returns a set that is valid until the next change, and that the caller must not modify. */
  LongSet getHolders(long key) {
    if (holderCount == 0) {
      return LongSets.EMPTY_SET; // Probing an empty table would cost a cache miss.
    }
    long soleHolder = soleHolderByKey.get(key);
    return soleHolder == LockTable.NO_TRANSACTION
        ? holdersByKey.getOrDefault(key, LongSets.EMPTY_SET)
        : LongSets.singleton(soleHolder);
  }

  /** Returns whether the transaction did not hold {@code key} yet. */
  boolean addHolder(long key, long transactionId) {
    boolean isAdded = insertHolder(key, transactionId);
    holderCount += isAdded ? 1 : 0;
    return isAdded;
  }

  private boolean insertHolder(long key, long transactionId) {
    if (holdersByKey.get(key) instanceof LongSet holders) {
      return holders.add(transactionId);
    }
    long soleHolder = soleHolderByKey.putIfAbsent(key, transactionId);
    if (soleHolder != LockTable.NO_TRANSACTION && soleHolder != transactionId) {
      soleHolderByKey.remove(key);
      holdersByKey.put(key, LongOpenHashSet.of(soleHolder, transactionId));
    }
    return soleHolder != transactionId;
  }

  /** Removes a transaction that holds {@code key}, and returns whether it was the last holder. */
  boolean removeHolder(long key, long transactionId) {
    holderCount--;
    LongSet holders = holdersByKey.isEmpty() ? null : holdersByKey.get(key);
    if (holders == null) {
      soleHolderByKey.remove(key);
      return true;
    }
    holders.remove(transactionId);
    if (holders.isEmpty()) {
      holdersByKey.remove(key);
    }
    return holders.isEmpty();
  }
}
