package dev.quorate.coordinator.leader.lock;

import dev.quorate.coordinator.command.Amount;
import dev.quorate.coordinator.leader.context.LeaderContext;
import dev.quorate.protocol.FormatVersions;
import dev.quorate.protocol.wire.AcquireRequest;
import dev.quorate.protocol.wire.EscrowAmount;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Converts the amounts of a request. */
final class EscrowAmounts {
  private EscrowAmounts() {}

  /** A node of release 0.3 could not replay them. */
  static List<Amount> listLoggedAmounts(LeaderContext context, AcquireRequest acquire) {
    return context.proposals.getFormatVersion() < FormatVersions.V4
        ? List.of()
        : convertAmounts(acquire.getAmountsList());
  }

  static List<Amount> convertAmounts(List<EscrowAmount> messages) {
    if (messages.isEmpty()) {
      return List.of();
    }
    List<Amount> amounts = new ArrayList<>(messages.size());
    for (EscrowAmount each : messages) {
      amounts.add(
          new Amount(
              each.getId(),
              each.getKey(),
              saturateValue(each.getDebit()),
              saturateValue(each.getCredit())));
    }
    return Collections.unmodifiableList(amounts);
  }

  private static long saturateValue(long unsigned) {
    return unsigned < 0 ? Long.MAX_VALUE : unsigned;
  }
}
