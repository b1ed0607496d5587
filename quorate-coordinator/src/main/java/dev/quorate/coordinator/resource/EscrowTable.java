package dev.quorate.coordinator.resource;

import dev.quorate.coordinator.command.Amount;
import dev.quorate.protocol.EscrowUnits;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * The sums of the debits and of the credits that are held for each counter of one resource (C1).
 * Amounts conflict with nothing. A participant compares their <b>margin</b> with the counter's
 * distance from its bounds. See journal/decisions/hot-rows/escrow.md.
 */
public final class EscrowTable {
  /** Leaves room for the amounts of one log entry, so that no snapshot needs the last sequence. */
  private static final int SEQUENCE_SHIFT = 20;

  private final Long2ObjectOpenHashMap<Counter> counters = new Long2ObjectOpenHashMap<>();
  private final LongSet holderIds = new LongOpenHashSet();
  private long lastSequence;
  private long amountCount;

  /** An exact sum of values that are not negative. */
  private static final class Sum {
    private long high;
    private long low;

    void addValue(long value, int sign) {
      high += sign * (value >>> Integer.SIZE);
      low += sign * (value & 0xFFFF_FFFFL);
    }

    long getSaturatedValue() {
      return high > Integer.MAX_VALUE ? Long.MAX_VALUE : addSaturated(high << Integer.SIZE, low);
    }
  }

  private static final class Counter {
    final Long2ObjectLinkedOpenHashMap<HeldAmount> amounts = new Long2ObjectLinkedOpenHashMap<>(1);
    final Sum debits = new Sum();
    final Sum credits = new Sum();
    int rangeCount;

    void updateSums(Amount amount, int sign) {
      rangeCount += amount.hasRange() ? sign : 0;
      debits.addValue(amount.debit(), sign);
      credits.addValue(amount.credit(), sign);
    }
  }

  /** Returns whether {@code transactionId} holds any amount. */
  boolean isHolder(long transactionId) {
    return holderIds.contains(transactionId);
  }

  boolean holdsAll(long transactionId, List<Amount> amounts) {
    return amounts.isEmpty() || amounts.stream().allMatch(amount -> isHeld(transactionId, amount));
  }

  /** Grants {@code amounts} in the log entry {@code index}, and returns those that are new. */
  HeldAmount[] grantAmounts(long transactionId, List<Amount> amounts, long index) {
    if (amounts.isEmpty()) {
      return HeldAmount.NONE;
    }
    List<HeldAmount> granted = new ArrayList<>(amounts.size());
    for (Amount amount : amounts) {
      if (!isHeld(transactionId, amount)) {
        long sequence = Math.max(lastSequence + 1, index << SEQUENCE_SHIFT);
        granted.add(new HeldAmount(transactionId, sequence, amount));
        addAmount(granted.getLast());
      }
    }
    return granted.toArray(HeldAmount.NONE);
  }

  void addAmount(HeldAmount held) {
    Counter counter = counters.computeIfAbsent(held.amount().key(), _ -> new Counter());
    counter.amounts.put(computeId(held.transactionId(), held.amount()), held);
    counter.updateSums(held.amount(), 1);
    holderIds.add(held.transactionId());
    lastSequence = Math.max(lastSequence, held.sequence());
    amountCount++;
  }

  /** {@code amounts} are all those of one transaction. */
  void releaseAmounts(HeldAmount[] amounts) {
    for (HeldAmount held : amounts) {
      Counter counter = counters.get(held.amount().key());
      counter.amounts.remove(computeId(held.transactionId(), held.amount()));
      counter.updateSums(held.amount(), -1);
      if (counter.amounts.isEmpty()) {
        counters.remove(held.amount().key());
      }
      holderIds.remove(held.transactionId());
      amountCount--;
    }
  }

  /**
   * Returns the margin of each of {@code amounts}, or nothing if all are 0. Those that are not held
   * count as if they were.
   *
   * @param omitsLaterAmounts whether to omit the amounts that follow all of this transaction's
   */
  public LongList computeMargins(
      long transactionId, List<Amount> amounts, boolean omitsLaterAmounts) {
    if (amounts.size() == 1) {
      long margin =
          computeMargin(transactionId, amounts.getFirst().key(), amounts, omitsLaterAmounts);
      return margin == 0 ? LongList.of() : LongList.of(margin);
    }
    Long2ObjectOpenHashMap<List<Amount>> amountsByKey = new Long2ObjectOpenHashMap<>();
    amounts.forEach(
        each -> amountsByKey.computeIfAbsent(each.key(), _ -> new ArrayList<>()).add(each));
    Long2LongMap marginsByKey = new Long2LongOpenHashMap();
    for (long key : amountsByKey.keySet()) {
      marginsByKey.put(
          key, computeMargin(transactionId, key, amountsByKey.get(key), omitsLaterAmounts));
    }
    LongList margins =
        LongArrayList.toList(amounts.stream().mapToLong(each -> marginsByKey.get(each.key())));
    return margins.longStream().allMatch(margin -> margin == 0) ? LongList.of() : margins;
  }

  /** A margin with the intersection of its amounts' ranges, as from format version 5 on. */
  public record Margin(long sum, long minValue, long maxValue) {}

  /**
   * Completes {@code sum}, which {@link #computeMargins} has returned for the counter {@code key}
   * with the same other arguments. Only ranges and large amounts need a pass over the holders.
   */
  public Margin completeMargin(
      long sum, long transactionId, long key, List<Amount> requested, boolean omitsLaterAmounts) {
    Counter counter = counters.get(key);
    boolean isLarge = sum > EscrowUnits.MAX_EXACT_COUNT;
    if (sum == 0 || (!isLarge && counter.rangeCount == 0)) {
      return new Margin(sum, Long.MIN_VALUE, Long.MAX_VALUE);
    }
    List<Amount> own = requested.stream().filter(amount -> amount.key() == key).toList();
    List<Amount> amounts = new ArrayList<>();
    (omitsLaterAmounts && holdsAll(transactionId, own)
            ? listEarlierAmounts(transactionId, key)
            : counter.amounts.values())
        .forEach(held -> amounts.add(held.amount()));
    own.stream().filter(amount -> !isHeld(transactionId, amount)).forEach(amounts::add);
    BigInteger unitCount = BigInteger.ZERO;
    long minValue = Long.MIN_VALUE;
    long maxValue = Long.MAX_VALUE;
    for (Amount amount : amounts) {
      minValue = Math.max(minValue, amount.minValue());
      maxValue = Math.min(maxValue, amount.maxValue());
      if (isLarge) {
        unitCount =
            unitCount
                .add(EscrowUnits.decodeCount(amount.debit()))
                .add(EscrowUnits.decodeCount(amount.credit()));
      }
    }
    return new Margin(isLarge ? EscrowUnits.encodeCount(unitCount) : sum, minValue, maxValue);
  }

  /**
   * Returns the latest {@code maxCount} transactions with an amount of {@code key} that was granted
   * before one of {@code transactionId}, and is opposite to one. Their waits form no cycle unless a
   * transaction has several amounts.
   */
  public LongSet findEarlierHolders(long transactionId, long key, int maxCount) {
    LongSet earlierIds = new LongOpenHashSet();
    List<HeldAmount> amounts = listEarlierAmounts(transactionId, key);
    boolean hasDebit = false;
    boolean hasCredit = false;
    for (HeldAmount held : amounts) {
      hasDebit |= held.transactionId() == transactionId && held.amount().debit() > 0;
      hasCredit |= held.transactionId() == transactionId && held.amount().credit() > 0;
    }
    for (HeldAmount held : amounts.reversed()) {
      if (earlierIds.size() < maxCount
          && held.transactionId() != transactionId
          && ((hasDebit && held.amount().credit() > 0)
              || (hasCredit && held.amount().debit() > 0))) {
        earlierIds.add(held.transactionId());
      }
    }
    return earlierIds;
  }

  long estimateSizeBytes() {
    return amountCount == 0
        ? 0
        : HeapSizes.ESCROW_COUNTER * counters.size() + HeapSizes.HELD_AMOUNT * amountCount;
  }

  private long computeMargin(
      long transactionId, long key, List<Amount> requested, boolean omitsLaterAmounts) {
    Counter counter = counters.get(key);
    if (counter == null) {
      return 0;
    }
    Collection<HeldAmount> amounts = counter.amounts.values();
    Counter sums = counter;
    if (omitsLaterAmounts && holdsAll(transactionId, requested)) {
      amounts = listEarlierAmounts(transactionId, key);
      sums = new Counter();
      for (HeldAmount held : amounts) {
        sums.updateSums(held.amount(), 1);
      }
    }
    long debit = sums.debits.getSaturatedValue();
    long credit = sums.credits.getSaturatedValue();
    for (Amount amount : requested) {
      if (!counter.amounts.containsKey(computeId(transactionId, amount))) {
        debit = addSaturated(debit, amount.debit());
        credit = addSaturated(credit, amount.credit());
      }
    }
    return debit == 0 || credit == 0 || !hasOtherHolder(amounts, transactionId)
        ? 0
        : addSaturated(debit, credit);
  }

  private static boolean hasOtherHolder(Collection<HeldAmount> amounts, long transactionId) {
    for (HeldAmount held : amounts) {
      if (held.transactionId() != transactionId) {
        return true;
      }
    }
    return false;
  }

  /**
   * Returns the amounts of {@code key} up to the last one of {@code transactionId}, in the order of
   * their grants unless a snapshot has restored them.
   */
  private List<HeldAmount> listEarlierAmounts(long transactionId, long key) {
    Counter counter = counters.get(key);
    Collection<HeldAmount> amounts = counter == null ? List.of() : counter.amounts.values();
    long endSequence =
        amounts.stream()
            .filter(held -> held.transactionId() == transactionId)
            .mapToLong(HeldAmount::sequence)
            .max()
            .orElse(0);
    return amounts.stream().filter(held -> held.sequence() <= endSequence).toList();
  }

  private boolean isHeld(long transactionId, Amount amount) {
    return counters.get(amount.key()) instanceof Counter counter
        && counter.amounts.containsKey(computeId(transactionId, amount));
  }

  private static long computeId(long transactionId, Amount amount) {
    return HashCommon.murmurHash3(transactionId) + amount.id();
  }

  private static long addSaturated(long left, long right) {
    return left + right < 0 ? Long.MAX_VALUE : left + right;
  }
}
