package dev.quorate.testkit.demo;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.quorate.testkit.bench.BenchOptions;
import dev.quorate.testkit.bench.Benchmark;
import dev.quorate.testkit.bench.Progress;
import dev.quorate.testkit.bench.host.HostTuning;
import dev.quorate.testkit.bench.worker.ParticipantKind;
import dev.quorate.testkit.bench.worker.RunSpec;
import dev.quorate.testkit.participant.ParticipantSettings;
import dev.quorate.testkit.participant.sql.DatabaseSync;
import dev.quorate.testkit.participant.sql.SqlSettings;
import dev.quorate.testkit.report.Report;
import dev.quorate.testkit.workload.WorkloadSource;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Runs checkouts through a leader's crash, and then shows that the databases agree. */
public final class Demo {
  private static final int COORDINATOR_COUNT = 3;
  private static final int GROUP_COUNT = 6;
  private static final String INTRODUCTION =
      """
      Three coordinator processes and five services: order, stock, wallet, coupon and shipping.
      Each service has its own SQLite file, and each checkout writes to four or five of them.
      Some checkouts roll back: the customer cancels, or the money, item or coupon has run out.
      Midway, the busiest coordinator leader is killed with SIGKILL.
      """;

  private Demo() {}

  /**
   * Returns whether everything added up. The files are retained if {@code outputDirectory} is set.
   */
  public static boolean runDemo(PrintWriter output, @Nullable Path outputDirectory)
      throws IOException, SQLException {
    Progress progress = new Progress(output, Duration.ofSeconds(1));
    progress.printLine(INTRODUCTION);
    RunSpec spec =
        new RunSpec(
            readWorkload(),
            ParticipantKind.SQLITE,
            new SqlSettings(
                new ParticipantSettings(/* reservable= */ false, /* audited= */ true),
                DatabaseSync.NORMAL));
    BenchOptions options =
        new BenchOptions(
            spec,
            /* saturates= */ false,
            new BenchOptions.Placement.Local(COORDINATOR_COUNT, GROUP_COUNT, /* usesTls= */ false),
            HostTuning.LIGHT_LOAD,
            outputDirectory);
    try (Benchmark benchmark = new Benchmark(options, progress)) {
      Report report = benchmark.runController();
      List<Reconciliation.Balance> balances =
          new Reconciliation(benchmark.getCatalog(), benchmark.getOutput()).computeBalances();
      printBalances(balances, progress);
      if (!report.hasPassed()
          || !balances.stream().allMatch(Reconciliation.Balance::isEqual)
          || balances.getFirst().orderTotal() == 0) {
        report.formatSummary().forEach(progress::printLine);
        progress.printLine("The demo failed.");
        return false;
      }
      progress.printLine(
          "Money and stock add up, and every reply to a client agrees with the databases.");
      report
          .figures()
          .failoverBeginMs()
          .forEach(
              beginMs ->
                  progress.printLine(
                      String.format(
                          Locale.ROOT,
                          "When the leader was killed, no checkout waited longer than %.0f ms to begin.",
                          beginMs)));
      return true;
    }
  }

  private static void printBalances(List<Reconciliation.Balance> balances, Progress progress) {
    progress.printLine(
        String.format(
            Locale.ROOT, "%n  %-31s %s", "In the order database", "In the other databases"));
    for (Reconciliation.Balance balance : balances) {
      progress.printLine(
          String.format(
              Locale.ROOT,
              "  %-20s %,7d %2s %,7d  %s",
              balance.orderLabel(),
              balance.orderTotal(),
              balance.isEqual() ? "==" : "!=",
              balance.counterpartTotal(),
              balance.counterpartLabel()));
    }
    progress.printLine("");
  }

  private static WorkloadSource readWorkload() throws IOException {
    try (InputStream input = requireNonNull(Demo.class.getResourceAsStream("demo.toml"))) {
      return WorkloadSource.fromText(new String(input.readAllBytes(), UTF_8));
    }
  }
}
