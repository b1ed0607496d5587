package dev.quorate.jdbc.internal.undo;

import dev.quorate.jdbc.internal.catalog.ColumnList;
import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.catalog.Tuple;
import dev.quorate.jdbc.internal.dialect.Dialect;
import dev.quorate.jdbc.internal.dialect.ForeignKey;
import dev.quorate.jdbc.internal.session.SqlBuilder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What a sequence of changes does to one value of a foreign key. */
final class Reference {
  final ForeignKey key;
  final ColumnList source;
  final Tuple values;

  /** By key, how many child rows the changes leave with the value. Keyless rows may be equal. */
  final Map<Tuple, Integer> childCounts = new HashMap<>();

  int firstChildStatementIndex = Integer.MAX_VALUE;
  int removedEarlierChildCount;
  boolean createsParent;
  boolean removesEarlierParent;

  Reference(ForeignKey key, ColumnList source, Tuple values) {
    this.key = key;
    this.source = source;
    this.values = values;
  }

  /** Returns the FROM and WHERE clauses for the rows whose {@code columns} have the value. */
  SqlBuilder composeRows(Table table, List<String> columns, Dialect dialect) {
    String predicate = table.createColumnList(columns).formatPredicate(dialect, "", source, 1);
    return source.bindValues(
        new SqlBuilder(" FROM " + table.getSqlName() + " WHERE " + predicate), values);
  }
}
