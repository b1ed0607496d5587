package dev.quorate.testkit.workload;

import dev.quorate.protocol.toml.TomlTable;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Parses the top level and {@code [load]}, and delegates the other sections. */
final class WorkloadParser {
  private static final double MAX_RATE_PER_S = 1e8;
  private static final double MAX_SCALE = 1000;
  private static final double MAX_DURATION_S = 1e6;
  private static final int DEFAULT_REPLICA_COUNT = 3;
  private static final int MAX_REPLICA_COUNT = 7;

  private WorkloadParser() {}

  static Workload parseWorkload(WorkloadSource source) {
    checkOption("--scale", source.scale(), MAX_SCALE);
    checkOption("--rate", source.ratePerS(), MAX_RATE_PER_S);
    checkOption("--duration", source.durationS(), MAX_DURATION_S);
    TomlTable root =
        TomlTable.parseDocument(source.toml())
            .checkFields(
                "name",
                "seed",
                "duration_s",
                "warmup_s",
                "outcome_retention_s",
                "cluster",
                "load",
                "topology",
                "keys",
                "transaction",
                "fault",
                "expect");
    long fileSeed = root.hasField("seed") ? root.getLong("seed") : 0;
    long seed = source.seed() != null ? source.seed() : fileSeed;
    RandomGenerator random = new SplittableRandom(seed);

    TomlTable topology = root.getTable("topology");
    int replicaCount =
        topology.hasField("replicas_per_group")
            ? (int)
                RangeFields.drawCount(topology, "replicas_per_group", 1, MAX_REPLICA_COUNT, random)
            : DEFAULT_REPLICA_COUNT;
    Schema schema = new Schema(root, source.scale(), random);
    List<TransactionType> types = TransactionParser.parseTypes(root, schema);
    List<Phase> phases = parsePhases(root, types, source.scale(), random);
    long durationMs = phases.getLast().getEndMs();
    if (root.hasField("duration_s")
        && RangeFields.drawTimeMs(root, "duration_s", 1, random) != durationMs) {
      throw root.createError("duration_s", "must equal the sum of the phases, " + durationMs / 1e3);
    }
    long warmupMs =
        root.hasField("warmup_s") ? RangeFields.drawTimeMs(root, "warmup_s", 0, random) : 0;
    if (warmupMs >= durationMs) {
      throw root.createError("warmup_s", "must be less than the duration, " + durationMs / 1e3);
    }
    if (source.ratePerS() != null || source.durationS() != null) {
      phases = List.of(applyOverrides(phases, source));
      warmupMs = Math.min(warmupMs, phases.getFirst().durationMs() / 2);
    }
    return new Workload(
        root.getString("name"),
        seed,
        warmupMs,
        phases,
        replicaCount,
        ClusterShape.parseTable(root.getTable("cluster"), random),
        root.hasField("outcome_retention_s")
            ? Duration.ofMillis(RangeFields.drawTimeMs(root, "outcome_retention_s", 1, random))
            : null,
        schema.getServices(),
        schema.getTables(),
        types,
        FaultParser.parseFaults(root, schema, random),
        ExpectationParser.parseExpectations(
            root.getTable("expect"), schema, types, phases.size(), source.scale()));
  }

  private static void checkOption(String option, @Nullable Double value, double maximum) {
    if (value != null && !(value > 0 && value <= maximum)) {
      throw new IllegalArgumentException(
          "%s: expected a positive number of at most %.0f, found %s"
              .formatted(option, maximum, value));
    }
  }

  private static Phase applyOverrides(List<Phase> phases, WorkloadSource source) {
    if (phases.size() != 1 || phases.getFirst().getRatePerS() == 0) {
      throw new IllegalArgumentException(
          "--rate and --duration need a workload with one phase and a positive rate_per_s, found "
              + phases.size()
              + " phases");
    }
    Phase phase = phases.getFirst();
    if (source.ratePerS() != null) {
      phase = phase.withRate(source.ratePerS());
    }
    if (source.durationS() != null) {
      phase = phase.withInterval(0, (long) Math.ceil(source.durationS() * 1000));
    }
    return phase;
  }

  private static List<Phase> parsePhases(
      TomlTable root, List<TransactionType> types, double scale, RandomGenerator random) {
    TomlTable load = root.getTable("load").checkFields("phases");
    List<Double> defaultWeights =
        root.getTables("transaction").stream().map(entry -> getWeight(entry, "weight", 1)).toList();
    List<Phase> phases = new ArrayList<>();
    long startMs = 0;
    for (TomlTable entry : load.getTables("phases")) {
      entry.checkFields("duration_s", "rate_per_s", "weights");
      double ratePerS = entry.getDouble("rate_per_s", 0, MAX_RATE_PER_S);
      TomlTable weightTable =
          entry
              .getTable("weights")
              .checkFields(types.stream().map(TransactionType::name).toArray(String[]::new));
      List<Double> weights =
          entry.hasField("weights")
              ? types.stream().map(type -> getWeight(weightTable, type.name(), 0)).toList()
              : defaultWeights;
      double totalWeight = weights.stream().mapToDouble(Double::doubleValue).sum();
      if (totalWeight == 0 && ratePerS > 0) {
        throw entry.createError("weights", "no transaction has a positive weight in this phase");
      }
      double ratePerWeight = ratePerS == 0 ? 0 : ratePerS / totalWeight;
      List<Double> ratesPerS =
          types.stream()
              .map(type -> weights.get(type.index()) * ratePerWeight * (type.scaled() ? scale : 1))
              .toList();
      phases.add(
          new Phase(
              startMs,
              RangeFields.drawTimeMs(entry, "duration_s", 1, random),
              ratePerS,
              ratesPerS));
      startMs = phases.getLast().getEndMs();
    }
    if (phases.isEmpty()) {
      throw load.createError("phases", "expected at least one phase");
    }
    return List.copyOf(phases);
  }

  private static double getWeight(TomlTable table, String field, double defaultValue) {
    return table.hasField(field) ? table.getDouble(field, 0, 1e15) : defaultValue;
  }
}
