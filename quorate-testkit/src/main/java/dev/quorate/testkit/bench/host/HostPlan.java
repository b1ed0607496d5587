package dev.quorate.testkit.bench.host;

import java.util.List;

/**
 * What one machine runs.
 *
 * @param name the host name or address at which the others reach it
 * @param databaseIndexes these databases and all their instances run here
 * @param loadWorkerIndex negative if the machine generates no load
 */
public record HostPlan(
    String name,
    List<Integer> nodeIds,
    List<Integer> databaseIndexes,
    int loadWorkerIndex,
    int loadWorkerCount) {

  public boolean hasLoadWorker() {
    return loadWorkerIndex >= 0;
  }

  /** Returns whether it holds records. Otherwise the run survives its loss. */
  public boolean hasWorkers() {
    return hasLoadWorker() || !databaseIndexes.isEmpty();
  }
}
