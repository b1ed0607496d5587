package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Comparison;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.sql.Operand.ColumnReference;
import dev.quorate.jdbc.internal.sql.QueryBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The sources of one block, bound to their tables. A doubtful name resolves to nothing. */
final class Scope {
  /** A column of the source at {@code sourceIndex}. */
  record BoundColumn(Scope scope, int sourceIndex, int columnIndex) {
    Table getTable() {
      return Objects.requireNonNull(scope.findTable(sourceIndex));
    }

    Column getColumn() {
      return getTable().getColumn(columnIndex);
    }

    /** Returns whether equal values of the two columns have equal keys. */
    boolean comparesLike(BoundColumn other) {
      return Comparison.haveSameDomain(
          getTable().findComparison(columnIndex),
          other.getTable().findComparison(other.columnIndex));
    }
  }

  private final NameResolver resolver;
  private final QueryBlock block;
  private final List<@Nullable Table> tables;
  private final @Nullable Scope outer;

  /**
   * Creates a scope.
   *
   * @param tables by source index; null for a source whose columns are unknown
   */
  Scope(
      NameResolver resolver,
      QueryBlock block,
      List<@Nullable Table> tables,
      @Nullable Scope outer) {
    this.resolver = resolver;
    this.block = block;
    this.tables = tables;
    this.outer = outer;
  }

  QueryBlock getBlock() {
    return block;
  }

  int getSourceCount() {
    return tables.size();
  }

  @Nullable Table findTable(int sourceIndex) {
    return tables.get(sourceIndex);
  }

  /**
   * Only a qualified name can resolve to an enclosing block, and only if no label hides another.
   */
  @Nullable BoundColumn resolveColumn(ColumnReference reference) {
    Identifier qualifier = reference.qualifier();
    List<BoundColumn> candidates = new ArrayList<>();
    for (Scope scope = this; scope != null; scope = qualifier == null ? null : scope.outer) {
      boolean hasUnknownLabel = false;
      for (int index = 0; index < scope.tables.size(); index++) {
        Table table = scope.tables.get(index);
        int columnIndex = table == null ? -1 : table.findColumn(reference.name());
        Identifier label = scope.block.sources().get(index).label();
        hasUnknownLabel |= label == null;
        if (qualifier == null
            ? table == null || columnIndex >= 0
            : resolver.isSameName(qualifier, label)) {
          candidates.add(new BoundColumn(scope, index, columnIndex));
        }
      }
      if (hasUnknownLabel) {
        break;
      }
    }
    if (candidates.size() != 1 || candidates.get(0).columnIndex < 0) {
      return null;
    }
    BoundColumn column = candidates.get(0);
    // A subquery in SET or RETURNING may see the new value.
    boolean isAssigned =
        !column.scope.equals(this)
            && column.scope.block.assignedColumns().stream()
                .anyMatch(name -> resolver.isSameName(name, reference.name()));
    return isAssigned ? null : column;
  }

  /** Returns the indexes of the sources that have {@code label}, or of all if that is null. */
  int[] findSources(@Nullable Identifier label) {
    return IntStream.range(0, tables.size())
        .filter(
            index ->
                label == null || resolver.isSameName(label, block.sources().get(index).label()))
        .toArray();
  }

  /** Returns whether a source of this block may have the column {@code reference}. */
  boolean mayHaveColumn(ColumnReference reference) {
    return Arrays.stream(findSources(reference.qualifier()))
        .mapToObj(tables::get)
        .anyMatch(table -> table == null || table.findColumn(reference.name()) >= 0);
  }

  /** Returns whether {@code filter} may name an item of the select list, as SQLite permits. */
  boolean mayUseAlias(QueryBlock.Filter filter) {
    return filter.names().stream()
        .filter(name -> block.output().aliases().contains(name.text().toLowerCase(Locale.ROOT)))
        .anyMatch(
            name ->
                tables.stream().noneMatch(table -> table != null && table.findColumn(name) >= 0));
  }

  /** Returns the indexes of the sources that {@code filter} may use. */
  BitSet findUsedSources(QueryBlock.Filter filter) {
    BitSet used = new BitSet();
    for (int index = 0; index < tables.size(); index++) {
      Table table = tables.get(index);
      Identifier label = block.sources().get(index).label();
      used.set(
          index,
          table == null
              || filter.names().stream()
                  .anyMatch(
                      name -> resolver.isSameName(name, label) || table.findColumn(name) >= 0));
    }
    return used;
  }
}
