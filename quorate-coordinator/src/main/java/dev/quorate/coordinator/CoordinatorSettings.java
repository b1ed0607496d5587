package dev.quorate.coordinator;

import java.time.Duration;

/**
 * Limits that a leader applies to what it appends. Replicas may differ in them without diverging.
 *
 * @param outcomeRetention how long the outcome of a settled transaction can be queried
 * @param maxBacklogCount phase-two orders of one resource, past which its new branches are refused
 * @param maxOpenTransactionCount undecided transactions of one group, past which begin is refused
 */
public record CoordinatorSettings(
    Duration outcomeRetention, long maxBacklogCount, int maxOpenTransactionCount) {
  public static final CoordinatorSettings DEFAULTS =
      new CoordinatorSettings(Duration.ofHours(1), 10_000_000, 250_000);

  public CoordinatorSettings {
    if (outcomeRetention.toMillis() < 1 || maxBacklogCount < 1 || maxOpenTransactionCount < 1) {
      throw new IllegalArgumentException(
          "outcomeRetention (%s), maxBacklogCount (%d) and maxOpenTransactionCount (%d) must be positive"
              .formatted(outcomeRetention, maxBacklogCount, maxOpenTransactionCount));
    }
  }
}
