package dev.quorate.testkit.bench.host;

import dev.quorate.cli.ClusterFiles;
import dev.quorate.testkit.bench.worker.ParticipantKind;
import dev.quorate.testkit.bench.worker.RunSpec;
import dev.quorate.testkit.bench.worker.WorkerSpec;
import dev.quorate.testkit.cluster.ManagedProcess;
import dev.quorate.testkit.cluster.Workspace;
import dev.quorate.testkit.fault.inprocess.ClockStepAgent;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.history.HistoryClock;
import dev.quorate.testkit.participant.sql.DatabaseSync;
import dev.quorate.testkit.participant.sql.EventLoopThreads;
import dev.quorate.testkit.workload.FaultKind;
import dev.quorate.testkit.workload.FaultTarget;
import java.util.ArrayList;
import java.util.List;

/** The inputs of one machine's share of a run. */
public record HostContext(
    RunSpec spec,
    Catalog catalog,
    HostPlan plan,
    HostTuning tuning,
    ClusterFiles clusterFiles,
    Workspace workspace) {
  private static final List<String> WORKER_JVM_OPTIONS =
      List.of(
          "-XX:+UseCompactObjectHeaders",
          "-XX:+ExitOnOutOfMemoryError",
          "-XX:+PerfDisableSharedMem",
          "-XX:InitialRAMPercentage=1",
          "-XX:MaxRAMPercentage=40",
          // On a large machine, that percentage would otherwise double the size of every reference.
          "-XX:+UseCompressedOops",
          // First touches of memory stall threads, so the heap grows only for live data.
          "-XX:GCTimeRatio=2",
          "-XX:NewSize=256m",
          "-XX:MaxTenuringThreshold=1",
          "-Dio.netty.leakDetection.level=disabled");

  public OutputDirectory getOutput() {
    return new OutputDirectory(workspace.getDirectory());
  }

  WorkerSpec createWorkerSpec(int eventLoopCount) {
    return new WorkerSpec(
        spec,
        clusterFiles.getClientFile().toString(),
        getOutput().getHistoryDirectory().toString(),
        eventLoopCount);
  }

  /** Creates a service or load process that ends with the workspace. */
  <C> ManagedProcess<C> createWorkerProcess(
      String name,
      Class<?> mainClass,
      Class<C> controlType,
      long clockOffsetUs,
      List<String> heapOptions) {
    List<String> options = new ArrayList<>(WORKER_JVM_OPTIONS);
    options.add(EventLoopThreads.JVM_OPTION);
    options.add("-D" + HistoryClock.OFFSET_PROPERTY + "=" + clockOffsetUs);
    // Each branch has a virtual thread, and all loops would share the set of those.
    options.add("-Djdk.trackAllThreads=false");
    options.addAll(heapOptions);
    if (!heapOptions.contains(HostTuning.PARALLEL_COLLECTOR_OPTION)) {
      options.addAll(List.of("-XX:+UseG1GC", "-XX:MaxGCPauseMillis=10"));
    }
    // SQLite unpacks its native library, and a killed process would leave it behind.
    options.add("-Djava.io.tmpdir=" + getOutput().getDataDirectory());
    // A commit that syncs blocks its carrier thread, and then needs the default count.
    if (spec.settings().sync() == DatabaseSync.NORMAL) {
      options.add("-Djdk.virtualThreadScheduler.parallelism=" + tuning.computeCarrierThreadCount());
    }
    options.addAll(listExtraJvmOptions(FaultTarget.ServiceTarget.class));
    ManagedProcess<C> process =
        new ManagedProcess<>(name, mainClass, controlType, options, workspace.getLogDirectory());
    process.reserveProcessors(new WorkerLoops(this).computeReservedProcessorCount());
    return workspace.addResource(process);
  }

  /** Tells each coordinator its share of the machine, as a container's processor limit would. */
  List<String> listCoordinatorJvmOptions() {
    List<String> options = new ArrayList<>();
    options.add(
        "-XX:ActiveProcessorCount="
            + HostTuning.computeCoordinatorProcessorCount(
                plan.nodeIds().size(),
                spec.participants() == ParticipantKind.SQLITE
                    && !plan.databaseIndexes().isEmpty()));
    options.addAll(listExtraJvmOptions(FaultTarget.CoordinatorTarget.class));
    return options;
  }

  /**
   * Returns the user's options, and the clock agent's if a fault steps the clock of such a target.
   */
  private List<String> listExtraJvmOptions(Class<? extends FaultTarget> targetType) {
    List<String> options = new ArrayList<>(tuning.jvmOptions());
    if (catalog.getWorkload().faults().stream()
        .anyMatch(
            fault ->
                fault.kind() == FaultKind.CLOCK_STEP && targetType.isInstance(fault.target()))) {
      options.addAll(ClockStepAgent.createJvmOptions(getOutput().getDataDirectory()));
    }
    return options;
  }
}
