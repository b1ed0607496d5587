package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupInspector.ParticipationView;
import dev.quorate.coordinator.GroupInspector.TransactionView;
import dev.quorate.protocol.wire.Status;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What groups know about one transaction.
 *
 * @param outcome COMMITTED, ROLLED_BACK, UNDECIDED or EXPIRED; null from any but the home group
 * @param transaction null once the home group keeps only the outcome
 * @param participations the resources in which it holds or awaits locks
 */
public record TransactionReport(
    long transactionId,
    @Nullable Status outcome,
    @Nullable TransactionView transaction,
    List<ParticipationView> participations) {

  /** Combines the reports of two different groups. */
  TransactionReport merge(TransactionReport other) {
    TransactionReport home = outcome == null ? other : this;
    return new TransactionReport(
        transactionId,
        home.outcome,
        home.transaction,
        Stream.concat(participations.stream(), other.participations.stream()).toList());
  }
}
