package dev.quorate.testkit.bench;

import dev.quorate.cli.ClusterFiles;
import dev.quorate.client.ClientConfig;
import dev.quorate.protocol.toml.TomlTable;
import dev.quorate.raft.storage.disk.FileSystemDisk;
import dev.quorate.server.config.TlsConfig;
import dev.quorate.server.security.TlsCredentials;
import dev.quorate.testkit.bench.BenchOptions.Placement;
import dev.quorate.testkit.bench.host.Host;
import dev.quorate.testkit.bench.host.HostContext;
import dev.quorate.testkit.bench.host.HostPlan;
import dev.quorate.testkit.bench.host.LocalHost;
import dev.quorate.testkit.bench.host.OutputDirectory;
import dev.quorate.testkit.bench.remote.HostServer;
import dev.quorate.testkit.bench.remote.RemoteHost;
import dev.quorate.testkit.bench.worker.ParticipantKind;
import dev.quorate.testkit.check.CheckResult;
import dev.quorate.testkit.cluster.ClusterObserver;
import dev.quorate.testkit.cluster.Directories;
import dev.quorate.testkit.cluster.Ports;
import dev.quorate.testkit.cluster.Workspace;
import dev.quorate.testkit.fault.FaultRunner;
import dev.quorate.testkit.floor.WaitFloor;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.report.HistoryAnalysis;
import dev.quorate.testkit.report.Report;
import dev.quorate.testkit.report.TimelinePlot;
import dev.quorate.testkit.workload.Phase;
import dev.quorate.testkit.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** One run of a workload: start the processes, offer the load, drain, check and report. */
public final class Benchmark implements AutoCloseable {
  private final BenchOptions options;
  private final Progress progress;
  private final Catalog catalog;
  private final List<HostPlan> plans;
  private final Workspace workspace;
  private final OutputDirectory output;
  private final ClusterFiles clusterFiles;
  private final LocalHost localHost;

  /** Validates the options and claims the output directory. Starts nothing. */
  public Benchmark(BenchOptions options, Progress progress) throws IOException {
    this.options = options;
    this.progress = progress;
    catalog = options.spec().createCatalog();
    List<Phase> phases = catalog.getWorkload().phases();
    if (options.saturates() && (phases.size() != 1 || phases.getFirst().getRatePerS() == 0)) {
      throw new IllegalArgumentException(
          "--saturate needs a workload with one phase and a positive rate_per_s");
    }
    plans = planHosts(options, catalog);
    HostPlan localPlan =
        plans.stream()
            .filter(plan -> plan.name().equals(getHostName(options.placement())))
            .findAny()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "--host must be one of " + plans.stream().map(HostPlan::name).toList()));
    workspace = Workspace.open(options.outputDirectory());
    output = new OutputDirectory(workspace.getDirectory());
    output.claimDirectory();
    clusterFiles =
        options.placement() instanceof Placement.Distributed distributed
            ? distributed.addresses().clusterFiles()
            : new ClusterFiles(output.getClusterDirectory());
    localHost =
        new LocalHost(
            new HostContext(
                options.spec(), catalog, localPlan, options.tuning(), clusterFiles, workspace));
  }

  public Catalog getCatalog() {
    return catalog;
  }

  public OutputDirectory getOutput() {
    return output;
  }

  /** Returns whether this machine drives the run. Otherwise call {@link #serveController}. */
  public boolean isController() {
    return plans.getFirst().name().equals(getHostName(options.placement()));
  }

  /** Runs this machine's share of a distributed run, and returns the run's exit code. */
  public int serveController() throws IOException {
    Placement.Distributed placement = (Placement.Distributed) options.placement();
    progress.printLine(
        "Serving the controller "
            + plans.getFirst().name()
            + "; logs are in "
            + output.getLogDirectory());
    int exitCode =
        HostServer.serveController(localHost, placement.addresses(), placement.hostName());
    if (exitCode != 0) {
      retainOutput();
    }
    return exitCode;
  }

  /** Drives the run. Its databases remain readable until {@link #close}. */
  public Report runController() throws IOException {
    Deployment deployment = new Deployment(createMachines(), catalog, output);
    boolean hasPassed = false;
    try {
      Report report = runWorkload(deployment);
      hasPassed = report.hasPassed();
      return report;
    } finally {
      deployment.finishRun(hasPassed ? 0 : 1);
      if (!hasPassed) {
        retainOutput();
      }
    }
  }

  /** Kills the processes. The coordinators' data and the databases are retained only on failure. */
  @Override
  public void close() {
    workspace.close();
    if (!workspace.isRetainedForDiagnosis()) {
      Directories.deleteTree(output.getDataDirectory());
    }
  }

  private Report runWorkload(Deployment deployment) throws IOException {
    Workload workload = catalog.getWorkload();
    progress.printLine(
        "Starting %s: %d databases (%s), %d service instances"
            .formatted(
                workload.name(),
                catalog.listDatabases().size(),
                TomlTable.formatConstant(options.spec().participants()),
                catalog.listInstances().size()));
    deployment.prepareMachines(options.spec());
    if (options.placement() instanceof Placement.Local local) {
      clusterFiles.writeFiles(
          workload
              .cluster()
              .createConfig(
                  Stream.generate(() -> Ports.allocateAddress(Ports.LOOPBACK_HOST))
                      .limit(local.nodeCount())
                      .toList(),
                  local.groupCount(),
                  workload.replicasPerGroup()),
          local.usesTls());
    }
    ClusterObserver observer = new ClusterObserver(clusterFiles);
    deployment.startProcesses(observer);
    TlsConfig tls = ClusterFiles.findTlsConfig(ClientConfig.load(clusterFiles.getClientFile()));
    try (Sampler sampler = new Sampler(deployment, observer)) {
      LoadDriver driver =
          new LoadDriver(
              deployment,
              sampler,
              new FaultRunner.Environment(
                  catalog,
                  deployment,
                  observer,
                  tls == null ? null : TlsCredentials.load(tls),
                  options.spec().participants() == ParticipantKind.SQLITE,
                  progress::printEvent),
              progress);
      LoadDriver.Outcome outcome =
          options.saturates()
              ? new Saturation(driver, workload, options.spec().source().durationS() != null)
                  .findSaturation()
              : driver.runLoad(workload);
      return checkRun(driver, outcome, tls != null);
    }
  }

  private Report checkRun(LoadDriver driver, LoadDriver.Outcome outcome, boolean usesTls)
      throws IOException {
    Double floorMs =
        plans.size() == 1
            ? WaitFloor.measureMedianMs(new FileSystemDisk(), output.getDataDirectory())
            : null;
    progress.printLine("Checking the history against the databases");
    List<String> failures = new ArrayList<>(outcome.failures());
    driver.deployment().runOnHosts(HostPlan::hasLoadWorker, Host::probeCluster);
    if (failures.isEmpty()) {
      failures.addAll(driver.awaitDrain());
    }
    driver.deployment().runOnHosts(HostPlan::hasWorkers, Host::flushDeliveries);
    CheckResult checkResult = driver.deployment().checkSafety();
    driver.sampler().takeSample();
    failures.addAll(driver.sampler().listUnexpectedExits());
    HistoryAnalysis analysis =
        driver.analyzeHistory(outcome.log(), checkResult.invalidRejectionIds());
    Report.Setup setup =
        new Report.Setup(
            TomlTable.formatConstant(options.spec().participants()),
            TomlTable.formatConstant(options.spec().settings().sync()),
            options.spec().settings().participant().reservable(),
            options.spec().settings().participant().audited(),
            options.spec().source().scale(),
            catalog.getWorkload().seed(),
            usesTls,
            plans.size(),
            Runtime.getRuntime().availableProcessors());
    Report report =
        Report.create(
            outcome.log(),
            setup,
            analysis.computeFigures(),
            floorMs,
            checkResult,
            failures,
            driver.sampler().listUnexpectedServiceExits());
    Files.write(
        output.getFaultFile(), outcome.log().faultEvents().stream().map(String::valueOf).toList());
    Files.writeString(output.getReportFile(), report.formatJson() + "\n");
    Files.writeString(output.getThroughputFile(), analysis.getTimeline().formatThroughputCsv());
    Files.writeString(
        output.getPlotFile(),
        TimelinePlot.renderSvg(
            analysis.getTimeline(),
            "%s (%s participants, scale %s)"
                .formatted(report.workload(), setup.participants(), setup.scale())));
    return report;
  }

  private void retainOutput() {
    if (!workspace.isClosed()) {
      workspace.retainDirectory();
      progress.printLine("The logs, the history and the data are retained in " + output.root());
    }
  }

  private List<Machine> createMachines() throws IOException {
    List<Machine> machines = new ArrayList<>(List.of(new Machine(plans.getFirst(), localHost)));
    if (options.placement() instanceof Placement.Distributed distributed) {
      for (HostPlan plan : plans.subList(1, plans.size())) {
        machines.add(new Machine(plan, RemoteHost.createProxy(distributed.addresses(), plan)));
      }
    }
    return machines;
  }

  private static List<HostPlan> planHosts(BenchOptions options, Catalog catalog) {
    return switch (options.placement()) {
      case Placement.Distributed distributed ->
          distributed.addresses().planHosts(catalog, options.spec().participants());
      case Placement.Local local ->
          List.of(
              new HostPlan(
                  Ports.LOOPBACK_HOST,
                  IntStream.rangeClosed(1, local.nodeCount()).boxed().toList(),
                  catalog.listDatabases().stream().map(Catalog.Database::index).toList(),
                  0,
                  1));
    };
  }

  private static String getHostName(Placement placement) {
    return placement instanceof Placement.Distributed distributed
        ? distributed.hostName()
        : Ports.LOOPBACK_HOST;
  }
}
