package dev.quorate.testkit.check;

import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The findings of some or all of the checks. It is small and serializes to JSON.
 *
 * @param violationCounts has no entry for a check without violations
 * @param examples descriptions of the first violations of each check
 * @param overlappingDeltaCount permitted overlaps of two deltas on a reservable column
 * @param invalidRejectionIds transactions with a rejected delta that the row's value does not
 *     explain
 * @param firstRowValues the final value of row 0 by table name, if that row exists
 */
public record CheckResult(
    Map<SafetyCheck, Long> violationCounts,
    List<String> examples,
    long overlappingDeltaCount,
    Set<Long> invalidRejectionIds,
    Map<String, Long> firstRowValues) {
  public static final CheckResult EMPTY =
      new CheckResult(Map.of(), List.of(), 0, Set.of(), Map.of());

  private static final int MAX_EXAMPLE_COUNT = 100;

  public long countViolations() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Combines the findings of disjoint parts of one run. */
  public CheckResult merge(CheckResult other) {
    Map<SafetyCheck, Long> counts = new TreeMap<>(violationCounts);
    other.violationCounts.forEach((check, count) -> counts.merge(check, count, Long::sum));
    Set<Long> rejectionIds = new HashSet<>(invalidRejectionIds);
    rejectionIds.addAll(other.invalidRejectionIds);
    Map<String, Long> values = new TreeMap<>(firstRowValues);
    values.putAll(other.firstRowValues);
    return new CheckResult(
        counts,
        Stream.concat(examples.stream(), other.examples.stream()).limit(MAX_EXAMPLE_COUNT).toList(),
        overlappingDeltaCount + other.overlappingDeltaCount,
        rejectionIds,
        values);
  }
}
