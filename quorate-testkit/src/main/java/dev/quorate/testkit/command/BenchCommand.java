package dev.quorate.testkit.command;

import static java.util.Objects.requireNonNull;

import dev.quorate.server.config.ClusterConfig;
import dev.quorate.testkit.bench.BenchOptions;
import dev.quorate.testkit.bench.Benchmark;
import dev.quorate.testkit.bench.Progress;
import dev.quorate.testkit.bench.host.HostTuning;
import dev.quorate.testkit.bench.remote.AddressFile;
import dev.quorate.testkit.bench.worker.ParticipantKind;
import dev.quorate.testkit.bench.worker.RunSpec;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.participant.sql.DatabaseSync;
import dev.quorate.testkit.participant.sql.SqlSettings;
import dev.quorate.testkit.report.Report;
import dev.quorate.testkit.workload.Workload;
import dev.quorate.testkit.workload.WorkloadSource;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "bench",
    sortOptions = false,
    abbreviateSynopsis = true,
    usageHelpWidth = 100,
    description = {
      "Run a workload on a new cluster and check the result.",
      "The last line of the output is a JSON report. The exit code is 0 if the safety checks and the required expectations hold, 1 if not, and 2 for a usage error. See docs/reference/benchmark.md."
    })
public final class BenchCommand extends ProcessSubcommand {
  private static final int MAX_NODE_COUNT = 64;
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  @Parameters(paramLabel = "WORKLOAD.toml", description = "The workload file.")
  private @Nullable Path workloadFile;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Multiply rates, rows, databases and instances.")
  private double scale = 1;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Replace the arrivals per second of a one-phase workload.")
  private @Nullable Double ratePerS;

  @Option(
      names = "--duration",
      paramLabel = "S",
      description = "Replace the seconds of a one-phase workload.")
  private @Nullable Double durationS;

  @Option(names = "--seed", paramLabel = "N", description = "Replace the workload's seed.")
  private @Nullable Long seed;

  @Option(
      names = "--saturate",
      description = "Find the highest rate that meets the required expectations.")
  private boolean saturates;

  @Option(
      names = "--participants",
      paramLabel = "KIND",
      description = "sqlite (default), memory, postgresql or mariadb.")
  private ParticipantKind participants = ParticipantKind.SQLITE;

  @Option(
      names = "--database-sync",
      paramLabel = "MODE",
      description = "SQLite's synchronous mode: normal (default) or full.")
  private DatabaseSync databaseSync = DatabaseSync.NORMAL;

  @Option(
      names = "--nodes",
      paramLabel = "N",
      description = "Coordinator processes (default: one per zone entry, or replicas_per_group).")
  private @Nullable Integer nodeCount;

  @Option(
      names = "--reservable",
      description = "Declare every column that takes deltas reservable.")
  private boolean isReservable;

  @Option(
      names = "--audit",
      description = "Record every write in the databases (default with faults).")
  private boolean isAudited;

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      description = "Retain the report, the plot, the logs and the history here.")
  private @Nullable Path outputDirectory;

  @Option(
      names = "--groups",
      paramLabel = "N",
      description = "Raft groups (default: the workload's, or 12).")
  private @Nullable Integer groupCount;

  @Option(names = "--tls", description = "Use mutual TLS on loopback too.")
  private boolean usesTls;

  @Option(
      names = "--addresses",
      paramLabel = "FILE",
      description = "Run on the machines that this file lists.")
  private @Nullable Path addressFile;

  @Option(
      names = "--prepare",
      description = "With --addresses: write the files that every machine needs, and exit.")
  private boolean preparesFiles;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "With --addresses: the name of this machine in the file.")
  private @Nullable String hostName;

  @Option(
      names = "--service-processes",
      paramLabel = "N",
      description = "Shared service processes on this machine.")
  private int serviceProcessCount;

  @Option(
      names = "--load-threads",
      paramLabel = "N",
      description = "Event loops of this machine's load process.")
  private int loadThreadCount;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "Add an option to every child JVM, such as a profiler's.")
  private List<String> jvmOptions = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    WorkloadSource source =
        new WorkloadSource(
            WorkloadSource.readText(requireNonNull(workloadFile)),
            scale,
            ratePerS,
            durationS,
            seed);
    Workload workload = source.parseWorkload();
    if (addressFile == null
        ? preparesFiles || hostName != null
        : preparesFiles == (hostName != null)) {
      throw new IllegalArgumentException(
          "--addresses needs either --prepare or --host, and both need --addresses");
    }
    if (addressFile != null && preparesFiles) {
      AddressFile addresses = AddressFile.readFile(addressFile);
      addresses.writeFiles(
          workload.cluster(), selectGroupCount(workload), workload.replicasPerGroup());
      getOutput()
          .printf(
              "Copy %s and the address file to %s. On each, replace --prepare with --host NAME.%n",
              addresses.clusterFiles().directory(), String.join(", ", addresses.listHostNames()));
      return ExitCode.OK;
    }
    ParticipantSettings settings =
        new ParticipantSettings(isReservable, isAudited || !workload.faults().isEmpty());
    return runBenchmark(
        new BenchOptions(
            new RunSpec(source, participants, new SqlSettings(settings, databaseSync)),
            saturates,
            selectPlacement(workload),
            new HostTuning(serviceProcessCount, loadThreadCount, saturates, jvmOptions),
            outputDirectory));
  }

  private BenchOptions.Placement selectPlacement(Workload workload) {
    if (addressFile != null) {
      if (nodeCount != null) {
        throw new IllegalArgumentException(
            "--nodes does not apply with --addresses, which lists the nodes");
      }
      return new BenchOptions.Placement.Distributed(
          AddressFile.readFile(addressFile), requireNonNull(hostName));
    }
    int count =
        nodeCount == null
            ? Math.max(
                workload.replicasPerGroup() + workload.cluster().spareNodeCount(),
                workload.cluster().zones().size())
            : nodeCount;
    if (count < workload.replicasPerGroup() || count > MAX_NODE_COUNT) {
      throw new IllegalArgumentException(
          "--nodes must be in %d..%d, but is %d"
              .formatted(workload.replicasPerGroup(), MAX_NODE_COUNT, count));
    }
    // Validates the counts before anything is started.
    var _ =
        new ClusterConfig(
            "bench", selectGroupCount(workload), workload.replicasPerGroup(), List.of());
    return new BenchOptions.Placement.Local(count, selectGroupCount(workload), usesTls);
  }

  private int selectGroupCount(Workload workload) {
    return groupCount == null ? workload.cluster().groupCount() : groupCount;
  }

  private int runBenchmark(BenchOptions options) throws IOException {
    Progress progress = new Progress(getOutput(), PROGRESS_INTERVAL);
    Report report;
    try (Benchmark benchmark = new Benchmark(options, progress)) {
      if (!benchmark.isController()) {
        return benchmark.serveController();
      }
      report = benchmark.runController();
    }
    report.formatSummary().forEach(progress::printLine);
    progress.printLine(report.formatJson());
    return report.hasPassed() ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
