package dev.quorate.jdbc.internal.catalog;

import static java.util.Objects.requireNonNull;

import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.dialect.TableMetadata;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.sql.SQLNonTransientException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What global transactions may do with a table.
 *
 * @param keyColumns the primary key, or else a unique key without NULLs; empty if there is neither
 * @param refusalReason why they cannot write the table through this instance
 * @param mayHaveGlobalWriters false if every instance refuses the table, whatever its account and
 *     its options; only then do local writes need no lock check
 * @param defaultRefusal describes a call that may write in a column default, if there is one
 * @param immutableColumns the key, and the columns whose change would cascade to child rows
 * @param lowerBounds the bound of each reservable column, by column index
 * @param checkedBounds those bounds, and the ones that only this instance has declared
 * @param upperBounds the declared upper bounds of those columns
 * @param agreement the declarations from which the policy was derived
 * @param debitedColumns the reservable columns, and those with an unsettled debit at startup
 * @param increasedColumns the columns with an unsettled addition of a reservation at startup
 * @param version null unless one is declared
 * @param undeclaredVersions the columns that may be versions, and need a declaration either way
 * @param hasSafeTriggers whether it has triggers and they are declared safe
 * @param belongsToOtherResource whether its writers take the locks of another resource
 */
public record TablePolicy(
    List<String> keyColumns,
    boolean isExcluded,
    @Nullable String refusalReason,
    boolean mayHaveGlobalWriters,
    @Nullable String defaultRefusal,
    Set<String> immutableColumns,
    Map<Integer, BigDecimal> lowerBounds,
    Map<Integer, BigDecimal> checkedBounds,
    List<UpperBound> upperBounds,
    Agreement agreement,
    Set<Integer> debitedColumns,
    Set<Integer> increasedColumns,
    @Nullable VersionColumn version,
    List<String> undeclaredVersions,
    TriggerEffects triggers,
    boolean hasSafeTriggers,
    boolean belongsToOtherResource) {
  private static final Pattern VERSION_NAME =
      Pattern.compile(
          "(?i)(\\w*((?<!con)version|revision)|(\\w+_)?(ver|rev|etag)|opt(imistic)?_?lock|lock(?=_?n))(_?(no|num|number))?");

  /** The operator, the sign and the digits of a constant lower bound. MySQL prints -(100). */
  private static final Pattern CHECK_MINIMUM =
      Pattern.compile(">(=?)[\\s(']*(-?)[\\s(]*([0-9]*\\.?[0-9]+)");

  static TablePolicy create(
      TableMetadata table,
      @Nullable TableMetadata versionOwner,
      TriggerEffects triggers,
      @Nullable String otherResourceReason,
      Declarations declarations)
      throws SQLException {
    boolean belongsToOtherResource = otherResourceReason != null;
    List<String> keyColumns = findKeyColumns(table);
    boolean isExcluded = Declarations.containsTable(declarations.excludedTables(), table.name());
    boolean areTriggersSafe =
        Declarations.containsTable(declarations.tablesWithSafeTriggers(), table.name());
    String refusalReason = table.refusalReason();
    String keylessProblem = findKeylessProblem(table);
    if (isExcluded) {
      refusalReason = "it is excluded from global transactions";
    } else if (belongsToOtherResource) {
      refusalReason = otherResourceReason;
    } else if (refusalReason == null && keyColumns.isEmpty() && keylessProblem != null) {
      refusalReason = "it has no primary key and " + keylessProblem;
    }
    // The remaining reasons depend on options in which instances can differ, as accounts can.
    boolean mayHaveGlobalWriters =
        refusalReason == null || refusalReason.equals(TableMetadata.ROW_SECURITY_REASON);
    Declarations.Version declared = declarations.findVersion(table.name());
    String counterProblem = findCounterProblem(table, declarations);
    if (refusalReason == null && counterProblem != null) {
      refusalReason = counterProblem;
    } else if (refusalReason == null && keyColumns.isEmpty() && declared != null) {
      refusalReason = "it has no primary key and has a version column";
    } else if (refusalReason == null
        && !table.triggerNames().isEmpty()
        && !canFireDuringUndo(table, triggers, declarations)
        && !areTriggersSafe) {
      refusalReason =
          "its triggers "
              + table.triggerNames()
              + " are not declared safe"
              + describeTimeRemedy(table, triggers);
    } else if (refusalReason == null) {
      String call = CallInspector.describeUnsafeCall(table.listImplicitCalls(), declarations);
      refusalReason = call == null ? null : "of " + call;
    }
    Map<Integer, BigDecimal> lowerBounds = findBounds(table, declarations);
    Map<Integer, BigDecimal> checkedBounds =
        findBounds(table, declarations.agreement().own().counters());
    lowerBounds.replaceAll((index, bound) -> bound.max(checkedBounds.getOrDefault(index, bound)));
    checkedBounds.putAll(lowerBounds);
    VersionColumn version = null;
    if (declared != null
        && (refusalReason == null
            || (mayHaveGlobalWriters && !checkedBounds.isEmpty() && !keyColumns.isEmpty()))) {
      int columnIndex =
          versionOwner == null ? -1 : findDeclaredColumn(versionOwner, declared.column());
      String problem = "it does not exist";
      if (versionOwner != null && columnIndex >= 0) {
        Column column = versionOwner.columns().get(columnIndex);
        problem = findAdditionProblem(versionOwner, column);
        version = problem == null ? VersionColumn.create(table, versionOwner, column) : null;
      }
      // A logged version outlives its column.
      if (version == null
          && refusalReason == null
          && !declarations.agreement().isAdopted(declared)) {
        refusalReason =
            String.format(
                "an undo cannot advance its version column %s.%s: %s",
                declared.table(),
                declared.column(),
                problem == null ? "the two tables have different keys" : problem);
      }
    }
    Set<String> immutableColumns = new HashSet<>(keyColumns);
    for (ForeignKey foreignKey : table.foreignKeys()) {
      if (foreignKey.parentTable().equals(table.name())
          && foreignKey.updateAction() != ForeignKey.Action.RESTRICT) {
        immutableColumns.addAll(foreignKey.parentColumns());
      }
    }
    String defaultRefusal =
        table.writingDefaultFunctions().stream()
            .filter(name -> !declarations.isSafeFunction(name))
            .map(
                name -> CallInspector.describeCall(name, " in a column default of " + table.name()))
            .findFirst()
            .orElse(null);
    Set<Integer> debitedColumns = findRecordedColumns(table, declarations, /* isDebit= */ true);
    debitedColumns.addAll(lowerBounds.keySet());
    return new TablePolicy(
        keyColumns,
        isExcluded
            && (belongsToOtherResource || !declarations.agreement().ignoresExclusion(table.name())),
        refusalReason,
        mayHaveGlobalWriters,
        defaultRefusal,
        immutableColumns,
        lowerBounds,
        checkedBounds,
        UpperBound.findBounds(table, declarations, checkedBounds.keySet()),
        declarations.agreement(),
        debitedColumns,
        findRecordedColumns(table, declarations, /* isDebit= */ false),
        version,
        declared == null && refusalReason == null
            ? listUndeclaredVersions(table, declarations)
            : List.of(),
        triggers,
        areTriggersSafe && !table.triggerNames().isEmpty(),
        belongsToOtherResource && !isExcluded);
  }

  /** Only a capture checks bounds, so a table that has some is captured although it is refused. */
  public boolean capturesLocalWrites() {
    return refusalReason == null || (mayHaveGlobalWriters && !checkedBounds.isEmpty());
  }

  /** Returns the indexes of the columns that a trigger may assign, also during an undo. */
  public Set<Integer> triggerColumns() {
    return triggers.assignedColumns();
  }

  /** Returns whether an undo may leave a later time in {@code column}. */
  public boolean isModificationTime(Column column) {
    return triggers.timeColumns().contains(column.name().toLowerCase(Locale.ROOT));
  }

  /** Names the declaration that may suffice for triggers that assign a timestamp. */
  private static String describeTimeRemedy(TableMetadata table, TriggerEffects triggers) {
    List<String> names =
        triggers.assignedColumns().stream()
            .filter(index -> !triggers.modificationTimes().contains(index))
            .map(table.columns()::get)
            .filter(column -> column.hasTrait(Trait.TIMESTAMP))
            .map(Column::name)
            .toList();
    return names.isEmpty() || !triggers.onlyAssignColumns()
        ? ""
        : "; if an undo may leave a later time in "
            + names
            + ", declare that with addModificationTime";
  }

  private static List<String> listUndeclaredVersions(
      TableMetadata table, Declarations declarations) {
    List<String> unversionedTables = declarations.unversionedTables();
    if (unversionedTables == null || Declarations.containsTable(unversionedTables, table.name())) {
      return List.of();
    }
    return table.columns().stream()
        .filter(
            column -> isVersionName(column.name()) && findAdditionProblem(table, column) == null)
        .map(Column::name)
        .toList();
  }

  public static boolean isVersionName(String columnName) {
    return VERSION_NAME.matcher(columnName).matches();
  }

  /**
   * An undo must restore the values that identify and link rows, and those that it adds to. A trial
   * of the undo proves the others, if it is repeatable.
   */
  private static boolean canFireDuringUndo(
      TableMetadata table, TriggerEffects triggers, Declarations declarations) throws SQLException {
    List<String> names = new ArrayList<>(findKeyColumns(table));
    for (ForeignKey key : table.foreignKeys()) {
      names.addAll(key.childTable().equals(table.name()) ? key.childColumns() : List.of());
      names.addAll(key.parentTable().equals(table.name()) ? key.parentColumns() : List.of());
    }
    Declarations.Version version = declarations.findVersion(table.name());
    if (version != null) {
      names.add(version.column());
    }
    Set<Integer> counters = findBounds(table, declarations).keySet();
    boolean hasUpdatesWithoutImages =
        !counters.isEmpty() || (version != null && !version.secondaryTables().isEmpty());
    return triggers.onlyAssignColumns()
        && (!triggers.assignDataOnUpdate()
            || (triggers.areDeterministic() && !hasUpdatesWithoutImages))
        && !findKeyColumns(table).isEmpty()
        && names.stream()
            .noneMatch(name -> triggers.assignedColumns().contains(findDeclaredColumn(table, name)))
        && Collections.disjoint(triggers.assignedColumns(), counters);
  }

  /**
   * Returns whether {@code table} is one number without a key, as ORMs use to imitate a sequence.
   */
  public static boolean isSequence(TableMetadata table) {
    return table.columns().stream().filter(column -> !column.hasTrait(Trait.ROW_ID)).count() == 1
        && table.columns().get(0).hasTrait(Trait.EXACT_NUMERIC)
        && findKeyColumns(table).isEmpty()
        && table.foreignKeys().isEmpty()
        && table.triggerNames().isEmpty()
        && table.refusalReason() == null;
  }

  public static boolean isKeyless(TableMetadata table) {
    return findKeyColumns(table).isEmpty();
  }

  static List<String> findKeyColumns(TableMetadata table) {
    if (!table.primaryKey().isEmpty()) {
      return table.primaryKey();
    }
    // Every instance must choose the same key, whatever order the catalog lists them in.
    return table.uniqueKeys().stream()
        .filter(key -> key.stream().allMatch(name -> isNotNull(table, name)))
        .min((left, right) -> left.toString().compareTo(right.toString()))
        .orElse(List.of());
  }

  private static @Nullable String findKeylessProblem(TableMetadata table) {
    if (isSequence(table) && table.columns().get(0).name().equalsIgnoreCase("next_val")) {
      return "is a sequence of Hibernate, whose undo would issue ids twice";
    } else if (!table.triggerNames().isEmpty()) {
      return "has triggers";
    } else if (table.foreignKeys().stream()
        .anyMatch(key -> key.parentTable().equals(table.name()))) {
      return "is referenced by a foreign key";
    }
    return null;
  }

  private static boolean isNotNull(TableMetadata table, String columnName) {
    return table.columns().get(Table.findCatalogColumn(table, columnName)).hasTrait(Trait.NOT_NULL);
  }

  private static Map<Integer, BigDecimal> findBounds(TableMetadata table, Declarations declarations)
      throws SQLException {
    Optional<String> line = declarations.agreement().logged().findUnsupportedLine(table.name());
    if (line.isPresent()) {
      throw new SQLNonTransientException(
          "This release cannot use %s, because a later one has declared '%s'; upgrade this instance"
              .formatted(table.name(), line.get()),
          "55000");
    }
    return findBounds(table, declarations.counters());
  }

  private static Map<Integer, BigDecimal> findBounds(
      TableMetadata table, List<Declarations.Counter> counters) {
    Map<Integer, BigDecimal> lowerBounds = new HashMap<>();
    for (Declarations.Counter counter : counters) {
      if (Declarations.matchesTable(counter.table(), table.name())
          && findCounterProblem(table, counter) == null) {
        lowerBounds.put(findDeclaredColumn(table, counter.column()), counter.lowerBound());
      }
    }
    return lowerBounds;
  }

  /** Skips an unusable column of other instances, which refuse the table themselves. */
  private static @Nullable String findCounterProblem(
      TableMetadata table, Declarations declarations) {
    Agreement agreement = declarations.agreement();
    return Stream.concat(declarations.counters().stream(), agreement.own().counters().stream())
        .filter(counter -> Declarations.matchesTable(counter.table(), table.name()))
        .filter(counter -> !agreement.isAdopted(counter))
        .map(counter -> findCounterProblem(table, counter))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(null);
  }

  private static @Nullable String findCounterProblem(
      TableMetadata table, Declarations.Counter counter) {
    int columnIndex = findDeclaredColumn(table, counter.column());
    String problem =
        columnIndex < 0
            ? "it does not exist"
            : findAdditionProblem(table, table.columns().get(columnIndex));
    return problem == null
        ? null
        : "of the reservable column " + table.name() + "." + counter.column() + ": " + problem;
  }

  private static Set<Integer> findRecordedColumns(
      TableMetadata table, Declarations declarations, boolean isDebit) {
    Set<Integer> columnIndexes = new HashSet<>();
    for (Declarations.RecordedCounter counter : declarations.recordedCounters()) {
      if (counter.equals(Declarations.RecordedCounter.ANY)) {
        IntStream.range(0, table.columns().size())
            .filter(index -> findAdditionProblem(table, table.columns().get(index)) == null)
            .forEach(columnIndexes::add);
      } else if (counter.isDebit() == isDebit && counter.table().equals(table.name())) {
        columnIndexes.add(findDeclaredColumn(table, counter.column()));
      }
    }
    columnIndexes.remove(-1);
    return columnIndexes;
  }

  static int findDeclaredColumn(TableMetadata table, String name) {
    return IntStream.range(0, table.columns().size())
        .filter(index -> table.columns().get(index).name().equalsIgnoreCase(name))
        .findFirst()
        .orElse(-1);
  }

  /** Returns the lower bound that all instances enforce on a reservable column. */
  public BigDecimal getSharedLowerBound(TableMetadata table, int columnIndex) {
    return agreement.logged().counters().stream()
        .filter(
            counter ->
                Declarations.matchesTable(counter.table(), table.name())
                    && findDeclaredColumn(table, counter.column()) == columnIndex)
        .map(Declarations.Counter::lowerBound)
        .reduce((earlier, later) -> later)
        .orElseGet(() -> requireNonNull(lowerBounds.get(columnIndex)));
  }

  /** Returns the constraints that depend on {@code column}. */
  public static List<String> listChecks(TableMetadata table, Column column) {
    return table.checkConstraints().stream()
        .filter(compileMention(table, column).asPredicate())
        .toList();
  }

  /**
   * Returns a value from which on the constraints of the reservable {@code column} hold, or null if
   * it has none. That of a strict comparison is 1 above its constant.
   */
  public static @Nullable BigDecimal findCheckMinimum(TableMetadata table, Column column) {
    return listChecks(table, column).stream()
        .map(CHECK_MINIMUM::matcher)
        .filter(Matcher::find)
        .map(
            minimum ->
                new BigDecimal(minimum.group(2) + minimum.group(3))
                    .add(minimum.group(1).isEmpty() ? BigDecimal.ONE : BigDecimal.ZERO))
        .max(BigDecimal::compareTo)
        .orElse(null);
  }

  /** Returns whether a generated column depends on {@code column}. */
  public static boolean isInGeneratedColumn(TableMetadata table, Column column) {
    return table.generationExpressions().values().stream()
        .anyMatch(compileMention(table, column).asPredicate());
  }

  /** Returns whether a unique or foreign key depends on {@code column}. */
  public static boolean isInKey(TableMetadata table, Column column) {
    List<String> keyedNames = new ArrayList<>(table.primaryKey());
    table.uniqueKeys().forEach(keyedNames::addAll);
    table.foreignKeys().stream()
        .filter(foreignKey -> foreignKey.childTable().equals(table.name()))
        .forEach(foreignKey -> keyedNames.addAll(foreignKey.childColumns()));
    return keyedNames.stream().anyMatch(compileMention(table, column).asPredicate());
  }

  /** Matches the names of {@code column} and of the generated columns that depend on it. */
  private static Pattern compileMention(TableMetadata table, Column column) {
    Set<String> names = new HashSet<>(Set.of(column.name()));
    while (true) {
      Pattern mention =
          Pattern.compile(
              names.stream()
                  .map(Pattern::quote)
                  .collect(Collectors.joining("|", "(?i)(?<![\\w$])(?:", ")(?![\\w$])")));
      List<String> dependentNames =
          table.generationExpressions().entrySet().stream()
              .filter(generated -> mention.matcher(generated.getValue()).find())
              .map(Map.Entry::getKey)
              .toList();
      if (!names.addAll(dependentNames)) {
        return mention;
      }
    }
  }

  /** Returns why phase two might be unable to add to {@code column}, or null. */
  public static @Nullable String findAdditionProblem(TableMetadata table, Column column) {
    if (!column.hasTrait(Trait.EXACT_NUMERIC) || column.hasTrait(Trait.GENERATED)) {
      return "it is not a stored integer or decimal";
    }
    String name = Pattern.quote(column.name());
    if (isInKey(table, column)) {
      return "it is part of a unique or foreign key";
    }
    Pattern lowerBound =
        Pattern.compile(
            "(?i)(CHECK)?[\\s(\"`\\[]*"
                + name
                + "[\\s)\"`\\]]*>=?[\\s(']*(-[\\s(]*)?[0-9.]+[\\s)']*(::\\w+[\\s)]*)*");
    return listChecks(table, column).stream()
        .filter(check -> !lowerBound.matcher(check).matches())
        .map(check -> "the constraint " + check + " is not a constant lower bound")
        .findFirst()
        .orElse(null);
  }
}
