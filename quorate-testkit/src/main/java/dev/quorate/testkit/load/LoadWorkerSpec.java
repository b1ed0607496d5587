package dev.quorate.testkit.load;

import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.workload.DatabasePartition;

/**
 * One load worker's share of a run. All workers of a run have the same two counts.
 *
 * @param generatorCount arrival threads in each worker; one sustains about 100,000 arrivals/s
 * @param partition the databases that its transactions use
 */
public record LoadWorkerSpec(
    int workerIndex,
    int workerCount,
    int generatorCount,
    DatabasePartition partition,
    ParticipantSettings participants) {
  public LoadWorkerSpec {
    if (workerIndex < 0 || workerIndex >= workerCount || generatorCount < 1) {
      throw new IllegalArgumentException(
          "Expected 0 <= workerIndex < workerCount and generatorCount >= 1, found %d, %d and %d"
              .formatted(workerIndex, workerCount, generatorCount));
    }
  }
}
