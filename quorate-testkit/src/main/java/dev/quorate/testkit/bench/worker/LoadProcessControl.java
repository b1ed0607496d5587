package dev.quorate.testkit.bench.worker;

import dev.quorate.testkit.load.LoadCounters;

/** What a load process does for its parent. With memory participants it also runs the instances. */
public interface LoadProcessControl extends LoadControl, ParticipantControl {
  /** Returns once all clients are connected. */
  void startWorker(WorkerSpec worker, int workerIndex, int workerCount);

  LoadCounters getCounters();

  /** Memory participants buffer their delivery records; service processes do not. */
  void flushDeliveries();

  /** Writes the content of the memory databases to the history. */
  void exportDatabases();
}
