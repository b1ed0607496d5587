package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.command.Amount;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.coordinator.resource.EscrowTable;
import dev.quorate.coordinator.resource.EscrowTable.Margin;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.EscrowAmount;
import dev.quorate.protocol.wire.Reply;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Converts the amounts of a request. */
final class EscrowAmounts {
  private EscrowAmounts() {}

  /** A node of release 0.3 could not replay them. */
  static List<Amount> listLoggedAmounts(LeaderContext context, AcquireRequest acquire) {
    return context.proposals.getFormatVersion() < FormatVersions.V4
        ? List.of()
        : convertAmounts(context, acquire.getAmountsList());
  }

  static List<Amount> convertAmounts(LeaderContext context, List<EscrowAmount> messages) {
    if (messages.isEmpty()) {
      return List.of();
    }
    List<Amount> amounts = new ArrayList<>(messages.size());
    for (EscrowAmount each : messages) {
      Amount amount =
          new Amount(
              each.getId(),
              each.getKey(),
              saturateValue(each.getDebit()),
              saturateValue(each.getCredit()),
              each.hasMinValue() ? each.getMinValue() : Long.MIN_VALUE,
              each.hasMaxValue() ? each.getMaxValue() : Long.MAX_VALUE);
      amounts.add(amount.hasRange() && !supportsRanges(context) ? removeRange(amount) : amount);
    }
    return Collections.unmodifiableList(amounts);
  }

  /** Adds {@code sums}, the result of {@link EscrowTable#computeMargins}, to {@code reply}. */
  static void addMargins(
      LeaderContext context,
      Reply.Builder reply,
      EscrowTable escrow,
      long transactionId,
      List<Amount> amounts,
      boolean omitsLaterAmounts,
      LongList sums) {
    if (sums.isEmpty() || !supportsRanges(context)) {
      reply.addAllEscrowMargins(sums);
      return;
    }
    List<Margin> margins = new ArrayList<>(sums.size());
    Map<Long, Margin> marginsByKey = new HashMap<>();
    boolean hasRange = false;
    for (int index = 0; index < sums.size(); index++) {
      long sum = sums.getLong(index);
      Margin margin =
          marginsByKey.computeIfAbsent(
              amounts.get(index).key(),
              key -> escrow.completeMargin(sum, transactionId, key, amounts, omitsLaterAmounts));
      margins.add(margin);
      reply.addEscrowMargins(margin.sum());
      hasRange |= margin.minValue() != Long.MIN_VALUE || margin.maxValue() != Long.MAX_VALUE;
    }
    if (hasRange) {
      margins.forEach(
          margin ->
              reply.addEscrowMinValues(margin.minValue()).addEscrowMaxValues(margin.maxValue()));
    }
  }

  private static boolean supportsRanges(LeaderContext context) {
    return context.proposals.getFormatVersion() >= FormatVersions.V5;
  }

  /** An unbounded amount makes the opposite ones wait, which protects any guard. */
  private static Amount removeRange(Amount amount) {
    return new Amount(
        amount.id(),
        amount.key(),
        amount.debit() == 0 ? 0 : Long.MAX_VALUE,
        amount.credit() == 0 ? 0 : Long.MAX_VALUE);
  }

  private static long saturateValue(long unsigned) {
    return unsigned < 0 ? Long.MAX_VALUE : unsigned;
  }
}
