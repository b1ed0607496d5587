package dev.quorate.testkit.fault;

import dev.quorate.testkit.workload.Fault;
import java.util.List;

/**
 * Carries the steps of a fault to the machines that run its targets. Each call blocks until done.
 */
public interface FaultActuator {
  void applyToNode(Fault fault, FaultStage stage, int nodeId);

  /** Takes the indexes of {@link dev.quorate.testkit.history.Catalog}. */
  void applyToInstances(Fault fault, FaultStage stage, List<Integer> instanceIndexes);
}
