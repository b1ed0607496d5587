package dev.quorate.testkit.workload;

import dev.quorate.protocol.toml.TomlTable;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Parses {@code [expect]} and its subsets. */
final class ExpectationParser {
  private ExpectationParser() {}

  static Expectations parseExpectations(
      TomlTable expect, Schema schema, List<TransactionType> types, int phaseCount, double scale) {
    Map<Expectations.Metric, Double> limits =
        parseLimits(expect, Expectations.Metric.class, "final_values", "subset");
    TomlTable finalValueTable = expect.getTable("final_values");
    Map<String, Long> finalValues = new LinkedHashMap<>();
    for (String name : finalValueTable.listFields()) {
      finalValues.put(
          schema.getTable(name, finalValueTable, name).name(), finalValueTable.getLong(name));
    }
    return new Expectations(
        Collections.unmodifiableMap(limits),
        Collections.unmodifiableMap(finalValues),
        expect.getTables("subset").stream()
            .map(entry -> parseSubset(entry, types, phaseCount, scale))
            .toList());
  }

  private static Subset parseSubset(
      TomlTable entry, List<TransactionType> types, int phaseCount, double scale) {
    Map<Subset.Metric, Double> limits =
        parseLimits(entry, Subset.Metric.class, "select", "phases", "level");
    String select = entry.getString("select");
    Optional<TransactionType> selectedType =
        types.stream().filter(type -> type.name().equals(select)).findAny();
    if (selectedType.isEmpty()
        && !List.of(Subset.ALL, Subset.HOT, Subset.UNRELATED).contains(select)) {
      throw entry.createError(
          "select", "expected all, hot, unrelated or a transaction name, found \"" + select + "\"");
    }
    if (selectedType.map(TransactionType::scaled).orElse(true)) {
      limits.computeIfPresent(Subset.Metric.MIN_COMMITS_PER_S, (_, ratePerS) -> ratePerS * scale);
    }
    List<Integer> phaseIndexes =
        entry.hasField("phases")
            ? entry.getIntegers("phases", 0, phaseCount - 1).stream().distinct().toList()
            : IntStream.range(0, phaseCount).boxed().toList();
    if (phaseIndexes.isEmpty()) {
      throw entry.createError("phases", "expected at least one phase index");
    }
    Subset.Level level =
        entry.hasField("level")
            ? entry.getConstant("level", Subset.Level.class)
            : Subset.Level.REQUIRED;
    return new Subset(select, phaseIndexes, level, Collections.unmodifiableMap(limits));
  }

  private static <M extends Enum<M>> Map<M, Double> parseLimits(
      TomlTable table, Class<M> metricType, String... otherFields) {
    table.checkFields(
        Stream.concat(
                Arrays.stream(metricType.getEnumConstants()).map(TomlTable::formatConstant),
                Arrays.stream(otherFields))
            .toArray(String[]::new));
    Map<M, Double> limits = new EnumMap<>(metricType);
    for (M metric : metricType.getEnumConstants()) {
      String field = TomlTable.formatConstant(metric);
      if (table.hasField(field)) {
        limits.put(metric, table.getDouble(field, 0, field.endsWith("_share") ? 1 : 1e15));
      }
    }
    return limits;
  }
}
