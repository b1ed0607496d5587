package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.Table;
import dev.quorate.jdbc.internal.reads.QueryBinder.SourceRead;
import dev.quorate.jdbc.internal.sql.ColumnUses;
import dev.quorate.jdbc.internal.sql.QueryBlock;
import dev.quorate.jdbc.internal.sql.QueryBlock.JoinType;
import java.util.List;
import java.util.stream.Stream;

/**
 * SKIP LOCKED asks for any rows that are free, so a missed row is no wrong result. A read then
 * needs no keys, provided that each row on which the result depends gets a global lock.
 */
final class SkippedRows {
  private SkippedRows() {}

  /** An outer join also depends on the absence of a row, which has no lock. */
  static boolean locksAllUsedRows(SourceRead source) {
    int index = source.sourceIndex();
    return source.read().table().hasKey()
        && source.scope().getBlock().joins().stream()
            .filter(join -> join.leftStart() <= index && index < join.end())
            .allMatch(
                join ->
                    join.type() == JoinType.INNER
                        || join.type()
                            == (index < join.rightStart() ? JoinType.LEFT : JoinType.RIGHT));
  }

  /** Returns whether a write's {@code predicate} selects by a key that {@code subquery} returns. */
  static boolean selectsWrittenRows(SourceRead subquery, ColumnUses predicate, String targetLabel) {
    Table table = subquery.read().table();
    List<QueryBlock.Item> items = subquery.scope().getBlock().output().items();
    return Stream.concat(
            Stream.of(table.getKey().getNames(), List.of("ctid")),
            table.getMetadata().uniqueKeys().stream())
        .anyMatch(
            key ->
                key.stream()
                    .allMatch(
                        name ->
                            hasColumn(items, name) && predicate.equatesColumn(targetLabel, name)));
  }

  private static boolean hasColumn(List<QueryBlock.Item> items, String name) {
    return items.stream()
        .anyMatch(
            item ->
                item instanceof QueryBlock.StarItem
                    || (item instanceof QueryBlock.ColumnItem column
                        && column.column().name().text().equalsIgnoreCase(name)));
  }
}
