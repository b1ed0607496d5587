package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.reads.Scope.BoundColumn;
import dev.quorate.jdbc.internal.sql.Condition;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the predicates of a statement imply about the values of its columns, in the rows that can
 * affect its result. The graph is directed: an outer join restricts only the operand that may lack
 * a match, and a subquery does not restrict the enclosing block.
 */
final class ValueFlow {
  private final Map<BoundColumn, List<ValueSource>> constants = new HashMap<>();

  /** For each column, the columns that it equals. */
  private final Map<BoundColumn, List<BoundColumn>> origins = new HashMap<>();

  /** Each element has one flow per branch, which holds in addition to this one. */
  private final List<List<ValueFlow>> disjunctions = new ArrayList<>();

  private final @Nullable ValueFlow enclosing;

  ValueFlow(@Nullable ValueFlow enclosing) {
    this.enclosing = enclosing;
  }

  List<List<ValueFlow>> getDisjunctions() {
    return disjunctions;
  }

  /** Adds {@code conditions}, which restrict the sources from {@code start} to {@code end}. */
  void addConditions(Scope scope, List<Condition> conditions, int start, int end) {
    for (Condition condition : conditions) {
      if (condition instanceof Condition.InList list) {
        addEntry(
            constants,
            resolveRestricted(scope, list.column(), start, end),
            new ValueSource.Operands(list.values()));
      } else if (condition instanceof Condition.InArray array) {
        addEntry(
            constants,
            resolveRestricted(scope, array.column(), start, end),
            new ValueSource.ArrayElements(array.parameterIndex()));
      } else if (condition instanceof Condition.EqualColumns equal) {
        addOrigin(
            resolveRestricted(scope, equal.left(), start, end), scope.resolveColumn(equal.right()));
        addOrigin(
            resolveRestricted(scope, equal.right(), start, end), scope.resolveColumn(equal.left()));
      } else {
        List<ValueFlow> branches = new ArrayList<>();
        for (List<Condition> branch : ((Condition.Disjunction) condition).branches()) {
          ValueFlow flow = new ValueFlow(this);
          flow.addConditions(scope, branch, start, end);
          branches.add(flow);
        }
        disjunctions.add(branches);
      }
    }
  }

  /** Returns {@code column}, followed by the columns that it equals directly or through others. */
  List<BoundColumn> listEqualColumns(BoundColumn column) {
    List<BoundColumn> columns = new ArrayList<>(List.of(column));
    for (int index = 0; index < columns.size(); index++) {
      for (ValueFlow flow = this; flow != null; flow = flow.enclosing) {
        for (BoundColumn origin : flow.origins.getOrDefault(columns.get(index), List.of())) {
          if (!columns.contains(origin)) {
            columns.add(origin);
          }
        }
      }
    }
    return columns;
  }

  /** Returns the shortest list of parameters and literals to which {@code column} is restricted. */
  @Nullable ValueSource findConstants(BoundColumn column) {
    List<ValueSource> sources = new ArrayList<>();
    for (BoundColumn equal : listEqualColumns(column)) {
      for (ValueFlow flow = this; flow != null; flow = flow.enclosing) {
        sources.addAll(flow.constants.getOrDefault(equal, List.of()));
      }
    }
    return sources.stream()
        .min(
            Comparator.comparingInt(
                source ->
                    source instanceof ValueSource.Operands list
                        ? list.operands().size()
                        : Integer.MAX_VALUE))
        .orElse(null);
  }

  private void addOrigin(@Nullable BoundColumn column, @Nullable BoundColumn origin) {
    if (column != null && origin != null && column.comparesLike(origin)) {
      addEntry(origins, column, origin);
    }
  }

  private static <T> void addEntry(
      Map<BoundColumn, List<T>> entries, @Nullable BoundColumn column, T entry) {
    if (column != null) {
      entries.computeIfAbsent(column, absent -> new ArrayList<>()).add(entry);
    }
  }

  private static @Nullable BoundColumn resolveRestricted(
      Scope scope, ColumnReference reference, int start, int end) {
    BoundColumn column = scope.resolveColumn(reference);
    return column != null
            && column.scope().equals(scope)
            && column.sourceIndex() >= start
            && column.sourceIndex() < end
        ? column
        : null;
  }
}
