package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Splits and normalizes the SQL text of a call. */
public final class Scripts {

  /** Every prepared statement needs its index, so it is not tokenized each time. */
  private static final Map<SqlSyntax, SqlCache<Integer>> MAX_PARAMETER_INDEXES =
      new ConcurrentHashMap<>();

  private Scripts() {}

  /** Returns nothing unless {@code sql} has several statements. A compound one is the last. */
  public static List<SqlFragment> splitStatements(String sql, SqlSyntax syntax) {
    int semicolonOffset = sql.indexOf(';');
    if (semicolonOffset < 0 || sql.substring(semicolonOffset + 1).isBlank()) {
      return List.of();
    }
    Tokens tokens;
    try {
      tokens = Lexer.tokenize(sql, syntax);
    } catch (SQLException malformed) {
      return List.of(); // The parser reports it.
    }
    List<SqlFragment> statements = new ArrayList<>();
    for (int start = 0; start < tokens.size(); ) {
      int end = tokens.findSymbol(start, ";");
      Tokens statement = tokens.slice(start, end);
      if (isAnonymousBlock(statement)
          || (statement.isKeyword(0, "CREATE", "ALTER")
              && statement.findKeyword(0, "BEGIN", "THEN", "DO", "LOOP", "UNTIL", "REPEAT")
                  < statement.size())) {
        end = tokens.size(); // The body's end is unknown.
        statement = tokens.sliceFrom(start);
      }
      if (end > start) {
        statements.add(statement.toFragment());
      }
      start = end + 1;
    }
    return statements.size() > 1 ? List.copyOf(statements) : List.of();
  }

  /** Returns the highest parameter index of {@code sql}, or no limit if it is malformed. */
  public static int findMaxParameterIndex(String sql, SqlSyntax syntax) {
    SqlCache<Integer> indexes =
        MAX_PARAMETER_INDEXES.computeIfAbsent(syntax, absent -> new SqlCache<>());
    Integer cachedIndex = indexes.findValue(sql);
    if (cachedIndex != null) {
      return cachedIndex;
    }
    int maxIndex = computeMaxParameterIndex(sql, syntax);
    indexes.putValue(sql, maxIndex);
    return maxIndex;
  }

  private static int computeMaxParameterIndex(String sql, SqlSyntax syntax) {
    try {
      Tokens tokens = Lexer.tokenize(sql, syntax);
      int maxIndex = 0;
      for (int index = 0; index < tokens.size(); index++) {
        maxIndex = Math.max(maxIndex, tokens.getToken(index).parameterIndex());
      }
      return maxIndex;
    } catch (SQLException malformed) {
      return Integer.MAX_VALUE; // The parser reports it.
    }
  }

  /** Returns {@code sql} with a space for comments, and {@code ?} for each single-quoted string. */
  public static String maskCommentsAndStrings(String sql, SqlSyntax syntax) {
    return maskCommentsAndStrings(sql, syntax, "?");
  }

  public static String maskCommentsAndStrings(String sql, SqlSyntax syntax, String stringMask) {
    Tokens tokens;
    try {
      tokens = Lexer.tokenize(sql, syntax);
    } catch (SQLException malformed) {
      return sql; // The parser reports it.
    }
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < tokens.size(); index++) {
      Token token = tokens.getToken(index);
      if (index > 0 && tokens.getToken(index - 1).endOffset() < token.startOffset()) {
        text.append(' ');
      }
      String source = sql.substring(token.startOffset(), token.endOffset());
      text.append(source.startsWith("'") ? stringMask : source);
    }
    return text.toString();
  }

  /** Returns whether {@code statement} starts a compound statement outside a routine. */
  static boolean isAnonymousBlock(Tokens statement) {
    return statement.isKeyword(0, "IF", "CASE", "LOOP", "WHILE", "REPEAT", "FOR")
        || (statement.isKeyword(0, "BEGIN") && statement.isKeyword(1, "NOT"));
  }
}
