package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.product.TableName;
import dev.quorate.jdbc.internal.reads.Scope.BoundColumn;
import dev.quorate.jdbc.internal.sql.Condition;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import dev.quorate.jdbc.internal.sql.QueryBlock;
import dev.quorate.jdbc.internal.sql.QueryBlock.Join;
import dev.quorate.jdbc.internal.sql.QueryBlock.JoinType;
import dev.quorate.jdbc.internal.sql.QueryBlock.Placement;
import dev.quorate.jdbc.internal.sql.QueryStructure;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Binds the blocks of one statement to tables, and chooses the lookups of each source. */
final class QueryBinder {
  /**
   * The read of a source of {@code scope}.
   *
   * @param isOutermost whether the block is the statement itself
   */
  record SourceRead(Scope scope, int sourceIndex, boolean isOutermost, TableRead read) {}

  private final NameResolver resolver;
  private final QueryStructure structure;
  private final IndirectAccess indirectAccess;
  private final boolean returnsRows;
  private final ValueFlow flow = new ValueFlow(null);
  private final List<SourceRead> reads = new ArrayList<>();
  private @Nullable ResultBinder resultBinder;
  private boolean hasMissingTable;

  /**
   * Binds {@code structure}.
   *
   * @param indirectAccess receives the relations that are no plain table
   * @param returnsRows whether the statement is a query
   */
  QueryBinder(
      NameResolver resolver,
      QueryStructure structure,
      IndirectAccess indirectAccess,
      boolean returnsRows)
      throws SQLException {
    this.resolver = resolver;
    this.structure = structure;
    this.indirectAccess = indirectAccess;
    this.returnsRows = returnsRows;
    for (QueryBlock block : structure.blocks()) {
      bindBlock(block, null, structure.isSingleBlock(), false);
    }
    for (RelationName name : structure.otherRelations()) {
      indirectAccess.addRead(name, List.of());
    }
  }

  List<SourceRead> getReads() {
    return reads;
  }

  /** Returns whether a source does not exist, so that the result must not be cached. */
  boolean hasMissingTable() {
    return hasMissingTable;
  }

  /** Returns the parameters and literals to which a column of {@code source} is restricted. */
  @Nullable ValueSource findConstants(SourceRead source, int columnIndex) {
    return flow.findConstants(new BoundColumn(source.scope, source.sourceIndex, columnIndex));
  }

  /** Returns whether the select list has the plain value of a column of {@code source}. */
  boolean isReturned(SourceRead source, int columnIndex) {
    return resultBinder != null
        && resultBinder.isSelected(new BoundColumn(source.scope, source.sourceIndex, columnIndex));
  }

  private void bindBlock(
      QueryBlock block, @Nullable Scope outer, boolean isOutermost, boolean isInSelectList)
      throws SQLException {
    List<@Nullable Table> tables = bindSources(block);
    Scope scope = new Scope(resolver, block, tables, outer);
    flow.addConditions(scope, block.where().conditions(), 0, tables.size());
    List<Join> joins = block.joins().stream().map(join -> simplifyJoin(scope, join)).toList();
    for (Join join : joins) {
      if (join.type() != JoinType.FULL) {
        flow.addConditions(
            scope,
            join.on().conditions(),
            join.type() == JoinType.LEFT ? join.rightStart() : join.leftStart(),
            join.type() == JoinType.RIGHT ? join.rightStart() : join.end());
      }
    }
    if (isOutermost && returnsRows) {
      resultBinder = new ResultBinder(scope, joins, flow, hasNestedAggregate(block, scope));
    }
    for (int index = 0; index < tables.size(); index++) {
      Table table = tables.get(index);
      if (table != null) {
        Lookup anchor = isOutermost && resultBinder != null ? resultBinder.findAnchor(index) : null;
        reads.add(
            new SourceRead(
                scope,
                index,
                isOutermost,
                chooseLookups(scope, index, table, anchor, isInSelectList)));
      }
    }
    for (QueryBlock.Subquery subquery : block.subqueries()) {
      Scope visible =
          switch (subquery.placement()) {
            case SELECT_LIST, EXPRESSION -> scope;
            case DERIVED_TABLE -> outer;
            case OTHER -> null;
          };
      bindBlock(
          subquery.block(),
          visible,
          false,
          isInSelectList || (isOutermost && subquery.placement() == Placement.SELECT_LIST));
    }
  }

  /** An aggregate in a subquery belongs to {@code outermost} if it has only columns of that. */
  private boolean hasNestedAggregate(QueryBlock block, Scope outermost) throws SQLException {
    for (QueryBlock.Subquery subquery : block.subqueries()) {
      QueryBlock nested = subquery.block();
      if (subquery.placement() != Placement.SELECT_LIST && block.equals(outermost.getBlock())) {
        continue;
      }
      Scope own = new Scope(resolver, nested, bindSources(nested), null);
      for (List<ColumnReference> operands : nested.callOperands()) {
        if (operands.stream().allMatch(operand -> own.resolveColumn(operand) == null)
            && operands.stream().anyMatch(outermost::mayHaveColumn)) {
          return true;
        }
      }
      if (hasNestedAggregate(nested, outermost)) {
        return true;
      }
    }
    return false;
  }

  private List<@Nullable Table> bindSources(QueryBlock block) throws SQLException {
    List<@Nullable Table> tables = new ArrayList<>();
    for (QueryBlock.Source source : block.sources()) {
      RelationName name = source.name();
      tables.add(name == null ? null : bindSource(name));
    }
    return tables;
  }

  /** Returns null unless {@code name} certainly means a plain table. */
  private @Nullable Table bindSource(RelationName name) throws SQLException {
    String text = name.name().text().toLowerCase(Locale.ROOT);
    if (name.schema() == null
        && (structure.commonTableNames().contains(text) || text.equals("dual"))) {
      indirectAccess.addRead(name, List.of());
      return null;
    }
    TableName resolved = resolver.resolveName(name).orElse(null);
    hasMissingTable |= resolved == null;
    Table table = resolved == null ? null : resolver.findTable(resolved).orElse(null);
    if (table != null
        && (table.getColumnCount() == 0
            || !table.getMetadata().readDefinition().sources().isEmpty())) {
      indirectAccess.addRead(name, List.of());
      return null;
    }
    return table;
  }

  /** A left join is an inner one if WHERE rejects the rows without a match. */
  private static Join simplifyJoin(Scope scope, Join join) {
    for (Condition condition : scope.getBlock().where().conditions()) {
      BoundColumn column =
          condition instanceof Condition.InList list ? scope.resolveColumn(list.column()) : null;
      if (join.type() == JoinType.LEFT
          && column != null
          && column.scope().equals(scope)
          && column.sourceIndex() >= join.rightStart()
          && column.sourceIndex() < join.end()) {
        return new Join(
            JoinType.INNER,
            join.leftStart(),
            join.rightStart(),
            join.end(),
            join.on(),
            join.mergesColumns());
      }
    }
    return join;
  }

  /**
   * Other sources rely on the row of an {@code anchor}, so its own keys must not rely on theirs.
   */
  private TableRead chooseLookups(
      Scope scope, int sourceIndex, Table table, @Nullable Lookup anchor, boolean isInSelectList) {
    List<List<Lookup>> alternatives = new ArrayList<>();
    ResultBinder results = anchor == null ? resultBinder : null;
    Lookup.listLookups(
            table,
            columnIndex -> {
              BoundColumn column = new BoundColumn(scope, sourceIndex, columnIndex);
              ValueSource constants = flow.findConstants(column);
              return constants != null || results == null
                  ? constants
                  : results.findValues(column, isInSelectList);
            })
        .forEach(lookup -> alternatives.add(List.of(lookup)));
    if (anchor != null && !alternatives.contains(List.of(anchor))) {
      alternatives.add(List.of(anchor));
    }
    for (List<ValueFlow> branches : flow.getDisjunctions()) {
      List<Lookup> union = new ArrayList<>();
      for (ValueFlow branch : branches) {
        Lookup.listLookups(
                table, index -> branch.findConstants(new BoundColumn(scope, sourceIndex, index)))
            .stream()
            .findFirst()
            .ifPresent(union::add);
      }
      if (!union.isEmpty() && union.size() == branches.size()) {
        alternatives.add(union);
      }
    }
    alternatives.sort(
        Comparator.comparing(
            union ->
                Collections.max(union.stream().map(lookup -> lookup.index().getKind()).toList())));
    return new TableRead(table, alternatives);
  }
}
