package dev.quorate.testkit.workload;

import dev.quorate.protocol.toml.TomlTable;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the {@code [[transaction]]} entries. */
final class TransactionParser {
  private static final Pattern KEY_PATTERN = Pattern.compile("(same|pair|source):([0-9]{1,6})");
  private static final DurationRange DEFAULT_TIMEOUT = new DurationRange(5_000_000, 5_000_000);
  private static final int MAX_ROW_COUNT = 100_000;

  private TransactionParser() {}

  static List<TransactionType> parseTypes(TomlTable root, Schema schema) {
    List<TomlTable> entries = root.getTables("transaction");
    if (entries.isEmpty()) {
      throw root.createError("transaction", "expected at least one [[transaction]]");
    }
    List<String> names = new ArrayList<>(entries.size());
    for (TomlTable entry : entries) {
      entry.checkFields(
          "name",
          "weight",
          "scaled",
          "think_time_ms",
          "business_rollback_share",
          "abandoned_share",
          "timeout_ms",
          "source_transaction",
          "duplicate_share",
          "concurrent",
          "branches");
      String name = entry.getString("name");
      if (names.contains(name)) {
        throw entry.createError("name", "duplicate transaction name \"" + name + "\"");
      }
      names.add(name);
    }
    List<TransactionType> types = new ArrayList<>();
    for (TomlTable entry : entries) {
      OptionalInt sourceIndex = parseSourceIndex(entry, names);
      int sourceBranchCount =
          sourceIndex.isEmpty()
              ? 0
              : entries.get(sourceIndex.getAsInt()).getTables("branches").size();
      types.add(
          new TransactionType(
              types.size(),
              entry.getString("name"),
              entry.getBoolean("scaled", true),
              getShare(entry, "business_rollback_share"),
              getShare(entry, "abandoned_share"),
              RangeFields.getDurationRange(entry, "timeout_ms", 1, DEFAULT_TIMEOUT),
              sourceIndex,
              getShare(entry, "duplicate_share"),
              parseBranches(entry, schema, sourceBranchCount)));
    }
    return List.copyOf(types);
  }

  private static OptionalInt parseSourceIndex(TomlTable entry, List<String> names) {
    if (!entry.hasField("source_transaction")) {
      return OptionalInt.empty();
    }
    String name = entry.getString("source_transaction");
    if (!names.contains(name)) {
      throw entry.createError(
          "source_transaction", "unknown transaction \"" + name + "\"; expected one of " + names);
    }
    return OptionalInt.of(names.indexOf(name));
  }

  private static List<Branch> parseBranches(
      TomlTable transaction, Schema schema, int sourceBranchCount) {
    DurationRange thinkTime =
        RangeFields.getDurationRange(transaction, "think_time_ms", 0, DurationRange.ZERO);
    boolean isConcurrent = transaction.getBoolean("concurrent", false);
    List<Branch> branches = new ArrayList<>();
    for (TomlTable entry : transaction.getTables("branches")) {
      entry.checkFields(
          "service",
          "table",
          "statement",
          "rows",
          "delta",
          "value",
          "key",
          "think_time_ms",
          "local_commit_delay_ms",
          "concurrent");
      Table table = schema.getTable(entry.getString("table"), entry, "table");
      if (entry.hasField("service") && !entry.getString("service").equals(table.service().name())) {
        throw entry.createError(
            "service",
            "table \"%s\" belongs to service \"%s\""
                .formatted(table.name(), table.service().name()));
      }
      Statement statement = entry.getConstant("statement", Statement.class);
      branches.add(
          new Branch(
              table,
              statement,
              entry.hasField("rows")
                  ? RangeFields.getCountRange(entry, "rows", 1, MAX_ROW_COUNT)
                  : new CountRange(1, 1),
              statement == Statement.COUNTER_DELTA ? entry.getLong("delta") : 0,
              entry.hasField("value")
                  ? OptionalLong.of(entry.getLong("value"))
                  : OptionalLong.empty(),
              parseKeySource(entry, branches.size(), sourceBranchCount),
              RangeFields.getDurationRange(
                  entry, "think_time_ms", 0, branches.isEmpty() ? DurationRange.ZERO : thinkTime),
              RangeFields.getDurationRange(entry, "local_commit_delay_ms", 0, DurationRange.ZERO),
              entry.getBoolean("concurrent", isConcurrent)));
      checkConcurrentWrites(entry, branches);
    }
    if (branches.isEmpty()) {
      throw transaction.createError("branches", "expected at least one branch");
    }
    return List.copyOf(branches);
  }

  /** The replay applies a transaction's writes in branch order, which concurrent ones lack. */
  private static void checkConcurrentWrites(TomlTable lastEntry, List<Branch> branches) {
    Branch last = branches.getLast();
    for (int index = branches.size() - 1;
        index > 0 && branches.get(index).isConcurrent();
        index--) {
      Branch earlier = branches.get(index - 1);
      if (earlier.table().equals(last.table()) && !(drawsNewKeys(earlier) && drawsNewKeys(last))) {
        throw lastEntry.createError(
            "table",
            "the concurrent branch %d can write the same row of \"%s\"; set concurrent = false"
                .formatted(index - 1, last.table().name()));
      }
    }
  }

  private static boolean drawsNewKeys(Branch branch) {
    return branch.keySource() instanceof KeySource.Draw
        && branch.table().distribution() instanceof KeyDistribution.Unique;
  }

  private static KeySource parseKeySource(TomlTable entry, int branchIndex, int sourceBranchCount) {
    if (!entry.hasField("key")) {
      return new KeySource.Draw();
    }
    Matcher matcher = KEY_PATTERN.matcher(entry.getString("key"));
    if (!matcher.matches()) {
      throw entry.createError(
          "key", "expected same:N, pair:N or source:N, found \"" + entry.getString("key") + "\"");
    }
    int referencedIndex = Integer.parseInt(matcher.group(2));
    if (matcher.group(1).equals("source")) {
      if (referencedIndex >= sourceBranchCount) {
        throw entry.createError(
            "key", "needs a source_transaction that has a branch " + referencedIndex);
      }
      return new KeySource.Source(referencedIndex);
    }
    if (referencedIndex >= branchIndex) {
      throw entry.createError(
          "key", "branch " + referencedIndex + " does not precede branch " + branchIndex);
    }
    return matcher.group(1).equals("same")
        ? new KeySource.Same(referencedIndex)
        : new KeySource.Pair(referencedIndex);
  }

  /** Returns a share in 0..1, which is 0 if the field is absent. */
  private static double getShare(TomlTable entry, String field) {
    return entry.hasField(field) ? entry.getDouble(field, 0, 1) : 0;
  }
}
