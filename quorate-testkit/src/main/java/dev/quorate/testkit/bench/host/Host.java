package dev.quorate.testkit.bench.host;

import dev.quorate.server.config.Address;
import dev.quorate.testkit.bench.worker.LoadControl;
import dev.quorate.testkit.bench.worker.RunSpec;
import dev.quorate.testkit.check.CheckResult;
import dev.quorate.testkit.fault.FaultStage;
import java.util.List;
import java.util.Map;

/**
 * The steps of a benchmark on one machine, roughly in order. The machine derives its processes and
 * faults from its own copy of the workload and the address file; the controller only says when.
 */
public interface Host extends LoadControl {
  /** Deletes the files of an earlier run. Fails unless the machine has the same spec and plan. */
  void prepareRun(RunSpec controllerSpec, HostPlan controllerPlan);

  long getTimeUs();

  HostState getState();

  /** Starts this machine's coordinators, unless they have been started. */
  void startCoordinators(boolean isFounding);

  void createDatabases();

  /**
   * Starts the service and load processes, and returns the addresses of the instances by index.
   *
   * @param clockOffsetUs the controller's time minus this machine's
   */
  Map<Integer, Address> startWorkers(long clockOffsetUs);

  /**
   * Updates the offset of {@link #startWorkers} in the running processes, without waiting for them.
   */
  void setClockOffsetUs(long clockOffsetUs);

  void applyNodeFault(int faultIndex, FaultStage stage, int nodeId);

  /** Returns the new addresses of the instances that the step restarted. */
  Map<Integer, Address> applyInstanceFault(
      int faultIndex, FaultStage stage, List<Integer> instanceIndexes);

  void flushDeliveries();

  /** Exports the databases, and checks the initiators' records of this machine. */
  CheckResult checkInitiators();

  /** Checks this machine's databases. It needs their branch files from every load machine. */
  CheckResult checkDatabases();

  List<String> listHistoryFiles();

  /** Returns the next bytes of a history file; none at its end. */
  byte[] readHistoryFile(String name, long offset);

  void appendHistoryFile(String name, byte[] content);

  /** Ends the run on this machine, whose command then exits with {@code exitCode}. */
  void finishRun(int exitCode);
}
