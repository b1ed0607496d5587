package dev.quorate.testkit.simulation.invariant;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.Map;

/**
 * A transaction rolls back if its commit request or one of its local commits follows the timeout,
 * whichever leaders and clocks it has outlived (R12).
 */
final class CommitPrecedesDeadline implements Invariant {
  /** Covers the drift of the simulated clocks and rounding to milliseconds. */
  private static final int TOLERANCE_MS = 5;

  private final Map<Long, Long> deadlinesNanos = new HashMap<>();
  private final Map<Long, Long> lastStepsNanos = new HashMap<>();

  @Override
  public void checkObservation(Observation observation, long nowNanos) {
    switch (observation) {
      case Observation.Began(long transactionId, int timeoutMs) ->
          deadlinesNanos.put(transactionId, nowNanos + MILLISECONDS.toNanos(timeoutMs));
      case Observation.CommitRequested request ->
          lastStepsNanos.put(request.transactionId(), nowNanos);
      case Observation.LocallyCommitted commit ->
          lastStepsNanos.put(commit.transactionId(), nowNanos);
      case Observation.OutcomeShown shown when shown.isCommitted() -> {
        long excessNanos =
            lastStepsNanos.getOrDefault(shown.transactionId(), 0L)
                - deadlinesNanos.getOrDefault(shown.transactionId(), 0L);
        if (excessNanos > MILLISECONDS.toNanos(TOLERANCE_MS)) {
          throw createViolation("%s was active %.1f ms past its timeout", shown, excessNanos / 1e6);
        }
      }
      default -> {}
    }
  }
}
