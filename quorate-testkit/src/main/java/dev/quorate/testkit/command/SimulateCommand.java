package dev.quorate.testkit.command;

import dev.quorate.cli.Subcommand;
import dev.quorate.testkit.simulation.SeedRunner;
import dev.quorate.testkit.simulation.Simulation;
import dev.quorate.testkit.simulation.SimulationResult;
import dev.quorate.testkit.simulation.invariant.InvariantViolation;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "simulate",
    description = {
      "Run the whole system under random faults on virtual time, and check its invariants.",
      "A seed reproduces its run exactly. Exits with 1 if any run fails."
    })
public final class SimulateCommand extends Subcommand {
  private static final String LOG_LEVEL_VARIABLE = "QUORATE_LOG_LEVEL";

  @Option(names = "--seed", description = "The first seed (default: ${DEFAULT-VALUE}).")
  private long firstSeed = 1;

  @Option(names = "--count", description = "The number of seeds (default: ${DEFAULT-VALUE}).")
  private long seedCount = 1;

  @Option(names = "--threads", description = "Parallel runs (default: the processor count).")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--trace", description = "Print every fault, message and local transaction.")
  private boolean printsTrace;

  @Option(
      names = "--combined",
      description =
          "Give every seed only the run that combines moves, new groups, repair, restores and forced recovery.")
  private boolean runsOnlyCombined;

  private long failureCount;
  private long eventCount;
  private long faultCount;
  private long transactionCount;
  private long commitCount;
  private long digest;

  @Override
  public Integer call() {
    if (seedCount < 1 || threadCount < 1) {
      throw new IllegalArgumentException("--count and --threads must be at least 1");
    }
    if (printsTrace && seedCount > 1) {
      throw new IllegalArgumentException("--trace needs --count 1, but it is " + seedCount);
    }
    if (System.getenv(LOG_LEVEL_VARIABLE) == null) {
      // The nodes' logs of deliberate faults would hide the results.
      System.setProperty(LOG_LEVEL_VARIABLE, "OFF");
    }
    long startNanos = System.nanoTime();
    if (printsTrace) {
      addResult(runSeed(firstSeed, getOutput()::println));
    } else {
      SeedRunner.runSeeds(
          firstSeed, seedCount, threadCount, seed -> runSeed(seed, null), this::addResult);
    }
    getOutput()
        .printf(
            "%d of %d seeds passed in %.1f s: %d events, %d faults, %d transactions, %d commits,"
                + " digest %016x%n",
            seedCount - failureCount,
            seedCount,
            (System.nanoTime() - startNanos) / 1e9,
            eventCount,
            faultCount,
            transactionCount,
            commitCount,
            digest);
    return failureCount == 0 ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private SimulationResult runSeed(long seed, @Nullable Consumer<String> trace) {
    return runsOnlyCombined
        ? Simulation.runCombinedSeed(seed, trace)
        : Simulation.runSeed(seed, trace);
  }

  private void addResult(SimulationResult result) {
    eventCount += result.eventCount();
    faultCount += result.faultCount();
    transactionCount += result.transactionCount();
    commitCount += result.commitCount();
    digest += result.digest();
    if (result.failure().isPresent()) {
      Throwable failure = result.failure().get();
      failureCount++;
      boolean isViolation = failure instanceof InvariantViolation;
      getOutput()
          .printf(
              "seed %d failed at %d ms: %s%n",
              result.seed(), result.virtualTimeMs(), isViolation ? failure.getMessage() : failure);
      if (seedCount == 1 && !isViolation) {
        failure.printStackTrace(getOutput());
      }
    }
  }
}
