package dev.quorate.testkit.bench.host;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;
import static java.util.stream.Collectors.toMap;

import dev.quorate.server.config.Address;
import dev.quorate.testkit.bench.worker.ServiceControl;
import dev.quorate.testkit.bench.worker.ServiceMain;
import dev.quorate.testkit.cluster.ManagedProcess;
import dev.quorate.testkit.cluster.Ports;
import dev.quorate.testkit.fault.InstanceState;
import dev.quorate.testkit.fault.Liveness;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.participant.sql.ServiceHostSpec;
import dev.quorate.testkit.workload.Fault;
import dev.quorate.testkit.workload.FaultKind;
import dev.quorate.testkit.workload.FaultTarget;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * A process with service instances that every signal of the workload hits either all or none of.
 */
final class ServiceProcess {
  private final HostContext context;
  private final List<Integer> instanceIndexes;
  private final Map<Integer, String> jdbcUrls;
  private final ManagedProcess<ServiceControl> process;
  private Liveness liveness = Liveness.RUNNING;
  private int incarnation;

  private ServiceProcess(
      HostContext context,
      List<Integer> instanceIndexes,
      Map<Integer, String> jdbcUrls,
      long clockOffsetUs) {
    this.context = context;
    this.instanceIndexes = instanceIndexes;
    this.jdbcUrls = jdbcUrls;
    String name =
        "service-" + context.catalog().getInstance(instanceIndexes.getFirst()).formatName();
    process =
        context.createWorkerProcess(
            name, ServiceMain.class, ServiceControl.class, clockOffsetUs, listHeapOptions());
  }

  /** Distributes the machine's instances over processes, which it does not start. */
  static List<ServiceProcess> planProcesses(
      HostContext context, Map<Integer, String> jdbcUrls, long clockOffsetUs) {
    return context.plan().databaseIndexes().stream()
        .flatMap(index -> context.catalog().listInstances(index).stream())
        .collect(
            groupingBy(
                instance -> computeProcessKey(context, instance),
                LinkedHashMap::new,
                mapping(Catalog.Instance::index, toList())))
        .values()
        .stream()
        .map(indexes -> new ServiceProcess(context, indexes, jdbcUrls, clockOffsetUs))
        .toList();
  }

  ManagedProcess<ServiceControl> getProcess() {
    return process;
  }

  List<Integer> getInstanceIndexes() {
    return instanceIndexes;
  }

  /** Starts a new incarnation at a new address, and returns that address by instance index. */
  synchronized Map<Integer, Address> startInstances() {
    Address address = Ports.allocateAddress(context.plan().name());
    incarnation++;
    process
        .startProcess()
        .startInstances(
            context.createWorkerSpec(computeEventLoopCount()),
            new ServiceHostSpec(
                process.getName() + "-" + incarnation,
                instanceIndexes,
                jdbcUrls,
                context.spec().settings(),
                address.host(),
                address.port()));
    return instanceIndexes.stream().collect(toMap(index -> index, _ -> address));
  }

  /**
   * Reads the states of all its instances under its lock, so that concurrent faults cannot apply
   * stale ones. Returns their addresses if it restarted them.
   */
  synchronized Map<Integer, Address> applyStates(Supplier<List<InstanceState>> stateSource) {
    List<InstanceState> states = stateSource.get();
    Liveness previous = liveness;
    liveness = states.getFirst().liveness();
    Map<Integer, Address> newAddresses =
        previous.needsRestart() && !liveness.needsRestart() ? startInstances() : Map.of();
    switch (liveness) {
      case KILLED -> process.killProcess();
      case PAUSED, POWERLESS -> process.setPaused(true);
      case RUNNING -> {
        if (previous == Liveness.PAUSED) {
          process.setPaused(false);
        }
        process.getControl().applyStates(states);
      }
    }
    return newAddresses;
  }

  /** A process with one loop is a fault's target, which must restart quickly. */
  private List<String> listHeapOptions() {
    int loopCount = computeEventLoopCount();
    return runsBranchesOnLoops() && loopCount > 1 && new WorkerLoops(context).hasHighRate()
        ? HostTuning.listSqliteHeapOptions(loopCount)
        : List.of();
  }

  private boolean runsBranchesOnLoops() {
    return new WorkerLoops(context).runsBranchesOnLoops();
  }

  private int computeEventLoopCount() {
    if (!runsBranchesOnLoops()) {
      return context.tuning().computeClientLoopCount(instanceIndexes.size());
    }
    long databaseCount =
        instanceIndexes.stream()
            .map(index -> context.catalog().getInstance(index).database())
            .distinct()
            .count();
    return new WorkerLoops(context).computeDatabaseLoopCount((int) databaseCount);
  }

  /** Instances share a process if the same process-wide faults hit them at the same times. */
  private static List<String> computeProcessKey(HostContext context, Catalog.Instance instance) {
    List<String> key = new ArrayList<>();
    for (Fault fault : context.catalog().getWorkload().faults()) {
      InstanceState state =
          InstanceState.computeState(
              instance.index(), List.of(fault), context.spec().participants().hasDatabaseServer());
      if ((state.liveness() != Liveness.RUNNING || state.clockOffsetMs() != 0)
          && isTarget(fault, instance)) {
        key.add(
            fault.kind() == FaultKind.ROLLING_RESTART
                ? instance.formatName()
                : fault.formatLabel());
      }
    }
    if (key.isEmpty()) {
      int position = context.plan().databaseIndexes().indexOf(instance.database().index());
      key.add("shared:" + position % context.tuning().computeServiceProcessCount());
    }
    return key;
  }

  private static boolean isTarget(Fault fault, Catalog.Instance instance) {
    return fault.target() instanceof FaultTarget.ServiceTarget target
        && target.service().equals(instance.database().service())
        && target.listInstanceIndexes().contains(instance.indexInService());
  }
}
