package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;

/** Rewrites the isolation levels that a PostgreSQL script sets. */
public final class IsolationLevels {
  private IsolationLevels() {}

  /**
   * Returns {@code sql} with READ COMMITTED as the level of each SET, BEGIN and START. After a
   * transaction's first query, PostgreSQL accepts only the level that it already has.
   */
  public static String replaceWithReadCommitted(String sql, SqlSyntax syntax) {
    Tokens tokens;
    try {
      tokens = Lexer.tokenize(sql, syntax);
    } catch (SQLException malformed) {
      return sql; // The server reports it.
    }
    StringBuilder text = new StringBuilder();
    int copiedOffset = 0;
    for (int start = 0; start < tokens.size(); ) {
      int end = tokens.findSymbol(start, ";");
      Tokens statement = tokens.slice(start, end);
      start = end + 1;
      if (!statement.isKeyword(0, "SET", "BEGIN", "START")) {
        continue;
      }
      int levelIndex = statement.findKeyword(1, "ISOLATION") + 2;
      int valueIndex = statement.findKeyword(1, "transaction_isolation") + 2;
      if (statement.isKeyword(levelIndex, "SERIALIZABLE")
          || (statement.isKeyword(levelIndex, "REPEATABLE", "READ")
              && statement.isKeyword(levelIndex + 1, "READ", "UNCOMMITTED"))) {
        int lastIndex = levelIndex + (statement.isKeyword(levelIndex, "SERIALIZABLE") ? 0 : 1);
        text.append(sql, copiedOffset, statement.getToken(levelIndex).startOffset());
        text.append("READ COMMITTED");
        copiedOffset = statement.getToken(lastIndex).endOffset();
      } else if (valueIndex == statement.size() - 1) {
        text.append(sql, copiedOffset, statement.getToken(valueIndex).startOffset());
        text.append("'read committed'");
        copiedOffset = statement.getToken(valueIndex).endOffset();
      }
    }
    return text.append(sql, copiedOffset, sql.length()).toString();
  }
}
