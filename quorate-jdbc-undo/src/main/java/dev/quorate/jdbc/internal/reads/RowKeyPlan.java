package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.MarkedIndex;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.dialect.Column;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.product.Identifier;
import dev.quorate.jdbc.internal.reads.QueryBinder.SourceRead;
import dev.quorate.jdbc.internal.reads.ValueSource.ResultColumn;
import dev.quorate.jdbc.internal.sql.Projections;
import dev.quorate.jdbc.internal.sql.QueryBlock.JoinType;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where the result of a query identifies the rows that it returns.
 *
 * @param extendedSql the query with {@code hiddenColumnCount} further columns; null without any
 */
record RowKeyPlan(List<Source> sources, @Nullable String extendedSql, int hiddenColumnCount) {
  static final RowKeyPlan NONE = new RowKeyPlan(List.of(), null, 0);

  /**
   * A table whose rows the query returns.
   *
   * @param index null if only the table's mark matches the writers of a row
   * @param columns one per column of {@code index}; the index -n means the nth hidden column, and 0
   *     the column with the expected label
   * @param isOptional whether an outer join may return NULL instead of a row
   */
  record Source(
      TableRead read, @Nullable MarkedIndex index, List<ResultColumn> columns, boolean isOptional) {
    /** Returns whether only a column's label suggests that the result has the table's key. */
    boolean isMatchedByLabel() {
      return !columns.isEmpty() && columns.get(0).index() == 0;
    }
  }

  static RowKeyPlan planRowKeys(
      String sql, Dialect dialect, QueryBinder binder, Collection<TableRead> reads)
      throws SQLException {
    List<SourceRead> outermost =
        binder.getReads().stream().filter(SourceRead::isOutermost).toList();
    RowKeyPlan direct =
        outermost.isEmpty() ? NONE : planDirectSources(sql, dialect, binder, outermost);
    if (!outermost.isEmpty() && outermost.size() == outermost.get(0).scope().getSourceCount()) {
      return direct;
    }
    // A view, a derived table or a union usually passes a key on under its own name.
    List<Source> sources = new ArrayList<>(direct.sources);
    for (TableRead read : reads) {
      MarkedIndex index = findIdentifyingIndex(read.table());
      if (index != null
          && index.getKind() == MarkedIndex.Kind.ROW_KEY
          && !read.table().getPolicy().belongsToOtherResource()
          && direct.sources.stream().noneMatch(source -> source.read.equals(read))) {
        List<ResultColumn> columns =
            index.getColumns().getNames().stream().map(name -> new ResultColumn(0, name)).toList();
        sources.add(new Source(read, index, columns, true));
      }
    }
    return new RowKeyPlan(sources, direct.extendedSql, direct.hiddenColumnCount);
  }

  private static RowKeyPlan planDirectSources(
      String sql, Dialect dialect, QueryBinder binder, List<SourceRead> outermost)
      throws SQLException {
    int listEnd =
        binder.isAggregatedBySubquery()
            ? -1
            : Projections.findSelectListEnd(
                sql, dialect.getSyntax(), outermost.get(0).scope().getBlock());
    boolean hasOuterJoin =
        outermost.get(0).scope().getBlock().joins().stream()
            .anyMatch(join -> join.type() != JoinType.INNER);
    List<Source> sources = new ArrayList<>();
    List<String> hiddenItems = new ArrayList<>();
    for (SourceRead source : outermost) {
      Table table = source.read().table();
      if (table.getPolicy().isExcluded() || table.getPolicy().belongsToOtherResource()) {
        continue;
      }
      MarkedIndex index = findIdentifyingIndex(table);
      String qualifier = listEnd < 0 ? null : findQualifier(source, dialect);
      List<ResultColumn> columns = new ArrayList<>();
      for (int position = 0; index != null && position < index.getColumns().size(); position++) {
        ResultColumn selected =
            binder.findResultColumn(source, index.getColumns().getIndex(position));
        if (selected != null) {
          columns.add(selected);
        } else if (qualifier != null) {
          String name = dialect.quoteIdentifier(index.getColumns().getColumn(position).name());
          hiddenItems.add(", " + qualifier + name + " AS quorate_key_" + hiddenItems.size());
          columns.add(new ResultColumn(-hiddenItems.size(), null));
        }
      }
      if (index != null && columns.size() == index.getColumns().size()) {
        sources.add(new Source(source.read(), index, columns, hasOuterJoin));
      } else if (listEnd >= 0) {
        sources.add(new Source(source.read(), null, List.of(), hasOuterJoin));
      }
    }
    return new RowKeyPlan(
        sources,
        hiddenItems.isEmpty()
            ? null
            : sql.substring(0, listEnd)
                + String.join("", hiddenItems)
                + " "
                + sql.substring(listEnd),
        hiddenItems.size());
  }

  /** Returns the most selective index in which every row has a value. NULL has no mark. */
  private static @Nullable MarkedIndex findIdentifyingIndex(Table table) {
    for (MarkedIndex index : table.getMarkFormat().getIndexes()) {
      if (index.getKind() == MarkedIndex.Kind.ROW_KEY
          || index
              .getColumns()
              .streamIndexes()
              .allMatch(column -> table.getColumn(column).hasTrait(Column.Trait.NOT_NULL))) {
        return index;
      }
    }
    return null;
  }

  /** Returns the text that precedes a column of {@code source}, or null if that is ambiguous. */
  private static @Nullable String findQualifier(SourceRead source, Dialect dialect) {
    Identifier label = source.scope().getBlock().sources().get(source.sourceIndex()).label();
    if (label == null || source.scope().findSources(label).length != 1) {
      return null;
    }
    return (label.isQuoted() ? dialect.quoteIdentifier(label.text()) : label.text()) + ".";
  }
}
