package dev.quorate.server.admin;

import dev.quorate.coordinator.GroupInspector.Outcome;
import dev.quorate.coordinator.GroupInspector.ParticipationView;
import dev.quorate.coordinator.GroupInspector.TransactionView;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What groups know about one transaction.
 *
 * @param outcome null from any but the home group
 * @param transaction null once the home group keeps only the outcome
 * @param participations the resources in which it has locks, waits or a pending order
 * @param diagnosis null unless it rolled back or was slow, and the nodes still remember that
 */
public record TransactionReport(
    long transactionId,
    @Nullable Outcome outcome,
    @Nullable TransactionView transaction,
    List<ParticipationView> participations,
    @Nullable TransactionDiagnosis diagnosis) {

  /** Explains why a finished or unknown transaction has no diagnosis. */
  public @Nullable String getNotice() {
    if (outcome == null || diagnosis != null) {
      return null;
    }
    return switch (outcome) {
      case UNDECIDED -> null;
      case COMMITTED -> "It took under 1 s, or the nodes no longer have its details.";
      case ROLLED_BACK -> "The nodes no longer have its details.";
      case EXPIRED -> "It is older than the outcome retention, or a forced recovery has lost it.";
      case NOT_ISSUED -> "This cluster never issued the id, unless a forced recovery has lost it.";
    };
  }

  TransactionReport withDiagnosis(TransactionDiagnosis value) {
    return new TransactionReport(transactionId, outcome, transaction, participations, value);
  }

  /** Combines the reports of two different groups. */
  TransactionReport merge(TransactionReport other) {
    TransactionReport home = outcome == null ? other : this;
    return new TransactionReport(
        transactionId,
        home.outcome,
        home.transaction,
        Stream.concat(participations.stream(), other.participations.stream()).toList(),
        diagnosis);
  }
}
