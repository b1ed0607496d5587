package dev.quorate.jdbc.internal.prepared;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * The values that a statement may write or return, as far as its text shows. It does not look into
 * views, triggers and routines.
 *
 * @param sql empty if the statement may access any value
 * @param table as {@link BoundStatement#formatTable} returns it, or empty if it is not recognized
 * @param keys the conditions of each execution on {@code table}
 */
record StatementScope(String sql, String table, List<Map<String, String>> keys) {
  static final StatementScope UNKNOWN = new StatementScope("", "", List.of());

  private static final int MAX_KEY_COUNT = 100;
  private static final Pattern ROW_REMOVAL = compileWord("delete|replace|truncate|merge");
  private static final Pattern UPDATE = compileWord("update");
  private static final Pattern INSERT = compileWord("insert");
  private static final Pattern DELETION = compileWord("delete|truncate");
  private static final Pattern SECOND_TABLE = compileWord("join|select.*\\bselect");
  private static final Pattern WILDCARD =
      Pattern.compile("(?i)(?:\\bselect|\\bdistinct|[.,])\\s*+\\*");
  private static final Pattern LOCK_CLAUSE =
      compileWord("for\\s++(?:no\\s++)?(?:key\\s++)?(?:update|share)|in\\s++share\\s++mode");

  static StatementScope createScope(String sql, List<BoundStatement> executions) {
    return executions.isEmpty() || executions.size() > MAX_KEY_COUNT
        ? new StatementScope(sql, "", List.of())
        : new StatementScope(
            sql,
            executions.get(0).formatTable(),
            executions.stream().map(BoundStatement::formatKey).toList());
  }

  static boolean hasLockClause(String sql) {
    return LOCK_CLAUSE.matcher(sql).find();
  }

  /** Returns whether a write may change {@code column} of an existing row. An insert does not. */
  boolean mayChangeValue(String rowTable, Map<String, String> rowKey, String column) {
    return sql.isEmpty()
        || (mayAccessRow(rowTable, rowKey)
            && (ROW_REMOVAL.matcher(sql).find()
                || (UPDATE.matcher(sql).find() && containsName(column))));
  }

  /**
   * Returns whether a write may remove the row with {@code rowKey}, or change that key. Any
   * deletion may, through a foreign key, and so may a routine or a write whose SQL is unknown.
   */
  boolean mayRemoveRow(String rowTable, Map<String, String> rowKey) {
    if (DELETION.matcher(sql).find()) {
      return true;
    }
    return !INSERT.matcher(sql).find()
        && (!UPDATE.matcher(sql).find()
            || rowKey.keySet().stream()
                .anyMatch(column -> mayChangeValue(rowTable, rowKey, column)));
  }

  /** Returns whether a query may return {@code column} of the row with {@code rowKey}. */
  boolean mayReturnValue(String rowTable, Map<String, String> rowKey, String column) {
    return mayAccessRow(rowTable, rowKey) && (containsName(column) || WILDCARD.matcher(sql).find());
  }

  private boolean mayAccessRow(String rowTable, Map<String, String> rowKey) {
    return createKeyFilter(rowTable).test(rowKey);
  }

  /** Returns a test of whether the statement may access the row of {@code rowTable} with a key. */
  Predicate<Map<String, String>> createKeyFilter(String rowTable) {
    if (!sql.isEmpty() && table.equals(rowTable) && !SECOND_TABLE.matcher(sql).find()) {
      return rowKey -> keys.stream().anyMatch(key -> mayMatchKey(key, rowKey));
    }
    boolean mayAccessTable = sql.isEmpty() || containsName(rowTable.replaceFirst(".*[/.]", ""));
    return rowKey -> mayAccessTable;
  }

  private static boolean mayMatchKey(Map<String, String> key, Map<String, String> rowKey) {
    return key.entrySet().stream()
        .allMatch(
            entry ->
                entry
                    .getValue()
                    .equalsIgnoreCase(rowKey.getOrDefault(entry.getKey(), entry.getValue())));
  }

  private boolean containsName(String normalizedName) {
    String text = sql.toLowerCase(Locale.ROOT);
    for (int index = text.indexOf(normalizedName);
        index >= 0;
        index = text.indexOf(normalizedName, index + 1)) {
      if (!isNamePart(text, index - 1) && !isNamePart(text, index + normalizedName.length())) {
        return true;
      }
    }
    return false;
  }

  private static boolean isNamePart(String text, int index) {
    return index >= 0
        && index < text.length()
        && (Character.isLetterOrDigit(text.charAt(index)) || text.charAt(index) == '_');
  }

  private static Pattern compileWord(String regex) {
    return Pattern.compile("(?is)\\b(?:" + regex + ")\\b");
  }
}
