package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.StringJoiner;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A SQLite trigger that only stores the current time in its own row. SQLite cannot assign NEW, so
 * it is an AFTER trigger with one UPDATE.
 *
 * @param body the equivalent assignments to NEW, for analysis
 */
public record OwnRowUpdate(String body, boolean firesOnUpdate) {
  private static final Pattern KEY_EQUALITY =
      Pattern.compile("(?!(?:new|old) \\.)(?:\\S+ \\. )?(\\S+) (?:=|= =|is) (?:new|old) \\. \\1");

  /**
   * Returns null if the CREATE TRIGGER statement {@code sql} may do anything else.
   *
   * @param keys sets of lower-case column names, each of which identifies a row of {@code
   *     tableName}
   */
  public static @Nullable OwnRowUpdate parseTrigger(
      String sql, SqlSyntax syntax, String tableName, List<Set<String>> keys) {
    try {
      return parseTrigger(Lexer.tokenize(sql, syntax), tableName, keys);
    } catch (SQLException malformed) {
      return null;
    }
  }

  private static @Nullable OwnRowUpdate parseTrigger(
      Tokens tokens, String tableName, List<Set<String>> keys) {
    int onIndex = tokens.findKeyword(0, "ON");
    int beginIndex = tokens.findKeyword(onIndex, "BEGIN");
    int whereIndex = tokens.findKeyword(beginIndex, "WHERE");
    int endIndex = tokens.findSymbol(beginIndex, ";");
    if (tokens.findKeyword(0, "AFTER") > onIndex
        || tokens.findKeyword(0, "INSERT", "UPDATE") > onIndex
        || !tokens.isKeyword(beginIndex + 1, "UPDATE")
        || !tokens.isKeyword(beginIndex + 3, "SET")
        || !tokens.getToken(beginIndex + 2).text().equalsIgnoreCase(tableName)
        || endIndex != tokens.size() - 2
        || whereIndex > endIndex
        || !selectsOwnRow(tokens.slice(whereIndex + 1, endIndex), keys)) {
      return null;
    }
    StringJoiner assignments = new StringJoiner(", ", "SET ", ";");
    for (Tokens assignment : tokens.slice(beginIndex + 4, whereIndex).splitList()) {
      if (!assignment.isSymbol(1, "=")
          || !ClockAssignments.isCurrentTime(
              assignment.sliceFrom(2), assignment.getToken(0).text().toLowerCase(Locale.ROOT))) {
        return null;
      }
      assignments.add("NEW." + assignment.slice(0, 1).toFragment().text() + " = CURRENT_TIMESTAMP");
    }
    int whenIndex = tokens.findKeyword(onIndex, "WHEN");
    return new OwnRowUpdate(
        whenIndex > beginIndex
            ? assignments.toString()
            : "IF %s THEN %s END IF;"
                .formatted(
                    tokens.slice(whenIndex + 1, beginIndex).toFragment().text(), assignments),
        tokens.findKeyword(0, "UPDATE") < onIndex);
  }

  private static boolean selectsOwnRow(Tokens predicate, List<Set<String>> keys) {
    Set<String> columns = new HashSet<>();
    for (String conjunct : ClockAssignments.normalizeCondition(predicate).split(" and ", -1)) {
      Matcher equality = KEY_EQUALITY.matcher(conjunct);
      if (!equality.matches()) {
        return false;
      }
      columns.add(equality.group(1));
    }
    return keys.contains(columns);
  }
}
