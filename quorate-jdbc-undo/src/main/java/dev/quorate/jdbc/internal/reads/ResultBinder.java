package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.MarkedIndex;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.reads.Scope.BoundColumn;
import dev.quorate.jdbc.internal.reads.ValueSource.ResultColumn;
import dev.quorate.jdbc.internal.sql.Condition;
import dev.quorate.jdbc.internal.sql.QueryBlock.ColumnItem;
import dev.quorate.jdbc.internal.sql.QueryBlock.Item;
import dev.quorate.jdbc.internal.sql.QueryBlock.Join;
import dev.quorate.jdbc.internal.sql.QueryBlock.JoinType;
import dev.quorate.jdbc.internal.sql.QueryBlock.Output;
import dev.quorate.jdbc.internal.sql.QueryBlock.StarItem;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the values by which a query's result tells which rows a join has sought. A row that is
 * missing from the result tells nothing, so there are two cases:
 *
 * <ul>
 *   <li>The joined source only adds columns: it removes no row and, unless the result is read to
 *       its end, does not affect the order. Then every sought value is in the result.
 *   <li>The value belongs to a source that has at most one row, and the result has a row.
 * </ul>
 */
final class ResultBinder {
  private final Scope scope;
  private final List<Join> joins;
  private final ValueFlow flow;
  private final Map<BoundColumn, ResultColumn> selected = new LinkedHashMap<>();

  /** The sources on which it depends whether the result has a row for a row of the first. */
  private final BitSet filtering = new BitSet();

  /** The parents' columns in joins by nothing but an enforced foreign key, which always match. */
  private final Set<BoundColumn> referencedColumns = new HashSet<>();

  /** By source index, the lookups that find at most one row. */
  private final Map<Integer, Lookup> anchors = new HashMap<>();

  private final boolean needsAllRows;
  private final boolean showsSoughtValues;

  /** With {@code hasNestedAggregate}, a subquery may aggregate the rows of {@code scope}. */
  ResultBinder(Scope scope, List<Join> joins, ValueFlow flow, boolean hasNestedAggregate) {
    this.scope = scope;
    this.joins = joins;
    this.flow = flow;
    Output output = scope.getBlock().output();
    findSelectedColumns(output.items());
    findFilteringSources();
    findAnchors();
    needsAllRows = !output.orderItems().stream().allMatch(this::isFilteringColumn);
    showsSoughtValues =
        output.returnsEveryRow()
            && !hasNestedAggregate
            && !scope.mayUseAlias(scope.getBlock().where())
            && joins.stream().map(Join::on).noneMatch(scope::mayUseAlias)
            && !(needsAllRows && output.hasLimit())
            && !(output.hasOffset() && !joins.stream().allMatch(this::keepsRowPositions));
  }

  /**
   * Returns where the result has the values that are sought in {@code column}, or null.
   *
   * @param isInSelectList whether the column belongs to a subquery of the select list
   */
  @Nullable ValueSource findValues(BoundColumn column, boolean isInSelectList) {
    boolean isJoined = column.scope().equals(scope) && !filtering.get(column.sourceIndex());
    if (showsSoughtValues && (isJoined || isInSelectList)) {
      for (BoundColumn equal : flow.listEqualColumns(column)) {
        ResultColumn result = selected.get(equal);
        if (result != null
            && (isInSelectList
                || equal.sourceIndex() < column.sourceIndex()
                || (equal.equals(column) && referencedColumns.contains(column)))) {
          return new ValueSource.ResultValues(result, needsAllRows);
        }
      }
    }
    return findSingleValue(column);
  }

  boolean isSelected(BoundColumn column) {
    return selected.containsKey(column);
  }

  private @Nullable ValueSource findSingleValue(BoundColumn column) {
    for (BoundColumn origin : flow.listEqualColumns(column)) {
      Lookup anchor = origin.scope().equals(scope) ? anchors.get(origin.sourceIndex()) : null;
      boolean isSameSource =
          column.scope().equals(scope) && origin.sourceIndex() == column.sourceIndex();
      if (anchor == null || isSameSource) {
        continue;
      }
      for (Map.Entry<BoundColumn, ResultColumn> entry : selected.entrySet()) {
        if (flow.listEqualColumns(entry.getKey()).contains(origin)) {
          return new ValueSource.SingleResultValue(entry.getValue(), anchor);
        }
      }
    }
    return null;
  }

  /** Returns the lookup that makes the source at {@code sourceIndex} an anchor, if it is one. */
  @Nullable Lookup findAnchor(int sourceIndex) {
    return anchors.get(sourceIndex);
  }

  private void findAnchors() {
    for (int previousCount = -1; previousCount < anchors.size(); ) {
      previousCount = anchors.size();
      for (int index = 0; index < scope.getSourceCount(); index++) {
        int sourceIndex = index;
        Table table = scope.findTable(index);
        if (table != null && !anchors.containsKey(index)) {
          Lookup.listLookups(
                  table,
                  columnIndex -> {
                    BoundColumn column = new BoundColumn(scope, sourceIndex, columnIndex);
                    ValueSource constants = flow.findConstants(column);
                    return constants != null ? constants : findSingleValue(column);
                  })
              .stream()
              .filter(Lookup::findsAtMostOneRow)
              .findFirst()
              .ifPresent(lookup -> anchors.put(sourceIndex, lookup));
        }
      }
    }
  }

  private void findSelectedColumns(List<Item> items) {
    int resultIndex = 1;
    for (Item item : items) {
      if (!(item instanceof StarItem star)) {
        BoundColumn column =
            item instanceof ColumnItem named ? scope.resolveColumn(named.column()) : null;
        if (column != null) {
          selected.putIfAbsent(column, new ResultColumn(resultIndex, null));
        }
        resultIndex++;
        continue;
      }
      int[] sourceIndexes = scope.findSources(star.qualifier());
      if (star.qualifier() == null
          ? joins.stream().anyMatch(Join::mergesColumns)
          : sourceIndexes.length != 1) {
        return;
      }
      for (int sourceIndex : sourceIndexes) {
        Table table = scope.findTable(sourceIndex);
        if (table == null) {
          return;
        }
        for (int index = 0; index < table.getColumnCount(); index++) {
          Column column = table.getColumn(index);
          if (!column.hasTrait(Column.Trait.HIDDEN)) {
            selected.putIfAbsent(
                new BoundColumn(scope, sourceIndex, index),
                new ResultColumn(resultIndex++, column.name()));
          }
        }
      }
    }
  }

  private void findFilteringSources() {
    filtering.set(0);
    filtering.or(scope.findUsedSources(scope.getBlock().where()));
    // A function or a lateral subquery can use any source.
    if (scope.getBlock().sources().stream().anyMatch(source -> source.label() == null)) {
      filtering.set(0, scope.getSourceCount());
    }
    for (Join join : joins) {
      List<BoundColumn> childColumns = matchForeignKey(join);
      BitSet used = scope.findUsedSources(join.on());
      if (join.type() == JoinType.RIGHT || join.type() == JoinType.FULL) {
        filtering.set(0, scope.getSourceCount());
      } else if (join.type() == JoinType.LEFT
          ? used.nextSetBit(join.rightStart() + 1) >= 0
          : childColumns.isEmpty()) {
        filtering.set(join.rightStart(), join.end());
      } else if (join.type() == JoinType.INNER
          && childColumns.stream().anyMatch(column -> mayBeNull(column, join))) {
        filtering.set(childColumns.get(0).sourceIndex());
      }
    }
    for (int previousCount = -1; previousCount < filtering.cardinality(); ) {
      previousCount = filtering.cardinality();
      for (Join join : joins) {
        if (!filtering.get(join.rightStart(), join.end()).isEmpty()) {
          filtering.or(scope.findUsedSources(join.on()));
          filtering.set(join.rightStart());
        }
      }
    }
  }

  /** Returns the child's columns if the condition of {@code join} is exactly a foreign key. */
  private List<BoundColumn> matchForeignKey(Join join) {
    Table parent = scope.findTable(join.rightStart());
    Map<BoundColumn, BoundColumn> pairs = findEqualColumns(join);
    // In a nested join, the other sources must not remove the parent.
    boolean keepsParent =
        joins.stream()
            .noneMatch(
                nested ->
                    nested.leftStart() == join.rightStart() && nested.type() != JoinType.LEFT);
    if (parent == null
        || !keepsParent
        || !join.on().isComplete()
        || pairs.size() != join.on().conditions().size()
        || pairs.values().stream().map(BoundColumn::sourceIndex).distinct().count() != 1) {
      return List.of();
    }
    for (ForeignKey key : parent.getChildKeys()) {
      if (key.parentColumns().size() == pairs.size()
          && pairs.entrySet().stream()
              .allMatch(pair -> isPartOf(key, pair.getKey(), pair.getValue()))) {
        referencedColumns.addAll(pairs.keySet());
        return List.copyOf(pairs.values());
      }
    }
    return List.of();
  }

  private static boolean isPartOf(ForeignKey key, BoundColumn parent, BoundColumn child) {
    int position = key.parentColumns().indexOf(parent.getColumn().name());
    return position >= 0
        && key.childTable().equals(child.getTable().getName())
        && key.childColumns().get(position).equals(child.getColumn().name());
  }

  /** Maps columns of the first source of the right operand to equal ones of the left operand. */
  private Map<BoundColumn, BoundColumn> findEqualColumns(Join join) {
    Map<BoundColumn, BoundColumn> pairs = new HashMap<>();
    for (Condition condition : join.on().conditions()) {
      if (condition instanceof Condition.EqualColumns equal) {
        BoundColumn left = scope.resolveColumn(equal.left());
        BoundColumn right = scope.resolveColumn(equal.right());
        if (left != null && right != null && left.comparesLike(right)) {
          BoundColumn earlier = left.sourceIndex() < right.sourceIndex() ? left : right;
          BoundColumn later = left.sourceIndex() < right.sourceIndex() ? right : left;
          if (later.sourceIndex() == join.rightStart()
              && earlier.sourceIndex() < join.rightStart()) {
            pairs.put(later, earlier);
          }
        }
      }
    }
    return pairs;
  }

  private boolean mayBeNull(BoundColumn column, Join user) {
    return !column.getColumn().hasTrait(Column.Trait.NOT_NULL)
        || joins.stream()
            .anyMatch(
                join ->
                    join.type() == JoinType.LEFT
                        && join.rightStart() <= column.sourceIndex()
                        && column.sourceIndex() < join.end()
                        && join.end() <= user.rightStart());
  }

  /** The rows that an offset skips are not returned, so their number of matches must be fixed. */
  private boolean keepsRowPositions(Join join) {
    Table table = scope.findTable(join.rightStart());
    Set<BoundColumn> columns = findEqualColumns(join).keySet();
    return filtering.get(join.rightStart())
        || (table != null
            && table.getMarkFormat().getIndexes().stream()
                .filter(MarkedIndex::isUnique)
                .anyMatch(
                    index ->
                        index
                            .getColumns()
                            .streamIndexes()
                            .allMatch(
                                column ->
                                    columns.contains(
                                        new BoundColumn(scope, join.rightStart(), column)))));
  }

  private boolean isFilteringColumn(Item item) {
    BoundColumn column =
        item instanceof ColumnItem named ? scope.resolveColumn(named.column()) : null;
    return column != null && filtering.get(column.sourceIndex());
  }
}
