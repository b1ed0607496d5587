package dev.quorate.testkit.simulation.invariant;

import java.util.HashMap;
import java.util.Map;

/** A transaction has one business key, and at most one transaction of a key commits (K1). */
final class KeyCommitsOnce implements Invariant {
  private final Map<Long, String> keysByTransactionId = new HashMap<>();
  private final Map<String, Long> committedIdsByKey = new HashMap<>();
  private final LostTransactions lostTransactions;

  KeyCommitsOnce(LostTransactions lostTransactions) {
    this.lostTransactions = lostTransactions;
  }

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    if (observation instanceof Observation.KeyShown(long transactionId, String key)) {
      String earlierKey = keysByTransactionId.putIfAbsent(transactionId, key);
      if (earlierKey != null && !earlierKey.equals(key)) {
        throw createViolation("transaction %d has %s and %s", transactionId, earlierKey, key);
      }
    } else if (observation instanceof Observation.OutcomeShown shown
        && shown.isCommitted()
        && keysByTransactionId.get(shown.transactionId()) instanceof String key) {
      committedIdsByKey.computeIfPresent(
          key, (_, id) -> lostTransactions.mayLackOutcome(id) ? null : id);
      long committedId = committedIdsByKey.computeIfAbsent(key, _ -> shown.transactionId());
      if (committedId != shown.transactionId()) {
        throw createViolation(
            "%d and %d committed with %s", committedId, shown.transactionId(), key);
      }
    }
  }
}
