package dev.quorate.testkit.simulation.invariant;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A row with an unsettled change admits a conflicting change of another transaction, or is found
 * unlocked, only if the first transaction has committed and has no credit left to apply (R1, R4).
 */
final class LocksExclude implements Invariant {
  private record Holder(long transactionId, Change change, long timeNanos) {}

  private final History history;
  private final Map<Row, List<Holder>> holdersByRow = new LinkedHashMap<>();

  LocksExclude(History history) {
    this.history = history;
  }

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    switch (observation) {
      case Observation.LocallyCommitted commit ->
          commit.changes().forEach(change -> addHolder(commit.transactionId(), change, nowNanos));
      case Observation.LocalCommitLost loss ->
          loss.commit().changes().forEach(change -> getHolders(change.row()).removeLast());
      case Observation.FoundUnlocked(Row row, long requestNanos) -> {
        for (Holder holder : getHolders(row)) {
          if (holder.timeNanos() < requestNanos) {
            requireReleased(holder, "a lock check of " + row);
          }
        }
      }
      case Observation.CreditsApplied(long transactionId, Row row) ->
          getHolders(row)
              .removeIf(holder -> holder.transactionId() == transactionId && isCredit(holder));
      case Observation.Settled settled ->
          holdersByRow.forEach(
              (row, holders) -> {
                if (row.database().equals(settled.database())) {
                  holders.removeIf(holder -> holder.transactionId() == settled.transactionId());
                }
              });
      default -> {}
    }
  }

  private void addHolder(long transactionId, Change change, long nowNanos) {
    List<Holder> holders = getHolders(change.row());
    for (Holder holder : holders) {
      if (holder.transactionId() != transactionId
          && !history.getLostTransactions().mayLackEntry(transactionId)
          && (change.isExclusive() || holder.change().isExclusive())) {
        requireReleased(holder, "the change of " + change.row() + " by " + transactionId);
      }
    }
    holders.add(new Holder(transactionId, change, nowNanos));
  }

  private void requireReleased(Holder holder, String source) {
    if (history.getLostTransactions().mayLackEntry(holder.transactionId())) {
      return;
    } else if (isCredit(holder)) {
      throw createViolation("%s passed the pending credit of %s", source, holder);
    }
    history.recordObservation(new Observation.OutcomeShown(holder.transactionId(), true, source));
  }

  private List<Holder> getHolders(Row row) {
    return holdersByRow.computeIfAbsent(row, absent -> new ArrayList<>());
  }

  private static boolean isCredit(Holder holder) {
    return holder.change().kind() == Change.Kind.CREDIT;
  }
}
