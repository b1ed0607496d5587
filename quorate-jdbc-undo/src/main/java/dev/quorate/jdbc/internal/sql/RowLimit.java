package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/**
 * The position of the row count in the outermost LIMIT or FETCH clause of a query.
 *
 * @param parameterIndex 0 if the count is a literal
 */
public record RowLimit(int startOffset, int endOffset, int parameterIndex) {
  /** The query returns all matching rows. */
  public static final RowLimit NONE = new RowLimit(0, 0, 0);

  /** Returns null if the rows are limited by anything but an integer literal or a parameter. */
  public static @Nullable RowLimit parseLimit(String sql, SqlSyntax syntax) throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    if (tokens.findKeyword(0, "LIMIT", "FETCH", "OFFSET") == tokens.size()) {
      return NONE;
    }
    int index = tokens.findKeyword(0, "LIMIT", "FETCH");
    boolean isComplete;
    if (tokens.isKeyword(index, "FETCH")) {
      index += 2;
      isComplete = tokens.isKeyword(index + 2, "ONLY");
    } else {
      index += tokens.isSymbol(index + 2, ",") ? 3 : 1;
      isComplete =
          index + 1 == tokens.size()
              || tokens.isSymbol(index + 1, ";")
              || tokens.isKeyword(index + 1, "OFFSET");
    }
    if (!isComplete) {
      return null;
    }
    Token count = tokens.getToken(index);
    return count.type() == Token.Type.PARAMETER
            || (count.type() == Token.Type.NUMBER && count.text().matches("\\d{1,9}"))
        ? new RowLimit(count.startOffset(), count.endOffset(), count.parameterIndex())
        : null;
  }
}
