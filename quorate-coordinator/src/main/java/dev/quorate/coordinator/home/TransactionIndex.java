package dev.quorate.coordinator.home;

import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Transactions by id. Ids are consecutive and most transactions are short, so the recent ones are
 * in a ring, where those in progress share a few cache lines. One that outlives a turn of the ring
 * moves to a hash table.
 */
final class TransactionIndex {
  static final int RING_LENGTH = 4_096;

  private final @Nullable Transaction[] ring = new Transaction[RING_LENGTH];
  private final Long2ObjectOpenHashMap<Transaction> displaced = new Long2ObjectOpenHashMap<>();
  private int ringCount;

  int getSize() {
    return ringCount + displaced.size();
  }

  @Nullable Transaction find(long transactionId) {
    Transaction recent = ring[computeSlot(transactionId)];
    return recent != null && recent.getId() == transactionId
        ? recent
        : displaced.get(transactionId);
  }

  long prefetchTransaction(long transactionId) {
    return ring[computeSlot(transactionId)] instanceof Transaction recent
        ? recent.prefetchMembers()
        : 0;
  }

  /** Without this, adding in the order of {@link #streamTransactions} takes quadratic time. */
  void ensureCapacity(int transactionCount) {
    displaced.ensureCapacity(transactionCount);
  }

  /** Adds {@code transaction}, whose id must be absent. */
  void add(Transaction transaction) {
    int slot = computeSlot(transaction.getId());
    if (ring[slot] instanceof Transaction earlier) {
      displaced.put(earlier.getId(), earlier);
    } else {
      ringCount++;
    }
    ring[slot] = transaction;
  }

  @Nullable Transaction remove(long transactionId) {
    int slot = computeSlot(transactionId);
    Transaction recent = ring[slot];
    if (recent == null || recent.getId() != transactionId) {
      return displaced.remove(transactionId);
    }
    ring[slot] = null;
    ringCount--;
    return recent;
  }

  /** Returns the transactions in no particular order. */
  Stream<Transaction> streamTransactions() {
    return Stream.concat(Arrays.stream(ring).filter(Objects::nonNull), displaced.values().stream());
  }

  private static int computeSlot(long transactionId) {
    return (int) transactionId & (RING_LENGTH - 1);
  }
}
