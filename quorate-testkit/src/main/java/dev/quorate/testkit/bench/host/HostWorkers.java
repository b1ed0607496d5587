package dev.quorate.testkit.bench.host;

import static java.util.Objects.requireNonNull;

import dev.quorate.server.config.Address;
import dev.quorate.testkit.bench.worker.LoadMain;
import dev.quorate.testkit.bench.worker.LoadProcessControl;
import dev.quorate.testkit.bench.worker.ParticipantControl;
import dev.quorate.testkit.bench.worker.ParticipantKind;
import dev.quorate.testkit.cluster.ManagedProcess;
import dev.quorate.testkit.cluster.Tasks;
import dev.quorate.testkit.fault.FaultStage;
import dev.quorate.testkit.fault.InstanceState;
import dev.quorate.testkit.load.LoadCounters;
import dev.quorate.testkit.workload.Fault;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The databases, the service processes and the load process of one machine. */
final class HostWorkers {
  private final HostContext context;
  private final HostDatabases databases;
  private final boolean usesMemory;
  private final Map<Integer, Set<Fault>> activeFaultsByInstance = new ConcurrentHashMap<>();
  private volatile List<ServiceProcess> serviceProcesses = List.of();

  /** Null until it is ready, and on a machine without load. */
  private volatile @Nullable ManagedProcess<LoadProcessControl> loadProcess;

  HostWorkers(HostContext context) {
    this.context = context;
    databases = new HostDatabases(context);
    usesMemory = context.spec().participants() == ParticipantKind.MEMORY;
  }

  void createDatabases() {
    if (!usesMemory) {
      databases.createDatabases();
    }
  }

  Map<Integer, Address> startProcesses(long clockOffsetUs) {
    if (!usesMemory) {
      serviceProcesses =
          ServiceProcess.planProcesses(context, databases.getJdbcUrls(), clockOffsetUs);
    }
    CompletableFuture<Void> loadStart = Tasks.startTask(() -> startLoadProcess(clockOffsetUs));
    Map<Integer, Address> addresses = new ConcurrentHashMap<>();
    Tasks.runInParallel(serviceProcesses, process -> addresses.putAll(process.startInstances()));
    Tasks.awaitTask(loadStart);
    return addresses;
  }

  /**
   * A paused process applies it when it resumes, and a killed one misses it until the next call.
   */
  void setClockOffsetUs(long clockOffsetUs) {
    streamProcesses()
        .flatMap(process -> process.findControl().stream())
        .forEach(
            control -> {
              var _ = Tasks.startTask(() -> control.setClockOffsetUs(clockOffsetUs));
            });
  }

  LoadProcessControl getLoadControl() {
    return requireNonNull(loadProcess, "this machine has no load process").getControl();
  }

  LoadCounters getCounters() {
    return loadProcess == null ? new LoadCounters(0, 0, 0, 0, 0) : getLoadControl().getCounters();
  }

  Map<Integer, Address> applyFault(Fault fault, FaultStage stage, List<Integer> instanceIndexes) {
    for (int index : instanceIndexes) {
      if (stage == FaultStage.INJECT) {
        getActiveFaults(index).add(fault);
      } else {
        getActiveFaults(index).remove(fault);
      }
    }
    if (usesMemory) {
      synchronized (this) {
        getLoadControl().applyStates(computeStates(instanceIndexes));
      }
      return Map.of();
    }
    for (InstanceState state : computeStates(instanceIndexes)) {
      databases.setServerLiveness(
          context.catalog().getInstance(state.instanceIndex()).database().index(),
          state.serverLiveness());
    }
    Map<Integer, Address> newAddresses = new ConcurrentHashMap<>();
    Tasks.runInParallel(
        serviceProcesses.stream()
            .filter(process -> !Collections.disjoint(process.getInstanceIndexes(), instanceIndexes))
            .toList(),
        process ->
            newAddresses.putAll(
                process.applyStates(() -> computeStates(process.getInstanceIndexes()))));
    return Map.copyOf(newAddresses);
  }

  void flushDeliveries() {
    if (usesMemory) {
      getLoadControl().flushDeliveries();
    }
  }

  void exportDatabases() {
    if (usesMemory) {
      getLoadControl().exportDatabases();
    } else {
      // A service process may hold an exclusive lock on its SQLite files.
      serviceProcesses.forEach(service -> service.getProcess().killProcess());
      databases.exportDatabases();
    }
  }

  List<String> listUnexpectedServiceExits() {
    return serviceProcesses.stream()
        .flatMap(service -> service.getProcess().findUnexpectedExit().stream())
        .toList();
  }

  long measureCpuTimeUs() {
    return databases.measureServerCpuTimeUs()
        + streamProcesses().mapToLong(process -> process.measureUsage().cpuTimeUs()).sum();
  }

  Stream<ManagedProcess<? extends ParticipantControl>> streamProcesses() {
    return Stream.concat(
        serviceProcesses.stream().map(ServiceProcess::getProcess), Stream.ofNullable(loadProcess));
  }

  /** With SQLite, each loop has a second thread for the branch calls. */
  private List<String> listLoadHeapOptions(int loopCount) {
    if (usesMemory) {
      return HostTuning.listMemoryLoopHeapOptions(loopCount);
    }
    return context.spec().participants() == ParticipantKind.SQLITE
            && new WorkerLoops(context).hasHighRate()
        ? HostTuning.listSqliteHeapOptions(2 * loopCount)
        : List.of();
  }

  private void startLoadProcess(long clockOffsetUs) {
    HostPlan plan = context.plan();
    if (plan.hasLoadWorker()) {
      int loopCount = new WorkerLoops(context).computeLoadLoopCount();
      ManagedProcess<LoadProcessControl> process =
          context.createWorkerProcess(
              "load",
              LoadMain.class,
              LoadProcessControl.class,
              clockOffsetUs,
              listLoadHeapOptions(loopCount));
      process
          .startProcess()
          .startWorker(
              context.createWorkerSpec(loopCount), plan.loadWorkerIndex(), plan.loadWorkerCount());
      loadProcess = process;
    }
  }

  private Set<Fault> getActiveFaults(int instanceIndex) {
    return activeFaultsByInstance.computeIfAbsent(
        instanceIndex, _ -> ConcurrentHashMap.newKeySet());
  }

  private List<InstanceState> computeStates(List<Integer> instanceIndexes) {
    return instanceIndexes.stream()
        .map(
            index ->
                InstanceState.computeState(
                    index,
                    List.copyOf(getActiveFaults(index)),
                    context.spec().participants().hasDatabaseServer()))
        .toList();
  }
}
