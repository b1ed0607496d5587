package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.regex.Pattern;

/** Finds where a statement of MariaDB or MySQL asks about the statement before it. */
public final class DiagnosticCalls {
  public static final String ROW_COUNT = "row_count";
  public static final String FOUND_ROWS = "found_rows";
  public static final String WARNING_COUNT = "warning_count";
  public static final String ERROR_COUNT = "error_count";

  /** How a statement without a result set affects {@code FOUND_ROWS()}. */
  public enum FoundRowsEffect {
    NONE,
    /** MySQL sets the number of matched rows; MariaDB keeps the value. */
    SINGLE_TABLE_UPDATE,
    /** The value can depend on the server's execution plan. */
    UNKNOWN
  }

  private static final Pattern DIAGNOSTICS_WORD = Pattern.compile("(?i)diagnostics");

  private DiagnosticCalls() {}

  /** A quick test for {@code name}, which has an underscore, in any case. */
  public static boolean mayContain(String sql, String name) {
    int underscoreOffset = name.indexOf('_');
    for (int offset = sql.indexOf('_'); offset >= 0; offset = sql.indexOf('_', offset + 1)) {
      if (sql.regionMatches(true, offset - underscoreOffset, name, 0, name.length())) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code sql} is a write that calls {@code ROW_COUNT()}. */
  public static boolean isWriteOfRowCount(String sql, SqlSyntax syntax) throws SQLException {
    return !substituteValue(sql, syntax, ROW_COUNT, 0).equals(sql)
        && !TransactionControl.mayCommit(sql, syntax);
  }

  public static FoundRowsEffect classifyFoundRowsEffect(String sql, SqlSyntax syntax)
      throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    if (tokens.containsMatch(index -> tokens.isKeyword(index, "SELECT", "TABLE"))) {
      return FoundRowsEffect.UNKNOWN;
    } else if (tokens.isKeyword(0, "INSERT", "REPLACE", "SET", "USE")
        || tokens.isKeyword(0, "BEGIN", "START", "COMMIT", "ROLLBACK", "SAVEPOINT", "RELEASE")) {
      return FoundRowsEffect.NONE;
    }
    Tokens head = tokens.slice(0, tokens.findKeyword(0, "SET", "WHERE", "ORDER", "LIMIT"));
    if (head.containsMatch(
        index ->
            head.isSymbol(index, ",(")
                || head.isKeyword(index, "JOIN", "STRAIGHT_JOIN", "USING"))) {
      return FoundRowsEffect.UNKNOWN;
    } else if (tokens.isKeyword(0, "UPDATE")) {
      return FoundRowsEffect.SINGLE_TABLE_UPDATE;
    }
    return tokens.isKeyword(0, "DELETE") && tokens.isKeyword(1, "FROM")
        ? FoundRowsEffect.NONE
        : FoundRowsEffect.UNKNOWN;
  }

  /** Returns whether {@code sql} writes or locks rows, so that the wrapper's queries precede it. */
  public static boolean mayFollowCaptureQueries(String sql, SqlSyntax syntax) throws SQLException {
    return SessionEffects.findEffects(Lexer.tokenize(sql, syntax), syntax, false)
        .hasKind(SessionEffects.Kind.LOCKS_ROWS);
  }

  public static boolean isGetDiagnostics(String sql, SqlSyntax syntax) throws SQLException {
    return DIAGNOSTICS_WORD.matcher(sql).find() && Lexer.tokenize(sql, syntax).isKeyword(0, "GET");
  }

  /** Returns whether {@code sql} lists or counts the conditions of the previous statement. */
  public static boolean readsConditions(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    return (tokens.isKeyword(0, "SHOW") && tokens.isKeyword(1, "WARNINGS", "ERRORS", "COUNT"))
        || !substituteValue(sql, syntax, ERROR_COUNT, 0).equals(sql)
        || !substituteValue(sql, syntax, WARNING_COUNT, 0).equals(sql);
  }

  /** Replaces each call of the function, or use of the system variable, {@code name}. */
  public static String substituteValue(String sql, SqlSyntax syntax, String name, long value)
      throws SQLException {
    if (!mayContain(sql, name)) {
      return sql;
    }
    Tokens tokens = Lexer.tokenize(sql, syntax);
    if (tokens.isKeyword(0, "CREATE", "ALTER", "BEGIN")) {
      return sql; // The call belongs to a stored program.
    }
    StringBuilder text = new StringBuilder(sql);
    for (int index = tokens.size() - 1; index >= 0; index--) {
      if (!tokens.hasType(index, Token.Type.WORD)
          || !tokens.getToken(index).text().equalsIgnoreCase(name)) {
        continue;
      }
      boolean isCall =
          tokens.isKeyword(index, name)
              && tokens.isSymbol(index + 1, "(")
              && tokens.isSymbol(index + 2, ")");
      int start = isCall ? index : index - (tokens.isSymbol(index - 1, ".") ? 4 : 2);
      int end = index + (isCall ? 3 : 1);
      if (isCall || (tokens.isSymbol(start, "@") && tokens.isSymbol(start + 1, "@"))) {
        String label =
            isSelectItem(tokens, start, end)
                ? " AS `" + tokens.slice(start, end).toFragment().text() + "`"
                : "";
        text.replace(
            tokens.getToken(start).startOffset(),
            tokens.getToken(end - 1).endOffset(),
            "CAST('" + value + "' AS SIGNED)" + label);
      }
    }
    return text.toString();
  }

  private static boolean isSelectItem(Tokens tokens, int start, int end) {
    int listEnd = tokens.findKeyword(0, "FROM", "INTO");
    return tokens.isKeyword(0, "SELECT")
        && tokens.findIndex(0, index -> index == start) < listEnd
        && (start == 1 || tokens.isSymbol(start - 1, ","))
        && (end == listEnd || tokens.isSymbol(end, ",;"));
  }
}
