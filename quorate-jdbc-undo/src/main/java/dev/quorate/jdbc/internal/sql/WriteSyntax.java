package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;

/** Recognizes the forms of a write that limit how its capture may rewrite it. */
public final class WriteSyntax {
  private WriteSyntax() {}

  /**
   * Returns whether {@code head} is that of a DELETE in the multi-table syntax, in which MariaDB
   * accepts no RETURNING even with one table.
   */
  public static boolean isMultiTableDelete(SqlFragment head, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(head.text(), syntax);
    int fromIndex = tokens.findKeyword(0, "FROM");
    return !tokens.isKeyword(fromIndex - 1, "DELETE", "LOW_PRIORITY", "QUICK", "IGNORE")
        || tokens.findKeyword(fromIndex, "USING") < tokens.size();
  }

  /**
   * Returns whether {@code query} selects only columns, integers and their sums or products. A
   * derived table can change the type of another value, such as a hexadecimal literal.
   */
  public static boolean hasPlainSelectList(SqlFragment query, SqlSyntax syntax)
      throws SQLException {
    Tokens tokens = Lexer.tokenize(query.text(), syntax);
    Tokens list = tokens.slice(0, tokens.findKeyword(0, "FROM"));
    return !list.containsMatch(index -> !isPlainToken(list, index));
  }

  private static boolean isPlainToken(Tokens tokens, int index) {
    String text = tokens.getToken(index).text();
    return tokens.isSymbol(index, ".,*+-")
        || (tokens.hasType(index, Token.Type.NUMBER)
            && text.matches("\\d+")
            && !tokens.isIdentifier(index + 1))
        || (tokens.isIdentifier(index) && text.matches("[^\\d'][^']*"));
  }

  /** Returns whether {@code query} has an ORDER BY, which a derived table may ignore. */
  public static boolean containsOrderClause(SqlFragment query, SqlSyntax syntax)
      throws SQLException {
    Tokens tokens = Lexer.tokenize(query.text(), syntax);
    return tokens.containsMatch(
        index -> tokens.isKeyword(index, "ORDER") && tokens.isKeyword(index + 1, "BY"));
  }
}
