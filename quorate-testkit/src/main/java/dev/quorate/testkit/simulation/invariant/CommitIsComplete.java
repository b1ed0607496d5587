package dev.quorate.testkit.simulation.invariant;

import java.util.HashMap;
import java.util.Map;

/** A transaction commits only on request, and only after all its branches succeeded (R2). */
final class CommitIsComplete implements Invariant {
  private final Map<Long, Integer> requiredCounts = new HashMap<>();
  private final Map<Long, Integer> succeededCounts = new HashMap<>();

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    switch (observation) {
      case Observation.CommitRequested request ->
          requiredCounts.put(request.transactionId(), request.requiredBranchCount());
      case Observation.RequiredBranchSucceeded branch ->
          succeededCounts.merge(branch.transactionId(), 1, Integer::sum);
      case Observation.OutcomeShown shown when shown.isCommitted() -> {
        Integer requiredCount = requiredCounts.get(shown.transactionId());
        int succeededCount = succeededCounts.getOrDefault(shown.transactionId(), 0);
        if (requiredCount == null) {
          throw createViolation("%s precedes any commit request", shown);
        }
        if (succeededCount < requiredCount) {
          throw createViolation(
              "%s, but %d of %d branches succeeded", shown, succeededCount, requiredCount);
        }
      }
      default -> {}
    }
  }
}
