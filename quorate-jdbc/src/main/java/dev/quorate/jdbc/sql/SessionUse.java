package dev.quorate.jdbc.sql;

import dev.quorate.jdbc.dialect.SqlSyntax;
import java.sql.SQLException;
import java.util.Locale;

/** How a statement depends on the physical connection beyond its transaction. */
public enum SessionUse {
  NONE,
  /** It reads the key that an earlier statement generated, as {@code LAST_INSERT_ID()} does. */
  READS_GENERATED_KEY,
  /** It may leave a variable, a setting or an advisory lock in the session. */
  CHANGES_STATE;

  public static SessionUse classifyStatement(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    SessionUse use = NONE;
    for (int index = 0; index < tokens.size(); index++) {
      if (tokens.isSymbol(index, "@")
          && (tokens.isKeyword(index - 1, "INTO") || tokens.isSymbol(index + 2, ":"))) {
        return CHANGES_STATE;
      } else if (tokens.hasType(index, Token.Type.WORD) && tokens.isSymbol(index + 1, "(")) {
        String function = tokens.getToken(index).text().toLowerCase(Locale.ROOT);
        if (function.matches("set_config|get_lock|pg_(try_)?advisory_lock(_shared)?")) {
          return CHANGES_STATE;
        } else if (function.matches("last_insert_(row)?id|lastval|currval")) {
          use = READS_GENERATED_KEY;
        }
      }
    }
    return use;
  }
}
