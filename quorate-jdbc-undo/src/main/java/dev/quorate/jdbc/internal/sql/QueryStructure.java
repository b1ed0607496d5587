package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Where a statement reads tables.
 *
 * @param blocks the outermost blocks
 * @param isSingleBlock whether the one block is the statement itself, or the query of an insert
 * @param otherRelations the relations that it may read, beside the sources of the blocks
 * @param commonTableNames the names that it may define in a WITH clause, in lower case
 * @param ignoresViolations whether it is a write that skips the rows for which a constraint fails
 */
public record QueryStructure(
    List<QueryBlock> blocks,
    boolean isSingleBlock,
    List<RelationName> otherRelations,
    Set<String> commonTableNames,
    boolean ignoresViolations) {

  public static QueryStructure parseStructure(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    while (tokens.isSymbol(tokens.size() - 1, ";")) {
      tokens = tokens.slice(0, tokens.size() - 1);
    }
    QueryParser parser = new QueryParser(syntax);
    QueryBlock block = parser.parseBlock(tokens);
    return new QueryStructure(
        block != null ? List.of(block) : parser.findBlocks(tokens),
        block != null && tokens.isKeyword(0, "SELECT", "UPDATE", "DELETE", "WITH"),
        new RelationScanner(tokens, parser.getNameTokens()).getReadNames(),
        findCommonTableNames(tokens),
        hasIgnoreModifier(tokens));
  }

  /** Returns whether {@code sql} has {@code text} in a comment, and not merely in a literal. */
  public static boolean hasComment(String sql, SqlSyntax syntax, String text) throws SQLException {
    if (!sql.contains(text)) {
      return false;
    }
    Tokens tokens = Lexer.tokenize(sql, syntax);
    for (int index = 0; index <= tokens.size(); index++) {
      int start = index == 0 ? 0 : tokens.getToken(index - 1).endOffset();
      int end = index == tokens.size() ? sql.length() : tokens.getToken(index).startOffset();
      if (sql.substring(start, end).contains(text)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code sql} is the kind of DDL that copies rows. */
  public static boolean createsTableFromQuery(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    int tableIndex = tokens.findKeyword(1, "TABLE", "VIEW", "FUNCTION", "PROCEDURE", "TRIGGER");
    return tokens.isKeyword(0, "CREATE")
        && (tokens.isKeyword(tableIndex, "TABLE") || tokens.isKeyword(1, "MATERIALIZED"))
        && tokens.containsMatch(
            index -> index > tableIndex && tokens.isKeyword(index, "SELECT", "TABLE"));
  }

  /** Returns the materialized view that {@code sql} fills, or null. */
  public static @Nullable RelationName findRefreshedView(String sql, SqlSyntax syntax)
      throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    return tokens.isKeyword(0, "REFRESH")
        ? RelationScanner.parseName(tokens, tokens.isKeyword(3, "CONCURRENTLY") ? 4 : 3)
        : null;
  }

  private static boolean hasIgnoreModifier(Tokens tokens) {
    return tokens.containsMatch(
        index ->
            tokens.isKeyword(index, "IGNORE")
                && tokens.isKeyword(index - 1, "UPDATE", "DELETE", "LOW_PRIORITY", "QUICK", "OR"));
  }

  private static Set<String> findCommonTableNames(Tokens tokens) {
    Set<String> names = new HashSet<>();
    for (int index = 1; index < tokens.size(); index++) {
      int asIndex = tokens.isSymbol(index + 1, "(") ? tokens.skipToken(index + 1) : index + 1;
      if (tokens.isIdentifier(index)
          && tokens.isKeyword(asIndex, "AS")
          && (tokens.isSymbol(asIndex + 1, "(")
              || tokens.isKeyword(asIndex + 1, "NOT", "MATERIALIZED"))) {
        names.add(tokens.getToken(index).text().toLowerCase(Locale.ROOT));
      }
    }
    return names;
  }
}
