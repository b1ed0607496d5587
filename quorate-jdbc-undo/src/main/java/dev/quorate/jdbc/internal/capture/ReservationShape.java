package dev.quorate.jdbc.internal.capture;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.TablePolicy;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Column.Trait;
import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.session.Parameters;
import dev.quorate.jdbc.internal.sql.ColumnUses;
import dev.quorate.jdbc.internal.sql.Operand;
import dev.quorate.jdbc.internal.sql.Operand.Delta;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Modification;
import dev.quorate.jdbc.internal.sql.Release03Times;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Counters;
import dev.quorate.jdbc.internal.undo.Versions;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether an execution of a statement commutes with other reservations, and logs why not.
 * See journal/decisions/hot-rows/reservable-columns.md.
 */
final class ReservationShape {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReservationShape.class);

  /** Messages name only tables and columns, so their number is bounded. */
  private static final Set<String> LOGGED_MESSAGES = ConcurrentHashMap.newKeySet();

  /** A column that the statement adds to. {@code bounds} is null unless it is reservable. */
  record Counter(int columnIndex, Delta delta, Layout layout, @Nullable CounterBounds bounds) {}

  /**
   * What one execution adds to a counter. The demands are its distances from the bounds, which
   * include that of {@code guard}.
   */
  record Amount(
      Counter counter,
      BigDecimal value,
      long debitDemand,
      long creditDemand,
      CounterGuards.@Nullable Limit guard) {
    Amount(Counter counter, BigDecimal value, long debitDemand, long creditDemand) {
      this(counter, value, debitDemand, creditDemand, null);
    }

    boolean isCredit() {
      return counter.bounds != null && value.signum() > 0;
    }
  }

  private final Modification statement;
  private final Table table;
  private final List<Counter> counters = new ArrayList<>();
  private final Map<Integer, CounterGuards> guards = new HashMap<>();
  private final Set<Integer> assignedColumns;
  private final boolean assignsReservableColumn;
  private final List<Integer> otherCounterIndexes;
  private final boolean selectsByCounter;
  private final int[] changingColumnIndexes;
  private @Nullable String exclusionReason;

  ReservationShape(Modification statement, Table table, SqlSyntax syntax) throws SQLException {
    this.statement = statement;
    this.table = table;
    Map<Integer, Operand> values =
        new Assignments(table, statement.assignments(), statement.selection().isJoin()).getValues();
    assignedColumns = values.keySet();
    assignsReservableColumn =
        !Collections.disjoint(values.keySet(), table.getPolicy().lowerBounds().keySet());
    for (Map.Entry<Integer, Operand> value : values.entrySet()) {
      addAssignment(value.getKey(), value.getValue());
    }
    otherCounterIndexes =
        counters.stream()
            .filter(counter -> counter.bounds == null)
            .map(Counter::columnIndex)
            .toList();
    boolean hasJoinOrLimit =
        statement.selection().isJoin() || !statement.selection().limitClause().isEmpty();
    boolean usesWholeRow =
        new ColumnUses(statement.selection().predicate().text(), syntax)
            .usesWholeRow(
                statement.targets().get(0).getLabel().text(), name -> table.findColumn(name) >= 0);
    selectsByCounter =
        hasJoinOrLimit || usesWholeRow || streamPredicateCounters().findAny().isPresent();
    changingColumnIndexes =
        IntStream.range(0, table.getColumnCount())
            .filter(index -> mayChangeColumn(index) && !table.getKey().contains(index))
            .toArray();
    if (hasJoinOrLimit) {
      exclusionReason = "it has a join or a limit";
    } else if (usesWholeRow) {
      exclusionReason = "its condition uses the whole row";
    } else if (!parseGuards(syntax) || mayReturnCounter(syntax)) {
      exclusionReason =
          "it returns that column, compares it other than with a minimum or a maximum, or compares"
              + " a reservable column that it does not assign";
    }
  }

  /**
   * Returns a column that is not reservable but could be, if {@code assignments} only add, and
   * otherwise "".
   */
  static String findCandidateColumn(Table table, Assignments assignments) {
    String name = "";
    for (Map.Entry<Integer, Operand> value : assignments.getValues().entrySet()) {
      Column column = table.getColumn(value.getKey());
      if (value.getKey() == Versions.findOwnColumn(table)
          || table.getPolicy().isModificationTime(column)) {
        continue;
      }
      if (!(value.getValue() instanceof Delta)
          || TablePolicy.findAdditionProblem(table.getMetadata(), column) != null) {
        return "";
      } else if (name.isEmpty() && !table.getPolicy().lowerBounds().containsKey(value.getKey())) {
        name = table.getName().name() + "." + column.name();
      }
    }
    return name;
  }

  boolean addsToReservableColumn() {
    return otherCounterIndexes.size() < counters.size();
  }

  /**
   * Returns whether two executions assign the same, apart from their amounts and one version each.
   */
  boolean hasOnlyAmountParameters() {
    int versionIndex = Versions.findOwnColumn(table);
    return statement.head().parameterIndexes().size()
            == counters.stream()
                .filter(counter -> counter.delta.amount() instanceof Operand.Parameter)
                .count()
        && statement.assignments().stream()
            .allMatch(
                each ->
                    versionIndex < 0
                        || table.findColumn(each.column().name()) != versionIndex
                        || (each.value() instanceof Delta delta
                            && !delta.isSubtraction()
                            && delta.amount().equals(new Operand.Literal(1L))));
  }

  /**
   * Returns the positions, among the predicate's parameters, of those that the amounts' demands
   * cover.
   */
  IntStream streamGuardPositions() {
    return counters.stream()
        .map(counter -> guards.get(counter.columnIndex))
        .filter(Objects::nonNull)
        .flatMapToInt(CounterGuards::streamPositions);
  }

  /** Returns the columns that it adds to and that are not reservable. */
  List<Integer> listOtherCounters() {
    return otherCounterIndexes;
  }

  /** Returns whether a reservable column may decide which rows the statement selects. */
  boolean selectsByCounter() {
    return selectsByCounter;
  }

  /** Returns whether the predicate gives one value for each column of a unique key. */
  boolean namesUniqueKey() {
    List<String> names =
        statement.selection().equalities().stream()
            .filter(equality -> equality.values().size() == 1)
            .map(equality -> table.findColumn(equality.column().name()))
            .filter(index -> index >= 0)
            .map(index -> table.getColumn(index).name())
            .toList();
    return names.containsAll(table.getKey().getNames())
        || table.getMetadata().uniqueKeys().stream().anyMatch(names::containsAll);
  }

  /** Returns whether no debit can keep a row with enough stock from matching. */
  boolean hasStablePredicate() {
    return statement.selection().predicateNames().stream()
        .mapToInt(table::findColumn)
        .filter(index -> index >= 0)
        .noneMatch(
            index -> mayChangeColumn(index) && !table.getPolicy().lowerBounds().containsKey(index));
  }

  /** Returns {@code image} without the values that other reservations change. */
  Tuple selectStableValues(Tuple image) {
    @Nullable Object[] values = image.copyValues();
    for (int index : changingColumnIndexes) {
      values[index] = Parameters.UNKNOWN_VALUE;
    }
    return new Tuple(values);
  }

  /** The value would include the other undecided debits. */
  private boolean mayReturnCounter(SqlSyntax syntax) throws SQLException {
    String list = statement.returningList().text().toLowerCase(Locale.ROOT);
    String label = statement.targets().get(0).getLabel().text();
    ColumnUses uses = new ColumnUses(statement.returningList().text(), syntax);
    // PostgreSQL 18 also names the row old and new, or as a WITH clause says.
    for (String rowLabel : List.of(label, "old", "new")) {
      if (uses.countBareLabels(rowLabel) > 0
          || uses.hasComputedField(rowLabel, name -> table.findColumn(name) >= 0)) {
        return true;
      }
    }
    return list.contains("*")
        || !WriteExecutor.findAliasClause(list).isEmpty()
        || IntStream.range(0, table.getColumnCount())
            .filter(
                index ->
                    mayChangeColumn(index) || table.getPolicy().lowerBounds().containsKey(index))
            .anyMatch(
                index -> list.contains(table.getColumn(index).name().toLowerCase(Locale.ROOT)));
  }

  private boolean mayChangeColumn(int index) {
    return assignedColumns.contains(index)
        || table.getPolicy().triggerColumns().contains(index)
        || table.getColumn(index).hasTrait(Trait.GENERATED)
        || table.getColumn(index).hasTrait(Trait.AUTO_UPDATED);
  }

  /** Returns whether the predicate uses only guards of the values that reservations change. */
  private boolean parseGuards(SqlSyntax syntax) throws SQLException {
    for (int index : streamPredicateCounters().toArray()) {
      CounterGuards found =
          CounterGuards.findGuards(table, index, statement.selection().predicate(), syntax);
      // An unassigned column has no amount, so no margin would protect its guard (C2).
      if (found == null || !assignedColumns.contains(index)) {
        return false;
      }
      guards.put(index, found);
    }
    return statement.selection().predicateNames().stream()
        .map(table::findColumn)
        .noneMatch(
            index ->
                index >= 0
                    && !table.getPolicy().lowerBounds().containsKey(index)
                    && (mayChangeColumn(index) || index == Versions.findOwnColumn(table)));
  }

  /** Returns the amount of each counter, or null if the execution needs the write lock. */
  @Nullable List<Amount> evaluateAmounts(Parameters parameters) throws SQLException {
    if (!assignsReservableColumn) {
      return null;
    }
    String reason = exclusionReason;
    List<Amount> amounts = new ArrayList<>();
    for (int index = 0; reason == null && index < counters.size(); index++) {
      Counter counter = counters.get(index);
      String name = table.getColumn(counter.columnIndex).name();
      BigDecimal value = Assignments.evaluateAmount(counter.delta, parameters);
      if (value == null || !isExact(counter, value, parameters)) {
        reason = "its amount for " + name + " is not a number that the column stores exactly";
      } else if (counter.bounds == null && value.signum() < 0) {
        reason = "it subtracts from " + name + ", which is not reservable";
      } else if (counter.bounds == null) {
        amounts.add(new Amount(counter, value, 0, 0));
      } else if (value.signum() > 0 && table.getPolicy().agreement().version() == 0) {
        return null; // Until the declarations are logged, a debit may hold no amount.
      } else if (value.signum() > 0 && counter.bounds.hasUnknownLimits()) {
        reason = "it credits " + name + ", which has a domain or is used by a generated column";
      } else {
        CounterGuards guard = guards.get(counter.columnIndex);
        if (guard != null && guard.isMinimum() == (value.signum() > 0)) {
          reason = "it compares " + name + " with a limit that its amount moves away from";
        } else {
          CounterGuards.Limit limit = guard == null ? null : guard.evaluateLimit(parameters);
          amounts.add(
              value.signum() > 0
                  ? new Amount(
                      counter, value, 0, counter.bounds.computeCreditDemand(value, limit), limit)
                  : new Amount(
                      counter,
                      value,
                      counter.bounds.computeDebitDemand(value.negate(), limit),
                      0,
                      limit));
        }
      }
    }
    if (reason != null) {
      logWriteLock(reason);
    }
    return reason == null ? amounts : null;
  }

  void logWriteLock(String reason) {
    if (LOGGED_MESSAGES.add(table + reason)) {
      LOGGER.warn(
          "An UPDATE of a reservable column of {} takes the row's write lock instead of a"
              + " reservation, because {}. This is logged once",
          table,
          reason);
    }
  }

  private void addAssignment(int columnIndex, Operand value) {
    Column column = table.getColumn(columnIndex);
    BigDecimal lowerBound = table.getPolicy().lowerBounds().get(columnIndex);
    if (columnIndex == Versions.findOwnColumn(table)) {
      return;
    }
    if (table.getPolicy().isModificationTime(column)
        && !TablePolicy.isInKey(table.getMetadata(), column)) {
      if (table.getPolicy().agreement().version() == 0
          && !Release03Times.recognizesColumn(column)) {
        exclusionReason =
            "it assigns " + column.name() + ", a modification time " + Release03Times.REMEDY;
      }
      return;
    }
    if (value instanceof Delta delta) {
      String problem = TablePolicy.findAdditionProblem(table.getMetadata(), column);
      // Its readers need marks of both values, which a reservation does not know.
      if (lowerBound == null
          && table.getMarkFormat().getIndexes().stream()
              .anyMatch(index -> index.getColumns().contains(columnIndex))) {
        problem = "it is indexed and not reservable";
      } else if (table.getPolicy().upperBounds().stream()
          .anyMatch(bound -> bound.boundIndex() == columnIndex)) {
        problem = "it is an upper bound";
      }
      if (problem == null) {
        counters.add(
            new Counter(
                columnIndex,
                delta,
                Counters.createLayout(table, columnIndex),
                lowerBound == null ? null : new CounterBounds(table, columnIndex, lowerBound)));
      } else {
        exclusionReason = "it adds to " + column.name() + ", and " + problem;
      }
    } else if (column.hasTrait(Trait.TIMESTAMP) && !table.getPolicy().isModificationTime(column)) {
      exclusionReason =
          "it assigns " + column.name() + ", which is not declared with addModificationTime";
    } else {
      exclusionReason =
          "it assigns %1$s other than as %1$s = %1$s + ? or %1$s - ?".formatted(column.name());
    }
  }

  /** A generated column may be computed from a reservable one. */
  private IntStream streamPredicateCounters() {
    return statement.selection().predicateNames().stream()
        .mapToInt(table::findColumn)
        .filter(
            index ->
                table.getPolicy().lowerBounds().containsKey(index)
                    || (index >= 0 && table.getColumn(index).hasTrait(Trait.GENERATED)));
  }

  /** An amount that the column would round cannot be undone by its negation. */
  private boolean isExact(Counter counter, BigDecimal amount, Parameters parameters)
      throws SQLException {
    Object magnitude =
        parameters.evaluateOperand(counter.delta.amount()) instanceof Long
            ? Counters.narrowDecimal(amount.abs())
            : amount.abs();
    return !Parameters.UNKNOWN_VALUE.equals(table.convertValue(counter.columnIndex, magnitude));
  }
}
