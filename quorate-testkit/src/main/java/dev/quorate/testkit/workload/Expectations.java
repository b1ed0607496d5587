package dev.quorate.testkit.workload;

import java.util.List;
import java.util.Map;

/**
 * The {@code [expect]} section.
 *
 * @param limits the bounds that the file sets
 * @param finalValues the expected final value of row 0, by table name
 */
public record Expectations(
    Map<Metric, Double> limits, Map<String, Long> finalValues, List<Subset> subsets) {

  /** A figure of the whole run that {@code [expect]} can bound. */
  public enum Metric {
    MAX_BEGIN_MS,
    MAX_OUTAGE_MS,
    MAX_REFUSAL_MS,
    MAX_BACKLOG_DRAIN_S,
    MAX_RECOVERY_P99_MS,
    MAX_DUPLICATE_PHASE_TWO_SHARE,
    MAX_FAILED_PHASE_TWO_REQUESTS_PER_S,
    MIN_FAILOVER_COMMIT_SHARE,
    MIN_PEAK_BACKLOG_COUNT,
    MAX_COORDINATOR_RSS_GIB,
    MAX_COORDINATOR_DISK_GIB
  }
}
