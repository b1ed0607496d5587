package dev.quorate.checkout;

import dev.quorate.testkit.cluster.Workspace;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The program behind {@code scripts/bench-checkout}. */
@Command(
    name = "bench-checkout",
    mixinStandardHelpOptions = true,
    showDefaultValues = true,
    sortOptions = false,
    description = "Measures examples/checkout without a coordinator, with Quorate and with Seata.")
public final class CheckoutBenchCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 5;

  @Mixin private Options options = new Options();

  private final Report report = new Report();

  /** Exits with 1 if a run or an audit other than Seata's fails, and with 2 for a usage error. */
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new CheckoutBenchCommand())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (!(options.repeatCount > 0 && options.fixedRatePerS > 0 && options.timeScale > 0)) {
      System.err.println("bench-checkout: --repeats, --rate and --time-scale must be positive");
      return CommandLine.ExitCode.USAGE;
    }
    if (options.recordsProfile && options.outputDirectory == null) {
      System.err.println("bench-checkout: --profile needs --output-directory");
      return CommandLine.ExitCode.USAGE;
    }
    for (int repeatIndex = 0; repeatIndex < options.repeatCount; repeatIndex++) {
      for (Scenario scenario : Scenario.values()) {
        for (Mode mode : options.modes) {
          List<Part> parts =
              options.parts.stream()
                  .filter(part -> part.isMeasuredIn(scenario, mode))
                  .sorted()
                  .toList();
          if (!parts.isEmpty()) {
            runDeployment(scenario, mode, parts, options.seed + repeatIndex);
          }
        }
      }
    }
    System.out.println(report.formatTable());
    System.out.println(report.formatJson());
    return report.countViolations() == 0 ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
  }

  private void runDeployment(Scenario scenario, Mode mode, List<Part> parts, long seed)
      throws Exception {
    String name = (scenario + "-" + mode + "-seed-" + seed).toLowerCase(Locale.ROOT);
    System.err.printf("%tT %s%n", System.currentTimeMillis(), name);
    Path directory = options.outputDirectory;
    try (Workspace workspace =
        Workspace.open(
            directory == null
                ? null
                : Files.createTempDirectory(Files.createDirectories(directory), name + "-"))) {
      boolean hasPassed = false;
      try {
        Deployment deployment = Deployment.start(workspace, mode, scenario, options.serviceOptions);
        System.err.printf("%tT   started%n", System.currentTimeMillis());
        Load load = workspace.addResource(new Load(deployment, scenario, seed));
        Measurement measurement = new Measurement(deployment, load, options);
        Map<Figure, Double> figures = measurement.measureParts(parts);
        System.err.printf("%tT   measured%n", System.currentTimeMillis());
        List<String> violations = measurement.auditDatabases();
        report.addRun(mode, figures, violations.size());
        if (options.repeatCount > 1) {
          figures.forEach(
              (figure, value) ->
                  System.err.println("  " + figure + " " + Report.formatNumber(value)));
        }
        System.err.println("  " + violations.size() + " violations, " + load.describeResponses());
        violations.stream().limit(MAX_PRINTED_VIOLATION_COUNT).forEach(System.err::println);
        hasPassed = violations.isEmpty();
      } finally {
        if (!hasPassed) {
          workspace.retainDirectory();
          System.err.println("  The logs are in " + workspace.getLogDirectory());
        }
      }
    }
  }
}
