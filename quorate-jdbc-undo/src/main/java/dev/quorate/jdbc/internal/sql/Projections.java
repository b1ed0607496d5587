package dev.quorate.jdbc.internal.sql;

import dev.quorate.jdbc.internal.dialect.SqlSyntax;
import java.sql.SQLException;

/** Finds where a query can take further result columns. */
public final class Projections {
  private Projections() {}

  /**
   * Returns the offset in {@code sql} of the end of the select list of {@code block}, which is the
   * whole query. Returns -1 if a row of the result may stand for several joined rows.
   */
  public static int findSelectListEnd(String sql, SqlSyntax syntax, QueryBlock block)
      throws SQLException {
    Tokens tokens = Lexer.tokenize(sql, syntax);
    int fromIndex = SelectionParser.findFrom(tokens, 0);
    boolean isProjection =
        tokens.isKeyword(0, "SELECT", "WITH")
            && block.output().returnsEveryRow()
            && fromIndex < tokens.size()
            && !SelectionParser.hasAggregate(
                tokens.sliceFrom(tokens.findKeyword(fromIndex, "ORDER")))
            && !tokens.isKeyword(fromIndex - 1, "SELECT")
            && tokens.findKeyword(0, "DISTINCT", "DISTINCTROW") > fromIndex;
    return isProjection ? tokens.getToken(fromIndex - 1).endOffset() : -1;
  }
}
