package dev.quorate.testkit.workload;

import java.util.List;
import java.util.Map;

/**
 * One {@code [[expect.subset]]} entry.
 *
 * @param select {@link #ALL}, {@link #HOT}, {@link #UNRELATED} or the name of a transaction type
 * @param phaseIndexes the phases that the subset covers; never empty
 */
public record Subset(
    String select, List<Integer> phaseIndexes, Level level, Map<Metric, Double> limits) {
  public static final String ALL = "all";
  public static final String HOT = "hot";
  public static final String UNRELATED = "unrelated";

  /** Whether a missed bound fails the run or is only reported. */
  public enum Level {
    REQUIRED,
    TARGET
  }

  /** A figure that a subset can bound. */
  public enum Metric {
    MIN_COMMIT_SHARE,
    MIN_COMMITS_PER_S,
    MAX_P99_MS,
    MAX_OUTCOME_P99_MS,
    MAX_SETTLE_P99_MS
  }
}
