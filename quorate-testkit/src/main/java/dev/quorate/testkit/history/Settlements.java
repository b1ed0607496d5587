package dev.quorate.testkit.history;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When phase two was applied for each transaction in each database.
 *
 * <p>It holds a hundred million entries in about a gigabyte: transaction ids are dense, so they
 * index pages of slots, and each slot packs a database index with a time.
 */
public final class Settlements {
  private static final int PAGE_BITS = 10;
  private static final int PAGE_SIZE = 1 << PAGE_BITS;
  private static final int TIME_BITS = 44;
  private static final long TIME_MASK = (1L << TIME_BITS) - 1;

  /** An order that was applied, at {@code timeUs}, after an earlier delivery had applied it. */
  public record Duplicate(int databaseIndex, long timeUs) {}

  /** One slot per transaction; a transaction's further databases are in the following pages. */
  private static final class Page {
    final AtomicLongArray slots = new AtomicLongArray(PAGE_SIZE);
    final AtomicReference<@Nullable Page> next = new AtomicReference<>();

    Page getOrCreateNext() {
      if (next.get() == null) {
        next.compareAndSet(null, new Page());
      }
      return requireNonNull(next.get());
    }
  }

  private final Map<Long, Page> pages = new ConcurrentHashMap<>();
  private final Queue<Duplicate> duplicates = new ConcurrentLinkedQueue<>();
  private final AtomicLong baseTimeUs = new AtomicLong(HistoryClock.NEVER);

  /** All {@code deliveries} must lie within 100 days. The stream may be parallel. */
  public Settlements(Stream<DeliveryRecord> deliveries) {
    deliveries.forEach(this::addDelivery);
  }

  /** Returns when the order was first applied in that database, or {@link HistoryClock#NEVER}. */
  public long getSettleTimeUs(long transactionId, int databaseIndex) {
    return findTimeUs(pages.get(getPageKey(transactionId)), transactionId, databaseIndex);
  }

  /**
   * Returns when the last database with a successful branch applied its order: {@link
   * HistoryClock#NEVER} if one never did, and 0 if no branch succeeded.
   */
  public long getSettleTimeUs(TransactionRecord transaction) {
    Page firstPage = pages.get(getPageKey(transaction.transactionId()));
    long lastTimeUs = 0;
    for (BranchRecord branch : transaction.branches()) {
      if (branch.result() == BranchResult.SUCCEEDED) {
        long timeUs =
            findTimeUs(firstPage, transaction.transactionId(), branch.write().databaseIndex());
        lastTimeUs = Math.max(lastTimeUs, timeUs);
      }
    }
    return lastTimeUs;
  }

  public List<Duplicate> getDuplicates() {
    return List.copyOf(duplicates);
  }

  private long findTimeUs(@Nullable Page firstPage, long transactionId, int databaseIndex) {
    for (Page page = firstPage; page != null; page = page.next.get()) {
      long slot = page.slots.get(getSlotIndex(transactionId));
      if (slot >>> TIME_BITS == databaseIndex + 1L) {
        return getTimeUs(slot);
      }
    }
    return HistoryClock.NEVER;
  }

  private void addDelivery(DeliveryRecord delivery) {
    if (baseTimeUs.get() == HistoryClock.NEVER) {
      baseTimeUs.compareAndSet(HistoryClock.NEVER, delivery.timeUs() - TIME_MASK / 2);
    }
    long entry =
        (delivery.databaseIndex() + 1L) << TIME_BITS | (delivery.timeUs() - baseTimeUs.get());
    LongList transactionIds = delivery.appliedTransactionIds();
    for (int index = 0; index < transactionIds.size(); index++) {
      addEntry(transactionIds.getLong(index), delivery.databaseIndex(), entry);
    }
  }

  private void addEntry(long transactionId, int databaseIndex, long entry) {
    int slotIndex = getSlotIndex(transactionId);
    Page page = pages.computeIfAbsent(getPageKey(transactionId), _ -> new Page());
    while (!page.slots.compareAndSet(slotIndex, 0, entry)) {
      if (page.slots.get(slotIndex) >>> TIME_BITS == databaseIndex + 1L) {
        long previous = page.slots.getAndAccumulate(slotIndex, entry, Math::min);
        duplicates.add(new Duplicate(databaseIndex, getTimeUs(Math.max(previous, entry))));
        return;
      }
      page = page.getOrCreateNext();
    }
  }

  private long getTimeUs(long slot) {
    return baseTimeUs.get() + (slot & TIME_MASK);
  }

  private static long getPageKey(long transactionId) {
    return HashCommon.mix(transactionId >>> PAGE_BITS);
  }

  private static int getSlotIndex(long transactionId) {
    return (int) transactionId & (PAGE_SIZE - 1);
  }
}
