package dev.quorate.checkout;

import dev.quorate.testkit.cluster.Json;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The figures of all runs. A ratio is computed within each repeat, whose runs are adjacent. */
final class Report {
  private static final String ROW_FORMAT = "%-23s %-14s %-14s %-14s %-14s %-14s %s";
  private static final MathContext PRECISION = new MathContext(3);

  private record Key(Figure figure, Mode mode) {}

  private final Map<Key, List<Double>> values = new HashMap<>();
  private final Map<Mode, Integer> violationCounts = new EnumMap<>(Mode.class);

  void addRun(Mode mode, Map<Figure, Double> figures, int violationCount) {
    figures.forEach((figure, value) -> getValues(figure, mode).add(value));
    violationCounts.merge(mode, violationCount, Integer::sum);
  }

  /** Returns the number of violations in the runs without Seata. */
  int countViolations() {
    return violationCounts.getOrDefault(Mode.NONE, 0)
        + violationCounts.getOrDefault(Mode.QUORATE, 0)
        + violationCounts.getOrDefault(Mode.PREPARED, 0);
  }

  String formatTable() {
    StringJoiner table = new StringJoiner("\n");
    table.add(
        ROW_FORMAT.formatted(
            "Median (worst)", "None", "Quorate", "Prepared", "Seata", "Quorate/none", "Prepared/none"));
    for (Figure figure : Figure.values()) {
      if (Stream.of(Mode.values()).anyMatch(mode -> !getValues(figure, mode).isEmpty())) {
        table.add(
            ROW_FORMAT.formatted(
                figure.getLabel(),
                formatCell(figure, getValues(figure, Mode.NONE)),
                formatCell(figure, getValues(figure, Mode.QUORATE)),
                formatCell(figure, getValues(figure, Mode.PREPARED)),
                formatCell(figure, getValues(figure, Mode.SEATA)),
                formatCell(figure, computeRatios(figure, Mode.NONE)),
                formatCell(figure, computeRatios(figure, Mode.PREPARED, Mode.NONE))));
      }
    }
    table.add(
        "Highest rate over Seata's: "
            + formatCell(Figure.RATE, computeRatios(Figure.RATE, Mode.SEATA))
            + "; in prepared mode: "
            + formatCell(Figure.RATE, computeRatios(Figure.RATE, Mode.PREPARED, Mode.SEATA)));
    return table.toString();
  }

  /** Returns the medians on one line. A figure that was not measured is null. */
  String formatJson() {
    Map<String, @Nullable Object> summary = new LinkedHashMap<>();
    for (Figure figure :
        List.of(
            Figure.POSTGRESQL_CPU,
            Figure.LARGE_CATALOG_CPU,
            Figure.SETTLED_CATALOG_CPU,
            Figure.PGBOUNCER_CPU,
            Figure.MYSQL_CPU,
            Figure.ROUND_TRIP,
            Figure.PAGE_READ_RATE,
            Figure.FLASH_SALE,
            Figure.RATE)) {
      summary.put(
          figure.name().toLowerCase(Locale.ROOT) + "_ratio",
          computeMedian(computeRatios(figure, Mode.NONE)));
    }
    summary.put("rate_over_seata", computeMedian(computeRatios(Figure.RATE, Mode.SEATA)));
    summary.put("p50_over_seata", computeMedian(computeRatios(Figure.P50, Mode.SEATA)));
    summary.put("p99_over_seata", computeMedian(computeRatios(Figure.P99, Mode.SEATA)));
    summary.put(
        "service_cpu_ratio", computeMedian(computeRatios(Figure.PEAK_SERVICE_CPU, Mode.NONE)));
    summary.put("rate_per_s", computeMedian(getValues(Figure.RATE, Mode.QUORATE)));
    summary.put(
        "coordinator_wait_count", computeMedian(getValues(Figure.COORDINATOR_WAIT, Mode.QUORATE)));
    summary.put("wait_p50_ms", computeMedian(getValues(Figure.WAIT_P50, Mode.QUORATE)));
    summary.put("floor_ms", computeMedian(getValues(Figure.WAIT_FLOOR, Mode.QUORATE)));
    summary.put(
        "create_view_stall_ms", computeMedian(getValues(Figure.CREATE_VIEW_STALL, Mode.QUORATE)));
    for (Figure figure : List.of(Figure.POSTGRESQL_CPU, Figure.MYSQL_CPU)) {
      summary.put(
          "prepared_" + figure.name().toLowerCase(Locale.ROOT) + "_ratio",
          computeMedian(computeRatios(figure, Mode.PREPARED, Mode.NONE)));
    }
    summary.put(
        "prepared_rate_over_seata",
        computeMedian(computeRatios(Figure.RATE, Mode.PREPARED, Mode.SEATA)));
    summary.put("violation_count", countViolations());
    summary.put("seata_violation_count", violationCounts.get(Mode.SEATA));
    return Json.formatValue(summary);
  }

  /** Rounds to three significant digits. */
  static String formatNumber(double value) {
    return BigDecimal.valueOf(value).round(PRECISION).stripTrailingZeros().toPlainString();
  }

  private List<Double> getValues(Figure figure, Mode mode) {
    return values.computeIfAbsent(new Key(figure, mode), _ -> new ArrayList<>());
  }

  private List<Double> computeRatios(Figure figure, Mode baseline) {
    return computeRatios(figure, Mode.QUORATE, baseline);
  }

  private List<Double> computeRatios(Figure figure, Mode mode, Mode baseline) {
    List<Double> dividends = getValues(figure, mode);
    List<Double> divisors = getValues(figure, baseline);
    return IntStream.range(0, Math.min(dividends.size(), divisors.size()))
        .mapToObj(index -> dividends.get(index) / divisors.get(index))
        .filter(Double::isFinite)
        .toList();
  }

  private static String formatCell(Figure figure, List<Double> samples) {
    Double median = computeMedian(samples);
    if (median == null) {
      return "-";
    }
    double worst = figure.isHigherBetter() ? Collections.min(samples) : Collections.max(samples);
    return formatNumber(median) + (samples.size() > 1 ? " (" + formatNumber(worst) + ")" : "");
  }

  private static @Nullable Double computeMedian(List<Double> samples) {
    if (samples.isEmpty()) {
      return null;
    }
    List<Double> sorted = samples.stream().sorted().toList();
    return Double.valueOf(
        formatNumber((sorted.get((sorted.size() - 1) / 2) + sorted.get(sorted.size() / 2)) / 2));
  }
}
