package dev.quorate.seata;

import static java.util.Objects.requireNonNullElse;

import ch.qos.logback.classic.LoggerContext;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.quorate.testkit.cluster.Json;
import dev.quorate.testkit.cluster.Workspace;
import dev.quorate.testkit.history.Catalog;
import dev.quorate.testkit.workload.Branch;
import dev.quorate.testkit.workload.Workload;
import dev.quorate.testkit.workload.WorkloadSource;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command behind {@code scripts/bench-seata}. */
@Command(
    name = "bench-seata",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Runs a workload file on three Seata servers in Raft mode, with sync on.")
public final class SeataBenchCommand implements Callable<Integer> {
  /** The value of {@code transport.maxServerPoolSize} in jvm.options. */
  private static final int MAX_SERVER_THREAD_COUNT = 1024;

  private enum ParticipantKind {
    MEMORY,
    MARIADB
  }

  @Parameters(paramLabel = "WORKLOAD.toml", showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private Path workloadFile = Path.of("");

  @Option(names = "--scale", description = "Multiplies rates, rows and databases.")
  private double scale = 1;

  @Option(names = "--rate", description = "Arrivals per second.")
  private @Nullable Double ratePerS;

  @Option(names = "--duration", description = "Seconds of load.")
  private @Nullable Double durationS;

  @Option(names = "--seed", description = "Replaces the workload's seed.")
  private @Nullable Long seed;

  @Option(names = "--saturate", description = "Finds the peak commit rate at any latency.")
  private boolean saturates;

  @Option(names = "--participants", description = "memory or mariadb.")
  private ParticipantKind participants = ParticipantKind.MEMORY;

  @Option(
      names = "--concurrency",
      split = ",",
      description =
          "Limits on open transactions; arrivals past the limit are refused. --saturate tries each;"
              + " other runs use the last.")
  private List<Integer> concurrencyLimits = new ArrayList<>(List.of(256, 512, 1024, 2048));

  @Option(names = "--clients", description = "Seata clients, each with its own connections.")
  private int clientCount = 4;

  @Option(
      names = "--batching",
      arity = "1",
      description = "Whether requests and responses are batched; default: only with memory.")
  private @Nullable Boolean usesBatching;

  @Option(names = "--client-setting", description = "KEY=VALUE that overrides file.conf.")
  private Map<String, String> clientSettings = new HashMap<>();

  @Option(names = "--server-option", description = "A JVM option that overrides jvm.options.")
  private List<String> serverOptions = new ArrayList<>();

  @Option(names = "--server-java-home", description = "The JDK of the servers.")
  private Path serverJavaHome = Path.of(System.getProperty("seata.server.java.home"));

  @Option(names = "--jdbc-options", description = "Appended to each URL, such as &a=1&b=2.")
  private String jdbcOptions = "&useServerPrepStmts=true";

  @Option(names = "--output-directory", description = "Retains logs and data there.")
  private @Nullable Path outputDirectory;

  /**
   * Exits with 0 if transactions committed and the rows are right, 1 if not, and 2 for a usage
   * error.
   */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new SeataBenchCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    Workload workload;
    try {
      workload = parseWorkload();
    } catch (IllegalArgumentException e) {
      System.err.println("bench-seata: " + e.getMessage());
      return CommandLine.ExitCode.USAGE;
    }
    configureBatching();
    clientSettings.forEach(System::setProperty);
    try (Workspace workspace = Workspace.open(outputDirectory)) {
      return runWorkload(new Catalog(workload), workspace);
    }
  }

  private Workload parseWorkload() {
    if (clientCount < 1 || concurrencyLimits.stream().anyMatch(limit -> limit < 1)) {
      throw new IllegalArgumentException("--clients and --concurrency must be positive");
    }
    Workload workload =
        new WorkloadSource(WorkloadSource.readText(workloadFile), scale, ratePerS, durationS, seed)
            .parseWorkload();
    if (!workload.faults().isEmpty()) {
      throw new IllegalArgumentException(
          workloadFile + " has [[fault]] entries, and this driver injects no faults");
    }
    if (workload.transactionTypes().stream()
        .flatMap(type -> type.branches().stream())
        .anyMatch(Branch::isConcurrent)) {
      throw new IllegalArgumentException(
          workloadFile + " has concurrent branches, and this driver calls branches in order");
    }
    return workload;
  }

  /** Adds the settings that {@code --batching} stands for, below the explicit ones. */
  private void configureBatching() {
    String isEnabled =
        String.valueOf(requireNonNullElse(usesBatching, participants == ParticipantKind.MEMORY));
    clientSettings.putIfAbsent("transport.enableTmClientBatchSendRequest", isEnabled);
    clientSettings.putIfAbsent("transport.enableRmClientBatchSendRequest", isEnabled);
    serverOptions.addFirst("-Dtransport.enableTcServerBatchSendResponse=" + isEnabled);
    if (!Boolean.parseBoolean(isEnabled)) {
      // Each request blocks a thread, and the pool grows only once 20,000 requests are queued.
      int threadCount = Math.min(Collections.max(concurrencyLimits), MAX_SERVER_THREAD_COUNT);
      serverOptions.addFirst("-Dtransport.minServerPoolSize=" + threadCount);
    }
  }

  private int runWorkload(Catalog catalog, Workspace workspace) throws Exception {
    SeataCluster cluster = SeataCluster.start(workspace, serverJavaHome, serverOptions);
    Databases databases =
        switch (participants) {
          case MEMORY -> new MemoryDatabases(catalog);
          case MARIADB -> MariadbDatabases.start(catalog, workspace, jdbcOptions);
        };
    cluster.awaitLeader();
    TransactionTracker tracker = new TransactionTracker();
    LoadRunner runner =
        new LoadRunner(
            catalog,
            cluster,
            databases,
            tracker,
            ClientLoader.connectClients(clientCount, databases, tracker));
    Workload workload = catalog.getWorkload();
    Figures figures =
        saturates
            ? PeakSearch.measurePeak(runner, workload, concurrencyLimits)
            : runner.runLoad(workload, concurrencyLimits.getLast());
    long violationCount =
        databases.countRemainingUndoRecords()
            + Replay.countDifferingRows(catalog, tracker.listCommittedPlans(), databases::readRows);

    ObjectNode report = (ObjectNode) Json.convertToTree(figures);
    report.put("workload", workload.name());
    report.put("participants", participants.name().toLowerCase(Locale.ROOT));
    report.put("safety_violation_count", violationCount);
    // The clients would log the loss of their connections after the report.
    ((LoggerContext) LoggerFactory.getILoggerFactory()).stop();
    System.out.println(report);
    return violationCount == 0 && figures.settledPerS() > 0
        ? CommandLine.ExitCode.OK
        : CommandLine.ExitCode.SOFTWARE;
  }
}
