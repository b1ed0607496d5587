package dev.quorate.seata;

import dev.quorate.testkit.workload.Workload;
import java.util.Comparator;
import java.util.List;

/**
 * Finds the peak commit rate at any latency: it offers more than Seata can take under each limit on
 * open transactions, and then measures the best limit again for the workload's duration.
 */
final class PeakSearch {
  /** Several times Seata's rate on any machine tried. A refused arrival costs a microsecond. */
  private static final double OVERLOAD_RATE_PER_S = 60_000;

  private static final long COMPILATION_DURATION_MS = 45_000;
  private static final long STEP_DURATION_MS = 6_000;
  private static final long STEP_WARMUP_MS = 2_000;

  private PeakSearch() {}

  static Figures measurePeak(LoadRunner runner, Workload workload, List<Integer> limits) {
    runStep(runner, workload, COMPILATION_DURATION_MS, limits.get(limits.size() / 2));
    int bestLimit =
        limits.size() == 1
            ? limits.getFirst()
            : limits.stream()
                .map(limit -> runStep(runner, workload, STEP_DURATION_MS, limit))
                .max(Comparator.comparingDouble(Figures::settledPerS))
                .orElseThrow()
                .concurrency();
    return runStep(
        runner,
        workload,
        workload.getDurationMs() - workload.warmupMs() + STEP_WARMUP_MS,
        bestLimit);
  }

  private static Figures runStep(LoadRunner runner, Workload workload, long durationMs, int limit) {
    Figures figures =
        runner.runLoad(
            workload.withSinglePhase(OVERLOAD_RATE_PER_S, durationMs, STEP_WARMUP_MS), limit);
    System.out.printf(
        "limit %d: %.0f commits/s, phase two %.0f/s, p50 %.0f ms, drain %.1f s, CPU %.0f of %.0f us%n",
        limit,
        figures.settledPerS(),
        figures.phaseTwoPerS(),
        figures.p50Ms(),
        figures.backlogDrainS(),
        figures.coordinatorCpuUsPerTransaction(),
        figures.totalCpuUsPerTransaction());
    return figures;
  }
}
