package dev.quorate.jdbc.catalog;

import dev.quorate.jdbc.dialect.TableName;
import java.math.BigDecimal;
import java.util.List;

/** What a database's owner has declared about its tables, by optionally qualified name. */
public record Declarations(
    List<Counter> counters,
    List<String> excludedTables,
    List<String> tablesWithSafeTriggers,
    List<String> safeFunctions) {
  /** A reservable column. */
  public record Counter(String table, String column, BigDecimal lowerBound) {}

  static boolean matchesTable(String declaredName, TableName table) {
    return declaredName.equalsIgnoreCase(table.name())
        || declaredName.equalsIgnoreCase(table.toString());
  }

  static boolean containsTable(List<String> declaredNames, TableName table) {
    return declaredNames.stream().anyMatch(name -> matchesTable(name, table));
  }

  boolean isSafeFunction(String name) {
    return safeFunctions.stream().anyMatch(name::equalsIgnoreCase);
  }
}
