package dev.quorate.testkit.simulation.invariant;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** No transaction whose write a valid read has seen rolls back, before or after the reply (V5). */
final class ValidReadsSeeNoUndoneWrite implements Invariant {
  private final Set<Long> rolledBackIds = new HashSet<>();
  private final Map<Long, Observation.ReadValidated> readsByWriterId = new HashMap<>();
  private final LostTransactions lostTransactions;

  ValidReadsSeeNoUndoneWrite(LostTransactions lostTransactions) {
    this.lostTransactions = lostTransactions;
  }

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    if (observation instanceof Observation.ReadValidated read) {
      for (long writerId : read.writerIds()) {
        readsByWriterId.put(writerId, read);
        checkWriter(writerId);
      }
    } else if (observation instanceof Observation.OutcomeShown shown && !shown.isCommitted()) {
      rolledBackIds.add(shown.transactionId());
      checkWriter(shown.transactionId());
    }
  }

  private void checkWriter(long writerId) {
    if (rolledBackIds.contains(writerId)
        && !lostTransactions.mayLackEntry(writerId)
        && readsByWriterId.get(writerId) instanceof Observation.ReadValidated read) {
      throw createViolation("%s, but transaction %d rolled back", read, writerId);
    }
  }
}
