package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import dev.quorate.jdbc.internal.sql.FunctionCalls.RelationName;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * {@code CREATE TABLE IF NOT EXISTS} with a list of columns. See journal/testing/testing-commit.md.
 *
 * @param nonCreatingSql behaves like the statement if {@code table} exists, and otherwise fails
 */
public record ConditionalCreation(RelationName table, String nonCreatingSql) {
  /** A server rejects a duplicate column only if it creates the table. Its error has the name. */
  private static final String DUPLICATE_COLUMNS =
      "quorate_table_was_dropped_repeat_the_statement INT, ".repeat(2);

  private static final int NAME_INDEX = 5;

  /** Returns null if {@code sql} is another statement. */
  public static @Nullable ConditionalCreation parseStatement(String sql, SqlSyntax syntax) {
    try {
      Tokens tokens = Lexer.tokenize(sql, syntax);
      if (!tokens.isKeyword(0, "CREATE")
          || !tokens.isKeyword(1, "TABLE")
          || !tokens.isKeyword(2, "IF")
          || !tokens.isIdentifier(NAME_INDEX)) {
        return null;
      }
      int listIndex = TableParser.skipName(tokens, NAME_INDEX);
      if (!tokens.isSymbol(listIndex, "(")
          || tokens.isKeyword(listIndex + 1, "LIKE")
          || QueryStructure.createsTableFromQuery(sql, syntax)) {
        return null;
      }
      int offset = tokens.getToken(listIndex).endOffset();
      return new ConditionalCreation(
          RelationScanner.parseName(tokens, NAME_INDEX),
          sql.substring(0, offset) + DUPLICATE_COLUMNS + sql.substring(offset));
    } catch (SQLException unsupported) {
      return null;
    }
  }
}
