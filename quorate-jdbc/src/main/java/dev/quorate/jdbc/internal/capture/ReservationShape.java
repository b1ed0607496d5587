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
import dev.quorate.jdbc.internal.sql.Scripts;
import dev.quorate.jdbc.internal.undo.Change.Layout;
import dev.quorate.jdbc.internal.undo.Counters;
import dev.quorate.jdbc.internal.undo.Versions;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether an execution of a statement commutes with other reservations, and logs why not.
 * See journal/reservable-columns.md.
 */
final class ReservationShape {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReservationShape.class);

  /** Messages name only tables and columns, so their number is bounded. */
  private static final Set<String> LOGGED_MESSAGES = ConcurrentHashMap.newKeySet();

  private static final Pattern NEGATION = Pattern.compile("(?i)\\b(NOT|CASE|XOR|IS|IF)\\b|!");

  /** The start of a condition, and the qualifiers of its column. */
  private static final String GUARD_PREFIX =
      "(?i)(?:^|\\b(?:AND|OR)\\b)[\\s(]*(?:[\"`\\[]?\\w+[\"`\\]]?\\.)*[\"`\\[]?";

  private static final String GUARD_SUFFIX = "[\"`\\]]?\\s*(?:-\\s*[?\\d.]+\\s*)?>=?";

  private static final Pattern INNERMOST_PARENTHESES = Pattern.compile("\\([^()]*\\)");
  private static final Pattern LOGICAL_OPERATOR = Pattern.compile("(?i)\\b(?:AND|OR)\\b");
  private static final Pattern CONDITION_START =
      Pattern.compile("(?i)(?:^|\\b(?:AND|OR)\\b)[\\s(]*");
  private static final Pattern COMPARISON = Pattern.compile("(?i)[<>=]|\\b(?:IN|BETWEEN|LIKE)\\b");
  private static final Pattern CONDITION_AS_OPERAND =
      Pattern.compile("(?i)\\)\\s*+(?!\\)|AND\\b|OR\\b|$)");

  /** A column that the statement adds to. {@code lowerBound} is null unless it is reservable. */
  record Counter(int columnIndex, Delta delta, Layout layout, @Nullable BigDecimal lowerBound) {}

  /** What one execution adds to a counter. */
  record Amount(Counter counter, BigDecimal value) {}

  private final Modification statement;
  private final Table table;
  private final List<Counter> counters = new ArrayList<>();
  private final Set<Integer> assignedColumns;
  private final boolean assignsReservableColumn;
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
    if (statement.selection().isJoin() || !statement.selection().limitClause().isEmpty()) {
      exclusionReason = "it has a join or a limit";
    } else if (!hasOnlyLowerBoundGuards(syntax) || mayReturnCounter(syntax)) {
      exclusionReason = "it returns that column, or compares it other than with a minimum";
    }
  }

  boolean addsToReservableColumn() {
    return counters.stream().anyMatch(counter -> counter.lowerBound != null);
  }

  /** Returns the columns that it adds to and that are not reservable. */
  List<Integer> listOtherCounters() {
    return counters.stream()
        .filter(counter -> counter.lowerBound == null)
        .map(Counter::columnIndex)
        .toList();
  }

  /** Returns whether a reservable column may decide which rows the statement selects. */
  boolean selectsByCounter() {
    return !statement.selection().limitClause().isEmpty()
        || statement.selection().isJoin()
        || streamPredicateCounters().findAny().isPresent();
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
    for (int index = 0; index < table.getColumnCount(); index++) {
      if (mayChangeColumn(index) && !table.getKey().contains(index)) {
        values[index] = Parameters.UNKNOWN_VALUE;
      }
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

  /**
   * Returns whether a row that matches also matches with a higher counter, as with {@code n >= ?}.
   */
  private boolean hasOnlyLowerBoundGuards(SqlSyntax syntax) {
    String predicate =
        Scripts.maskCommentsAndStrings(statement.selection().predicate().text(), syntax);
    for (int index : streamPredicateCounters().toArray()) {
      String name = "\\b" + Pattern.quote(table.getColumn(index).name()) + "\\b";
      String remainder = predicate.replaceAll(GUARD_PREFIX + name + GUARD_SUFFIX, " ");
      if (NEGATION.matcher(predicate).find()
          || Pattern.compile("(?i)" + name).matcher(remainder).find()
          || Pattern.compile(GUARD_PREFIX + name + GUARD_SUFFIX)
              .matcher(predicate)
              .results()
              .anyMatch(
                  guard ->
                      opensOperand(predicate.substring(0, guard.end()))
                          || usesGuardAsOperand(predicate.substring(guard.end())))) {
        return false;
      }
    }
    return statement.selection().predicateNames().stream()
        .map(table::findColumn)
        .noneMatch(
            index ->
                index >= 0
                    && !table.getPolicy().lowerBounds().containsKey(index)
                    && (mayChangeColumn(index) || index == Versions.findOwnColumn(table)));
  }

  /** {@code suffix} follows the operator of a guard, as in {@code (n > ?) = false}. */
  private static boolean usesGuardAsOperand(String suffix) {
    String text = collapseParentheses(suffix);
    return CONDITION_AS_OPERAND.matcher(text).find()
        || COMPARISON.matcher(LOGICAL_OPERATOR.split(text, 2)[0]).find();
  }

  /** Returns whether {@code prefix} ends inside an operand, as in {@code false = (a AND n >}. */
  private static boolean opensOperand(String prefix) {
    return CONDITION_START.matcher(collapseParentheses(prefix)).replaceAll(" ").contains("(");
  }

  private static String collapseParentheses(String sql) {
    String text = sql;
    while (INNERMOST_PARENTHESES.matcher(text).find()) {
      text = INNERMOST_PARENTHESES.matcher(text).replaceAll(" ? ");
    }
    return text;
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
      } else if (counter.lowerBound == null && value.signum() < 0) {
        reason = "it subtracts from " + name + ", which is not reservable";
      } else if (counter.lowerBound != null && value.signum() > 0) {
        return null; // The write lock keeps others from spending a credit that may be undone.
      } else {
        amounts.add(new Amount(counter, value));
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
      }
      if (problem == null) {
        counters.add(
            new Counter(columnIndex, delta, Counters.createLayout(table, columnIndex), lowerBound));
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
