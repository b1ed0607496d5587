package dev.quorate.testkit.fault;

import dev.quorate.testkit.workload.Fault;
import dev.quorate.testkit.workload.FaultKind;
import dev.quorate.testkit.workload.FaultTarget;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * The combined effect of the active faults on one service instance.
 *
 * @param serverLiveness the state of its database's server, if the database has one
 */
public record InstanceState(
    int instanceIndex,
    Liveness liveness,
    Liveness serverLiveness,
    boolean isPhaseTwoBlocked,
    boolean isDatabaseUnreachable,
    long commitDelayMs,
    long clockOffsetMs) {

  /**
   * Combines {@code faults}. An embedded database runs inside its instances, so without {@code
   * hasDatabaseServer} a fault of the database's process hits them.
   */
  public static InstanceState computeState(
      int instanceIndex, Collection<Fault> faults, boolean hasDatabaseServer) {
    List<Fault> serverFaults =
        faults.stream()
            .filter(
                fault ->
                    hasDatabaseServer
                        && fault.target() instanceof FaultTarget.Database
                        && fault.kind() != FaultKind.ROLLING_RESTART)
            .toList();
    return new InstanceState(
        instanceIndex,
        computeLiveness(faults.stream().filter(fault -> !serverFaults.contains(fault)).toList()),
        computeLiveness(serverFaults),
        faults.stream().anyMatch(InstanceState::blocksPhaseTwo),
        faults.stream().anyMatch(InstanceState::disconnectsDatabase),
        faults.stream().mapToLong(Fault::delayMs).sum(),
        faults.stream().mapToLong(Fault::offsetMs).sum());
  }

  static boolean blocksPhaseTwo(Fault fault) {
    return fault.kind() == FaultKind.BLOCK_PHASE_TWO || fault.kind() == FaultKind.KILL_WITH_BACKLOG;
  }

  private static boolean disconnectsDatabase(Fault fault) {
    return fault.kind() == FaultKind.UNREACHABLE && fault.target() instanceof FaultTarget.Database;
  }

  /** To its callers and its coordinators, an instance that drops all traffic is a paused one. */
  private static Liveness computeLiveness(List<Fault> faults) {
    return faults.stream()
        .map(
            fault ->
                switch (fault.kind()) {
                  case KILL, ROLLING_RESTART -> Liveness.KILLED;
                  case POWER_LOSS -> Liveness.POWERLESS;
                  case PAUSE -> Liveness.PAUSED;
                  case UNREACHABLE ->
                      disconnectsDatabase(fault) ? Liveness.RUNNING : Liveness.PAUSED;
                  default -> Liveness.RUNNING;
                })
        .max(Comparator.naturalOrder())
        .orElse(Liveness.RUNNING);
  }
}
