package dev.quorate.testkit.bench;

import dev.quorate.server.config.Address;
import dev.quorate.testkit.bench.host.Host;
import dev.quorate.testkit.bench.host.HostPlan;
import dev.quorate.testkit.bench.host.LocalHost;
import dev.quorate.testkit.bench.host.OutputDirectory;
import dev.quorate.testkit.bench.worker.RunSpec;
import dev.quorate.testkit.check.CheckResult;
import dev.quorate.testkit.cluster.ClusterObserver;
import dev.quorate.testkit.cluster.Directories;
import dev.quorate.testkit.cluster.ProcessException;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.fault.FaultActuator;
import dev.quorate.testkit.fault.FaultStage;
import dev.quorate.testkit.history.AcquireRecord;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.DeliveryRecord;
import dev.quorate.testkit.history.TransactionRecord;
import dev.quorate.testkit.workload.Fault;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;

/** All machines of a run. Each step runs on those that it concerns, in parallel. */
record Deployment(List<Machine> machines, Catalog catalog, OutputDirectory output)
    implements FaultActuator {
  private static final Duration HOST_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration ELECTION_TIMEOUT = Duration.ofMinutes(2);

  /** Waits for every machine's command to start, and clears their output directories. */
  void prepareMachines(RunSpec spec) {
    Tasks.runInParallel(
        machines,
        machine -> {
          awaitMachine(machine);
          machine.getHost().prepareRun(spec, machine.getPlan());
        });
  }

  void startProcesses(ClusterObserver observer) {
    CompletableFuture<Void> databaseCreation =
        Tasks.startTask(() -> runOnHosts(HostPlan::hasWorkers, Host::createDatabases));
    runOnHosts(
        plan -> !plan.nodeIds().isEmpty(), host -> host.startCoordinators(/* isFounding= */ true));
    observer.awaitLeaders(ELECTION_TIMEOUT);
    Tasks.awaitTask(databaseCreation);
    Map<Integer, Address> addresses = new ConcurrentHashMap<>();
    Tasks.runInParallel(
        selectMachines(HostPlan::hasWorkers),
        machine ->
            addresses.putAll(machine.getHost().startWorkers(machine.measureClockOffsetUs())));
    publishAddresses(addresses);
  }

  void runOnHosts(Predicate<HostPlan> condition, Consumer<Host> action) {
    Tasks.runInParallel(selectMachines(condition), machine -> action.accept(machine.getHost()));
  }

  List<Machine> selectMachines(Predicate<HostPlan> condition) {
    return machines.stream().filter(machine -> condition.test(machine.getPlan())).toList();
  }

  @Override
  public void applyToNode(Fault fault, FaultStage stage, int nodeId) {
    List<Machine> owners = selectMachines(plan -> plan.nodeIds().contains(nodeId));
    if (owners.isEmpty()) {
      throw new IllegalStateException("node " + nodeId + " was not started by this benchmark");
    }
    owners.getFirst().getHost().applyNodeFault(fault.index(), stage, nodeId);
  }

  @Override
  public void applyToInstances(Fault fault, FaultStage stage, List<Integer> instanceIndexes) {
    Tasks.runInParallel(
        machines,
        machine -> {
          List<Integer> localIndexes =
              instanceIndexes.stream()
                  .filter(
                      index ->
                          machine
                              .getPlan()
                              .databaseIndexes()
                              .contains(catalog.getInstance(index).database().index()))
                  .toList();
          if (!localIndexes.isEmpty()) {
            publishAddresses(
                machine.getHost().applyInstanceFault(fault.index(), stage, localIndexes));
          }
        });
  }

  /**
   * Checks each record on the machine that holds it. Only the branches travel, to their databases.
   */
  CheckResult checkSafety() {
    List<Machine> workerMachines = selectMachines(HostPlan::hasWorkers);
    CheckResult initiatorResult =
        mergeResults(
            Tasks.mapInParallel(workerMachines, machine -> machine.getHost().checkInitiators()));
    Tasks.runInParallel(workerMachines, this::fetchBranchFiles);
    return initiatorResult.merge(
        mergeResults(
            Tasks.mapInParallel(workerMachines, machine -> machine.getHost().checkDatabases())));
  }

  /** Returns a directory with the transactions and deliveries of all machines so far. */
  Path collectHistory() {
    List<Machine> workerMachines = selectMachines(HostPlan::hasWorkers);
    runOnHosts(HostPlan::hasWorkers, Host::flushDeliveries);
    if (workerMachines.size() == 1) {
      return output.getHistoryDirectory();
    }
    Path directory = Directories.createTree(output.getCollectedHistoryDirectory());
    runOnHosts(
        HostPlan::hasWorkers,
        host -> {
          for (String name : host.listHistoryFiles()) {
            if (name.endsWith("." + TransactionRecord.FORMAT.extension())
                || name.endsWith("." + DeliveryRecord.FORMAT.extension())
                || name.endsWith("." + AcquireRecord.FORMAT.extension())) {
              Path copy = directory.resolve(name);
              copyHistoryFile(
                  host,
                  name,
                  copy.toFile().length(),
                  content -> Directories.appendBytes(copy, content));
            }
          }
        });
    return directory;
  }

  /** A machine that is cut off misses this, and ends after its own timeout. */
  void finishRun(int exitCode) {
    runOnHosts(
        _ -> true,
        host -> {
          try {
            host.finishRun(exitCode);
          } catch (ProcessException e) {
            LoggerFactory.getLogger(Deployment.class).warn("{}", e.getMessage());
          }
        });
  }

  private void fetchBranchFiles(Machine target) {
    List<String> prefixes =
        target.getPlan().databaseIndexes().stream()
            .map(index -> catalog.getDatabase(index).name() + "@")
            .toList();
    for (Machine source :
        selectMachines(plan -> plan.hasLoadWorker() && !plan.equals(target.getPlan()))) {
      for (String name : source.getHost().listHistoryFiles()) {
        if (name.endsWith(LocalHost.BRANCH_FILE_SUFFIX)
            && prefixes.stream().anyMatch(name::startsWith)) {
          copyHistoryFile(
              source.getHost(),
              name,
              0,
              content -> target.getHost().appendHistoryFile(name, content));
        }
      }
    }
  }

  private void publishAddresses(Map<Integer, Address> addresses) {
    if (!addresses.isEmpty()) {
      runOnHosts(HostPlan::hasLoadWorker, host -> host.setInstanceAddresses(addresses));
    }
  }

  private static void copyHistoryFile(
      Host source, String name, long startOffset, Consumer<byte[]> sink) {
    long offset = startOffset;
    for (byte[] content = source.readHistoryFile(name, offset);
        content.length > 0;
        content = source.readHistoryFile(name, offset)) {
      sink.accept(content);
      offset += content.length;
    }
  }

  private static CheckResult mergeResults(List<CheckResult> results) {
    return results.stream().reduce(CheckResult.EMPTY, CheckResult::merge);
  }

  private static void awaitMachine(Machine machine) {
    AtomicReference<String> lastFailure = new AtomicReference<>();
    boolean isUp =
        Tasks.waitUntil(
            HOST_TIMEOUT,
            () -> {
              try {
                return machine.getHost().getTimeUs() > 0;
              } catch (ProcessException e) {
                lastFailure.set(String.valueOf(e.getMessage()));
                return false;
              }
            });
    if (!isUp) {
      throw new ProcessException(
          lastFailure.get()
              + "; start the same command there with --host "
              + machine.getPlan().name());
    }
  }
}
