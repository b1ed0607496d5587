package dev.quorate.testkit.workload;

import dev.quorate.protocol.toml.TomlTable;
import java.util.List;
import java.util.random.RandomGenerator;

/** Reads the counts and times of a workload, each of which is a number or a range [a, b]. */
final class RangeFields {
  private static final double MAX_DURATION_MS = 1e12;

  private RangeFields() {}

  static CountRange getCountRange(TomlTable table, String field, int minimum, int maximum) {
    List<Long> bounds = table.getLongBounds(field, minimum, maximum);
    return new CountRange(bounds.getFirst().intValue(), bounds.getLast().intValue());
  }

  /** Reads a field in milliseconds, or returns {@code defaultValue} if it is absent. */
  static DurationRange getDurationRange(
      TomlTable table, String field, double minimumMs, DurationRange defaultValue) {
    if (!table.hasField(field)) {
      return defaultValue;
    }
    List<Double> boundsMs = table.getDoubleBounds(field, minimumMs, MAX_DURATION_MS);
    return new DurationRange(
        Math.round(1e3 * boundsMs.getFirst()), Math.round(1e3 * boundsMs.getLast()));
  }

  /** Reads a count that is used once, so a range is drawn now. */
  static long drawCount(
      TomlTable table, String field, long minimum, long maximum, RandomGenerator random) {
    List<Long> bounds = table.getLongBounds(field, minimum, maximum);
    return random.nextLong(bounds.getFirst(), bounds.getLast() + 1);
  }

  /** Reads a time that is used once, in the unit of the field's suffix, so a range is drawn now. */
  static long drawTimeMs(TomlTable table, String field, long minimumMs, RandomGenerator random) {
    double unitMs = field.endsWith("_ms") ? 1 : 1000;
    List<Double> bounds =
        table.getDoubleBounds(field, minimumMs / unitMs, MAX_DURATION_MS / unitMs);
    return random.nextLong(
        Math.round(unitMs * bounds.getFirst()), Math.round(unitMs * bounds.getLast()) + 1);
  }
}
