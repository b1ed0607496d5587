package dev.quorate.jdbc.internal.reads;

import dev.quorate.jdbc.internal.catalog.Table;
import java.util.List;

/**
 * One reference to a table.
 *
 * @param alternatives each covers all rows that the reference reads, by the union of its lookups.
 *     An execution uses the first whose values it knows, and otherwise the table's mark.
 */
record TableRead(Table table, List<List<Lookup>> alternatives) {
  static TableRead readAllRows(Table table) {
    return new TableRead(table, List.of());
  }

  /** Each of {@code lookups} covers the rows by itself. */
  static TableRead readByAnyLookup(Table table, List<Lookup> lookups) {
    return new TableRead(table, lookups.stream().map(List::of).toList());
  }
}
