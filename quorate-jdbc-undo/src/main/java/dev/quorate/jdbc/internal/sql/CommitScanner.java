package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;

/** Finds the explicit and implicit commits in MySQL's stored code. It errs towards too many. */
public final class CommitScanner {
  private static final String[] COMMITTING_VERBS =
      "CREATE ALTER DROP RENAME TRUNCATE GRANT REVOKE XA FLUSH RESET OPTIMIZE INSTALL UNINSTALL"
          .split(" ", -1);

  private CommitScanner() {}

  /** Returns whether {@code body} may commit, apart from its calls and its dynamic SQL. */
  public static boolean containsCommit(String body, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(body, syntax);
    return tokens.containsMatch(index -> startsCommit(tokens, index));
  }

  private static boolean startsCommit(Tokens tokens, int index) {
    if (tokens.isKeyword(index, COMMITTING_VERBS)) {
      int objectIndex = index + (tokens.isKeyword(index + 1, "OR") ? 3 : 1);
      return tokens.isIdentifier(objectIndex)
          && !(tokens.isKeyword(objectIndex, "TEMPORARY")
              && tokens.isKeyword(objectIndex + 1, "TABLE", "TABLES"));
    } else if (tokens.isKeyword(index, "START", "LOCK", "UNLOCK", "ANALYZE", "REPAIR", "CHECK")) {
      return tokens.isKeyword(
          index + 1, "TRANSACTION", "TABLE", "TABLES", "VIEW", "LOCAL", "NO_WRITE_TO_BINLOG");
    }
    return tokens.isKeyword(index, "COMMIT", "AUTOCOMMIT");
  }
}
