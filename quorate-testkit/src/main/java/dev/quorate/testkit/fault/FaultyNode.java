package dev.quorate.testkit.fault;

import dev.quorate.testkit.cluster.CoordinatorControl;
import dev.quorate.testkit.cluster.CoordinatorProcess;
import dev.quorate.testkit.cluster.Directories;
import dev.quorate.testkit.cluster.ManagedProcess;
import dev.quorate.testkit.fault.inprocess.NetworkFault;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.workload.Fault;
import dev.quorate.testkit.workload.FaultKind;
import dev.quorate.testkit.workload.FaultTarget;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Applies faults to one coordinator process. Its state is derived from the set of active faults, so
 * faults may overlap and end in any order.
 */
public final class FaultyNode {
  private static final double RESET_SHARE = 0.1;

  private final CoordinatorProcess node;
  private final ManagedProcess<CoordinatorControl> process;
  private final Catalog catalog;
  private final Random random;
  private final List<Fault> activeFaults = new ArrayList<>();
  private Liveness liveness = Liveness.RUNNING;
  private long clockOffsetMs;

  public FaultyNode(CoordinatorProcess node, Catalog catalog) {
    this.node = node;
    this.catalog = catalog;
    process = node.getProcess();
    random = new Random(catalog.getWorkload().seed() + node.getConfig().nodeId());
  }

  /** Returns the wrappers that {@code faults} need. */
  public static CoordinatorControl.Wrappers selectWrappers(List<Fault> faults) {
    return new CoordinatorControl.Wrappers(
        faults.stream()
            .anyMatch(
                fault ->
                    fault.kind() == FaultKind.POWER_LOSS
                        || fault.kind() == FaultKind.MACHINE_LOSS
                        || fault.kind() == FaultKind.SLOW_FSYNC),
        faults.stream()
            .anyMatch(
                fault ->
                    fault.kind() == FaultKind.RESET_CONNECTIONS
                        || fault.kind() == FaultKind.SLOW_UPLINK
                        || getNetworkFault(fault) != NetworkFault.NONE));
  }

  static NetworkFault getNetworkFault(Fault fault) {
    return switch (fault.kind()) {
      case UNREACHABLE, POWER_LOSS, MACHINE_LOSS -> NetworkFault.ALL;
      case PARTITION_FROM_PEERS -> NetworkFault.PEERS;
      case DROP_INBOUND -> NetworkFault.INBOUND_FROM_PEERS;
      default -> NetworkFault.NONE;
    };
  }

  public CoordinatorProcess getNode() {
    return node;
  }

  public synchronized void applyFault(Fault fault, FaultStage stage) {
    switch (stage) {
      case PREPARE -> Directories.copyTree(getDataDirectory(), getBackupDirectory(fault));
      case INJECT -> {
        activeFaults.add(fault);
        reconcileProcess();
      }
      case REPEAT -> {
        if (liveness == Liveness.RUNNING) {
          process
              .getControl()
              .resetClientConnections(RESET_SHARE, listClientNames(fault), random.nextLong());
        }
      }
      case RESTORE -> {
        replaceDisk(fault);
        activeFaults.remove(fault);
        reconcileProcess();
      }
    }
  }

  private void reconcileProcess() {
    Liveness previous = liveness;
    liveness = Liveness.computeForNode(activeFaults);
    if (liveness == Liveness.KILLED) {
      process.killProcess();
      return;
    }
    if (previous.needsRestart() && liveness.needsRestart()) {
      return;
    }
    if (previous.needsRestart()) {
      clockOffsetMs = 0;
      node.restartNode();
    } else if (previous == Liveness.PAUSED && liveness == Liveness.PAUSED) {
      return;
    } else if (previous == Liveness.PAUSED) {
      process.setPaused(false);
    }
    if (liveness == Liveness.POWERLESS) {
      process.getControl().losePower();
    } else if (liveness == Liveness.RUNNING) {
      applySettings();
    }
    if (liveness != Liveness.RUNNING) {
      process.setPaused(true);
    }
  }

  private void applySettings() {
    CoordinatorControl control = process.getControl();
    control.setNetworkFault(
        activeFaults.stream()
            .map(FaultyNode::getNetworkFault)
            .max(Comparator.naturalOrder())
            .orElse(NetworkFault.NONE));
    control.setFsyncDelayMs(sumDelaysMs(FaultKind.SLOW_FSYNC));
    control.setUplinkDelayMs(sumDelaysMs(FaultKind.SLOW_UPLINK));
    long newOffsetMs = activeFaults.stream().mapToLong(Fault::offsetMs).sum();
    if (newOffsetMs != clockOffsetMs) {
      control.stepClock(newOffsetMs);
      clockOffsetMs = newOffsetMs;
    }
  }

  private long sumDelaysMs(FaultKind kind) {
    return activeFaults.stream()
        .filter(fault -> fault.kind() == kind)
        .mapToLong(Fault::delayMs)
        .sum();
  }

  private void replaceDisk(Fault fault) {
    if (fault.kind() == FaultKind.EMPTY_DISK || fault.kind() == FaultKind.OLD_DISK) {
      Directories.deleteTree(getDataDirectory());
    }
    if (fault.kind() == FaultKind.OLD_DISK) {
      Directories.copyTree(getBackupDirectory(fault), getDataDirectory());
      Directories.deleteTree(getBackupDirectory(fault));
    }
  }

  private Set<String> listClientNames(Fault fault) {
    return fault.target() instanceof FaultTarget.ServiceTarget target
        ? target.listInstanceIndexes().stream()
            .map(index -> catalog.getInstance(target.service(), index).formatName())
            .collect(Collectors.toSet())
        : Set.of();
  }

  private Path getDataDirectory() {
    return node.getConfig().dataDirectory();
  }

  private Path getBackupDirectory(Fault fault) {
    return getDataDirectory()
        .resolveSibling(getDataDirectory().getFileName() + "-backup-" + fault.index());
  }
}
