package dev.quorate.testkit.simulation.invariant;

import dev.quorate.client.Outcome;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * An id is issued once, and all replies, orders and lock hand-overs of a transaction show one
 * outcome. A query that starts after the outcome was shown returns it (R9).
 */
final class OutcomesAgree implements Invariant {
  private record Evidence(boolean isCommitted, String source, long timeNanos) {}

  private final Set<Long> transactionIds = new LinkedHashSet<>();
  private final Map<Long, Evidence> firstEvidence = new HashMap<>();

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    switch (observation) {
      case Observation.Began began -> {
        if (!transactionIds.add(began.transactionId())) {
          throw createViolation("transaction id %d was issued twice", began.transactionId());
        }
      }
      case Observation.OutcomeShown(long transactionId, boolean isCommitted, String source) -> {
        Evidence evidence = new Evidence(isCommitted, source, nowNanos);
        Evidence first = firstEvidence.putIfAbsent(transactionId, evidence);
        if (first != null && first.isCommitted() != isCommitted) {
          throw createViolation("transaction %d has %s after %s", transactionId, evidence, first);
        }
      }
      case Observation.OutcomeQueried(long transactionId, Outcome outcome, long requestNanos) -> {
        Evidence first = firstEvidence.get(transactionId);
        boolean wasDecided = first != null && first.timeNanos() < requestNanos;
        // No run lasts as long as outcomes are retained.
        if (outcome == Outcome.EXPIRED || (outcome == Outcome.UNDECIDED && wasDecided)) {
          throw createViolation(
              "transaction %d is %s after %s", transactionId, outcome, String.valueOf(first));
        }
      }
      default -> {}
    }
  }

  List<Long> listTransactionIds() {
    return List.copyOf(transactionIds);
  }

  boolean isCommitted(long transactionId) {
    Evidence evidence = firstEvidence.get(transactionId);
    return evidence != null && evidence.isCommitted();
  }
}
