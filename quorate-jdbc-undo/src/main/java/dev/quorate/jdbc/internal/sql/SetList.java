package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.sql.ParsedStatement.Assignment;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;

/**
 * The assignments of one UPDATE, or of one update clause of an upsert or a MERGE.
 *
 * @param endOffset the offset in the SQL text that follows the last assignment
 * @param precedesFrom whether a FROM clause follows the list
 * @param targetNames identifiers that include the name of the updated table
 */
public record SetList(
    List<Assignment> assignments, int endOffset, boolean precedesFrom, List<String> targetNames) {
  /** Returns the lists of {@code sql} at any depth, by ascending {@code endOffset}. */
  public static List<SetList> findLists(String sql, SqlSyntax syntax) throws SQLException {
    List<SetList> lists = new ArrayList<>(1);
    collectLists(Lexer.tokenize(sql, syntax), lists);
    return lists;
  }

  private static void collectLists(Tokens tokens, List<SetList> lists) throws SQLException {
    for (int index = 0; index < tokens.size(); index = tokens.skipToken(index)) {
      int startIndex = tokens.isKeyword(index, "UPDATE") ? findStart(tokens, index) : -1;
      if (startIndex >= 0 && startIndex < tokens.size()) {
        int endIndex = findEnd(tokens, startIndex);
        lists.add(
            new SetList(
                ExpressionParser.parseAssignments(tokens.slice(startIndex, endIndex)),
                tokens.getToken(endIndex - 1).endOffset(),
                tokens.isKeyword(endIndex, "FROM"),
                listTargetNames(tokens, index, startIndex)));
      } else if (tokens.isSymbol(index, "({")) {
        collectLists(tokens.getGroup(index), lists);
      }
    }
  }

  /** An upsert or a MERGE names its table before {@code verbIndex}, and an UPDATE after it. */
  private static List<String> listTargetNames(Tokens tokens, int verbIndex, int startIndex) {
    boolean isClause = startIndex <= verbIndex + 2;
    List<String> names = new ArrayList<>();
    for (int index = startIndex - 1;
        index >= (isClause ? 0 : verbIndex) && !tokens.isSymbol(index, ";");
        index--) {
      // SQLite also accepts a string as a name.
      if (tokens.isIdentifier(index) || tokens.hasType(index, Token.Type.STRING)) {
        names.add(tokens.getToken(index).text());
      }
    }
    return names;
  }

  /** Returns -1 if the keyword at {@code verbIndex} has no list, as in {@code FOR UPDATE}. */
  private static int findStart(Tokens tokens, int verbIndex) {
    if (tokens.isKeyword(verbIndex - 1, "KEY") && tokens.isKeyword(verbIndex - 2, "DUPLICATE")) {
      return verbIndex + 1;
    }
    int setIndex = tokens.findKeyword(verbIndex, "SET");
    return tokens.isKeyword(verbIndex - 1, "FOR", "KEY", "ON")
            || setIndex >= tokens.findSymbol(verbIndex, ";")
        ? -1
        : setIndex + 1;
  }

  private static int findEnd(Tokens tokens, int startIndex) {
    int caseDepth = 0;
    int index = startIndex;
    for (; index < tokens.size(); index = tokens.skipToken(index)) {
      if (tokens.isKeyword(index, "CASE")) {
        caseDepth++;
      } else if (caseDepth > 0) {
        caseDepth -= tokens.isKeyword(index, "END") ? 1 : 0;
      } else if (tokens.isSymbol(index, ";")
          || tokens.isKeyword(index, "WHERE", "WHEN", "ON", "RETURNING", "ORDER", "LIMIT")
          || (tokens.isKeyword(index, "FROM") && !tokens.isKeyword(index - 1, "DISTINCT"))) {
        break;
      }
    }
    return index;
  }
}
