package dev.quorate.testkit.report;

import dev.quorate.protocol.toml.TomlTable;
import dev.quorate.testkit.workload.Expectations;
import dev.quorate.testkit.workload.Subset;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The bounds of {@code [expect]} that a load's figures miss. */
public record Verdict(List<String> failedExpectations, List<String> missedTargets) {

  /**
   * Compares figures with bounds. A figure of the whole run that has no samples, such as the
   * refusal time without a partition, meets its bound; that of a subset does not.
   */
  public static Verdict evaluateFigures(Expectations expectations, Figures figures) {
    Verdict verdict = new Verdict(new ArrayList<>(), new ArrayList<>());
    expectations
        .limits()
        .forEach(
            (metric, limit) -> {
              Double value = getFigure(metric, figures);
              if (value != null) {
                findMiss(metric, limit, value).ifPresent(verdict.failedExpectations::add);
              }
            });
    for (int index = 0; index < expectations.subsets().size(); index++) {
      Subset subset = expectations.subsets().get(index);
      String label = "subset[%d] (%s): ".formatted(index, subset.select());
      List<String> misses =
          subset.level() == Subset.Level.REQUIRED
              ? verdict.failedExpectations
              : verdict.missedTargets;
      listMisses(subset, figures.subsets().get(index)).forEach(miss -> misses.add(label + miss));
    }
    return verdict;
  }

  /** Formats {@code value} with at most 5 significant digits. */
  public static String formatNumber(@Nullable Double value) {
    return value == null
        ? "not measured"
        : new BigDecimal(value, new MathContext(5)).stripTrailingZeros().toPlainString();
  }

  private static List<String> listMisses(Subset subset, SubsetFigures figures) {
    if (figures.arrivalCount() == 0) {
      return List.of("the subset is empty");
    }
    return subset.limits().entrySet().stream()
        .flatMap(
            limit ->
                findMiss(limit.getKey(), limit.getValue(), getFigure(limit.getKey(), figures))
                    .stream())
        .toList();
  }

  private static Optional<String> findMiss(Enum<?> metric, double limit, @Nullable Double value) {
    boolean isMet =
        value != null && (metric.name().startsWith("MIN_") ? value >= limit : value <= limit);
    return isMet
        ? Optional.empty()
        : Optional.of(
            "%s = %s, actual: %s"
                .formatted(
                    TomlTable.formatConstant(metric), formatNumber(limit), formatNumber(value)));
  }

  private static @Nullable Double getFigure(Expectations.Metric metric, Figures figures) {
    return switch (metric) {
      case MAX_BEGIN_MS -> figures.maxBeginMs();
      case MAX_OUTAGE_MS -> figures.maxOutageMs();
      case MAX_REFUSAL_MS -> figures.maxRefusalMs();
      case MAX_BACKLOG_DRAIN_S -> figures.maxBacklogDrainS();
      case MAX_RECOVERY_P99_MS -> figures.recoveryP99Ms();
      case MAX_DUPLICATE_PHASE_TWO_SHARE -> figures.maxDuplicatePhaseTwoShare();
      case MAX_FAILED_PHASE_TWO_REQUESTS_PER_S -> figures.maxFailedPhaseTwoRequestsPerS();
      case MIN_FAILOVER_COMMIT_SHARE -> figures.failoverCommitShare();
      case MIN_PEAK_BACKLOG_COUNT -> (double) figures.peakBacklogCount();
      case MAX_COORDINATOR_RSS_GIB -> figures.maxCoordinatorRssGib();
      case MAX_COORDINATOR_DISK_GIB -> figures.maxCoordinatorDiskGib();
    };
  }

  private static @Nullable Double getFigure(Subset.Metric metric, SubsetFigures figures) {
    return switch (metric) {
      case MIN_COMMIT_SHARE -> figures.commitShare();
      case MIN_COMMITS_PER_S -> figures.commitsPerS();
      case MAX_P99_MS -> figures.p99Ms();
      case MAX_OUTCOME_P99_MS -> figures.outcomeP99Ms();
      case MAX_SETTLE_P99_MS -> figures.settleP99Ms();
    };
  }
}
