package dev.quorate.testkit.workload;

import dev.quorate.protocol.toml.TomlTable;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The scaled services of {@code [topology]} and tables of {@code [keys]}, by name. */
final class Schema {
  /** Names become file names, resource names and SQL identifiers. */
  private static final Pattern NAME_PATTERN = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_-]{0,47}");

  private static final int MAX_INSTANCE_COUNT = 10_000;
  private static final long MAX_ROW_COUNT = 1L << 40;

  private enum DistributionKind {
    UNIFORM,
    ZIPF,
    HOT_SET,
    MOVING_HOT_SET,
    UNIQUE
  }

  private final Map<String, Service> services = new LinkedHashMap<>();
  private final Map<String, Service> unscaledServices = new HashMap<>();
  private final Map<String, Table> tables = new LinkedHashMap<>();

  Schema(TomlTable root, double scale, RandomGenerator random) {
    TomlTable topology = root.getTable("topology");
    for (String name : topology.listFields()) {
      if (!name.equals("replicas_per_group")) {
        addService(name, getNamedEntry(topology, name), scale, random);
      }
    }
    TomlTable keys = root.getTable("keys");
    for (String name : keys.listFields()) {
      tables.put(name, parseTable(name, getNamedEntry(keys, name), scale, random));
    }
  }

  List<Service> getServices() {
    return List.copyOf(services.values());
  }

  List<Table> getTables() {
    return List.copyOf(tables.values());
  }

  /** Returns the service {@code name}, to which {@code field} of {@code entry} refers. */
  Service getService(String name, TomlTable entry, String field) {
    return resolveName(services, "service", name, entry, field);
  }

  Service getUnscaledService(String name, TomlTable entry, String field) {
    return resolveName(unscaledServices, "service", name, entry, field);
  }

  /** Returns the table {@code name}, to which {@code field} of {@code entry} refers. */
  Table getTable(String name, TomlTable entry, String field) {
    return resolveName(tables, "table", name, entry, field);
  }

  private static <T> T resolveName(
      Map<String, T> definitions, String kind, String name, TomlTable entry, String field) {
    T definition = definitions.get(name);
    if (definition == null) {
      throw entry.createError(
          field,
          "unknown %s \"%s\"; expected one of %s".formatted(kind, name, definitions.keySet()));
    }
    return definition;
  }

  private static TomlTable getNamedEntry(TomlTable section, String name) {
    if (!NAME_PATTERN.matcher(name).matches()) {
      throw section.createError(name, "the name must match " + NAME_PATTERN);
    }
    return section.getTable(name);
  }

  private void addService(String name, TomlTable entry, double scale, RandomGenerator random) {
    entry.checkFields("databases", "instances");
    int databaseCount =
        (int) RangeFields.drawCount(entry, "databases", 1, MAX_INSTANCE_COUNT, random);
    int instanceCount =
        (int) RangeFields.drawCount(entry, "instances", databaseCount, MAX_INSTANCE_COUNT, random);
    unscaledServices.put(name, new Service(services.size(), name, databaseCount, instanceCount));
    if (scale != 1) {
      databaseCount = (int) scaleCount(databaseCount, scale);
      instanceCount = (int) Math.max(scaleCount(instanceCount, scale), 2L * databaseCount);
    }
    services.put(name, new Service(services.size(), name, databaseCount, instanceCount));
  }

  private Table parseTable(
      String name, TomlTable entry, double workloadScale, RandomGenerator random) {
    DistributionKind kind =
        entry.hasField("distribution")
            ? entry.getConstant("distribution", DistributionKind.class)
            : DistributionKind.UNIFORM;
    Stream<String> distributionFields =
        switch (kind) {
          case UNIFORM, UNIQUE -> Stream.of();
          case ZIPF -> Stream.of("exponent");
          case HOT_SET -> Stream.of("hot_share", "hot_row_count");
          case MOVING_HOT_SET -> Stream.of("hot_share", "hot_row_count", "move_interval_s");
        };
    entry.checkFields(
        Stream.concat(
                Stream.of(
                    "service",
                    "distribution",
                    "row_count",
                    "initial_value",
                    "lower_bound",
                    "scaled"),
                distributionFields)
            .toArray(String[]::new));
    double scale = entry.getBoolean("scaled", true) ? workloadScale : 1;
    long rowCount =
        kind == DistributionKind.UNIQUE
            ? 0
            : RangeFields.drawCount(entry, "row_count", 1, MAX_ROW_COUNT, random);
    long hotRowCount =
        kind == DistributionKind.HOT_SET || kind == DistributionKind.MOVING_HOT_SET
            ? scaleCount(RangeFields.drawCount(entry, "hot_row_count", 1, rowCount, random), scale)
            : 0;
    KeyDistribution distribution =
        switch (kind) {
          case UNIFORM -> new KeyDistribution.Uniform();
          case UNIQUE -> new KeyDistribution.Unique();
          case ZIPF -> new KeyDistribution.Zipf(entry.getDouble("exponent", 0, 100));
          case HOT_SET ->
              new KeyDistribution.HotSet(entry.getDouble("hot_share", 0, 1), hotRowCount);
          case MOVING_HOT_SET ->
              new KeyDistribution.MovingHotSet(
                  entry.getDouble("hot_share", 0, 1),
                  hotRowCount,
                  RangeFields.drawTimeMs(entry, "move_interval_s", 1, random));
        };
    long initialValue = entry.hasField("initial_value") ? entry.getLong("initial_value") : 0;
    OptionalLong lowerBound =
        entry.hasField("lower_bound")
            ? OptionalLong.of(entry.getLong("lower_bound"))
            : OptionalLong.empty();
    if (initialValue < lowerBound.orElse(Long.MIN_VALUE)) {
      throw entry.createError("lower_bound", "must not exceed initial_value, " + initialValue);
    }
    return new Table(
        tables.size(),
        name,
        getService(entry.getString("service"), entry, "service"),
        scaleCount(rowCount, scale),
        distribution,
        initialValue,
        lowerBound);
  }

  /** Rounds up in decimal arithmetic, because 30 * 0.1 exceeds 3 in binary floating point. */
  private static long scaleCount(long count, double scale) {
    return BigDecimal.valueOf(count)
        .multiply(BigDecimal.valueOf(scale))
        .setScale(0, RoundingMode.CEILING)
        .longValueExact();
  }
}
