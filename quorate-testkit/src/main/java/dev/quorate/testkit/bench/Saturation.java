package dev.quorate.testkit.bench;

import static java.util.Objects.requireNonNull;

import dev.quorate.testkit.report.Figures;
import dev.quorate.testkit.report.Verdict;
import dev.quorate.testkit.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Runs the loads of {@code --saturate} on one warm deployment. */
final class Saturation {
  private static final double MAX_INITIAL_RATE_PER_S = 4_000;
  private static final long WARMUP_DURATION_MS = 10_000;
  private static final int MAX_WARMUP_COUNT = 4;
  private static final long STEP_DURATION_MS = 4_000;
  private static final long STEP_WARMUP_MS = 1_000;
  private static final long CONFIRMATION_DURATION_MS = 22_000;
  private static final long CONFIRMATION_WARMUP_MS = 2_000;

  private final LoadDriver driver;
  private final Workload workload;
  private final boolean keepsDuration;
  private LoadDriver.@Nullable Outcome lastOutcome;

  /**
   * The confirmation lasts as long as {@code workload} if {@code keepsDuration} or if it has
   * faults.
   */
  Saturation(LoadDriver driver, Workload workload, boolean keepsDuration) {
    this.driver = driver;
    this.workload = workload;
    this.keepsDuration = keepsDuration || !workload.faults().isEmpty();
  }

  /** Returns the last confirmation. */
  LoadDriver.Outcome findSaturation() {
    double initialRatePerS = runWarmup();
    new SaturationSearch(
            ratePerS ->
                runLoad(
                    "step",
                    workload
                        .withoutFaults()
                        .withSinglePhase(ratePerS, STEP_DURATION_MS, STEP_WARMUP_MS)),
            ratePerS ->
                runLoad(
                    "confirmation",
                    keepsDuration
                        ? workload.withSinglePhase(
                            ratePerS, workload.getDurationMs(), workload.warmupMs())
                        : workload.withSinglePhase(
                            ratePerS, CONFIRMATION_DURATION_MS, CONFIRMATION_WARMUP_MS)))
        .findRate(initialRatePerS);
    return requireNonNull(lastOutcome);
  }

  /**
   * Returns a rate to start the search from. An overloaded run ends too early to warm anything up.
   */
  private double runWarmup() {
    double ratePerS = Math.min(workload.phases().getFirst().getRatePerS(), MAX_INITIAL_RATE_PER_S);
    for (int count = 0; count < MAX_WARMUP_COUNT; count++) {
      if (runLoad(
          "warm-up",
          workload
              .withoutFaults()
              .withSinglePhase(ratePerS, WARMUP_DURATION_MS, WARMUP_DURATION_MS / 2))) {
        break;
      }
      ratePerS /= 2;
    }
    return ratePerS;
  }

  private boolean runLoad(String purpose, Workload load) {
    double ratePerS = load.phases().getFirst().getRatePerS();
    double maxScriptedS = load.computeMaxScriptedDelayUs() / 1e6;
    LoadDriver.Outcome outcome =
        driver.runLoad(
            load,
            sample ->
                load.faults().isEmpty() && sample.openCount() > ratePerS * (1 + maxScriptedS));
    List<String> failures = new ArrayList<>(outcome.failures());
    String summary = "";
    if (failures.isEmpty()) {
      Figures figures = driver.analyzeHistory(outcome.log(), Set.of()).computeFigures();
      if (figures.finalBacklogCount() >= ratePerS) {
        failures.add(
            "the final backlog of "
                + figures.finalBacklogCount()
                + " transactions exceeds one second of arrivals");
      }
      outcome = new LoadDriver.Outcome(outcome.log(), List.copyOf(failures));
      failures.addAll(Verdict.evaluateFigures(load.expectations(), figures).failedExpectations());
      summary =
          String.format(
              Locale.ROOT,
              "%,9.0f settled/s, p99 %s ms: ",
              figures.settledPerS(),
              Verdict.formatNumber(figures.p99Ms()));
    }
    lastOutcome = outcome;
    driver
        .progress()
        .printLine(
            String.format(
                Locale.ROOT,
                "%-12s %,9.0f offered/s %s%s",
                purpose,
                ratePerS,
                summary,
                failures.isEmpty() ? "passed" : "failed (" + failures.getFirst() + ")"));
    return failures.isEmpty();
  }
}
